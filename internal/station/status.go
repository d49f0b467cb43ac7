package station

import (
	"slices"
	"time"

	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// Counts are totals since the replica started.
type Counts struct {
	Entries  uint64 // proposed
	Brakes   uint64 // sent apart from grants
	Requests uint64 // incident requests heard
	Refusals uint64 // of those, how many this replica refused
	Rejected uint64 // datagrams that were malformed, forged or from no known camera
}

// Status is a station as one replica sees it. Any replica can give it; the leader's is the freshest.
type Status struct {
	Leading, LeaderKnown bool
	Broken               error // why the replica has stopped
	Seq                  lease.Seq
	SinceEntry           time.Duration

	InventoryVersion uint64
	InventoryPending bool

	Max, Floors, Estimate, Committed lease.Rate
	Granted                          lease.Rate // the unexpired rungs of the newest grants
	Limit                            lease.Rate // the brake, or 0
	Delivered                        lease.Rate
	Queue                            time.Duration
	Price                            float64 // weighted accuracy that one more Mbit/s would buy
	MeterSilent, FloorsDoNotFit      bool

	Cameras, Silent, Unleased, Paused, Incidents, DefaultCurves int
	Counts
}

// Outline is the part of Status that the ledger gives at a glance.
func (s *Station) Outline(now time.Duration) Status {
	l := &s.ledger
	return Status{
		Leading: s.leading, LeaderKnown: s.leaderKnown, Broken: s.broken, Seq: l.Seq, SinceEntry: now - s.watch.lastEntry,
		InventoryVersion: l.Inventory.Version, InventoryPending: s.inventoryPending(),
		Max: l.Inventory.Max, Floors: l.Floors(l.Time), Estimate: l.Estimate, Committed: l.Committed,
		Limit: l.Note.Limit, Price: float64(l.Note.Price), Cameras: len(s.cameras), Counts: s.counts,
	}
}

// Status sums the station up, in one pass over its cameras.
func (s *Station) Status(now time.Duration) Status {
	status := s.Outline(now)
	if s.ledger.Entries == 0 {
		return status
	}
	advice := s.estimator.Advise(now)
	status.Delivered, status.Queue, status.MeterSilent, status.FloorsDoNotFit = advice.Delivered, advice.Queue, advice.MeterSilent, advice.Pause
	s.VisitCameras(now, func(c *CameraStatus) {
		status.Granted += c.Granted
		status.Silent += count(c.Silent && !c.Revoked)
		status.Unleased += count(c.Unleased && !c.Silent)
		status.Paused += count(c.Why == WhyPaused)
		status.Incidents += count(c.Incident)
		status.DefaultCurves += count(c.Samples == 0)
	})
	return status
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Why names what decides a camera's rate.
type Why string

// What can decide a camera's rate, from the most pressing.
const (
	WhyRevoked  Why = "revoked"   // its key is revoked, so it stays at the floor
	WhySilent   Why = "silent"    // it is not heard, so its lease is not renewed
	WhyLapsed   Why = "lapsed"    // no entry has renewed its upper rungs in time
	WhyPaused   Why = "paused"    // the floors do not fit the link
	WhyBrake    Why = "brake"     // the link is congested
	WhyDemand   Why = "demand"    // it has all that its scene can use
	WhyMax      Why = "max"       // it has the operator's maximum
	WhyBelowMin Why = "below_min" // the operator's minimums do not all fit
	WhyMin      Why = "min"       // it has the operator's minimum, and more is not worth the link's price
	WhyPrice    Why = "price"     // more would gain less than the link's price
)

// CameraStatus says what rate a camera has, and why.
type CameraStatus struct {
	inventory.Camera
	Rate            lease.Rate // what its grant and any brake or pause allow
	Granted         lease.Rate // before any brake or pause
	Why             Why
	Ladder          lease.Ladder
	Demand          lease.Rate
	EffectiveWeight float64 // with any incident
	Incident        bool
	IncidentLeft    time.Duration
	Silent          bool
	Unleased        bool // it has no grant, or reports that grants do not arrive
	SinceHeard      time.Duration
	Samples         int // with 0 its curve is a default
}

// VisitCameras calls visit for each camera in order of id, with a value that is valid during the call.
func (s *Station) VisitCameras(now time.Duration, visit func(*CameraStatus)) {
	l := &s.ledger
	at, levels, floors := s.clock.Read(now), l.Levels(), lease.Floor*lease.Rate(len(s.cameras))
	rung := l.HighestRung(at)
	var status CameraStatus
	for slot, c := range s.cameras {
		account := &l.Accounts[slot]
		incident := account.Incident.Active(at)
		status = CameraStatus{
			Camera: c.Camera, Granted: lease.Floor, Ladder: account.Ladder, Demand: c.demand,
			EffectiveWeight: c.weight(incident), Incident: incident,
			IncidentLeft: max(account.Incident.Until, account.Incident.OrderedUntil, at) - at,
			Silent:       !c.reachable(now), Unleased: c.service.starved || account.Ladder[0] == 0 || rung == lease.Rungs,
			SinceHeard: now - c.heard, Samples: c.bid.learner.Samples(),
		}
		if c.boot == 0 && s.leading {
			status.Ladder = lease.Ladder{} // the ledger keeps its share, but no grant can be addressed to it
		}
		if rung < lease.Rungs {
			status.Granted = max(status.Ladder[rung], lease.Floor)
		}
		status.Rate = status.Granted
		if rung == 0 && l.Note.Limit > 0 && status.Ladder[0] > 0 {
			status.Rate = account.Ladder.Under(l.Note.Limit, levels, floors)
		}
		if _, paused := slices.BinarySearch(l.Note.Paused, c.ID); paused && rung == 0 {
			status.Rate = 0
		}
		status.Why = status.why(rung)
		visit(&status)
	}
}

func (c *CameraStatus) why(rung int) Why {
	switch {
	case c.Revoked:
		return WhyRevoked
	case c.Ladder[0] == 0:
		return WhySilent
	case rung > 0:
		return WhyLapsed
	case c.Rate == 0:
		return WhyPaused
	case c.Rate < c.Granted-c.Granted/20: // less is the estimator's everyday trimming
		return WhyBrake
	case c.Rate >= c.Max:
		return WhyMax
	case c.Rate >= c.Demand:
		return WhyDemand
	case c.Rate < c.Min:
		return WhyBelowMin
	case c.Rate == c.Min && c.Min > lease.Floor:
		return WhyMin
	}
	return WhyPrice
}

// Curve is a camera's learnt accuracy at each rate.
func (s *Station) Curve(camera uint32) (learnt curve.Curve, found bool) {
	c := s.camera(camera)
	if c == nil {
		return learnt, false
	}
	return c.bid.learner.Curve(), true
}
