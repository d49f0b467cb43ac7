package scenario

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const small = `name: small
duration: 60s
stations:
  - name: east
    count: 2
    link:
      max_mbps: 600
      capacity: [[0s, 500], [30s, 500], [32s, 300]]
      stagger: 5s
    cameras:
      - {group: platform, count: 3, top: [0.8, 0.9], half_mbps: 1}
events:
  - {at: 31s, do: kill, node: "leader:east-2", for: 5s}
  - {at: 30s, do: incident, station: east, group: platform, cameras: 2, for: 20s}
`

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse("s.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaultsAndExpansion(t *testing.T) {
	s := parse(t, small)
	link := Link{
		Max: 600_000, RTT: 20 * time.Millisecond, Jitter: time.Millisecond, ControlLoss: 0.001, Buffer: 100 * time.Millisecond,
		Capacity: Profile{Points: []Point{{0, 500}, {30 * time.Second, 500}, {32 * time.Second, 300}}},
	}
	groups := []Group{{
		Name: "platform", Count: 3, Weight: 1, Min: 300, SampleNoise: 0.02, FPS: 15, GOP: 30,
		Scenes: Scenes{DemandMbps: Range{8, 8}, Top: Range{0.8, 0.9}, HalfMbps: Range{1, 1}, Steep: Range{1, 1}},
	}}
	later := link
	later.Capacity.Delay = 5 * time.Second
	want := &Scenario{
		Name: "small", Seed: 1, Duration: time.Minute, FrameDeadline: 500 * time.Millisecond,
		Controllers: Controllers{Nodes: 3, Replicas: 3},
		Stations:    []Station{{"east-1", link, groups}, {"east-2", later, groups}},
		Events: []Event{
			{At: 30 * time.Second, Do: Incident, For: 20 * time.Second, Stations: []int{0, 1}, Group: "platform", Cameras: 2},
			{At: 31 * time.Second, Do: Kill, For: 5 * time.Second, Node: Node{Pick: PickLeader, Station: 1}, Disk: DiskKeep},
		},
	}
	if !reflect.DeepEqual(s, want) {
		t.Errorf("got  %+v\nwant %+v", s, want)
	}
}

func TestOtherSpellingsGiveTheSameScenario(t *testing.T) {
	for way, text := range map[string]string{
		"Windows":     "\ufeff" + strings.ReplaceAll(small, "\n", "\r\n"),
		"letter case": strings.NewReplacer("max_mbps", "Max_Mbps", "do: kill", "do: KILL").Replace(small),
		"units":       strings.NewReplacer("60s", "1m", "at: 31s", "at: 31000 ms", "[0s,", "[0,").Replace(small),
		"merge key":   strings.Replace(small, "count: 3, top: [0.8, 0.9]", "<<: &usual {count: 9, top: [0.8, 0.9]}, count: 3", 1),
		"no wish":     strings.Replace(small, "count: 3,", "count: 3, min_mbps: 0, scene_every: 0s,", 1),
		"markers":     "---\n" + small + "warmup:\n---\n",
	} {
		if !reflect.DeepEqual(parse(t, text), parse(t, small)) {
			t.Errorf("%s: differs", way)
		}
	}
}

func TestZeroIsNeitherNeverNorAllInAnEvent(t *testing.T) {
	events := parse(t, strings.NewReplacer("for: 5s", "for: 0s", "cameras: 2", "cameras: 0").Replace(small)).Events
	if incident, kill := events[0], events[1]; len(incident.Stations) > 0 || kill.For != time.Millisecond {
		t.Errorf("got %+v", events)
	}
}

