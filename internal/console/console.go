// Package console puts the API's answers into words and tables for a terminal.
package console

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/directory"
)

// differencesShown keeps the summary of a first load on the screen.
const differencesShown = 50

func table(w io.Writer, header string, rows func(w io.Writer)) {
	aligned := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(aligned, header)
	rows(aligned)
	_ = aligned.Flush()
}

func codes(alarms []api.Alarm) string {
	var names []string
	for _, alarm := range alarms {
		names = append(names, alarm.Code)
	}
	return cmp.Or(strings.Join(names, ","), "ok")
}

func nodeState(node api.NodeStatus) string {
	if node.Draining {
		return codes(node.Alarms) + ",draining"
	}
	return codes(node.Alarms)
}

// Status shows the nodes, the stations, and then each alarm in words.
func Status(w io.Writer, status api.Status) {
	var notes []string
	note := func(subject string, alarms []api.Alarm) {
		for _, alarm := range alarms {
			notes = append(notes, fmt.Sprintf("%s: %s (%s)", subject, alarm.Detail, alarm.Code))
		}
	}
	fmt.Fprintf(w, "directory: members %s, leader %s\n\n", strings.Join(status.Directory.Members, " "), cmp.Or(status.Directory.Leader, "none"))
	note("directory", status.Directory.Alarms)
	table(w, "NODE\tZONE\tADDRESS\tVERSION\tHOSTS\tLEADS\tSYNC MS\tSTATE", func(w io.Writer) {
		for _, n := range status.Nodes {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%.1f\t%s\n", n.Name, n.Zone, n.Address, cmp.Or(n.Version, "-"), n.Hosts, n.Leads, n.SyncMs, nodeState(n))
			note("node "+n.Name, n.Alarms)
		}
	})
	fmt.Fprintln(w)
	var defaults int
	table(w, "STATION\tLEADER\tCAMERAS\tINCIDENT\tMAX\tESTIMATE\tGRANTED\tDELIVERED\tQUEUE MS\tSTATE", func(w io.Writer) {
		for _, s := range status.Stations {
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%g\t%.1f\t%.1f\t%.1f\t%.1f\t%s\n", s.Name, cmp.Or(s.Leader, "none"), s.Cameras, s.Incidents,
				s.MaxMbps, s.EstimateMbps, s.GrantedMbps, s.DeliveredMbps, s.QueueMs, codes(s.Alarms))
			note("station "+s.Name, s.Alarms)
			if defaults += s.DefaultCurves; s.InventoryPending {
				notes = append(notes, "station "+s.Name+": a confirmed inventory change has yet to take full effect")
			}
		}
	})
	if defaults > 0 {
		notes = append(notes, fmt.Sprintf("%d cameras have no accuracy samples, and get a default curve", defaults))
	}
	fmt.Fprintln(w, "\nRates are in Mbps.")
	for _, line := range notes {
		fmt.Fprintln(w, line)
	}
}

// Explanation shows why a camera has its rate.
func Explanation(w io.Writer, e api.Explanation) {
	c := e.Camera
	if e.Stale {
		fmt.Fprintln(w, "This comes from a replica that knows no working leader. If it is only cut off, the camera may have a newer grant.")
	}
	weight := fmt.Sprint(c.Weight)
	if c.IncidentLeftS > 0 {
		weight = fmt.Sprintf("%g, counting as %g for the %s left of an incident", c.Weight, c.EffectiveWeight, seconds(c.IncidentLeftS))
	}
	source := fmt.Sprintf("learnt from %d samples", c.Samples)
	if c.Samples == 0 {
		source = "a default, as it has no samples"
	}
	table(w, fmt.Sprintf("%s at %s may send %g Mbps: %s.\n", c.Name, e.Station, c.RateMbps, e.Reason), func(w io.Writer) {
		fmt.Fprintf(w, "weight\t%s\n", weight)
		fmt.Fprintf(w, "range\t%g to %g Mbps; its scene can use %g\n", c.MinMbps, c.MaxMbps, c.DemandMbps)
		fmt.Fprintf(w, "ladder\t%s Mbps\n", strings.Trim(fmt.Sprint(c.LadderMbps), "[]"))
		fmt.Fprintf(w, "link's price\t%.4f weighted accuracy for each Mbps\n", e.Price)
		fmt.Fprintf(w, "its gain\t%.4f for each further Mbps\n", e.Gain)
		fmt.Fprintf(w, "accuracy\t%.3f at this rate\n", c.Accuracy)
		fmt.Fprintf(w, "curve\t%s:\n", source)
		const points, barWidth = 8, 40
		for point := range points {
			i := point * (len(c.Curve) - 1) / (points - 1)
			fmt.Fprintf(w, "\t%5.2f Mbps  %.3f  %s\n", e.CurveMbps[i], c.Curve[i], strings.Repeat("#", max(0, int(c.Curve[i]*barWidth))))
		}
	})
}

func seconds(count float64) time.Duration {
	return time.Duration(count * float64(time.Second)).Round(time.Second)
}

// Incident shows each camera's answer.
func Incident(w io.Writer, answers api.IncidentAnswers) {
	table(w, "CAMERA\tANSWER", func(w io.Writer) {
		for _, c := range answers.Cameras {
			switch {
			case c.Refusal != "":
				fmt.Fprintf(w, "%s\trefused: %s\n", c.Camera, c.Refusal)
			case answers.ForS == 0:
				fmt.Fprintf(w, "%s\tended\n", c.Camera)
			default:
				fmt.Fprintf(w, "%s\tgranted %g Mbps, heading for %g\n", c.Camera, c.RateMbps, c.HeadingMbps)
			}
		}
	})
	if answers.ForS > 0 && answers.Done > 0 {
		fmt.Fprintf(w, "%d granted at %s; it ends by itself in %s.\n", answers.Done, answers.Station, seconds(answers.ForS))
	}
}

// Differences shows what an inventory change does. Unless all is set, it leaves out additions that fill the screen.
func Differences(w io.Writer, result api.ApplyResult, all bool) {
	var additions int
	for _, difference := range result.Differences {
		if difference.Action == directory.Add && !all {
			if additions++; additions > differencesShown {
				continue
			}
		}
		fmt.Fprintln(w, difference)
	}
	if additions > differencesShown {
		fmt.Fprintf(w, "... and %d more additions, which --dry-run lists\n", additions-differencesShown)
	}
	fmt.Fprintf(w, "In all: %s.\n", cmp.Or(directory.Tally(result.Differences), "no change"))
	if result.Unlisted > 0 {
		fmt.Fprintf(w, "%d stations or cameras are not in the files and stay as they are; --prune removes them.\n", result.Unlisted)
	}
}

// Audit shows the trail.
func Audit(w io.Writer, records []directory.Record) {
	table(w, "TIME\tWHO\tACTION\tDETAIL", func(w io.Writer) {
		for _, r := range records {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", r.Time.Local().Format(time.RFC3339), r.Actor, r.Action, r.Detail)
		}
	})
}

// Tokens lists tokens.
func Tokens(w io.Writer, tokens []api.Token) {
	table(w, "NAME\tROLE", func(w io.Writer) {
		for _, token := range tokens {
			fmt.Fprintf(w, "%s\t%s\n", token.Name, token.Role)
		}
	})
}
