package sweep

import (
	"io"
	"reflect"
	"strings"
	"testing"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
)

func TestGeneratedScenariosAreValidRepeatableAndVaried(t *testing.T) {
	dir := t.TempDir()
	var traits strings.Builder
	fewest, most := 2000, 0
	for number := range uint64(200) {
		generated := Generate(number)
		if !reflect.DeepEqual(generated, Generate(number)) {
			t.Fatalf("%s came out in two ways", generated.Name)
		}
		path, err := generated.Save(dir)
		if err != nil {
			t.Fatal(err)
		}
		s, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		fewest, most = min(fewest, s.Cameras()), max(most, s.Cameras())
		traits.WriteString(strings.Join(generated.Traits, ", "))
	}
	if fewest < 5 || fewest > 6 || most < 1700 || most > 2000 {
		t.Errorf("stations have from %d to %d cameras", fewest, most)
	}
	for _, trait := range []string{
		"cross traffic", "repeated drops", "slow drop", "S-shaped", "staircase", "identical", "sample_noise", "sample_bias",
		"encoder_lag", "mute", "blind", "incident", "on site",
	} {
		if count := strings.Count(traits.String(), trait); count < 10 {
			t.Errorf("only %d scenarios have %s", count, trait)
		}
	}
}

func outcome(tidegate score.Summary, lost, equal, weighted float64) Outcome {
	tidegate.AccuracyLostPct = &lost
	return Outcome{Summaries: map[plan.Policy]*score.Summary{
		plan.Tidegate: &tidegate, plan.Equal: {AccuracyLostPct: &equal}, plan.Weighted: {AccuracyLostPct: &weighted},
	}}
}

func TestCriteria(t *testing.T) {
	good, notHalved := outcome(score.Summary{}, 2, 9, 4), outcome(score.Summary{}, 2.1, 4, 9)
	for name, c := range map[string]struct {
		odd Outcomes
		met bool
	}{
		"one in ten not halved": {Outcomes{notHalved}, true},
		"two in ten not halved": {Outcomes{notHalved, notHalved}, false},
		"over a point behind":   {Outcomes{outcome(score.Summary{}, 5.1, 9, 4)}, false},
		"a needless pause":      {Outcomes{outcome(score.Summary{NeedlessPauseCameraS: 0.01}, 0, 9, 4)}, false},
		"a violation":           {Outcomes{outcome(score.Summary{Violations: map[string]int64{"rate": 1}}, 0, 9, 4)}, false},
	} {
		all := c.odd
		for len(all) < 10 {
			all = append(all, good)
		}
		if all.Met() != c.met {
			t.Errorf("%s: met is %v", name, all.Met())
		}
	}
}

func TestASweepRunsEveryPolicyAndNamesTheWorst(t *testing.T) {
	const small = 24 // a scenario with few cameras
	outcomes, err := Run(t.Context(), Config{First: small, Count: 1, Workers: 1, GCCEvery: 1, Dir: t.TempDir(), Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := outcomes.Print(&text); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"\ntidegate ", "\nequal ", "\nweighted ", "\ngcc ", "\nvaried-24 "} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("no %q in:\n%s", want, &text)
		}
	}
}
