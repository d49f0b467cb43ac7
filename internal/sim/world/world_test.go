package world_test

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/sim/world/worldtest"
)

const steady = "[[0s, 500]]"

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %v, want %v ± %v", what, got, want, within)
	}
}

func meanAndSigma(values []float64) (mean, sigma float64) {
	var sum, squares float64
	for _, v := range values {
		sum, squares = sum+v, squares+v*v
	}
	n := float64(len(values))
	return sum / n, math.Sqrt(squares/n - sum*sum/n/n)
}

func TestTheSeedAloneDecidesTheTruth(t *testing.T) {
	truth := worldtest.Station(t, steady, "{count: 20, top: [0.5, 1], half_mbps: [0.1, 2], scene_every: 10s}",
		"{at: 5s, do: mute, station: s, cameras: 7, for: 1s}")
	if !reflect.DeepEqual(truth, world.NewStation(truth.Scenario, 0)) {
		t.Error("two builds from one seed differ")
	}
	reseeded := *truth.Scenario
	reseeded.Seed++
	other := world.NewStation(&reseeded, 0)
	if reflect.DeepEqual(truth.Cameras[0].Phases, other.Cameras[0].Phases) || slices.Equal(truth.Events[0].Struck, other.Events[0].Struck) {
		t.Error("another seed gives the same draws")
	}
}

func TestFaultsLeaveOtherEventsDrawsAlone(t *testing.T) {
	const group = "{count: 40, top: [0.5, 1], half_mbps: [0.1, 2]}"
	events := []string{"{at: 20s, do: incident, station: s, cameras: 7, for: 1s}", "{at: 21s, do: scene, station: s, cameras: 7}"}
	calm := worldtest.Station(t, steady, group, events...)
	faulty := worldtest.Station(t, steady, group,
		append(events, "{at: 5s, do: kill, node: n1}", "{at: 6s, do: mute, station: s, cameras: 7, for: 1s}")...)
	for c := range calm.Cameras {
		a, b := calm.Cameras[c].At(20*time.Second), faulty.Cameras[c].At(20*time.Second)
		if a.Incident != b.Incident || !reflect.DeepEqual(calm.Cameras[c].At(time.Minute).Scene, faulty.Cameras[c].At(time.Minute).Scene) {
			t.Errorf("camera %d has another life", c)
		}
	}
	if slices.Equal(faulty.Events[0].Struck, faulty.Events[1].Struck) {
		t.Error("the mute and the incident drew the same cameras")
	}
}

// An incident without cameras would count as a ramp of 0 ms.
func TestAnEventPassesOverAStationWithoutItsGroup(t *testing.T) {
	s := *worldtest.Station(t, steady, "{group: a, count: 1, top: 1, half_mbps: 1}", "{at: 20s, do: incident, station: s, for: 1s}").Scenario
	s.Events[0].Group = "b"
	if events := world.NewStation(&s, 0).Events; len(events) > 0 {
		t.Errorf("got %+v", events)
	}
}

func TestScenesComeAndAreDrawnAsDeclared(t *testing.T) {
	truth := worldtest.Station(t, steady, "{count: 1000, top: 1, half_mbps: 1, demand_mbps: [0.5, 8], scene_every: 20s}")
	var changes, logDemands []float64
	for _, camera := range truth.Cameras {
		changes = append(changes, float64(len(camera.Phases)-1))
		for _, phase := range camera.Phases {
			logDemands = append(logDemands, math.Log(phase.Demand.Mbps()))
		}
	}
	mean, sigma := meanAndSigma(changes)
	near(t, "the mean number of changes", mean, 3, 0.2)
	near(t, "their variance, which equals the mean in a Poisson process", sigma*sigma, 3, 0.5)
	mean, _ = meanAndSigma(logDemands)
	near(t, "the geometric mean of demand", math.Exp(mean), 2, 0.1)
}

