package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"example.com/tidegate/internal/sheet"
	"example.com/tidegate/scenarios"
)

// Bounds that keep a slip of the keyboard from using up the machine.
const (
	maxFileBytes         = 8 << 20 // parsing can take a hundred times as much memory
	maxDuration          = 24 * time.Hour
	maxNodes             = 1000
	maxStations          = 20_000
	maxCamerasPerStation = 14_000 // each takes two of the 28,232 ports that Linux hands out for an address
	maxCameras           = 2_000_000
	maxScenesPerStation  = 500_000
	maxMbps              = 100_000
)

// BuiltIn lists the names of the scenarios that come with the binary.
func BuiltIn() []string {
	files, _ := fs.Glob(scenarios.Files, "*.yaml") // the pattern is well formed
	for i := range files {
		files[i] = strings.TrimSuffix(files[i], ".yaml")
	}
	return files
}

// Load reads the scenario file at path or, if there is no such file, the built-in scenario of that name.
func Load(path string) (*Scenario, error) {
	if info, err := os.Stat(path); err != nil || info.IsDir() {
		name := strings.TrimSuffix(path, ".yaml") + ".yaml"
		if text, err := scenarios.Files.ReadFile(name); err == nil {
			return Parse(name, text)
		}
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is neither a file nor a built-in scenario (%s)", path, strings.Join(BuiltIn(), ", "))
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return read(path, file)
}

// Parse reads a scenario's text. path names it in errors, and the files that it names are relative to path.
func Parse(path string, text []byte) (*Scenario, error) { return read(path, bytes.NewReader(text)) }

func read(path string, source io.Reader) (*Scenario, error) {
	text, err := sheet.ReadText(path, source)
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s: larger than %d MB; put long capacities in a trace file", path, maxFileBytes>>20)
	}
	var document, extra yaml.Node
	decoder := yaml.NewDecoder(strings.NewReader(text))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty", path)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := decoder.Decode(&extra); err == nil && extra.Content[0].ShortTag() != "!!null" {
		return nil, fmt.Errorf("%s:%d: a second document; a file holds one scenario", path, extra.Line)
	}
	r := &reader{path: path, entries: map[string][]int{}}
	r.scenario(value{reader: r, key: "scenario", node: document.Content[0], line: 1}.mapping())
	if r.err != nil {
		return nil, r.err
	}
	return &r.result, nil
}

// reader builds a Scenario. It keeps the first error and reads on, so that its callers need no checks.
type reader struct {
	path    string
	err     error
	result  Scenario
	entries map[string][]int // the stations that each name stands for
}

func (r *reader) scenario(m *mapping) {
	s := &r.result
	s.Name = m.get("name").text(strings.TrimSuffix(filepath.Base(r.path), filepath.Ext(r.path)))
	s.Seed = m.get("seed").seed()
	s.Duration = m.need("duration").duration(0, time.Millisecond, maxDuration)
	s.Warmup = m.get("warmup").duration(0, 0, maxDuration)
	s.FrameDeadline = m.get("frame_deadline").duration(500*time.Millisecond, time.Millisecond, time.Minute)
	controllers, stations, events := m.get("controllers"), m.need("stations"), m.get("events")
	m.done()
	if s.Warmup >= s.Duration {
		m.get("warmup").fail("must be shorter than the duration, %v", s.Duration)
	}
	s.Controllers = readControllers(controllers.mapping())
	r.stations(stations)
	if r.err == nil {
		r.events(events)
	}
}

func readControllers(m *mapping) Controllers {
	c := Controllers{
		Nodes:           m.get("nodes").whole(3, 1, maxNodes),
		OnSite:          m.get("placement").choice("central", "on-site") == "on-site",
		LeadersTogether: m.get("leaders").choice("spread", "together") == "together",
		NoRelay:         !m.get("relay").flag(true),
	}
	replicas := 3
	if !c.OnSite {
		replicas = min(replicas, c.Nodes)
	}
	c.Replicas = m.get("replicas").whole(replicas, 1, 9)
	m.done()
	if !c.OnSite && c.Replicas > c.Nodes {
		m.get("replicas").fail("%d replicas need as many nodes, but there are %d", c.Replicas, c.Nodes)
	}
	return c
}
