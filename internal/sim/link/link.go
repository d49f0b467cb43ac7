// Package link emulates one station's uplink: its queue, its delays and losses, and the far end that scores the video.
//
// Video crosses as descriptors with exact times, so the queue runs a few milliseconds behind the clock, at the host's
// watermark. Control datagrams are real. They join the queue at the watermark and suffer the wait that they find there.
//
// Inside the package, times count from the start of the run.
package link

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/video"
	"example.com/tidegate/internal/sim/world"
)

// pathRecordEvery is how often the log describes the control path.
const pathRecordEvery = 50 * time.Millisecond

// Config places a link in a run.
type Config struct {
	Start time.Duration // of the run, on the driver's clock
	Truth *world.Station

	VideoPipe string // to the cameras' host
	MeterPipe string // empty for a policy without a meter
	Receipts  bool   // the far end acknowledges every packet

	Nodes       []netip.AddrPort // the controllers that cameras may reach
	Inside      []netip.AddrPort // where cameras reach each of them
	MeterInside []netip.AddrPort // where the meter does, if they are on site
	OutsideIP   netip.Addr       // where nodes reach cameras

	Log       *record.Writer // may be nil; Close closes it
	RealQueue RealQueue      // nil emulates the queue
}

// Link is the actor.
type Link struct {
	config Config
	tally  *score.Link
	random *rand.Rand

	queue     queue
	crossings *crossings    // in its place, if the queue is real
	watermark time.Duration // the queue has seen all video sent before this
	up, down  path

	toHost, toMeter actor.Pipe
	indexInFrame    []int // of each camera's next packet
	arrivals        fifo[meter.Arrival]
	fedUntil        time.Duration
	feed            meter.Feed
	notices         fifo[notice]
	noticeMessage   []byte

	gateway *gateway
	period  period
}

// period gathers what one Path record says.
type period struct {
	end              time.Duration
	longestWait      time.Duration
	offered, dropped int
}

// New opens the link's pipes and ports.
func New(network actor.Network, config Config) (*Link, error) {
	truth := config.Truth
	l := &Link{
		config: config, tally: score.NewLink(truth), random: truth.Random("control loss"),
		queue: newQueue(truth.Link, truth.Scenario.End()), up: newPath(truth, "uplink"), down: newPath(truth, "downlink"),
		indexInFrame: make([]int, len(truth.Cameras)),
	}
	var err error
	if l.toHost, err = network.Pipe(config.VideoPipe, l.receiveVideo); err != nil {
		return nil, fmt.Errorf("link of %s: %w", truth.Name, err)
	}
	if config.MeterPipe != "" {
		if l.toMeter, err = network.Pipe(config.MeterPipe, func(time.Duration, []byte) {}); err != nil {
			return nil, fmt.Errorf("link of %s: %w", truth.Name, err)
		}
	}
	if config.RealQueue != nil {
		if l.crossings, err = newCrossings(network, l); err != nil {
			return nil, fmt.Errorf("link of %s: %w", truth.Name, err)
		}
	}
	if l.gateway, err = newGateway(network, l); err != nil {
		return nil, fmt.Errorf("link of %s: %w", truth.Name, err)
	}
	return l, nil
}

// Advance delivers the control datagrams that are due.
func (l *Link) Advance(now time.Duration) time.Duration {
	next := l.gateway.deliver(now - l.config.Start)
	if next >= horizon {
		return actor.Never
	}
	return next + l.config.Start
}

// Close ends the log and the tally.
func (l *Link) Close() (score.LinkTally, error) {
	err := l.config.Log.Close(l.config.Start + l.watermark)
	if l.gateway.failure != nil {
		err = fmt.Errorf("link of %s: %w", l.config.Truth.Name, l.gateway.failure)
	}
	return l.tally.Finish(), err
}

func (l *Link) onSite() bool { return l.config.Truth.Scenario.Controllers.OnSite }

func (l *Link) receiveVideo(now time.Duration, message []byte) {
	now -= l.config.Start
	batch := video.Batch(message)
	var packet video.Packet
	for i := range batch.Len() {
		batch.Read(i, &packet)
		l.carry(now, &packet)
	}
	l.watermark = max(l.watermark, batch.Watermark()-l.config.Start)
	l.feedMeter(min(now, l.watermark+l.up.delay))
	l.sendNotices(now)
	if l.watermark >= l.period.end {
		l.recordPath()
	}
}

// enqueue offers a packet to the queue at the watermark, and returns when it has left.
func (l *Link) enqueue(bytes int, control bool) (left time.Duration, fits bool) {
	wait, left, fits := l.queue.join(l.watermark, bytes)
	// A link that never comes back leaves a wait that ends with the run.
	if left >= horizon {
		wait = min(wait, max(l.config.Truth.Scenario.End()-l.watermark, 0))
	}
	l.account(l.watermark, wait, left, bytes, control, fits)
	return left, fits && left < horizon
}

// account notes how a packet that was offered to the queue at a time fared.
func (l *Link) account(offered, wait, left time.Duration, bytes int, control, fits bool) {
	l.period.offered++
	if !fits {
		l.period.dropped++
		l.tally.Overflowed(offered)
		return
	}
	l.period.longestWait = max(l.period.longestWait, left-offered)
	l.tally.Queued(offered, wait, bytes, control)
}

// lost draws whether the link loses a datagram that is not video.
func (l *Link) lost() bool { return l.random.Float64() < l.config.Truth.Link.ControlLoss }

// during returns the station's latest event of a kind that overlaps a span of time, or nil.
func (l *Link) during(action scenario.Action, from, until time.Duration) *scenario.Event {
	var found *scenario.Event
	for _, event := range l.config.Truth.Events {
		if event.At > until {
			break
		}
		if event.Until() > from && event.Do == action {
			found = event.Event
		}
	}
	return found
}

func (l *Link) recordPath() {
	roundTrip, arrives := scenario.LANRoundTrip, 1.0
	if link := l.config.Truth.Link; !l.onSite() {
		roundTrip = link.RTT + 2*link.Jitter + max(l.period.longestWait, l.queue.wait(l.watermark))
		arrives = (1 - link.ControlLoss) * (1 - float64(l.period.dropped)/float64(max(l.period.offered, 1)))
	}
	if mangle := l.during(scenario.Mangle, l.period.end-pathRecordEvery, l.watermark); mangle != nil {
		arrives *= 1 - mangle.Reorder
	}
	l.config.Log.Write(&record.Path{
		At: l.config.Start + l.watermark, RoundTrip: roundTrip, LostPermille: int32((1-arrives)*1000 + 0.5),
	})
	l.period = period{end: l.watermark + pathRecordEvery}
}
