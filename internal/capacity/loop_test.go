package capacity_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// coarse stamps arrivals as a busy process does that reads its clock once for each batch: spacing then shows nothing.
func coarse(t time.Duration, _ *rand.Rand) time.Duration { return t.Truncate(700 * time.Microsecond) }

func blurred(t time.Duration, random *rand.Rand) time.Duration {
	return t + time.Duration(random.ExpFloat64()*float64(100*time.Microsecond))
}

// withEachClock runs a test with exact timestamps and with two kinds of poor ones.
func withEachClock(t *testing.T, r rig, check func(*testing.T, trace)) {
	for name, stamp := range map[string]func(time.Duration, *rand.Rand) time.Duration{"exact": nil, "coarse": coarse, "blurred": blurred} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := r
			r.stamp = stamp
			check(t, r.run(t))
		})
	}
}

func TestASteadyLinkIsKeptFull(t *testing.T) {
	for name, c := range map[string]struct {
		rig
		used, queue float64
	}{
		"plain":           {rig{}, 0.999, 0.010},
		"15 ms of jitter": {rig{jitter: 0.015}, 0.99, 0.050},
		"100 ms away":     {rig{rtt: 0.100}, 0.998, 0.015},
		"five cameras":    {rig{cameras: 5, max: 10, capacity: always(6)}, 0.997, 0.020},
		"cross traffic":   {rig{cross: always(50)}, 0.995, 0.020},
		"fast clocks":     {rig{drift: 0.001}, 0.995, 0.020},
		"slow clocks":     {rig{drift: -0.001}, 0.985, 0.012},
		"random loss":     {rig{loss: 0.03}, 0.995, 0.012},
	} {
		t.Run(name, func(t *testing.T) {
			c.seconds = 30
			withEachClock(t, c.rig, func(t *testing.T, tr trace) { tr.between(5, 30).fills(t, c.used, c.queue) })
		})
	}
}

func TestASuddenDropIsRiddenAndTheReturnIsFound(t *testing.T) {
	withEachClock(t, rig{seconds: 14, capacity: steps(120, 6, 72, 10, 120)}, func(t *testing.T, tr trace) {
		tr.between(6, 10).fills(t, 0.995, 0.040)
		tr.between(6.5, 10).fills(t, 0.995, 0.012)
		tr.between(11, 14).fills(t, 0.995, 0.012)
	})
}

func TestCrossTrafficComesAndGoes(t *testing.T) {
	withEachClock(t, rig{seconds: 14, cross: steps(0, 6, 50, 10, 0)}, func(t *testing.T, tr trace) {
		tr.between(6, 10).fills(t, 0.99, 0.040)
		tr.between(11, 14).fills(t, 0.99, 0.012)
	})
}

func TestAStationWithAFifthOfTheWireKeepsItsQueueShort(t *testing.T) {
	r := rig{seconds: 24, cameras: 40, max: 150, capacity: always(150), cross: steps(100, 10, 120, 18, 100)}
	withEachClock(t, r, func(t *testing.T, tr trace) { tr.between(5, 24).fills(t, 0.98, 0.055) })
}

func TestASlowFallIsNotTakenForAFalseQueue(t *testing.T) {
	falling := func(t float64) float64 { return 140 - 8*max(t-5, 0) }
	withEachClock(t, rig{seconds: 15, capacity: falling}, func(t *testing.T, tr trace) {
		tr.between(5, 15).fills(t, 0.995, 0.020)
	})
}

func TestALongQuietSpellDoesNotInflateTheEstimate(t *testing.T) {
	r := rig{seconds: 604, cameras: 10, max: 80, capacity: always(25), demand: steps(5, 600, 80)}
	withEachClock(t, r, func(t *testing.T, tr trace) {
		for _, m := range tr.between(5, 600) {
			if m.advice.Estimate.Mbps() > 1.1*m.capacity {
				t.Fatalf("at %.1f s the estimate is %v, unproven", m.at, m.advice.Estimate)
			}
		}
		tr.between(600, 604).fills(t, 0.87, 0.020)
		tr.between(602, 604).fills(t, 0.99, 0.012)
	})
}

