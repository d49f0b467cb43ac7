package camera

import (
	"time"

	"example.com/tidegate/internal/lease"
)

// Schedule is what a camera may send from now on, if it hears nothing more. The zero Schedule is the floor.
type Schedule struct {
	// steps are in order of time, and the floor follows the last. Each rung and the end of a brake make at most one.
	steps [lease.Rungs + 1]step
	count int
}

type step struct {
	until time.Duration
	rate  Rate
}

// Constant is a Schedule that never changes, for pacing without an Agent.
func Constant(rate Rate) Schedule {
	var s Schedule
	s.extend(rate, Never)
	return s
}

// At returns the allowed rate at a time, and when it next changes. The rate is 0 while the camera is paused.
func (s *Schedule) At(now time.Duration) (rate Rate, until time.Duration) {
	for _, step := range s.steps[:s.count] {
		if now < step.until {
			return step.rate, step.until
		}
	}
	return Floor, Never
}

func (s *Schedule) extend(rate Rate, until time.Duration) {
	if s.count == 0 || s.steps[s.count-1].rate != rate {
		s.count++
	}
	s.steps[s.count-1] = step{until, rate}
}

// bytesPerNano is the pace at a rate, slowed so that even a fast clock keeps to it in true time.
func bytesPerNano(rate Rate) float64 {
	return float64(rate) * (1000.0 / 8 / 1e9) * (1 - lease.DriftPPM/1e6)
}

// bytesBetween is how much may be sent in a span.
func (s *Schedule) bytesBetween(from, to time.Duration) (bytes float64) {
	for from < to {
		rate, until := s.At(from)
		bytes += bytesPerNano(rate) * float64(min(until, to)-from)
		from = until
	}
	return bytes
}

// paidBy is when so many bytes have been allowed since from, and the camera is not paused.
func (s *Schedule) paidBy(from time.Duration, bytes float64) time.Duration {
	for {
		rate, until := s.At(from)
		pace := bytesPerNano(rate)
		room := pace * (float64(until) - float64(from))
		if bytes < room {
			return from + time.Duration(bytes/pace) + 1
		}
		if until == Never {
			return Never
		}
		bytes, from = bytes-room, until
	}
}