func TestEventsShapePhases(t *testing.T) {
	truth := worldtest.Station(t, steady,
		"{group: a, count: 1, top: 0.9, half_mbps: 1}, {group: b, count: 1, weight: 2, demand_mbps: 3, top: 0.8, half_mbps: 2, steep: 2}",
		"{at: 10s, do: incident, station: s, group: b, for: 10s}", "{at: 15s, do: incident, station: s, group: b, for: 10s}",
		"{at: 30s, do: scene, station: s, group: b, half_mbps: 4}", "{at: 40s, do: scene, station: s, group: b}",
		"{at: 50s, do: reboot, station: s, group: b, for: 1s}")
	if len(truth.Cameras[0].Phases) != 1 {
		t.Error("events struck the wrong group")
	}
	for second, want := range map[time.Duration]struct {
		weight, accuracyAt4 float64
		demand              lease.Rate
		powered             bool
	}{
		9: {2, 0.64, 3000, true}, 17: {20, 0.64, 8000, true}, 24: {20, 0.64, 8000, true}, 25: {2, 0.64, 3000, true},
		30: {2, 0.4, 3000, true}, 40: {2, 0.64, 3000, true}, 50: {2, 0.64, 3000, false}, 51: {2, 0.64, 3000, true},
	} {
		phase := truth.Cameras[1].At(second * time.Second)
		if phase.Weight != want.weight || phase.Demand != want.demand || phase.Powered != want.powered {
			t.Errorf("at %d s: %+v, want %+v", second, phase, want)
		}
		near(t, "the accuracy at 4 Mbps", phase.Scene.Accuracy(4000), want.accuracyAt4, 1e-9)
	}
}

func TestMeasuredCurveIsStraightBetweenPointsAndFlatOutside(t *testing.T) {
	scene := world.Scene{Corners: []scenario.CurvePoint{{Mbps: 1, Accuracy: 0.2}, {Mbps: 3, Accuracy: 0.6}}}
	for rate, want := range map[lease.Rate]float64{300: 0.2, 1500: 0.3, 3000: 0.6, 8000: 0.6} {
		near(t, "the accuracy", scene.Accuracy(rate), want, 1e-9)
	}
}

func TestSamplesHaveTheirCadenceAndNoise(t *testing.T) {
	camera := &worldtest.Station(t, steady, "{count: 1, top: 0.9, half_mbps: 1, sample_noise: 0.05}").Cameras[0]
	sending, paused := world.NewSampler(camera), world.NewSampler(camera)
	var errors, clipLogRates []float64
	for sending.Next() < 4000*time.Second {
		sample, _ := sending.Take(2000)
		errors = append(errors, sample.Accuracy-camera.At(0).Scene.Accuracy(sample.Rate))
		if clip, ok := paused.Take(0); ok {
			clipLogRates = append(clipLogRates, math.Log(clip.Rate.Mbps()))
			if clip != sample {
				t.Fatalf("a pause changed a clip's sample from %v to %v", sample, clip)
			}
		}
	}
	if len(errors) != 6000 || len(clipLogRates) != 2000 {
		t.Errorf("%d samples, of which %d are clips", len(errors), len(clipLogRates))
	}
	mean, sigma := meanAndSigma(errors)
	near(t, "the mean error", mean, 0, 0.003)
	near(t, "the noise", sigma, 0.05, 0.003)
	mean, _ = meanAndSigma(clipLogRates)
	near(t, "the clips' geometric mean rate", math.Exp(mean), math.Sqrt(0.3*8), 0.1)
}

func TestBiasIsOneDrawForEachScene(t *testing.T) {
	truth := worldtest.Station(t, steady, "{count: 1000, top: 0.9, half_mbps: 1, sample_noise: 0, sample_bias: 0.03}")
	var biases []float64
	for c := range truth.Cameras {
		sampler, scene := world.NewSampler(&truth.Cameras[c]), truth.Cameras[c].At(0).Scene
		first, _ := sampler.Take(1000)
		second, _ := sampler.Take(4000)
		biases = append(biases, first.Accuracy-scene.Accuracy(first.Rate))
		near(t, "the second sample's bias", second.Accuracy-scene.Accuracy(second.Rate), biases[c], 1e-9)
	}
	_, sigma := meanAndSigma(biases)
	near(t, "the spread of bias", sigma, 0.03, 0.003)
}
