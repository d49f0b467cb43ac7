package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/tidegate/internal/inventory"
)

// Action is what a Difference does.
type Action string

// The actions.
const (
	Add    Action = "add"
	Edit   Action = "change"
	Remove Action = "remove"
)

// Difference is a change to one station, or to one of its cameras.
type Difference struct {
	Action  Action `json:"action" doc:"add, change or remove."`
	Station string `json:"station"`
	Camera  string `json:"camera,omitempty"`
	Detail  string `json:"detail,omitempty"`
}

func (d Difference) String() string {
	text := fmt.Sprintf("%s station %s", d.Action, d.Station)
	if d.Camera != "" {
		text = fmt.Sprintf("%s camera %s of %s", d.Action, d.Camera, d.Station)
	}
	if d.Detail != "" {
		text += ": " + d.Detail
	}
	return text
}

type field struct {
	name  string
	value any
}

func stationFields(s inventory.Station) []field {
	return []field{{"max_mbps", s.Max.Mbps()}, {"allow_pause", s.AllowPause}}
}

func cameraFields(c inventory.Camera) []field {
	return []field{{"group", fmt.Sprintf("%q", c.Group)}, {"weight", c.Weight}, {"min_mbps", c.Min.Mbps()}, {"max_mbps", c.Max.Mbps()}}
}

func keyFields(c inventory.Camera) []field {
	return []field{{"name", c.Name}, {"key number", c.KeyGeneration}, {"revoked", c.Revoked}}
}

// describe lists the fields that differ, or all of them if there are no old ones.
func describe(old, fields []field) string {
	var parts []string
	for i, f := range fields {
		switch {
		case old == nil:
			parts = append(parts, fmt.Sprintf("%s %v", f.name, f.value))
		case old[i] != f:
			parts = append(parts, fmt.Sprintf("%s %v -> %v", f.name, old[i].value, f.value))
		}
	}
	return strings.Join(parts, ", ")
}

// compare lists the differences from old, whose Version is 0 if the station is new.
func compare(old, station inventory.Station) []Difference {
	var differences []Difference
	note := func(action Action, camera, detail string) {
		differences = append(differences, Difference{Action: action, Station: station.Name, Camera: camera, Detail: detail})
	}
	if old.Version == 0 {
		note(Add, "", describe(nil, stationFields(station)))
	} else if detail := describe(stationFields(old), stationFields(station)); detail != "" {
		note(Edit, "", detail)
	}
	others := map[uint32]inventory.Camera{}
	for _, was := range old.Cameras {
		others[was.ID] = was
	}
	for _, camera := range station.Cameras {
		switch was, known := others[camera.ID]; {
		case !known:
			note(Add, camera.Name, describe(nil, cameraFields(camera)))
		case was != camera:
			note(Edit, camera.Name, describe(append(cameraFields(was), keyFields(was)...), append(cameraFields(camera), keyFields(camera)...)))
		}
		delete(others, camera.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(others)) {
		note(Remove, others[id].Name, "")
	}
	return differences
}

func removal(station *Station) Difference {
	return Difference{Action: Remove, Station: station.Name, Detail: fmt.Sprintf("with its %d cameras", station.CameraCount)}
}

// Compare lists the differences between the inventories of two states, of which the later has every id of the earlier.
func Compare(old, state *State) ([]Difference, error) {
	differences := []Difference{}
	for _, station := range state.Stations {
		var was, is inventory.Station
		var oldErr, err error
		before := old.Station(station.ID)
		if before != nil {
			was, oldErr = before.Inventory()
		}
		switch {
		case !station.Removed:
			is, err = station.Inventory()
			differences = append(differences, compare(was, is)...)
		case before != nil:
			differences = append(differences, removal(before))
		}
		if err := cmp.Or(oldErr, err); err != nil {
			return nil, err
		}
	}
	return differences, nil
}

// Tally counts differences by kind, in words.
func Tally(differences []Difference) string {
	counts := map[string]int{}
	for _, d := range differences {
		if d.Camera == "" {
			counts[string(d.Action)+" %d station"]++
		} else {
			counts[string(d.Action)+" %d camera"]++
		}
	}
	var parts []string
	for _, format := range slices.Sorted(maps.Keys(counts)) {
		part := fmt.Sprintf(format, counts[format])
		if counts[format] > 1 {
			part += "s"
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

// Abridge lists names for an audit record, which must stay short and on one line.
func Abridge(names []string) string {
	const listed = 20
	text := fmt.Sprintf("%.*q", MaxNameLength, names[:min(len(names), listed)])
	if len(names) > listed {
		text += fmt.Sprintf(" and %d more", len(names)-listed)
	}
	return text
}
