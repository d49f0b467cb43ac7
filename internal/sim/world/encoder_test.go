package world_test

import (
	"math"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/sim/world/worldtest"
)

func encoderWith(t *testing.T, keys string) *world.Encoder {
	t.Helper()
	return world.NewEncoder(&worldtest.Station(t, steady, "{count: 1, top: 1, half_mbps: 1, "+keys+"}").Cameras[0])
}

func TestOutputIs99PercentAndNeverFarAhead(t *testing.T) {
	for _, keys := range []string{"fps: 15", "fps: 30, gop: 60", "fps: 10, gop: 10", "fps: 5", "fps: 25, gop: 1"} {
		for _, target := range []lease.Rate{300, 8000} {
			encoder := encoderWith(t, keys)
			encoder.SetTarget(0, target)
			var total, ahead, mostAhead float64 // as seconds at the target
			for encoder.Next() < time.Hour {
				frame := encoder.Capture()
				seconds := float64(frame.Bytes) * 8 / 1000 / float64(target)
				total, ahead = total+seconds, ahead+seconds
				mostAhead = max(mostAhead, ahead)
				ahead = max(0, ahead-(encoder.Next()-frame.Captured).Seconds())
			}
			near(t, keys+": the output's share", total/3600, 0.99, 0.003)
			if mostAhead > 0.30001 {
				t.Errorf("%s: ran %v s ahead", keys, mostAhead)
			}
		}
	}
}

func TestFrameSizes(t *testing.T) {
	encoder := encoderWith(t, "fps: 60")
	encoder.SetTarget(0, 8000)
	logSizes := map[bool][]float64{}
	for range 60_000 {
		frame := encoder.Capture()
		encoder.Refund(frame.Bytes) // so that none is cut
		logSizes[frame.Key] = append(logSizes[frame.Key], math.Log(float64(frame.Bytes)))
	}
	key, _ := meanAndSigma(logSizes[true])
	other, sigma := meanAndSigma(logSizes[false])
	near(t, "the number of key frames", float64(len(logSizes[true])), 2000, 1)
	near(t, "a key frame's relative size", math.Exp(key-other), 4, 0.08)
	near(t, "the noise", sigma, 0.2, 0.005)
}

func TestKeyFramesStartOutOfPhase(t *testing.T) {
	truth := worldtest.Station(t, steady, "{count: 600, top: 1, half_mbps: 1}")
	keys := make([]int, 30)
	for c := range truth.Cameras {
		encoder := world.NewEncoder(&truth.Cameras[c])
		if !encoder.Capture().Key {
			t.Fatal("a stream opens without a key frame")
		}
		for i := range keys {
			if encoder.Capture().Key {
				keys[i]++
			}
		}
	}
	for _, count := range keys {
		near(t, "the key frames in one slot", float64(count), 20, 16)
	}
}

func TestACutLeavesSmallFramesUntilTheBucketIsRefunded(t *testing.T) {
	encoder := encoderWith(t, "gop: 30")
	encoder.SetTarget(0, 8000)
	key := encoder.Capture()
	encoder.SetTarget(key.Captured, 300)
	if frame := encoder.Capture(); frame.Bytes != 100 || frame.Rate != 300 {
		t.Errorf("after the cut: %+v", frame)
	}
	encoder.Refund(key.Bytes)
	if frame := encoder.Capture(); frame.Bytes < 1000 {
		t.Errorf("after the refund: %+v", frame)
	}
}

func TestLagDelaysTheTargetButNotAKeyFrame(t *testing.T) {
	encoder := encoderWith(t, "encoder_lag: 300ms, demand_mbps: 3, gop: 1000")
	encoder.Capture()
	asked := encoder.Next()
	encoder.RequestKey()
	for encoder.Next() < 2*time.Second {
		encoder.SetTarget(encoder.Next(), 5000)
		frame, want := encoder.Capture(), lease.Floor
		if frame.Captured >= asked+300*time.Millisecond {
			want = 3000
		}
		if frame.Rate != want || frame.Key != (frame.Captured == asked) {
			t.Fatalf("%+v, want a rate of %d", frame, want)
		}
	}
	encoder.Skip()
	if encoder.Rate() != 0 || !encoder.Capture().Key {
		t.Error("a pause must stop live samples, and end with a key frame")
	}
}