func TestAnOutageIsForgottenWithinTwoSeconds(t *testing.T) {
	withEachClock(t, rig{seconds: 12, capacity: steps(120, 6, 0, 7, 120)}, func(t *testing.T, tr trace) {
		tr.between(8, 8.5).fills(t, 0.99, 0.012)
		tr.between(9, 12).fills(t, 0.995, 0.012)
	})
}

func TestDelayThatIsNotAQueueStartsNoSpiral(t *testing.T) {
	for name, delay := range map[string]script{
		"a step of 5 ms":  steps(0, 6, 0.005),
		"a step of 40 ms": steps(0, 6, 0.040),
		"a step down":     steps(0.040, 6, 0),
		"spikes":          steps(0, 5, 0.030, 5.1, 0, 5.5, 0.060, 5.55, 0, 5.8, 0.020, 6, 0),
	} {
		t.Run(name+" on a full link", func(t *testing.T) {
			withEachClock(t, rig{seconds: 14, delay: delay}, func(t *testing.T, tr trace) {
				tr.between(5, 9).fills(t, 0.85, 0.030)
				tr.between(9, 14).fills(t, 0.995, 0.012)
			})
		})
		t.Run(name+" on a link that is not full", func(t *testing.T) {
			withEachClock(t, rig{seconds: 14, delay: delay, demand: steps(1000, 3, 60)}, func(t *testing.T, tr trace) {
				before := tr[int(4.9/tick)].advice.Estimate
				for _, m := range tr.between(9, 14) {
					if m.advice.Estimate < before*9/10 || m.allowed < 60 {
						t.Fatalf("at %.1f s the estimate has not come back to %v:%v", m.at, before, tr.between(4, 14))
					}
				}
				if tr.paused() {
					t.Error("cameras were paused")
				}
			})
		})
	}
}

func TestEncodersThatUndershootStillFillTheLink(t *testing.T) {
	withEachClock(t, rig{seconds: 30, capacity: always(100), usage: always(0.75)}, func(t *testing.T, tr trace) {
		if late := tr.between(20, 30); late.usedAt(0.75) < 0.99 || late.peakQueue() > 0.015 {
			t.Errorf("used %.3f:%v", late.usedAt(0.75), tr)
		}
	})
}

func TestCamerasPauseOnlyWhileTheFloorsDoNotFit(t *testing.T) {
	withEachClock(t, rig{seconds: 16, capacity: steps(60, 4, 33.5, 7, 22, 12, 60)}, func(t *testing.T, tr trace) {
		if tr.between(0, 7).paused() || tr.between(12.7, 16).paused() {
			t.Errorf("cameras were paused while the floors fitted:%v", tr)
		}
		if short := tr.between(8, 12); short.used() < 0.98 || short.peakQueue() > 0.030 || tr.dropped() > 0 {
			t.Errorf("used %.3f, and dropped %d:%v", short.used(), tr.dropped(), tr.between(7, 12))
		}
		tr.between(13.5, 16).fills(t, 0.99, 0.015)
	})
}

func TestDeadCamerasFloorsDoNotHoldTheRestDown(t *testing.T) {
	r := rig{seconds: 20, cameras: 20, dead: 40, max: 60, capacity: steps(30, 6, 3, 10, 30)}
	withEachClock(t, r, func(t *testing.T, tr trace) {
		tr.between(4, 5.9).fills(t, 0.99, 0.015)
		tr.between(15, 20).fills(t, 0.99, 0.015)
	})
}

