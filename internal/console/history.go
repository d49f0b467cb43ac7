package console

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/history"
	"example.com/tidegate/internal/sheet"
	"example.com/tidegate/internal/station"
)

// History writes a camera's history in local time, one row for each run of seconds with one rate and reason.
func History(w io.Writer, h api.History) {
	fmt.Fprintf(w, "Camera %q of station %q\n\n", h.Camera, h.Station)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FROM\tSECONDS\tMBPS\tWHY\tWEIGHT\tINCIDENT\tLINK MBPS\tPRICE")
	var reasons []station.Why
	for rest := h.Seconds; len(rest) > 0; {
		first, length := rest[0], 1
		for length < len(rest) && alike(first, rest[length]) {
			length++
		}
		rest = rest[length:]
		if !slices.Contains(reasons, first.Why) {
			reasons = append(reasons, first.Why)
		}
		fmt.Fprintf(table, "%s\t%d\t", first.Time.Local().Format(time.DateTime+" MST"), length)
		if r := first.Record; r != nil {
			fmt.Fprintf(table, "%.2f\t%s\t%g\t%t\t%.0f\t%.3f\n", r.RateMbps, first.Why, r.Weight, r.Incident, r.EstimateMbps, r.Price)
		} else {
			fmt.Fprintf(table, "-\t%s\t-\t-\t-\t-\n", first.Why)
		}
	}
	_ = table.Flush()
	fmt.Fprintln(w)
	for _, why := range reasons {
		reason := api.Reasons[why]
		if why == history.WhyGap {
			reason = "no node that answered has a record of these seconds"
		}
		fmt.Fprintf(w, "%s: %s\n", why, reason)
	}
	if len(h.Missing) > 0 {
		fmt.Fprintf(w, "No answer from %s.\n", strings.Join(h.Missing, ", "))
	}
}

func alike(a, b api.HistorySecond) bool {
	return a.Why == b.Why && (a.Record == nil || a.Record.RateMbps == b.Record.RateMbps && a.Record.Weight == b.Record.Weight)
}

// HistoryCSV writes a camera's history, one row a second. A gap has empty cells, never zeros.
func HistoryCSV(w io.Writer, h api.History) error {
	header := []string{"time", "station", "camera", "why", "rate_mbps", "demand_mbps", "effective_weight", "incident",
		"estimate_mbps", "brake_mbps", "price"}
	number := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 32) }
	rows := [][]string{header}
	for _, second := range h.Seconds {
		row := []string{second.Time.Local().Format(time.RFC3339), sheet.Escape(h.Station), sheet.Escape(h.Camera), string(second.Why)}
		if r := second.Record; r != nil {
			row = append(row, number(r.RateMbps), number(r.DemandMbps), number(r.Weight), strconv.FormatBool(r.Incident),
				number(r.EstimateMbps), number(r.BrakeMbps), number(float64(r.Price)))
		}
		rows = append(rows, append(row, make([]string, len(header)-len(row))...))
	}
	return csv.NewWriter(w).WriteAll(rows)
}
