package score

import (
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
)

// keyRequestEvery is the least time between the far end's requests for one camera's key frame.
const keyRequestEvery = 500 * time.Millisecond

// Packet is a video packet that reaches the far end.
type Packet struct {
	Camera   int
	Frame    uint32 // world.Frame.Number
	Index    int    // within the frame, from 0
	Last     bool   // of the frame
	Key      bool
	Captured time.Duration // read only from the last packet
	Rate     lease.Rate    // likewise
}

// LinkTally is what one station's link and far end saw. Its slices have one value for each Step.
type LinkTally struct {
	Earned       []float64 // by the time of capture
	VideoBytes   []int64   // that the queue took
	ControlBytes []int64
	PeakWait     []time.Duration

	// The rest leaves out the warm-up.
	UsefulFrames int64
	Overflow     int64
	Waits        Histogram
	Dark         Histogram // each camera's longest time with power and no useful frame
}

// Link is the far end of one station's uplink, which decides what is useful, and the tally of its queue.
type Link struct {
	truth   *world.Station
	grid    grid
	streams []stream
	tally   LinkTally
}

// stream is one camera's video at the far end.
type stream struct {
	frame   uint32 // with index, the packet that would follow without a gap
	index   int
	intact  bool // nothing is missing since the start of the latest key frame
	nextAsk time.Duration

	lastUseful, longestDark time.Duration
}

// NewLink starts a tally.
func NewLink(truth *world.Station) *Link {
	g := newGrid(truth.Scenario)
	steps := g.steps()
	return &Link{truth: truth, grid: g, streams: make([]stream, len(truth.Cameras)), tally: LinkTally{
		Earned: make([]float64, steps), VideoBytes: make([]int64, steps), ControlBytes: make([]int64, steps),
		PeakWait: make([]time.Duration, steps),
	}}
}

// Queued notes that the uplink's queue took a packet of ours at now, which waits there for wait.
// The size of a control datagram includes its 28 bytes of headers.
func (l *Link) Queued(now, wait time.Duration, bytes int, control bool) {
	if !l.grid.inRun(now) {
		return
	}
	step := l.grid.step(now)
	if control {
		l.tally.ControlBytes[step] += int64(bytes)
	} else {
		l.tally.VideoBytes[step] += int64(bytes)
	}
	l.tally.PeakWait[step] = max(l.tally.PeakWait[step], wait)
	if now >= l.grid.warmup {
		l.tally.Waits.Add(wait)
	}
}

// Overflowed notes that the queue dropped a packet of ours.
func (l *Link) Overflowed(now time.Duration) {
	if l.grid.scored(now) {
		l.tally.Overflow++
	}
}

// Arrive takes each camera's packets in order, and reports whether the far end now asks it for a key frame.
func (l *Link) Arrive(now time.Duration, p *Packet) (askForKey bool) {
	s := &l.streams[p.Camera]
	s.intact = p.Key && p.Index == 0 || s.intact && p.Frame == s.frame && p.Index == s.index
	s.frame, s.index = p.Frame, p.Index+1
	if p.Last {
		s.frame, s.index = p.Frame+1, 0
	}
	if !s.intact {
		if now < s.nextAsk {
			return false
		}
		s.nextAsk = now + keyRequestEvery
		return true
	}
	if p.Last && p.Key {
		s.nextAsk = 0
	}
	if p.Last && now-p.Captured <= l.truth.Scenario.FrameDeadline && l.grid.inRun(p.Captured) {
		l.earn(p)
	}
	return false
}

func (l *Link) earn(p *Packet) {
	l.tally.Earned[l.grid.step(p.Captured)] += l.truth.Cameras[p.Camera].FrameValue(p.Captured, p.Rate)
	if l.grid.scored(p.Captured) {
		l.tally.UsefulFrames++
	}
	l.endDark(p.Camera, p.Captured)
}

// endDark ends a camera's time without a useful frame. A loss of power interrupts it.
func (l *Link) endDark(camera int, until time.Duration) {
	s, truth := &l.streams[camera], &l.truth.Cameras[camera]
	if until-s.lastUseful > s.longestDark {
		dark := stretch{longest: s.longestDark}
		for _, phase := range truth.Phases[truth.PhaseIndex(s.lastUseful) : truth.PhaseIndex(until)+1] {
			dark.add(phase.Powered, l.grid.scoredPart(max(phase.Start, s.lastUseful), min(phase.End, until)))
		}
		s.longestDark = dark.longest
	}
	s.lastUseful = until
}

// Finish ends the tally, once the run is over.
func (l *Link) Finish() LinkTally {
	for camera := range l.streams {
		l.endDark(camera, l.grid.duration)
		l.tally.Dark.Add(l.streams[camera].longestDark)
	}
	return l.tally
}
