package controller

import "time"

// Faults is what a test does to a node. The zero value is a healthy one.
type Faults struct {
	Peers   Cut `json:"peers"`
	Cameras Cut `json:"cameras"`
	Meter   Cut `json:"meter"`
	// DriftPPM makes the node's monotonic clock run fast or slow from now on.
	DriftPPM float64 `json:"drift_ppm"`
	// SyncDelay lengthens each sync. Whatever drives the disk honours it.
	SyncDelay time.Duration `json:"sync_delay"`
	// WallStep is added to the wall clock, which only a real node reads: for certificates, logs and the audit trail.
	WallStep time.Duration `json:"wall_step"`
}

// Cut loses what a node would hear from, or send to, one kind of party.
type Cut struct {
	In  bool `json:"in"`
	Out bool `json:"out"`
}

// clock turns the driver's time into the node's, which may drift.
type clock struct {
	since, shown time.Duration // the driver's time and the node's when the drift was last set
	drift        float64
	before       *clock // how it ran until then
}

func (c *clock) setDrift(now time.Duration, ppm float64) {
	*c = clock{since: now, shown: c.local(now), drift: ppm / 1e6, before: new(*c)}
}

func (c *clock) local(now time.Duration) time.Duration {
	passed := now - c.since
	return c.shown + passed + time.Duration(float64(passed)*c.drift)
}

// driver is the earliest time of the driver at which the node's clock shows local.
func (c *clock) driver(local time.Duration) time.Duration {
	if local < c.shown && c.before != nil {
		return c.before.driver(local)
	}
	if c.drift == 0 {
		return local - c.shown + c.since
	}
	now := c.since + time.Duration(float64(local-c.shown)/(1+c.drift))
	for c.local(now) < local {
		now++
	}
	return now
}
