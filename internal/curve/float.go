package curve

import "math"

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

func log(x float32) float32 { return float32(math.Log(float64(x))) }

// exp is within 0.03% of the exponential between -40 and 40, and flat outside, which keeps products of its results
// finite and clear of the slow subnormal numbers.
func exp(x float32) float32 {
	const exponentBias, mantissaBits = 127, 23
	power := clamp(x, -40, 40)*math.Log2E + exponentBias
	whole := int32(power)
	part := power - float32(whole)
	return math.Float32frombits(uint32(whole)<<mantissaBits) * (1 + part*(0.695502+part*(0.226270+part*0.078024)))
}

func clamp(x, low, high float32) float32 {
	if x < low {
		return low
	}
	if x > high {
		return high
	}
	return x
}
