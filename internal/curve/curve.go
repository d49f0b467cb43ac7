// Package curve learns how each camera's detection accuracy rises with its bitrate.
//
// Every camera has a [Learner], made from the [Pool] of its group. Nothing here reads a clock or draws a random
// number, and nothing is safe for concurrent use.
package curve

import (
	"math"

	"example.com/tidegate/internal/lease"
)

// Points is the size of the rate grid.
const Points = 64

// Noise and bias may carry an honest sample beyond 0 or 1, but not this far.
const leastAccuracy, mostAccuracy = -0.5, 1.5

// Curve is the accuracy at each of [Rates], with straight lines between them.
type Curve [Points]float32

// Rates is the grid that all curves share: from the floor to the ceiling in equal steps of log rate.
var Rates = func() (rates [Points]lease.Rate) {
	for i := range rates {
		rates[i] = lease.Rate(math.Round(float64(lease.Floor) * math.Exp(float64(i)*gridStep)))
	}
	return rates
}()

var (
	logFloor = log(float32(lease.Floor.Mbps()))
	gridStep = math.Log(float64(lease.Ceiling)/float64(lease.Floor)) / (Points - 1)
)

// Of puts a function of the rate in Mbit/s on the grid.
func Of(accuracy func(mbps float64) float64) (c Curve) {
	for i, rate := range Rates {
		c[i] = float32(accuracy(rate.Mbps()))
	}
	return c
}

// At is the accuracy at a rate. The curve is flat outside the grid.
func (c *Curve) At(rate lease.Rate) float64 {
	return float64(c.at(locate(rate)))
}

func (c *Curve) at(p place) float32 {
	return c[p.cell] + p.part*(c[p.cell+1]-c[p.cell])
}

// place is a rate's position on the grid: part of the way from Rates[cell] to the next.
type place struct {
	cell uint8
	part float32
}

var cells = func() (cells [lease.Ceiling + 1]uint8) {
	for cell := range uint8(Points - 1) {
		for rate := Rates[cell]; rate <= Rates[cell+1]; rate++ {
			cells[rate] = cell
		}
	}
	return cells
}()

func locate(rate lease.Rate) place {
	rate = min(max(rate, lease.Floor), lease.Ceiling)
	cell := cells[rate]
	return place{cell, float32(rate-Rates[cell]) / float32(Rates[cell+1]-Rates[cell])}
}
