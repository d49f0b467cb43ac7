// Package sweep generates varied scenarios and holds Tidegate against its peers on them, so that its results cannot
// rest on the few scenarios that it was built with.
package sweep

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"example.com/tidegate/internal/lease"
)

// The seconds for which every generated scenario warms up and runs.
const (
	warmup   = 20.0
	duration = 50.0
)

// Generated is a scenario of one station, as files.
type Generated struct {
	Name   string
	Traits []string          // what sets it apart
	Files  map[string]string // Name.yaml and the curves that it names
}

// generator writes one scenario.
type generator struct {
	Generated
	random  *rand.Rand
	text    strings.Builder
	cameras int
	mbps    float64 // the link's usual capacity
}

// Generate returns the scenario with this number, which is also its seed.
func Generate(number uint64) Generated {
	g := &generator{random: rand.New(rand.NewPCG(number, 0x71de6a7e))}
	g.Name, g.Files = fmt.Sprintf("varied-%d", number), map[string]string{}
	g.cameras = int(math.Round(g.logBetween(5, 2000)))
	// Mostly there is too little for all, but now and then the floors hardly fit, or demand does.
	each := g.logBetween(0.55, 3.5)
	if g.chance(0.1) {
		each = g.logBetween(0.4, 8)
	}
	g.mbps = max(min(each*float64(g.cameras), 1500), 1.3*lease.Floor.Mbps()*float64(g.cameras))
	g.trait("%d cameras on %.0f Mbps", g.cameras, g.mbps)

	g.printf("name: %s\nseed: %d\nduration: %gs\nwarmup: %gs\n", g.Name, number, duration, warmup)
	if g.chance(0.1) {
		g.trait("on site")
		g.printf("controllers: {placement: on-site}\n")
	}
	g.printf("stations:\n  - name: station\n")
	g.link()
	g.groups()
	g.events()
	g.Files[g.Name+".yaml"] = "# " + strings.Join(g.Traits, ", ") + "\n" + g.text.String()
	return g.Generated
}

// Save writes the files into a folder, and returns the scenario's path.
func (g Generated) Save(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	for name, text := range g.Files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, g.Name+".yaml"), nil
}

func (g *generator) printf(format string, args ...any) { fmt.Fprintf(&g.text, format, args...) }

func (g *generator) trait(format string, args ...any) {
	g.Traits = append(g.Traits, fmt.Sprintf(format, args...))
}

func (g *generator) chance(p float64) bool { return g.random.Float64() < p }

func (g *generator) between(low, high float64) float64 { return low + g.random.Float64()*(high-low) }

func (g *generator) logBetween(low, high float64) float64 {
	return low * math.Pow(high/low, g.random.Float64())
}

// some is a number of cameras, up to a share of all.
func (g *generator) some(share float64) int {
	return 1 + g.random.IntN(max(int(share*float64(g.cameras)), 1))
}

func (g *generator) events() {
	g.printf("events:\n")
	event := func(chance float64, do, format string, args ...any) {
		if g.chance(chance) {
			g.trait("%s", do)
			g.printf("  - {at: %.2fs, do: %s, station: station, %s}\n",
				g.between(warmup+1, duration-8), do, fmt.Sprintf(format, args...))
		}
	}
	event(0.4, "incident", "cameras: %d, for: %.0fs", g.some(0.25), g.between(4, 20))
	event(0.25, "scene", "cameras: %d", g.some(1))
	event(0.15, "mute", "cameras: %d, for: %.0fs", g.some(0.25), g.between(1, 8))
	event(0.15, "blind", "for: %.0fs", g.between(2, 12))
}
