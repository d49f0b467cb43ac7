package meter

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/tidegate/internal/capacity"
)

const ms = time.Millisecond

// senders feeds a gauge from cameras that send in turn, each with a clock of its own.
type senders struct {
	gauge    gauge
	now      time.Duration
	clocks   []time.Duration // less the true time
	counters []uint16
}

func newSenders(count int) *senders {
	s := &senders{gauge: newGauge(), counters: make([]uint16, count)}
	for i := range count {
		s.clocks = append(s.clocks, time.Duration(i*i)*time.Hour)
	}
	return s
}

// rounds has each camera send some packets, a millisecond apart, and returns the last round's reading.
func (s *senders) rounds(count int, delay time.Duration) (last capacity.Reading, lost int) {
	for range count {
		for i := range s.clocks {
			s.now += ms
			s.counters[i]++
			s.gauge.add(Arrival{At: s.now + delay, Sent: s.now + s.clocks[i], Source: uint32(i), Size: 1200, Counter: s.counters[i]})
		}
		last = s.gauge.take(s.now + delay)
		lost += last.Lost
	}
	return last, lost
}

func (s *senders) wantDelay(t *testing.T, delay, want time.Duration) {
	t.Helper()
	if reading, _ := s.rounds(50, delay); (reading.Delay - want).Abs() > ms/2 {
		t.Errorf("the delay reads %v, want %v", reading.Delay, want)
	}
}

func TestDelayIsMeasuredAcrossUnrelatedClocks(t *testing.T) {
	s := newSenders(10)
	s.wantDelay(t, 10*ms, 0)
	s.wantDelay(t, 40*ms, 30*ms)
}

func TestACameraThatStartsOrRebootsInAQueueDoesNotHideIt(t *testing.T) {
	s := newSenders(10)
	s.rounds(50, 10*ms)
	s.rounds(50, 60*ms)
	s.clocks, s.counters = append(s.clocks, 7*time.Minute), append(s.counters, 900)
	s.clocks[3], s.counters[3] = -s.now, 0
	s.clocks[4], s.counters[4] = 1000*time.Hour, 5000
	if _, lost := s.rounds(2, 60*ms); lost > 0 {
		t.Errorf("restarted counters passed for %d lost packets", lost)
	}
	s.wantDelay(t, 60*ms, 50*ms)
}

func TestOneWrongOffsetNeitherShowsNorSpreads(t *testing.T) {
	s := newSenders(10)
	s.rounds(50, 10*ms)
	s.clocks[3] += 30 * ms
	for range 20 {
		if reading, _ := s.rounds(1, 10*ms); reading.Delay.Abs() > ms/2 {
			t.Fatalf("the delay reads %v, want 0", reading.Delay)
		}
	}
}

func TestAQueueThatFillsBendsNoOffsetHoweverFewPacketsArrive(t *testing.T) {
	g := newGauge()
	var sent, delay time.Duration
	for i := range 200 {
		if sent += 30 * ms; i >= 50 && i < 75 {
			delay += 15 * ms
		}
		g.add(Arrival{At: sent + delay, Sent: sent, Source: uint32(i % 40), Size: 1200, Counter: uint16(i / 40)})
		if (g.delay - delay).Abs() > ms/2 {
			t.Fatalf("at packet %d the delay reads %v, want %v", i, g.delay, delay)
		}
	}
}

func TestABacklogThatArrivesAtOnceIsNotANewClock(t *testing.T) {
	g := newGauge()
	g.add(Arrival{Size: 1200})
	for i := range time.Duration(30) {
		g.add(Arrival{At: time.Second + i*ms, Sent: (i + 1) * 34 * ms, Size: 1200, Counter: uint16(i + 1)})
	}
	if g.delay > 20*ms {
		t.Errorf("the queue has drained, but the delay reads %v", g.delay)
	}
}

func TestGapsInCountersAreLossUnlessNobodyWatched(t *testing.T) {
	s := newSenders(4)
	s.counters[1] = math.MaxUint16 - 6
	s.rounds(5, 0)
	s.counters[1] += 3
	if _, lost := s.rounds(5, 0); lost != 3 {
		t.Errorf("lost %d, want 3", lost)
	}
	s.now, s.counters[2] = s.now+time.Second, s.counters[2]+200
	s.gauge.interrupt(s.now)
	if _, lost := s.rounds(5, 0); lost != 0 {
		t.Errorf("lost %d across a blind spell", lost)
	}
	s.now, s.counters[3] = s.now+2*stalestLoss, s.counters[3]+5
	if _, lost := s.rounds(5, 0); lost != 0 {
		t.Errorf("lost %d from before a pause", lost)
	}
}

func TestALatePacketCountsAsLostOnlyOnce(t *testing.T) {
	g := newGauge()
	for _, counter := range []uint16{1, 3, 4, 5, 2, 2, 6} {
		g.add(Arrival{Size: 1200, Counter: counter})
	}
	if lost := g.take(0).Lost; lost != 1 {
		t.Errorf("lost %d", lost)
	}
}

func TestStraySendersTakeBoundedMemory(t *testing.T) {
	g := newGauge()
	for source := range uint32(2 * maxSenders) {
		g.add(Arrival{Source: source, Size: 100})
	}
	if len(g.senders) > maxSenders {
		t.Errorf("%d senders are kept", len(g.senders))
	}
	if g.take(2 * forgetAfter); len(g.senders) > 0 {
		t.Errorf("%d silent senders are kept", len(g.senders))
	}
}

func TestSpacingShowsTheWiresSpeedOrNothing(t *testing.T) {
	const packetTime = 96 * time.Microsecond // at 100 Mbps
	for name, c := range map[string]struct {
		ours, others float64 // shares of the wire
		stamp        time.Duration
		want         float64
	}{
		"half idle":           {0.5, 0, 1, 100_000},
		"heavy cross traffic": {0.4, 0.55, 1, 100_000},
		"stamped in batches":  {0.9, 0, ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			random, g := rand.New(rand.NewPCG(1, 1)), newGauge()
			var sent, free time.Duration
			for range 20 {
				for i := range 1000 {
					sent += time.Duration(random.ExpFloat64() * float64(packetTime) / (c.ours + c.others))
					free = max(free, sent) + packetTime
					if random.Float64()*(c.ours+c.others) < c.ours {
						g.add(Arrival{At: free.Truncate(c.stamp), Sent: sent, Source: uint32(i), Size: 1200})
					}
				}
				if speed := g.take(free).Speed; math.Abs(speed-c.want) > 0.01*c.want {
					t.Fatalf("the speed reads %.0f kbit/s, want %.0f", speed, c.want)
				}
			}
		})
	}
}
