package record

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
)

// Export writes a station's records and the driver's as JSON Lines, in order of time, after a line that describes
// the station. docs/records.md lists the lines.
func (r *Run) Export(out io.Writer, name string) error {
	index := slices.IndexFunc(r.Stations, func(s Station) bool { return s.Name == name })
	if index < 0 {
		return fmt.Errorf("the run has no station %q%s", name, r.someStations())
	}
	station, buffer := r.Stations[index], bufio.NewWriter(out)
	lines := json.NewEncoder(buffer)
	type line struct {
		Type   string `json:"type"`
		Log    string `json:"log"`
		Record any    `json:"record"`
	}
	heading := map[string]any{"version": r.Version, "scope": r.Scope, "duration_ns": r.Duration,
		"clock_error_ns": r.ClockError(), "station": station}
	if err := lines.Encode(line{"run", manifestFile, heading}); err != nil {
		return err
	}
	err := r.Merge(append(r.DriverLogs(), r.StationLogs(station.ID)...), func(log *Log, record Record) error {
		return lines.Encode(line{kindNames[record.kind()], log.Path, record})
	})
	if err != nil {
		return err
	}
	return buffer.Flush()
}

func (r *Run) someStations() string {
	if len(r.Stations) == 0 {
		return ""
	}
	return fmt.Sprintf("; it has %d, from %q to %q", len(r.Stations), r.Stations[0].Name, r.Stations[len(r.Stations)-1].Name)
}
