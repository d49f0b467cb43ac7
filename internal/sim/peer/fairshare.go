// Package peer holds the other ways of setting rates that Tidegate is compared with.
package peer

import (
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
)

const (
	refreshEvery = time.Second
	usedShare    = 0.97 // of the true capacity
)

// FairShare is the policies equal and weighted at one station. Each camera refreshes a lease once a second, and
// gets its max-min share of the true capacity with no delay.
type FairShare struct {
	truth    *world.Station
	weighted bool
	next     []time.Duration

	// The claims hold from since to until, when a camera changes.
	claims       []claim
	since, until time.Duration
	level        float64 // the rate above the floor for a unit of weight
	levelFor     lease.Rate
}

// claim is what a camera wants above its floor.
type claim struct {
	floor          lease.Rate
	wanted, weight float64
}

// NewFairShare spreads the cameras' refreshes over the second. With weighted, what is above the floors goes by weight.
func NewFairShare(truth *world.Station, weighted bool) *FairShare {
	cameras := len(truth.Cameras)
	f := &FairShare{truth: truth, weighted: weighted, next: make([]time.Duration, cameras), claims: make([]claim, cameras)}
	for place, camera := range truth.Random("refreshes").Perm(cameras) {
		f.next[camera] = refreshEvery * time.Duration(place) / time.Duration(cameras)
	}
	return f
}

// Next is when the camera next refreshes, measured from the start of the run.
func (f *FairShare) Next(camera int) time.Duration { return f.next[camera] }

// Refresh returns the camera's rate from Next on, and moves Next on.
func (f *FairShare) Refresh(camera int) lease.Rate {
	now := f.next[camera]
	f.next[camera] += refreshEvery
	capacity := lease.FromMbps(usedShare * f.truth.Link.TrueMbps(now))
	stale := now < f.since || now >= f.until
	if stale {
		f.readClaims(now)
	}
	if stale || capacity != f.levelFor {
		f.level, f.levelFor = f.fill(capacity), capacity
	}
	own := f.claims[camera]
	return max(own.floor+lease.Rate(min(own.wanted, f.level*own.weight)), lease.Floor)
}

func (f *FairShare) readClaims(now time.Duration) {
	f.since, f.until = 0, now+refreshEvery
	for c := range f.claims {
		phase := f.truth.Cameras[c].At(now)
		f.since, f.until = max(f.since, phase.Start), min(f.until, phase.End)
		f.claims[c] = claim{}
		if phase.Powered {
			floor := min(lease.Floor, phase.Demand)
			f.claims[c] = claim{floor: floor, wanted: float64(phase.Demand - floor), weight: 1}
			if f.weighted {
				f.claims[c].weight = phase.Weight
			}
		}
	}
}

// fill raises the level until the capacity is used. Each round hands on what the satisfied cameras leave.
func (f *FairShare) fill(capacity lease.Rate) (level float64) {
	for {
		spare, weights := float64(capacity), 0.0
		for _, c := range f.claims {
			spare -= float64(c.floor)
			if c.wanted <= level*c.weight {
				spare -= c.wanted
			} else {
				weights += c.weight
			}
		}
		if weights == 0 || spare/weights <= level {
			return level
		}
		level = spare / weights
	}
}
