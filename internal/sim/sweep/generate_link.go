package sweep

import (
	"fmt"
	"strings"
)

func (g *generator) link() {
	rtt, buffer := g.logBetween(2, 100), g.logBetween(20, 500)
	jitter, loss := g.between(0, 2), g.between(0, 0.002)
	if g.chance(0.4) {
		jitter = g.between(2, 15)
	}
	if g.chance(0.3) {
		loss = g.between(0.005, 0.05)
	}
	g.trait("rtt %.0f ms, jitter %.0f ms, buffer %.0f ms, control loss %.1f%%", rtt, jitter, buffer, 100*loss)
	g.printf("    link:\n      max_mbps: %.1f\n      rtt: %.1fms\n      jitter: %.1fms\n", g.mbps*g.between(1.2, 2), rtt, jitter)
	g.printf("      buffer: %.0fms\n      control_loss: %.4f\n      capacity: %s\n", buffer, loss, g.capacity())
	if g.chance(0.3) {
		g.printf("      cross_traffic: %s\n", g.crossTraffic())
	}
}

// line is a profile being drawn from left to right, in shares of the link's usual capacity.
type line struct {
	points    []string
	mbps      float64
	at, share float64
}

func (g *generator) line(share float64) *line {
	l := &line{mbps: g.mbps}
	l.move(0, share)
	return l
}

func (l *line) move(seconds, share float64) {
	l.at, l.share = l.at+seconds, share
	l.points = append(l.points, fmt.Sprintf("[%.3fs, %.2f]", l.at, share*l.mbps))
}

func (l *line) hold(seconds float64) { l.move(seconds, l.share) }

func (l *line) String() string { return "[" + strings.Join(l.points, ", ") + "]" }

func (g *generator) capacity() *line {
	l := g.line(1)
	drop := func(edge, lasts float64) {
		l.move(edge, g.between(0.5, 0.8))
		l.hold(lasts)
		l.move(edge, 1)
	}
	switch kind := g.random.IntN(10); {
	case kind < 1:
		g.trait("steady")
	case kind < 4:
		g.trait("one drop")
		l.hold(warmup + g.between(1, 12))
		drop(g.logBetween(0.001, 0.3), g.between(3, 15))
	case kind < 6:
		g.trait("repeated drops")
		for l.hold(warmup - 5); l.at < duration; l.hold(g.between(2, 7)) {
			drop(g.logBetween(0.001, 0.3), g.between(1, 5))
		}
	case kind < 8:
		g.trait("slow drop")
		l.hold(warmup + g.between(0, 5))
		drop(g.between(2, 12), g.between(1, 6))
	default:
		g.trait("wandering")
		for l.at < duration {
			l.move(g.between(0.5, 3), min(max(l.share*g.between(0.85, 1.17), 0.6), 1.2))
		}
	}
	return l
}

func (g *generator) crossTraffic() *line {
	most := g.between(0.05, 0.25)
	l := g.line(most)
	if g.chance(0.3) {
		g.trait("steady cross traffic")
		return l
	}
	g.trait("changing cross traffic")
	for l.at < duration {
		l.hold(g.between(1, 8))
		l.move(g.logBetween(0.01, 1), g.between(0, most))
	}
	return l
}
