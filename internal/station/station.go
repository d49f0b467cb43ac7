// Package station is one replica of one station's controller. It joins the ledger, the capacity estimator, the
// curve learners and the allocator.
//
// Every replica hears the cameras and the meter, so any can take over at once. Each epoch the leader drafts an
// entry, waits until it is committed and applied, and only then sends the grants. One entry is in flight at a time.
package station

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/wire"
)

// Host is what a station needs from its node. No call may re-enter the station.
type Host interface {
	// Propose offers an entry to the station's Raft group, and reports whether it was taken.
	Propose(data []byte) bool
	// Claim asks the group's leader to hand over to this replica.
	Claim()
	// Obstacle tells what holds the group up, as far as this node can see.
	Obstacle() replica.Obstacle
	// Send sends a datagram, which is valid only during the call.
	Send(to wire.Route, datagram []byte)
}

// Recorder watches a leader's ledger, for the checker. Times are on the node's clock.
type Recorder interface {
	// TookOver is called when the replica starts to lead.
	TookOver(now time.Duration, l *ledger.Ledger)
	// Committed is called when the leader has applied its own entry, before any grant of it is sent.
	Committed(stamped time.Duration, l *ledger.Ledger)
}

// Config is what a station is made from.
type Config struct {
	ID     uint32
	Secret wire.Secret
	Host   Host
	Random *rand.Rand // for challenges, so it must not repeat across restarts
	// Phase places epochs on the node's clock. Stations with one phase share disk syncs and peer messages.
	Phase time.Duration
	// OnIncident, if set, hears on the leader that a camera's own request is committed. It must not call the station.
	OnIncident func(camera string)
	Recorder   Recorder     // optional
	Log        *slog.Logger // optional
}

// Station is a replica.Machine. Call Advance after any other call, and when it asks.
type Station struct {
	config Config

	// Replicated, and derived from what is replicated.
	ledger  ledger.Ledger
	clock   ledger.Clock
	applied ledger.Entry // reused for decoding
	broken  error        // a committed entry broke the rules; the replica then takes no part

	// What this replica has heard.
	wish      inventory.Station // the directory's, which may be ahead of the ledger's
	cameras   []*camera         // by slot
	newest    lease.Seq         // that any camera has reported
	wanted    lease.Rate        // by all cameras together
	unheard   lease.Rate        // the floors of silent cameras, counted with it
	wantedDue time.Duration
	pools     map[string]*curve.Pool
	estimator *capacity.Estimator
	meterKey  wire.Key
	waiting   []*camera // with an unanswered incident request
	watch     watch
	brake     brake
	counts    Counts
	shedding  bool

	// Leadership.
	leading     bool
	leaderKnown bool
	electedBy   time.Duration // when the last leader to be lost should have a successor
	epoch       epoch
	table       allocate.Table
	orders      []*order

	report   wire.Report // reused for decoding
	datagram []byte      // reused for sending
}

// New returns a replica with an empty ledger.
func New(config Config) *Station {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	return &Station{
		config: config, estimator: capacity.New(), meterKey: config.Secret.MeterKey(config.ID),
		pools: map[string]*curve.Pool{},
	}
}

// Receive takes a datagram from a camera or the meter. One that is not authentic changes nothing.
// Held is how long a relay says that it kept it; no lease depends on that word.
func (s *Station) Receive(now time.Duration, from wire.Route, held time.Duration, datagram []byte) {
	header, err := wire.Peek(datagram)
	switch {
	case err != nil:
	case header.Kind == wire.KindMeter:
		if body, err := wire.OpenMeter(datagram, &s.meterKey); err == nil {
			s.estimator.Meter(now, body)
			s.brake.news = true
			return
		}
	case header.Kind == wire.KindReport:
		if c := s.camera(header.Camera); c != nil && !c.Revoked && s.report.Open(datagram, &c.key) == nil {
			s.takeReport(now, c, from, held, &s.report)
			return
		}
	}
	s.counts.Rejected++
}

// Shed makes an overloaded replica ignore accuracy samples, and ramp incidents up at the usual pace of entries,
// until it is called with false.
func (s *Station) Shed(shed bool) { s.shedding = shed }

// Advance does what is due, and returns when to call it next.
func (s *Station) Advance(now time.Duration) time.Duration {
	if s.broken != nil {
		return actor.Never
	}
	s.advanceBrake(now)
	return min(s.advanceEpoch(now), s.advanceRequests(now))
}
