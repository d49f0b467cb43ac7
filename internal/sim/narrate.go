package sim

import (
	"fmt"
	"io"
	"time"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
	"example.com/tidegate/internal/sim/report"
	"example.com/tidegate/internal/sim/scenario"
)

// progressLines is about how many lines of progress a run prints.
const progressLines = 10

// Narrator says what happens in a run as it goes.
type Narrator struct {
	out      io.Writer
	scenario *scenario.Scenario
	next     time.Duration
}

// NewNarrator makes a narrator for one run.
func NewNarrator(out io.Writer, s *scenario.Scenario) *Narrator {
	return &Narrator{out: out, scenario: s, next: s.Duration / progressLines}
}

// Introduce says what is about to be played.
func (n *Narrator) Introduce(policy plan.Policy) {
	s := n.scenario
	fmt.Fprintf(n.out, "Playing %q under %s for %v with seed %d: stations %d, cameras %d\n",
		s.Name, policy, s.Duration, s.Seed, len(s.Stations), s.Cameras())
}

// Say prints a line about a moment of the run.
func (n *Narrator) Say(at time.Duration, format string, arguments ...any) {
	fmt.Fprintf(n.out, "%6.1f s  %s\n", at.Seconds(), fmt.Sprintf(format, arguments...))
}

// Progress is for Options.Progress.
func (n *Narrator) Progress(played time.Duration) {
	whole := n.scenario.Duration
	if played < n.next || n.next > whole {
		return
	}
	if played > whole-time.Second {
		n.next = whole + 1
		n.Say(whole, "played; checking the promises and scoring")
		return
	}
	n.next = min(played.Truncate(whole/progressLines)+whole/progressLines, whole-time.Second+1)
	n.Say(played, "%d%% played", 100*played/whole)
}

// Node is for process.Options.OnNode.
func (n *Narrator) Node(news process.NodeNews) {
	event := news.Event
	switch {
	case event == nil:
		n.Say(news.At, "%s is up again", news.Node)
	case event.Do == scenario.Kill && event.Disk != scenario.DiskKeep:
		n.Say(news.At, "%s is killed, and gets an %s disk", news.Node, event.Disk)
	case event.Do == scenario.Kill:
		n.Say(news.At, "%s is killed", news.Node)
	case event.Do == scenario.Pause:
		n.Say(news.At, "%s is paused for %v", news.Node, event.For)
	case event.Do == scenario.Partition:
		n.Say(news.At, "%s is cut off from %s for %v", news.Node, event.From, event.For)
	case event.Do == scenario.SlowDisk:
		n.Say(news.At, "%s takes %v longer over each sync, for %v", news.Node, event.Delay, event.For)
	case event.Do == scenario.Clock:
		n.Say(news.At, "%s has its clocks upset", news.Node)
	}
}

// PrintOutcome prints the score and a verdict on each promise.
func PrintOutcome(out io.Writer, outcome *plan.Outcome) {
	report.Print(out, outcome.Result)
	fmt.Fprintln(out)
	outcome.Report.Print(out)
	if outcome.Summary.TimingsUnreliable {
		fmt.Fprintf(out, "This machine is too small or too busy for this scenario: the emulated world ran up to %.0f ms late (99th percentile),\n"+
			"so the score and the timings are unreliable. Use a larger machine, or --virtual.\n", *outcome.Summary.HarnessLagMs.P99)
	}
}
