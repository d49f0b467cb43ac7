package sweep

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/score"
)

// What Tidegate is held to.
const (
	halvedShare  = 0.9 // of the scenarios, it loses at most half of what the better peer loses
	mostBehind   = 1.0 // points that it may ever lose more than the better peer
	worstStudied = 10
)

func (o Outcome) lost(policy plan.Policy) float64 {
	return score.OrZero(o.Summaries[policy].AccuracyLostPct)
}

func (o Outcome) betterPeer() float64 { return min(o.lost(plan.Equal), o.lost(plan.Weighted)) }

// shortfall is by how many points Tidegate misses half of the better peer's loss.
func (o Outcome) shortfall() float64 { return o.lost(plan.Tidegate) - o.betterPeer()/2 }

func (o Outcome) notHalved() bool { return o.shortfall() > 0 }

func (o Outcome) farBehind() bool { return o.lost(plan.Tidegate) > o.betterPeer()+mostBehind }

func (o Outcome) pausedNeedlessly() bool { return o.Summaries[plan.Tidegate].NeedlessPauseCameraS > 0 }

func (o Outcome) brokePromise() bool {
	for _, violations := range o.Summaries[plan.Tidegate].Violations {
		if violations > 0 {
			return true
		}
	}
	return false
}

// criterion is something that only so many scenarios may show.
type criterion struct {
	text    string
	failing []string
	allowed int
}

func (all Outcomes) criteria() []criterion {
	where := func(fails func(Outcome) bool) (names []string) {
		for _, o := range all {
			if fails(o) {
				names = append(names, o.Summaries[plan.Tidegate].Scenario)
			}
		}
		return names
	}
	return []criterion{
		{"lost more than half of what the better peer lost", where(Outcome.notHalved), int((1-halvedShare)*float64(len(all)) + 1e-9)},
		{"lost over a point more than the better peer", where(Outcome.farBehind), 0},
		{"paused a camera while the floors fitted with a tenth to spare", where(Outcome.pausedNeedlessly), 0},
		{"broke a promise", where(Outcome.brokePromise), 0},
	}
}

func (c criterion) missed() bool { return len(c.failing) > c.allowed }

// Met reports whether Tidegate met every criterion.
func (all Outcomes) Met() bool { return !slices.ContainsFunc(all.criteria(), criterion.missed) }

// Print writes each policy's losses, a verdict on each criterion, and the scenarios on which Tidegate did worst.
func (all Outcomes) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	all.printLosses(table)
	fmt.Fprintln(table)
	for _, c := range all.criteria() {
		verdict := "met"
		if c.missed() {
			verdict = "MISSED"
		}
		fmt.Fprintf(table, "%s\t%s\t%d of %d (%d allowed)\t%s\n", verdict, c.text, len(c.failing), len(all), c.allowed,
			strings.Join(c.failing[:min(len(c.failing), 5)], " "))
	}
	fmt.Fprintln(table)
	all.printWorst(table)
	return table.Flush()
}

func (all Outcomes) printLosses(table io.Writer) {
	fmt.Fprintln(table, "accuracy lost, %\tscenarios\tmean\tmedian\tworst")
	for _, policy := range []plan.Policy{plan.Tidegate, plan.Equal, plan.Weighted, plan.GCC} {
		var losses []float64
		var sum float64
		for _, o := range all {
			if o.Summaries[policy] != nil {
				losses, sum = append(losses, o.lost(policy)), sum+o.lost(policy)
			}
		}
		if n := len(losses); n > 0 {
			slices.Sort(losses)
			fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\n", policy, n, sum/float64(n), losses[n/2], losses[n-1])
		}
	}
}

// Worst returns the scenarios on which Tidegate lost most beyond half of the better peer's loss.
func (all Outcomes) Worst() Outcomes {
	worst := slices.SortedStableFunc(slices.Values(all), func(a, b Outcome) int { return cmp.Compare(b.shortfall(), a.shortfall()) })
	return worst[:min(len(worst), worstStudied)]
}

func (all Outcomes) printWorst(table io.Writer) {
	fmt.Fprintln(table, "worst\tlost\tpeer\tcurves\tidle\tframes\twaiting\tcontrol\t")
	for _, o := range all.Worst() {
		summary := o.Summaries[plan.Tidegate]
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t", summary.Scenario, o.lost(plan.Tidegate), o.betterPeer())
		causes := summary.LostByCausePct
		for _, part := range []*float64{causes.Allocation, causes.Idle, causes.Frames, causes.Waiting, causes.Control} {
			fmt.Fprintf(table, "%.2f\t", score.OrZero(part))
		}
		fmt.Fprintln(table, strings.Join(o.Traits, ", "))
	}
}
