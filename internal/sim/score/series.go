package score

import "time"

// lossSteps is how many steps a chart's loss is taken over. In a single one, the count of frames is too uneven.
const lossSteps = int(time.Second / Step)

// Series is one station's run for charts, warm-up included, with one value for each Step. Rates are in Mbps.
type Series struct {
	Station   string    `json:"station"`
	Seconds   []float32 `json:"seconds"` // when each step starts
	Capacity  []float32 `json:"capacity"`
	Estimate  []float32 `json:"estimate"` // empty for a peer, like Committed
	Committed []float32 `json:"committed"`
	Allowed   []float32 `json:"allowed"`
	Carried   []float32 `json:"carried"`  // video that the queue took
	QueueMs   []float32 `json:"queue_ms"` // the longest wait
	LostPct   []float32 `json:"lost_pct"` // over the last second
}

// plot adds the step that has just been judged to the series.
func (j *judge) plot(step int, capacity, allowed float64) {
	from, to := j.grid.bounds(step)
	s := &j.series
	add := func(values *[]float32, value float64) { *values = append(*values, float32(value)) }
	add(&s.Seconds, from.Seconds())
	add(&s.Capacity, capacity)
	add(&s.Allowed, allowed)
	add(&s.Carried, float64(j.Link.VideoBytes[step])*8/1e6/(to-from).Seconds())
	add(&s.QueueMs, *millis(j.Link.PeakWait[step]))
	add(&s.LostPct, OrZero(total(j.accounts[max(step+1-lossSteps, 0):]).lostPct()))
	if len(j.Ledger) > 0 {
		var entry Commitment
		if j.entry > 0 {
			entry = j.Ledger[j.entry-1]
		}
		add(&s.Estimate, entry.Estimate.Mbps())
		add(&s.Committed, entry.Committed.Mbps())
	}
}
