package report

import (
	"cmp"
	"math"
	"slices"

	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
)

// chartSteps bounds a page's size: it charts the worst stations until it has this many steps, and at least one.
const chartSteps = 50_000

// policyColours name colours of the style sheet, for runs in order.
var policyColours = []string{"blue", "amber", "green", "violet"}

// stationCharts is StationCharts in report.js.
type stationCharts struct {
	Name    string    `json:"-"`
	LostPct string    `json:"-"`
	Seconds []float32 `json:"seconds"`
	Marks   []mark    `json:"marks"`
	Charts  []chart   `json:"charts"`
}

type mark struct {
	At    float64 `json:"at"`
	Label string  `json:"label"`
}

type chart struct {
	Title string `json:"title"`
	Unit  string `json:"unit"`
	Lines []line `json:"lines"`
}

type line struct {
	Label  string    `json:"label"`
	Colour string    `json:"colour"`
	Look   string    `json:"look"`
	Values []float32 `json:"values"`
}

func newLine(label, colour, look string, values []float32) line {
	rounded := make([]float32, len(values))
	for i, value := range values {
		rounded[i] = float32(math.Round(float64(value)*100) / 100)
	}
	return line{label, colour, look, rounded}
}

// worstStations charts the stations at which the first run lost most.
func worstStations(s *scenario.Scenario, results []*score.Result) (charts []stationCharts) {
	first := results[0]
	lost := func(station int) *float64 { return first.Summary.ByStation[station].AccuracyLostPct }
	order := make([]int, len(s.Stations))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(score.OrZero(lost(b)), score.OrZero(lost(a))) })
	room := max(chartSteps/len(first.Series[0].Seconds)/len(results), 1)
	for _, i := range order[:min(room, len(order))] {
		charts = append(charts, stationCharts{
			Name: s.Stations[i].Name, LostPct: number(lost(i), 2), Seconds: first.Series[i].Seconds,
			Marks: marks(s, i), Charts: chartsOf(results, i),
		})
	}
	return charts
}

func chartsOf(results []*score.Result, station int) []chart {
	first := &results[0].Series[station]
	byPolicy := func(values func(*score.Series) []float32) (lines []line) {
		for i, result := range results {
			lines = append(lines, newLine(result.Summary.Policy, policyColours[i%len(policyColours)], "", values(&result.Series[station])))
		}
		return lines
	}
	rates := chart{"Link", "Mbps", []line{newLine("true capacity", "soft", "area", first.Capacity)}}
	if len(results) > 1 {
		rates.Title = "Allowed rates"
		rates.Lines = append(rates.Lines, byPolicy(func(s *score.Series) []float32 { return s.Allowed })...)
	} else {
		rates.Lines = slices.DeleteFunc(append(rates.Lines,
			newLine("estimated", "amber", "", first.Estimate), newLine("committed", "violet", "dashed", first.Committed),
			newLine("carried", "green", "", first.Carried), newLine("allowed", "blue", "", first.Allowed),
		), func(l line) bool { return len(l.Values) == 0 })
	}
	return []chart{
		rates,
		{"Longest wait in the queue", "ms", byPolicy(func(s *score.Series) []float32 { return s.QueueMs })},
		{"Accuracy lost over the last second", "%", byPolicy(func(s *score.Series) []float32 { return s.LostPct })},
	}
}

// marks lists the events that may have touched a station.
func marks(s *scenario.Scenario, station int) (marks []mark) {
	for _, event := range s.Events {
		if event.Node.Pick != scenario.PickNone || slices.Contains(event.Stations, station) {
			marks = append(marks, mark{event.At.Seconds(), string(event.Do)})
		}
	}
	return marks
}
