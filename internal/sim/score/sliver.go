package score

import (
	"cmp"
	"math"
	"slices"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
)

// tier orders the oracle's duties: no camera gets rate of one tier until all have the tiers before it.
type tier int8

const (
	upToFloor tier = iota
	upToMin
	upToDemand
)

// sliver is a straight piece of the concave envelope of a camera's weighted curve.
type sliver struct {
	slope         float64 // earned in a second by each unit of rate
	width         lease.Rate
	camera, phase int32
	tier          tier
}

func compareSlivers(a, b sliver) int {
	switch {
	case a.tier != b.tier:
		return cmp.Compare(a.tier, b.tier)
	case a.slope != b.slope:
		return cmp.Compare(b.slope, a.slope)
	}
	return cmp.Compare(a.camera, b.camera)
}

// smoothRates are where a smooth curve is read. At 3% apart, the chords miss under 0.0001 of a usual curve's accuracy.
var smoothRates = func() (rates []lease.Rate) {
	for rate := float64(lease.Floor); rate < float64(lease.Ceiling); rate *= 1.03 {
		rates = append(rates, lease.Rate(math.Round(rate)))
	}
	return rates
}()

func appendSlivers(slivers []sliver, truth *world.Camera, camera, phase int32) []sliver {
	p := &truth.Phases[phase]
	if !p.Powered {
		return slivers
	}
	floor, least := min(lease.Floor, p.Demand), min(truth.Group.Min, p.Demand)
	add := func(t tier, corners []share) {
		for i := 1; i < len(corners); i++ {
			if slope := p.Weight * slopeBetween(corners[i-1], corners[i]); slope > 0 || t != upToDemand {
				slivers = append(slivers, sliver{slope, corners[i].rate - corners[i-1].rate, camera, phase, t})
			}
		}
	}
	add(upToFloor, []share{{}, {floor, p.Scene.Accuracy(floor)}})
	add(upToMin, envelope(p.Scene, floor, least))
	add(upToDemand, envelope(p.Scene, least, p.Demand))
	return slivers
}

// envelope returns the corners of the least concave curve above the scene's, between two rates.
func envelope(scene *world.Scene, from, to lease.Rate) []share {
	if from == to {
		return nil
	}
	rates := smoothRates
	if scene.Corners != nil {
		rates = nil
		for _, corner := range scene.Corners {
			rates = append(rates, lease.FromMbps(min(corner.Mbps, to.Mbps())))
		}
		rates = slices.Compact(rates)
	}
	hull := append(make([]share, 0, len(rates)+2), share{from, scene.Accuracy(from)})
	extend := func(rate lease.Rate) {
		point := share{rate, scene.Accuracy(rate)}
		for n := len(hull); n > 1 && slopeBetween(hull[n-2], hull[n-1]) <= slopeBetween(hull[n-1], point); n-- {
			hull = hull[:n-1]
		}
		hull = append(hull, point)
	}
	for _, rate := range rates {
		if rate > from && rate < to {
			extend(rate)
		}
	}
	extend(to)
	return hull
}

func slopeBetween(a, b share) float64 { return (b.value - a.value) / float64(b.rate-a.rate) }
