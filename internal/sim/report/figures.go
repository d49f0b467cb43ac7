// Package report shows scored runs side by side: as a table for the terminal, and as a page that needs no other file.
package report

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"

	"example.com/tidegate/internal/sim/score"
)

// absent stands for a figure with nothing to measure.
const absent = "-"

// figure is one row of a table, with a value for each run.
type figure struct {
	Label  string
	Values []string
}

// cell is a figure of one run.
type cell struct{ label, value string }

func number(value *float64, decimals int) string {
	if value == nil {
		return absent
	}
	return strconv.FormatFloat(*value, 'f', decimals, 64)
}

func outcome(s *score.Summary) []cell {
	return []cell{
		{"accuracy lost, %", number(s.AccuracyLostPct, 2)},
		{"  at the worst station", number(s.WorstStationLostPct, 2)},
		{"  in the worst 5 s", number(s.Worst5sLostPct, 2)},
		{"frames wasted, %", number(s.FramesWastedPct, 2)},
		{"packets dropped", fmt.Sprint(s.OverflowPackets)},
		{"longest dark camera, ms", number(s.DarkMs.Max, 0)},
		{"queue, p99, ms", number(s.QueueMs.P99, 1)},
		{"queue, peak, ms", number(s.QueueMs.Peak, 1)},
		{"longest over capacity, ms", number(s.LongestOverMs, 0)},
		{"longest under the oracle, ms", number(s.LongestUnderMs, 0)},
		{"reversals a camera-minute", number(s.ReversalsPerCameraMin, 2)},
		{"incident requests granted", granted(s)},
		{"incident answer, slowest, ms", number(s.Incident.AnswerMs.Max, 0)},
		{"incident ramp, slowest, ms", number(s.Incident.RampMs.Max, 0)},
		{"longest lapse, ms", number(s.LapseMs.Max, 0)},
		{"unleased, camera-seconds", number(s.UnleasedCameraS, 1)},
		{"controllers' CPU, cores", number(s.ControllerCores, 2)},
		{"controllers' memory, MB", number(s.ControllerRSSMB, 0)},
		{"harness lag, p99, ms", number(s.HarnessLagMs.P99, 1)},
	}
}

func granted(s *score.Summary) string {
	if s.Incident.Requests == 0 {
		return absent
	}
	return fmt.Sprintf("%d of %d", s.Incident.Granted, s.Incident.Requests)
}

func causes(s *score.Summary) []cell {
	c := s.LostByCausePct
	return []cell{
		{"lost to curves and allocation, %", number(c.Allocation, 2)},
		{"lost to idle capacity, %", number(c.Idle, 2)},
		{"lost to late and lost frames, %", number(c.Frames, 2)},
		{"lost to waiting for leases, %", number(c.Waiting, 2)},
		{"lost to control bytes, %", number(c.Control, 2)},
	}
}

// tabulate sets the runs' cells side by side, without the rows that are absent from all.
func tabulate(results []*score.Result, cells func(*score.Summary) []cell) (rows []figure) {
	columns := make([][]cell, len(results))
	for i, result := range results {
		columns[i] = cells(&result.Summary)
	}
	for r := range columns[0] {
		row, measured := figure{Label: columns[0][r].label}, false
		for _, column := range columns {
			row.Values = append(row.Values, column[r].value)
			measured = measured || column[r].value != absent
		}
		if measured {
			rows = append(rows, row)
		}
	}
	return rows
}

// Print writes the main figures of one or more runs of a scenario, with a column for each.
func Print(out io.Writer, results ...*score.Result) error {
	rows := tabulate(results, func(s *score.Summary) []cell {
		return append(append([]cell{{"policy", s.Policy}}, outcome(s)...), causes(s)...)
	})
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, row := range rows {
		fmt.Fprintf(table, "%-32s\t", row.Label)
		for _, value := range row.Values {
			fmt.Fprintf(table, "%s\t", value)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
