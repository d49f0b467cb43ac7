package camera

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
)

const testDeadline = 500 * ms

// allowance is the promise on rates, kept the slow way: a bucket of one packet and 10 ms, filled every 100 µs.
type allowance struct{ bytes float64 }

const allowanceStep = 100 * time.Microsecond

func (a *allowance) pass(rate Rate) {
	perSecond := float64(rate) * 125
	a.bytes = min(a.bytes+perSecond*allowanceStep.Seconds(), MaxPacket+perSecond*0.010)
}

func TestPacerKeepsToAnySeriesOfGrantsHoweverLateItIsCalled(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		pacer, held := NewPacer[struct{}](0, testDeadline), terms{}
		var schedule Schedule
		var bucket allowance
		var stalledUntil time.Duration
		sent := 0
		for now := time.Duration(0); now < 20*time.Second; now += allowanceStep {
			if random.IntN(1500) == 0 {
				grant := grantAt(uint64(now), now)
				grant.Limit, grant.Pause = Rate(random.IntN(2)*random.IntN(40_000)), random.IntN(10) == 0
				held.takeGrant(grant)
				schedule = held.schedule(now)
				pacer.Follow(now, schedule)
			}
			if now%(50*ms) == 0 { // an encoder that ignores its target
				pacer.Plan(now)
				pacer.Push(now, Frame[struct{}]{Captured: now, Left: 1 + random.IntN(100_000), Key: true})
			}
			if random.IntN(500) == 0 {
				stalledUntil = now + time.Duration(random.Int64N(int64(40*ms)))
			}
			for now >= stalledUntil && pacer.Due() <= now {
				size := min(pacer.Head().Left, MaxPacket)
				pacer.Sent(now, size)
				sent += size
				if bucket.bytes -= float64(size); bucket.bytes < 0 {
					t.Fatalf("seed %d: %.0f bytes too many at %v", seed, -bucket.bytes, now)
				}
			}
			rate, _ := schedule.At(now)
			bucket.pass(rate)
		}
		if sent < 20*125*int(Floor) {
			t.Errorf("seed %d: only %d bytes left", seed, sent)
		}
	}
}

// drain sends what is due until a time, always late by the same amount, and returns the bytes.
func drain(pacer *Pacer[struct{}], until, late time.Duration) (bytes int) {
	for now := time.Duration(0); pacer.Due() <= until; {
		if pacer.Due() > now {
			now = pacer.Due() + late
		}
		size := min(pacer.Head().Left, MaxPacket)
		pacer.Sent(now, size)
		bytes += size
	}
	return bytes
}

func TestLateTimersCostNoRate(t *testing.T) {
	pacer := NewPacer[struct{}](0, testDeadline)
	pacer.Follow(0, Constant(8000))
	pacer.Push(0, Frame[struct{}]{Left: 10_000_000, Key: true})
	if sent := drain(pacer, time.Second, 3*ms); sent < 990_000 {
		t.Errorf("%d bytes left in a second at 8 Mbps", sent)
	}
}

func TestRenewalsAddNoAllowance(t *testing.T) {
	pacer := NewPacer[struct{}](0, testDeadline)
	pacer.Push(0, Frame[struct{}]{Left: 10_000_000, Key: true})
	sent := 0
	for now := time.Duration(0); now < time.Second; now += 50 * time.Microsecond {
		pacer.Follow(now, Constant(800))
		sent += drain(pacer, now+50*time.Microsecond, 0)
	}
	if sent > 100_000 || sent < 97_000 {
		t.Errorf("%d bytes left in a second at 0.8 Mbps", sent)
	}
}

func TestAnEncoderThatIgnoresACutFillsNoMemory(t *testing.T) {
	pacer := NewPacer[struct{}](0, testDeadline)
	const frameBytes = 8000 * 125 / 15
	for frame := range 900 {
		now := time.Duration(frame) * time.Second / 15
		drain(pacer, now, 0)
		pacer.Plan(now)
		pacer.Push(now, Frame[struct{}]{Captured: now, Left: frameBytes, Key: frame%30 == 0})
		if len(pacer.frames) > 8 {
			t.Fatalf("%d frames wait after %v", len(pacer.frames), now)
		}
	}
}

