// Package lease holds the terms that cameras and controllers must agree on.
//
// Throughout Tidegate a time is a time.Duration read from one monotonic clock, whose origin means nothing.
package lease

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

// Rate is a bitrate in kbit/s. Integers sum exactly, so replicas agree on what fits.
type Rate int32

// The rates between which a camera sends. It needs no grant for Floor.
const (
	Floor   Rate = 300
	Ceiling Rate = 8000
)

// FromMbps rounds to the nearest Rate.
func FromMbps(mbps float64) Rate { return Rate(math.Round(mbps * 1000)) }

// Mbps is the rate in Mbit/s.
func (r Rate) Mbps() float64 { return float64(r) / 1000 }

const (
	// Period is the longest life of any grant.
	Period = 3 * time.Second
	// BrakeLife is the longest life of a brake or a pause.
	BrakeLife = 350 * time.Millisecond
	// DriftPPM bounds how fast or slow any monotonic clock runs.
	DriftPPM = 500
	// IncidentWeight multiplies the weight of a camera in an incident.
	IncidentWeight = 10
)

// LessDrift shortens d by one clock's worst drift, rounding down. It turns time shown by a clock into real time
// that has surely passed, and real time into what a clock has surely shown.
func LessDrift(d time.Duration) time.Duration {
	const divisor = 1_000_000 / DriftPPM
	return d - (d+divisor-1)/divisor
}

// Rungs is the number of rates in a grant.
const Rungs = 6

// Ladder is a camera's rate at each of a station's capacity levels, highest first. The zero Ladder is no grant.
type Ladder [Rungs]Rate

// Under is the camera's rate when its station is limited to limit. Levels are the station's sums of each rung, and
// floors its sum with every camera at the floor. Straight lines join the rungs, so the cameras' rates sum to limit.
func (l *Ladder) Under(limit Rate, levels Ladder, floors Rate) Rate {
	if limit >= levels[0] {
		return l[0]
	}
	for rung, high := range l {
		low, lowLevel := Floor, floors
		if rung+1 < Rungs {
			low, lowLevel = l[rung+1], levels[rung+1]
		}
		if limit >= lowLevel { // and below levels[rung], so the two differ
			return low + Rate(int64(high-low)*int64(limit-lowLevel)/int64(levels[rung]-lowLevel))
		}
	}
	return Floor
}

// Lives is how long each rung lasts. A lower rung lasts at least as long as the one above it.
type Lives [Rungs]time.Duration

// Seq numbers a station's grants: the Raft position of the entry that made them, within a generation that
// only recovery raises. The zero Seq is older than every grant.
type Seq struct {
	Generation uint32
	Term       uint64
	Index      uint64
}

// Compare orders sequence numbers like cmp.Compare.
func (s Seq) Compare(other Seq) int {
	return cmp.Or(cmp.Compare(s.Generation, other.Generation), cmp.Compare(s.Term, other.Term),
		cmp.Compare(s.Index, other.Index))
}

func (s Seq) String() string { return fmt.Sprintf("%d.%d.%d", s.Generation, s.Term, s.Index) }
