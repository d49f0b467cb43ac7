// Package curve learns how each camera's detection accuracy rises with its bitrate.
//
// Every camera has a [Learner], made from the [Pool] of its group. Nothing here reads a clock or draws a random
// number, and nothing is safe for concurrent use.
package curve

import (
	"math"
	"slices"

	"example.com/tidegate/internal/lease"
)

// Points is the number of points on a curve.
const Points = 64

// Noise and bias may carry an honest sample beyond 0 or 1, but not this far.
const leastAccuracy, mostAccuracy = -0.5, 1.5

// Curve is accuracy against rate, with straight lines between its points.
type Curve struct {
	Rates    [Points]lease.Rate // rising from the floor to the ceiling: the package's Rates, or near them
	Accuracy [Points]float32
}

// Rates runs from the floor to the ceiling in equal steps of log rate.
var Rates = func() (rates [Points]lease.Rate) {
	for i := range rates {
		rates[i] = rateAt(float64(i) / (Points - 1))
	}
	return rates
}()

var (
	logFloor = log(float32(lease.Floor.Mbps()))
	logSpan  = math.Log(float64(lease.Ceiling) / float64(lease.Floor))
)

// rateAt is the rate that lies a share of the way from the floor to the ceiling, in log rate.
func rateAt(share float64) lease.Rate {
	return lease.Rate(math.Round(float64(lease.Floor) * math.Exp(share*logSpan)))
}

// Of traces a function of the rate in Mbit/s.
func Of(accuracy func(mbps float64) float64) Curve {
	c := Curve{Rates: Rates}
	for i, rate := range Rates {
		c.Accuracy[i] = float32(accuracy(rate.Mbps()))
	}
	return c
}

// At is the accuracy at a rate. The curve is flat below the floor and above the ceiling.
func (c *Curve) At(rate lease.Rate) float64 {
	rate = min(max(rate, lease.Floor), lease.Ceiling)
	i, exact := slices.BinarySearch(c.Rates[:], rate)
	if exact {
		return float64(c.Accuracy[i])
	}
	return float64(between(c.Accuracy[:], place{i - 1, float32(rate-c.Rates[i-1]) / float32(c.Rates[i]-c.Rates[i-1])}))
}

// row is an accuracy at each of Rates.
type row [Points]float32

// place is a position among evenly spaced values: part of the way from one to the next.
type place struct {
	cell int
	part float32
}

// locate finds a share of the way from the first to the last of so many values.
func locate(share float32, values int) place {
	x := share * float32(values-1)
	cell := min(int(x), values-2)
	return place{cell, x - float32(cell)}
}

func between(values []float32, p place) float32 {
	return values[p.cell] + p.part*(values[p.cell+1]-values[p.cell])
}
