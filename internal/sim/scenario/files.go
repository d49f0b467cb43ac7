package scenario

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/tidegate/internal/sheet"
)

const (
	mahimahiBin  = 100 * time.Millisecond
	mahimahiBits = 1500 * 8 // that each line of the trace delivers
)

var mbpsColumn = sheet.Column{Name: "mbps", Aliases: []string{"Mbit/s", "rate_mbps"}}

// fromFile reads the file that v names.
func fromFile[T any](v value, read func(path string, r io.Reader) (T, error)) (result T) {
	path := filepath.FromSlash(strings.ReplaceAll(v.text(""), `\`, "/"))
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(v.reader.path), path)
	}
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		result, err = read(path, file)
	}
	if err != nil {
		v.fail("%w", err)
	}
	return result
}

// measurement is one row of a file with two columns.
type measurement struct {
	x, y float64
	row  sheet.Row
}

// readMeasurements returns a file's rows in order of x, with each y from 0 to maxY.
func readMeasurements(path string, r io.Reader, x, y sheet.Column, maxY float64) ([]measurement, error) {
	table, err := sheet.Read(path, r, x, y)
	if err != nil {
		return nil, err
	}
	if len(table.Rows) == 0 {
		return nil, fmt.Errorf("%s: no rows under the header", path)
	}
	rows := make([]measurement, len(table.Rows))
	for i, row := range table.Rows {
		rows[i].row = row
		if rows[i].x, err = row.Number(x.Name); err != nil {
			return nil, err
		}
		if rows[i].y, err = row.Number(y.Name); err != nil {
			return nil, err
		}
		if rows[i].x < 0 {
			return nil, row.Errorf(x.Name, "%v is negative", rows[i].x)
		}
		if rows[i].y < 0 || rows[i].y > maxY {
			return nil, row.Errorf(y.Name, "%v is not from 0 to %s", rows[i].y, plain(maxY))
		}
	}
	slices.SortStableFunc(rows, func(a, b measurement) int { return cmp.Compare(a.x, b.x) })
	return rows, nil
}

func readCurve(path string, r io.Reader) ([]CurvePoint, error) {
	rows, err := readMeasurements(path, r, mbpsColumn, sheet.Column{Name: "accuracy"}, 1)
	curve := make([]CurvePoint, len(rows))
	for i, row := range rows {
		curve[i] = CurvePoint{Mbps: row.x, Accuracy: row.y}
	}
	return curve, err
}

func readTrace(path string, r io.Reader) (Profile, error) {
	text, err := sheet.ReadText(path, r)
	if err != nil {
		return Profile{}, err
	}
	first, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	if _, err := strconv.ParseUint(strings.TrimSpace(first), 10, 64); err == nil {
		return readMahimahi(path, text)
	}
	timeColumn := sheet.Column{Name: "time_s", Aliases: []string{"seconds"}}
	rows, err := readMeasurements(path, strings.NewReader(text), timeColumn, mbpsColumn, maxMbps)
	if err != nil {
		return Profile{}, err
	}
	var trace Profile
	lastStep := time.Second
	for i, row := range rows {
		seconds := row.x - rows[0].x
		if seconds > maxDuration.Seconds() {
			return Profile{}, row.row.Errorf(timeColumn.Name, "more than %v after the first row", maxDuration)
		}
		at := time.Duration(math.Round(seconds*1e6)) * time.Microsecond
		if i > 0 && at > trace.Points[i-1].At {
			lastStep = at - trace.Points[i-1].At
		}
		trace.Points = append(trace.Points, Point{At: at, Mbps: row.y})
		trace.Loop = at + lastStep // the last row holds as long as the one before it
	}
	return trace, nil
}

// readMahimahi reads a trace whose every line is the millisecond at which one packet can be delivered.
func readMahimahi(path, text string) (Profile, error) {
	var times []time.Duration
	var trace Profile
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		millis, err := strconv.ParseUint(line, 10, 32)
		at := time.Duration(millis) * time.Millisecond
		if err != nil || at < trace.Loop || at > maxDuration {
			return Profile{}, fmt.Errorf("%s:%d: %.40q is not a time in milliseconds, from the line before's up to %v",
				path, i+1, line, maxDuration)
		}
		times, trace.Loop = append(times, at), at
	}
	if trace.Loop == 0 {
		return Profile{}, fmt.Errorf("%s: the trace takes no time", path)
	}
	// What is left over joins the last bin, since a sliver of its own could show any rate.
	trace.Points = make([]Point, max(trace.Loop/mahimahiBin, 1))
	for _, at := range times {
		trace.Points[min(int(at/mahimahiBin), len(trace.Points)-1)].Mbps += mahimahiBits / 1e6
	}
	for i := range trace.Points {
		trace.Points[i].At = time.Duration(i) * mahimahiBin
	}
	for i := range trace.Points {
		trace.Points[i].Mbps /= trace.holds(i).Seconds()
	}
	return trace, nil
}

// holds is how long a trace stays at its ith point.
func (p *Profile) holds(i int) time.Duration {
	if i == len(p.Points)-1 {
		return p.Loop - p.Points[i].At
	}
	return p.Points[i+1].At - p.Points[i].At
}

// rescale maps a trace's 5th and 95th percentiles to the ends of a range, and clips it to that range.
func (p *Profile) rescale(to Range) {
	low, high := p.percentile(5), p.percentile(95)
	for i := range p.Points {
		share := (p.Points[i].Mbps - low) / (high - low)
		if math.IsNaN(share) { // a flat trace
			share = 0.5
		}
		p.Points[i].Mbps = to.Low + min(max(share, 0), 1)*(to.High-to.Low)
	}
}

// percentile is the rate that a trace does not exceed for that percentage of its time.
func (p *Profile) percentile(percent time.Duration) float64 {
	order := make([]int, len(p.Points))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(p.Points[a].Mbps, p.Points[b].Mbps) })
	left := p.Loop * percent / 100
	for ; len(order) > 1 && left > p.holds(order[0]); order = order[1:] {
		left -= p.holds(order[0])
	}
	return p.Points[order[0]].Mbps
}
