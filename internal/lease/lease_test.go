package lease_test

import (
	"testing"

	"example.com/tidegate/internal/lease"
)

func TestBrakedRatesSumToTheLimit(t *testing.T) {
	ladders := []lease.Ladder{{8000, 8000, 5000, 2000, 2000, 900}, {1500, 1000, 1000, 700, 700, 300}}
	levels, floors := lease.Ladder{9500, 9000, 6000, 2700, 2700, 1200}, 2*lease.Floor
	for limit := lease.Rate(1); limit < 10_000; limit++ {
		sum := ladders[0].Under(limit, levels, floors) + ladders[1].Under(limit, levels, floors)
		if want := min(max(limit, floors), levels[0]); sum > want || sum < want-1 {
			t.Fatalf("a limit of %d gives %d, want %d", limit, sum, want)
		}
	}
}
