package world

import (
	"sync"

	"example.com/tidegate/internal/lease"
)

// longRunOutput is the share of its target that an encoder produces.
const longRunOutput = 0.99

type cadence struct {
	fps float64
	gop int
}

// calibrations holds, for each cadence, a function that returns its median frame size.
var calibrations sync.Map

func newSizer(d dice, fps float64, gop int) sizer {
	c := cadence{fps, gop}
	median, _ := calibrations.LoadOrStore(c, sync.OnceValue(c.calibrate))
	return sizer{dice: d, seconds: median.(func() float64)()}
}

// calibrate finds the median frame size that gives longRunOutput. What the bucket cuts off has no closed form, and
// depends on the cadence.
func (c cadence) calibrate() float64 {
	low, high := 0.0, 2/c.fps
	for range 12 {
		if middle := (low + high) / 2; c.output(middle) < longRunOutput {
			low = middle
		} else {
			high = middle
		}
	}
	return (low + high) / 2
}

// output is the share of its target that an encoder produces with this median frame size.
func (c cadence) output(median float64) float64 {
	const frames = 60_000
	trial := sizer{seconds: median}
	rate := bytesPerSecond(lease.Ceiling)
	total := 0
	for frame := range frames {
		trial.drain(rate / c.fps)
		total += trial.size(rate, frame%c.gop == 0)
	}
	return float64(total) / (rate * frames / c.fps)
}
