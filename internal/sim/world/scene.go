package world

import (
	"math"
	"sort"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
)

// Scene is what a camera looks at for a while: its true accuracy at each rate.
type Scene struct {
	Corners []scenario.CurvePoint // of a measured curve; nil for a smooth one

	start            time.Duration
	demand           lease.Rate
	top, half, steep float64
	sampleBias       float64
}

func drawScene(d dice, start time.Duration, from scenario.Scenes, biasSigma float64) Scene {
	return Scene{
		Corners:    from.Curve,
		start:      start,
		demand:     min(lease.FromMbps(d.logUniform(from.DemandMbps)), lease.Ceiling),
		top:        d.uniform(from.Top),
		half:       d.logUniform(from.HalfMbps),
		steep:      d.uniform(from.Steep),
		sampleBias: d.normal() * biasSigma,
	}
}

// Accuracy is the true accuracy of video encoded at rate.
func (s *Scene) Accuracy(rate lease.Rate) float64 {
	mbps := rate.Mbps()
	if s.Corners == nil {
		return s.top / (1 + math.Exp(s.steep*math.Log(s.half/mbps)))
	}
	next := sort.Search(len(s.Corners), func(i int) bool { return s.Corners[i].Mbps > mbps })
	if next == 0 {
		return s.Corners[0].Accuracy
	}
	from := s.Corners[next-1]
	if next == len(s.Corners) {
		return from.Accuracy
	}
	to := s.Corners[next]
	return from.Accuracy + (to.Accuracy-from.Accuracy)*(mbps-from.Mbps)/(to.Mbps-from.Mbps)
}
