package curve_test

import (
	"testing"
	"time"
)

// BenchmarkLoss reports what each case loses, over three seeds, as a leader, as a follower and with the two yardsticks.
// Run it with -benchtime 1x.
func BenchmarkLoss(b *testing.B) {
	const seeds = 3
	methods := []struct {
		name string
		method
	}{{"learnt", learnt}, {"skimmed", skimmed}, {"known", known}, {"ideal", ideal}}
	for _, m := range methods {
		for _, c := range cases {
			b.Run(m.name+"/"+c.name, func(b *testing.B) {
				var mean outcome
				runs := seeds * max(1, 8/c.scale)
				for seed := range runs {
					o := mixed(c.scale, c.change).run(m.method, uint64(seed+1), 70*time.Second)
					mean = outcome{mean.lost + o.lost, mean.moves + o.moves, mean.changed + o.changed}
				}
				b.ReportMetric(mean.lost/float64(runs), "lost-%")
				b.ReportMetric(mean.moves/float64(runs), "moves-%")
				b.ReportMetric(mean.changed/float64(runs), "changed-%")
			})
		}
	}
}
