package torture

import (
	"testing"
	"time"
)

func TestOnlyAnIncidentsHandOverExcusesTheFloors(t *testing.T) {
	const end = trialEnd
	for name, c := range map[string]struct {
		asked, fell, rose time.Duration
		stuck             bool
	}{
		"falls at the end for no reason":         {asked: end - time.Second, fell: end - ms, stuck: true},
		"ends within a hand-over":                {asked: end - 300*ms, fell: end - 250*ms},
		"stays down after a hand-over":           {asked: end - 550*ms, fell: end - 500*ms, stuck: true},
		"stays down for long, and rises at last": {fell: end - time.Second, rose: end - ms, stuck: true},
		"is down only during the faults":         {fell: time.Second, rose: healedAt},
	} {
		w := floorWatch{above: 1, askedAt: c.asked}
		if w.note(c.fell, true, false); c.rose != 0 {
			w.note(c.rose, false, true)
		}
		if w.stuck(end) != c.stuck {
			t.Errorf("a station that %s: stuck is %t", name, !c.stuck)
		}
	}
	if !new(floorWatch).stuck(end) {
		t.Error("a station that never left the floors is not stuck")
	}
}
