package check

import (
	"math"
	"slices"
	"time"
)

// forever is later than any run, with room to add to it.
const forever = time.Duration(math.MaxInt64 / 2)

type span struct{ from, to time.Duration }

// spans is the times at which something was so, in order.
type spans []span

// set says whether it is so from a time on.
func (s *spans) set(at time.Duration, so bool) {
	last := len(*s) - 1
	switch open := last >= 0 && (*s)[last].to == forever; {
	case so && !open:
		*s = append(*s, span{at, forever})
	case !so && open:
		(*s)[last].to = at
	}
}

func (s spans) covers(when span) bool {
	return slices.ContainsFunc(s, func(have span) bool { return have.from <= when.from && when.to <= have.to })
}

func (s spans) touches(when span) bool {
	return slices.ContainsFunc(s, func(have span) bool { return have.from <= when.to && when.from <= have.to })
}

// cameraSpans is spans for each camera.
type cameraSpans map[uint32]spans

func (c cameraSpans) set(camera uint32, at time.Duration, so bool) {
	times := c[camera]
	times.set(at, so)
	c[camera] = times
}