func TestCamerasReportsStandInForADeadMeter(t *testing.T) {
	tr := rig{seconds: 24, blind: steps(0, 5, 1, 20, 0), capacity: steps(120, 8, 72, 12, 120)}.run(t)
	if !tr[int(6/tick)].advice.MeterSilent || tr[int(21/tick)].advice.MeterSilent {
		t.Error("the advice does not say when the meter is silent")
	}
	tr.between(5, 8).fills(t, 0.985, 0.030)
	tr.between(8, 12).fills(t, 0.98, 0.090)
	tr.between(16, 20).fills(t, 0.99, 0.020)
	tr.between(21, 24).fills(t, 0.995, 0.012)
}

func TestAQuietLinkCostsFewReports(t *testing.T) {
	tr := rig{seconds: 15}.run(t).between(5, 15)
	if perSecond := tr.count(func(m moment) int { return m.reports }) / 10; perSecond > 13 {
		t.Errorf("%d reports a second", perSecond)
	}
}

// mishap draws a link, and ten seconds of trouble on it that end at 14 s.
func mishap(random *rand.Rand) rig {
	between := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	cameras := int(between(5, 60))
	usual := float64(cameras) * between(0.5, 2)
	trouble := func(calm float64, draw func() float64) script {
		var changes []float64
		for at := 4 + 10*random.Float64(); at < 14; at += between(0.05, 4) {
			changes = append(changes, at, draw())
		}
		return steps(calm, append(changes, 14, calm)...)
	}
	sometimes := func(s script) script { return []script{nil, s}[random.IntN(2)] }
	return rig{
		seconds: 24, cameras: cameras, max: 1.5 * usual,
		jitter: between(0.0002, 0.015), rtt: between(0.002, 0.100), buffer: between(0.030, 0.500),
		drift:    0.001 * (2*random.Float64() - 1),
		stamp:    []func(time.Duration, *rand.Rand) time.Duration{nil, coarse, blurred}[random.IntN(3)],
		capacity: trouble(usual, func() float64 { return usual * between(0.05, 1.5) }),
		cross:    sometimes(trouble(0, func() float64 { return usual * between(0.05, 0.9) })),
		delay:    sometimes(trouble(0.020, func() float64 { return between(0.001, 0.100) })),
		demand:   sometimes(trouble(1000, func() float64 { return usual * between(0.1, 2) })),
		blind:    sometimes(trouble(0, func() float64 { return float64(random.IntN(2)) })),
	}
}

var mishaps = flag.Uint64("mishaps", 150, "how many seeds of random trouble to play")

// hardMishaps are always played, since each has shown a fault.
var hardMishaps = []uint64{
	3366, 4887, 9109, 9251, 9317, // senders' offsets disagree, and keep a station paused
	4391, 8065, 9641, // an error in the base delay passes for the target
	2765,       // a full buffer passes for the base delay
	6072, 7716, // near the limits
}

func TestNoTroubleLeavesTheLinkIdleOrSwamped(t *testing.T) {
	seeds := slices.DeleteFunc(slices.Clone(hardMishaps), func(seed uint64) bool { return seed < *mishaps })
	for seed := range *mishaps {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := mishap(rand.New(rand.NewPCG(seed, 0)))
			tr := r.run(t)
			// A full buffer that neither grows nor drains uses exactly the link, so only the queue shows it.
			late := tr.between(19, 24)
			if late.used() < 0.93 || late.used() > 1.01 || late.peakQueue() > 0.040+4*r.jitter || late.paused() {
				t.Errorf("used %.3f, peak queue %.3f s, paused %t, of %+v:%v",
					late.used(), late.peakQueue(), late.paused(), r, tr.between(12, 24))
			}
		})
	}
}

func TestATinyBufferIsNotKeptOverflowing(t *testing.T) {
	tr := rig{seconds: 15, buffer: 0.002}.run(t).between(5, 15)
	if share := float64(tr.dropped()) * packetMbit / (120 * 10); share > 0.002 || tr.used() < 0.95 {
		t.Errorf("%.4f of the packets were dropped, and %.3f of the link used", share, tr.used())
	}
}