func TestAKeyFrameThatCannotBeInTimeIsNotReplacedForEver(t *testing.T) {
	pacer := NewPacer[struct{}](0, 150*ms)
	pacer.Push(0, Frame[struct{}]{Left: 9000, Key: true}) // 240 ms at the floor
	for now := time.Second / 15; now < time.Second; now += time.Second / 15 {
		drain(pacer, now, 0)
		if pacer.Plan(now).Key {
			t.Fatalf("another key frame is wanted at %v", now)
		}
		pacer.Push(now, Frame[struct{}]{Captured: now, Left: 2000})
	}
}

func TestAPausedCameraResumesWithAKeyFrame(t *testing.T) {
	pacer := NewPacer[struct{}](0, testDeadline)
	pacer.Push(0, Frame[struct{}]{Left: 5000, Key: true})
	var held terms
	held.order.Pause = true
	pacer.Follow(0, held.schedule(0))
	if plan := pacer.Plan(10 * ms); plan != (Plan{Discarded: 5000}) {
		t.Errorf("while paused: %+v", plan)
	}
	if plan := pacer.Plan(lease.BrakeLife); !plan.Key || plan.Target < Floor {
		t.Errorf("after the pause: %+v", plan)
	}
	if pacer.Push(lease.BrakeLife, Frame[struct{}]{Captured: lease.BrakeLife, Left: 100}) != 100 {
		t.Error("a frame that cannot be decoded was queued")
	}
}

// encode runs an encoder that makes a share of its target, a lag late, and returns how much of the allowed rate was
// sent over the last 10 of 30 seconds, the highest target as a share of that rate, and how often it discarded.
func encode(yield func(second int) float64, lag int, allowed func(second int) Rate) (used, highest float64, discards int) {
	const fps = 15
	pacer := NewPacer[struct{}](0, testDeadline)
	targets := make([]Rate, lag)
	var sent, offered float64
	for frame := range 30 * fps {
		now, rate := time.Duration(frame)*time.Second/fps, allowed(frame/fps)
		bytes := drain(pacer, now, 0)
		if frame >= 20*fps {
			sent, offered = sent+float64(bytes), offered+float64(rate)*125/fps
		}
		pacer.Follow(now, Constant(rate))
		plan := pacer.Plan(now)
		targets, highest = append(targets, plan.Target), max(highest, float64(plan.Target)/float64(rate))
		size, key := yield(frame/fps)*float64(max(targets[frame], Floor))*125/fps*30/33, plan.Key || frame%30 == 0
		if key {
			size *= 4
		}
		if pacer.Push(now, Frame[struct{}]{Captured: now, Left: int(size), Key: key}) > 0 {
			discards++
		}
	}
	return sent / offered, highest, discards
}

func always[T any](value T) func(int) T { return func(int) T { return value } }

func TestAStillSceneThatComesToLifeLosesFewFrames(t *testing.T) {
	stillThenBusy := func(second int) float64 { return 0.2 + 0.8*float64(second/15) }
	if _, _, discards := encode(stillThenBusy, 0, always[Rate](2000)); discards > 3 {
		t.Errorf("frames were discarded %d times", discards)
	}
}

func TestAnEncoderThatUndershootsByAQuarterStillFillsItsGrant(t *testing.T) {
	if used, _, _ := encode(always(0.75), 0, always[Rate](2000)); used < 0.94 {
		t.Errorf("%.0f%% of the grant was used", 100*used)
	}
}

func TestALaggingEncoderIsNotTakenForAWeakOne(t *testing.T) {
	if _, highest, _ := encode(always(0.99), 10, func(second int) Rate { return Rate(1000 + 1000*(second/10)) }); highest > 1.01 {
		t.Errorf("the target reached %.2f of the grant", highest)
	}
}
