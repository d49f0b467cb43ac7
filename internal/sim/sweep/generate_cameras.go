package sweep

import (
	"fmt"
	"strings"

	"example.com/tidegate/internal/lease"
)

// curveKind writes the keys that give a group its curves.
type curveKind struct {
	name string
	keys func(g *generator) string
}

var curveKinds = []curveKind{
	{"smooth", (*generator).smooth}, {"smooth", (*generator).smooth}, {"smooth", (*generator).smooth},
	{"S-shaped", (*generator).sShaped}, {"staircase", (*generator).staircase},
}

func (g *generator) groups() {
	groups := 1 + g.random.IntN(4)
	curves := g.curves()
	quirks, spread := g.quirks(), 1.0
	if g.chance(0.8) {
		spread = g.logBetween(2, 20)
	}
	g.printf("    cameras:\n")
	for group, left := 1, g.cameras; left > 0; group++ {
		count := left
		if group < groups {
			count = max(int(float64(left)*g.between(0.2, 0.6)), 1)
		}
		left -= count
		g.printf("      - {group: g%d, count: %d, weight: %.1f, %s", group, count, g.logBetween(1, spread), curves())
		for _, quirk := range quirks {
			if group == 1 || g.chance(0.5) {
				g.printf(", %s", quirk)
			}
		}
		g.printf("}\n")
	}
}

// curves returns what writes each group's curves.
func (g *generator) curves() func() string {
	pick := func() curveKind { return curveKinds[g.random.IntN(len(curveKinds))] }
	switch {
	case g.chance(0.1):
		g.trait("identical curves")
		keys := fmt.Sprintf("top: 0.9, half_mbps: %.2f, steep: %.1f", g.logBetween(0.2, 1.5), g.between(1, 2))
		return func() string { return keys }
	case g.chance(0.2):
		g.trait("mixed curves")
		return func() string { return pick().keys(g) }
	}
	kind := pick()
	g.trait("%s curves", kind.name)
	return func() string { return kind.keys(g) }
}

func (g *generator) smooth() string { return g.formula(1, g.between(1, 2.2)) }

func (g *generator) sShaped() string {
	steep := g.between(2, 4)
	return g.formula(steep, steep+2)
}

func (g *generator) formula(leastSteep, mostSteep float64) string {
	half := g.logBetween(0.08, 0.6)
	keys := fmt.Sprintf("top: [%.2f, 0.98], half_mbps: [%.2f, %.2f], steep: [%.1f, %.1f]",
		g.between(0.6, 0.9), half, half*g.between(4, 12), leastSteep, mostSteep)
	if g.chance(0.8) {
		keys += fmt.Sprintf(", scene_every: %.0fs", g.logBetween(20, 180))
	}
	return keys
}

// staircase writes a curve of a few flat treads with short rises between them.
func (g *generator) staircase() string {
	var rows strings.Builder
	rows.WriteString("mbps,accuracy\n")
	accuracy, top := g.between(0.05, 0.4), g.between(0.75, 0.98)
	for mbps := g.logBetween(0.35, 1); mbps < lease.Ceiling.Mbps(); mbps *= g.between(1.5, 3) {
		fmt.Fprintf(&rows, "%.3f,%.3f\n", mbps, accuracy)
		accuracy += (top - accuracy) * g.between(0.25, 0.7)
		fmt.Fprintf(&rows, "%.3f,%.3f\n", mbps*g.between(1.03, 1.3), accuracy)
	}
	name := fmt.Sprintf("%s-curve-%d.csv", g.Name, len(g.Files)+1)
	g.Files[name] = rows.String()
	return "curve: " + name
}

// quirks returns keys that some of the groups get.
func (g *generator) quirks() (keys []string) {
	quirk := func(chance float64, format string, args ...any) {
		if g.chance(chance) {
			keys = append(keys, fmt.Sprintf(format, args...))
			g.trait("%s", strings.ReplaceAll(keys[len(keys)-1], ":", ""))
		}
	}
	quirk(0.25, "sample_noise: %.3f", g.between(0.03, 0.1))
	quirk(0.2, "sample_bias: %.3f", g.between(0.01, 0.05))
	quirk(0.2, "encoder_lag: %.0fms", g.logBetween(100, 1000))
	quirk(0.4, "demand_mbps: [%.1f, 8]", g.between(0.6, 4))
	quirk(0.1, "min_mbps: %.2f", g.between(0.35, 0.8))
	quirk(0.15, "fps: %d, gop: %d", 10+5*g.random.IntN(5), 15*(1+g.random.IntN(4)))
	return keys
}
