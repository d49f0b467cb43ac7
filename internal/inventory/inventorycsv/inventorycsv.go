// Package inventorycsv reads and writes the inventory as two spreadsheets: stations and cameras.
package inventorycsv

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/sheet"
)

var stationColumns = []sheet.Column{
	{Name: "name", Aliases: []string{"station", "station name"}},
	{Name: "max_mbps", Aliases: []string{"max", "maximum", "maximum mbps", "max mbit/s", "link max", "link max mbps", "uplink mbps"}},
	{Name: "allow_pause", Aliases: []string{"pause", "pausing", "allow pausing", "pause allowed", "pausing allowed"}, Optional: true},
}

var cameraColumns = []sheet.Column{
	{Name: "station", Aliases: []string{"station name"}},
	{Name: "name", Aliases: []string{"camera", "camera name"}},
	{Name: "group", Aliases: []string{"camera group"}, Optional: true},
	{Name: "weight", Optional: true},
	{Name: "min_mbps", Aliases: []string{"min", "minimum", "minimum mbps", "min mbit/s", "min rate", "minimum rate"}, Optional: true},
	{Name: "max_mbps", Aliases: []string{"max", "maximum", "maximum mbps", "max mbit/s", "max rate", "maximum rate"}, Optional: true},
}

var sumRow = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum):?$`)

// reader collects a sheet's problems, so that one attempt names them all.
type reader struct {
	*sheet.Table
	file     string
	problems directory.Problems
}

func read(file string, in io.Reader, columns []sheet.Column) (*reader, error) {
	table, err := sheet.Read(file, in, columns...)
	if err != nil {
		return nil, err
	}
	if len(table.Rows) == 0 {
		return nil, fmt.Errorf("%s: no rows under the header", file)
	}
	return &reader{Table: table, file: file}, nil
}

func (r *reader) source(row sheet.Row) string { return fmt.Sprintf("%s:%d", r.file, row.Line) }

// number is nil if the sheet lacks the column or the cell is bad, and blank if the cell is empty.
func (r *reader) number(row sheet.Row, column string, blank float64) *float64 {
	if !r.Has(column) {
		return nil
	}
	if row.Text(column) == "" {
		return &blank
	}
	number, err := row.Number(column)
	if err != nil {
		r.problems = append(r.problems, err.Error())
		return nil
	}
	return &number
}

func (r *reader) yesOrNo(row sheet.Row, column string) *bool {
	if !r.Has(column) {
		return nil
	}
	switch text := row.Text(column); strings.ToLower(text) {
	case "", "yes", "y", "true", "t", "1", "on":
		return new(true)
	case "no", "n", "false", "f", "0", "off":
		return new(false)
	default:
		r.problems = append(r.problems, row.Errorf(column, "%q is neither yes nor no", text).Error())
		return nil
	}
}

// ReadStations reads the sheet of stations, and lists the headings that it ignored. file names it in errors.
func ReadStations(file string, in io.Reader) (rows []directory.StationRow, ignored []string, err error) {
	r, err := read(file, in, stationColumns)
	if err != nil {
		return nil, nil, err
	}
	for _, row := range r.Rows {
		if name := row.Text("name"); sumRow.MatchString(name) {
			r.problems = append(r.problems, row.Errorf("name", "%q looks like a row of sums, not a station; delete the row", name).Error())
		}
		if row.Text("max_mbps") == "" {
			r.problems = append(r.problems, row.Errorf("max_mbps", "is empty").Error())
			continue
		}
		station := directory.StationRow{Source: r.source(row), Name: row.Text("name"),
			MaxMbps: r.number(row, "max_mbps", 0), AllowPause: r.yesOrNo(row, "allow_pause")}
		r.problems.Add(station.Source, station.Check())
		rows = append(rows, station)
	}
	return rows, r.Ignored, r.problems.Err()
}

// ReadCameras is like ReadStations. An empty cell means the default, while a missing column leaves cameras as they are.
func ReadCameras(file string, in io.Reader) (rows []directory.CameraRow, ignored []string, err error) {
	r, err := read(file, in, cameraColumns)
	if err != nil {
		return nil, nil, err
	}
	defaults := directory.DefaultCamera
	for _, row := range r.Rows {
		camera := directory.CameraRow{Source: r.source(row), Station: row.Text("station"), Name: row.Text("name"),
			Weight:  r.number(row, "weight", defaults.Weight),
			MinMbps: r.number(row, "min_mbps", defaults.Min.Mbps()), MaxMbps: r.number(row, "max_mbps", defaults.Max.Mbps())}
		if r.Has("group") {
			camera.Group = new(row.Text("group"))
		}
		r.problems.Add(camera.Source, camera.Check())
		rows = append(rows, camera)
	}
	return rows, r.Ignored, r.problems.Err()
}

// WriteStations writes rows that have every field.
func WriteStations(out io.Writer, rows []directory.StationRow) error {
	return write(out, stationColumns, rows, func(r directory.StationRow) []string {
		pause := "no"
		if *r.AllowPause {
			pause = "yes"
		}
		return []string{sheet.Escape(r.Name), decimal(r.MaxMbps), pause}
	})
}

// WriteCameras writes rows that have every field.
func WriteCameras(out io.Writer, rows []directory.CameraRow) error {
	return write(out, cameraColumns, rows, func(r directory.CameraRow) []string {
		return []string{sheet.Escape(r.Station), sheet.Escape(r.Name), sheet.Escape(*r.Group), decimal(r.Weight), decimal(r.MinMbps), decimal(r.MaxMbps)}
	})
}

func decimal(number *float64) string { return strconv.FormatFloat(*number, 'f', -1, 64) }

func write[Row any](out io.Writer, columns []sheet.Column, rows []Row, cells func(Row) []string) error {
	records := make([][]string, 1, 1+len(rows))
	for _, column := range columns {
		records[0] = append(records[0], column.Name)
	}
	for _, row := range rows {
		records = append(records, cells(row))
	}
	return csv.NewWriter(out).WriteAll(records)
}