func TestErrorsNameFileLineAndKey(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"max_mbps", "max_mpbs", "s.yaml:7: max_mpbs: unknown key; the keys here are buffer, capacity,"},
		{"duration: 60s\n", "", "s.yaml:1: duration: missing"},
		{"60s", "60", `s.yaml:2: duration: "60" is not a time with a unit`},
		{"60s", "60s\nwarmup: 1m", "s.yaml:3: warmup: must be shorter"},
		{"60s", "60s\ncontrollers: {nodes: 2, replicas: 3}", "s.yaml:3: replicas: 3 replicas need as many nodes"},
		{"60s", "60s\nduration: 9s", "line 3: mapping key \"duration\" already defined"},
		{"count: 2", "count: 2.5", "s.yaml:5: count: 2.5 is not a whole number"},
		{"count: 2", "count: 999999999999", "s.yaml:5: count:"},
		{"600", ".nan", "s.yaml:7: max_mbps:"},
		{"600", "0.5", "s.yaml:11: cameras: the floors of 3 cameras need 0.9 Mbps"},
		{"[32s, 300]", "[29s, 300]", "s.yaml:8: capacity: 29s comes after 30s"},
		{"[32s, 300]", "[32s]", "s.yaml:8: capacity: expected [time, Mbps]"},
		{"[[0s, 500], [30s, 500], [32s, 300]]", "[]", "s.yaml:8: capacity: a link needs a trace, or"},
		{"count: 3,", "count: 1999, scene_every: 100ms,", "s.yaml:11: cameras: about 1199400 scenes"},
		{"[0.8, 0.9]", "[0.9, 0.8]", "s.yaml:11: top: the lower end"},
		{"half_mbps: 1", "curve: none.csv", "s.yaml:11: curve: open none.csv"},
		{"leader:east-2", "leader:east", "s.yaml:13: node: \"leader:east\" must name one station"},
		{"leader:east-2", "n4", "s.yaml:13: node: there is no node \"n4\"; give a name from n1 to n3"},
		{"do: kill", "do: kil", "s.yaml:13: do: \"kil\" is not one of incident,"},
		{"for: 5s", "cameras: 5", "s.yaml:13: cameras: unknown key"},
		{"station: east,", "station: west,", "s.yaml:14: station: there is no station \"west\""},
		{"east, group: platform", "east, group: hall", "s.yaml:14: group: there is no group \"hall\""},
		{", for: 20s", "", "s.yaml:14: for: missing"},
		{"name: east", "name: all", "s.yaml:4: name: the name \"all\" is taken"},
		{"events:", "---\nevents:", "s.yaml:12: a second document"},
		{"count: 3,", "count: 14001,", "s.yaml:11: count: \"14001\" is not a number from 0 to 14000"},
		{"events:", strings.Repeat("#\n", maxFileBytes/2), "s.yaml: larger than 8 MB"},
		{small, "# nothing\n", "s.yaml: the file is empty"},
	} {
		_, err := Parse("s.yaml", []byte(strings.Replace(small, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.80q for %q: got %v, want %q", c.new, c.old, err, c.want)
		}
	}
}

func TestBuiltInScenariosLoadByName(t *testing.T) {
	t.Chdir(t.TempDir())
	cameras := map[string]int{}
	for _, name := range BuiltIn() {
		s, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		cameras[name] = s.Cameras()
	}
	if cameras["tidewater"] != 11_500 || cameras["national"] != 253_000 {
		t.Errorf("cameras: %v", cameras)
	}
	if _, err := Load("tidewatr"); err == nil || !strings.Contains(err.Error(), "tidewater") {
		t.Errorf("a misspelt name gave %v", err)
	}
}

func expectRates(t *testing.T, rate func(time.Duration) float64, bySecond map[float64]float64) {
	t.Helper()
	for second, want := range bySecond {
		if got := rate(time.Duration(second * float64(time.Second))); math.Abs(got-want) > 1e-6 {
			t.Errorf("at %v s: %v Mbps, want %v", second, got, want)
		}
	}
}

func TestStaggerDelaysCapacityButNotCrossTraffic(t *testing.T) {
	s := parse(t, strings.Replace(small, "stagger: 5s", "stagger: 5s\n      cross_traffic: [[31s, 0], [31s, 100]]", 1))
	expectRates(t, s.Stations[0].Link.TrueMbps, map[float64]float64{0: 500, 30.5: 450, 31: 300, 99: 200})
	expectRates(t, s.Stations[1].Link.TrueMbps, map[float64]float64{0: 500, 31: 400, 36: 300, 99: 200})
}

// loadTrace loads a scenario from a folder that also holds its trace.
func loadTrace(t *testing.T, trace, keys string) *Link {
	t.Helper()
	dir := t.TempDir()
	text := strings.Replace(small, "capacity: [[0s, 500], [30s, 500], [32s, 300]]", "trace: trace.txt\n      "+keys, 1)
	for name, content := range map[string]string{"s.yaml": text, "trace.txt": trace} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := Load(filepath.Join(dir, "s.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return &s.Stations[0].Link
}

func TestTraceIsStepsThatLoop(t *testing.T) {
	link := loadTrace(t, "Measured\nTime (s);Mbps\n10;100\n12;200,5\n11;50\n", "")
	expectRates(t, link.TrueMbps, map[float64]float64{0.9: 100, 1: 50, 2.9: 200.5, 3: 100, 7.5: 50})
}

func TestMahimahiTraceIsReadInBins(t *testing.T) {
	link := loadTrace(t, "0\n50\n99\r\n\n100\n200\n", "")
	expectRates(t, link.TrueMbps, map[float64]float64{0.05: 0.36, 0.15: 0.24, 0.25: 0.36})
	expectRates(t, loadTrace(t, "1\n", "").TrueMbps, map[float64]float64{0: 12, 5: 12})
}

func TestTraceRangeWeighsPercentilesByTime(t *testing.T) {
	link := loadTrace(t, "time_s,mbps\n0,1\n1,10\n40,20\n60,30\n98,999\n99,999\n", "trace_range: [200, 400]")
	expectRates(t, link.TrueMbps, map[float64]float64{0: 200, 1: 200, 40: 300, 60: 400, 99: 400})
}

func FuzzParse(f *testing.F) {
	f.Add(small)
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(strings.ToLower(text), "trace") || strings.Contains(strings.ToLower(text), "curve") {
			t.Skip("it would open a file")
		}
		if s, err := Parse("s.yaml", []byte(text)); err == nil && (s.Cameras() == 0 || s.Warmup >= s.Duration) {
			t.Errorf("accepted %+v", s)
		}
	})
}
