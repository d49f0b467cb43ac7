package world

import (
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
)

const (
	liveSampleEvery = time.Second
	clipSampleEvery = 2 * time.Second
)

// Sample is a noisy measurement of a camera's accuracy. Noise can take it outside 0 to 1.
type Sample struct {
	Rate     lease.Rate
	Accuracy float64
}

// Sampler deals out one camera's samples: of its live video, and of clips scored at other rates.
type Sampler struct {
	camera     *Camera
	live, clip sampleStream
}

type sampleStream struct {
	dice dice
	next time.Duration
}

// NewSampler starts the camera's samples, out of phase with other cameras'.
func NewSampler(camera *Camera) *Sampler {
	s := &Sampler{camera: camera}
	s.live.dice, s.clip.dice = camera.dice.fork(forLiveSamples), camera.dice.fork(forClipSamples)
	s.live.next, s.clip.next = s.live.dice.within(liveSampleEvery), s.clip.dice.within(clipSampleEvery)
	return s
}

// Next is when to call Take.
func (s *Sampler) Next() time.Duration { return min(s.live.next, s.clip.next) }

// Take returns the sample due at Next, if the camera gets it. encoding is the encoder's present rate, or 0 if the
// camera is not sending. Call it every time, so that later samples keep their noise.
func (s *Sampler) Take(encoding lease.Rate) (Sample, bool) {
	phase := s.camera.At(s.Next())
	rate, stream, every := encoding, &s.live, liveSampleEvery
	if s.clip.next < s.live.next {
		stream, every = &s.clip, clipSampleEvery
		rate = lease.FromMbps(stream.dice.logUniform(scenario.Range{Low: lease.Floor.Mbps(), High: lease.Ceiling.Mbps()}))
	}
	stream.next += every
	noise := stream.dice.normal() * s.camera.Group.SampleNoise
	if rate == 0 || !phase.Powered {
		return Sample{}, false
	}
	return Sample{Rate: rate, Accuracy: phase.Scene.Accuracy(rate) + phase.Scene.sampleBias + noise}, true
}
