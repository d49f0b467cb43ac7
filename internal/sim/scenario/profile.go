package scenario

import (
	"math"
	"sort"
	"time"
)

// Profile is a rate that changes over time. The zero Profile is always 0.
type Profile struct {
	Points []Point // in order of time
	// Loop, if not 0, makes this a trace: each point holds until the next, and the whole repeats after Loop.
	// Otherwise straight lines join the points, and the first and last hold outside them.
	Loop  time.Duration
	Delay time.Duration // everything happens this much later
}

// Point is a rate at a time.
type Point struct {
	At   time.Duration
	Mbps float64
}

// Piece is a stretch over which a Profile is a straight line.
type Piece struct {
	Mbps  float64       // at the time asked for
	Slope float64       // Mbps a second
	Until time.Duration // after the time asked for
}

const forever = time.Duration(math.MaxInt64)

// At is the rate at t in Mbps.
func (p *Profile) At(t time.Duration) float64 { return p.Piece(t).Mbps }

// Piece returns the straight line that the profile follows from t.
func (p *Profile) Piece(t time.Duration) Piece {
	if len(p.Points) == 0 {
		return Piece{Until: forever}
	}
	local := t - p.Delay
	if p.Loop > 0 {
		local = (local%p.Loop + p.Loop) % p.Loop
	}
	next := sort.Search(len(p.Points), func(i int) bool { return p.Points[i].At > local })
	from := p.Points[max(next-1, 0)]
	switch {
	case next == len(p.Points) && p.Loop > 0:
		return Piece{Mbps: from.Mbps, Until: t + p.Loop - local}
	case next == len(p.Points):
		return Piece{Mbps: from.Mbps, Until: forever}
	}
	to := p.Points[next]
	piece := Piece{Mbps: from.Mbps, Until: t + to.At - local}
	if next > 0 && p.Loop == 0 {
		piece.Slope = (to.Mbps - from.Mbps) / (to.At - from.At).Seconds()
		piece.Mbps += piece.Slope * (local - from.At).Seconds()
	}
	return piece
}
