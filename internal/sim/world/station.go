// Package world is the truth of a simulated network: each camera's scenes, curves and samples, whom each event
// strikes, and the encoder. All of it follows from the scenario and its seed, so every part of a run rebuilds the
// same truth by itself, under any policy.
//
// Times are measured from the start of the run. No controller or camera agent may see anything in this package.
package world

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
)

// Station is the truth about one station. It never changes, so goroutines may share it.
type Station struct {
	Scenario *scenario.Scenario
	Index    int // into Scenario.Stations
	Name     string
	Link     *scenario.Link
	Cameras  []Camera
	Events   []Event // those that concern this station, in order of time

	dice dice
}

// Event is a scenario's event as it strikes one station.
type Event struct {
	*scenario.Event
	Struck []int // the cameras drawn, rising; all of them for an event that takes no `cameras`

	// number counts the station's earlier events of the same kind. Draws follow from it, so that adding a fault to a
	// scenario leaves the rest of its world as it was.
	number int
}

// NewStation builds the truth about s.Stations[index].
func NewStation(s *scenario.Scenario, index int) *Station {
	spec := &s.Stations[index]
	station := &Station{Scenario: s, Index: index, Name: spec.Name, Link: &spec.Link, dice: stationDice(s.Seed, spec.Name)}
	station.Cameras = make([]Camera, 0, spec.Cameras())
	for g := range spec.Groups {
		for range spec.Groups[g].Count {
			n := len(station.Cameras)
			station.Cameras = append(station.Cameras, Camera{Group: &spec.Groups[g], dice: station.dice.nth(forCamera, n)})
		}
	}
	striking := make([][]Event, len(station.Cameras))
	seen := map[scenario.Action]int{}
	for i := range s.Events {
		if _, here := slices.BinarySearch(s.Events[i].Stations, index); !here {
			continue
		}
		event := Event{Event: &s.Events[i], number: seen[s.Events[i].Do]}
		if event.Struck = station.draw(event); len(event.Struck) == 0 { // only other stations have its group
			continue
		}
		seen[event.Do]++
		station.Events = append(station.Events, event)
		for _, c := range event.Struck {
			striking[c] = append(striking[c], event)
		}
	}
	for c := range station.Cameras {
		station.Cameras[c].live(striking[c], s.End())
	}
	return station
}

// draw chooses the cameras that an event strikes.
func (s *Station) draw(event Event) []int {
	var pool []int
	for c := range s.Cameras {
		if event.Group == "" || event.Group == s.Cameras[c].Group.Name {
			pool = append(pool, c)
		}
	}
	if event.Cameras == 0 || event.Cameras >= len(pool) {
		return pool
	}
	d := s.dice.nth(forEvent, event.number).forkByName(string(event.Do))
	for i := range event.Cameras {
		j := i + d.below(len(pool)-i)
		pool[i], pool[j] = pool[j], pool[i]
	}
	pool = pool[:event.Cameras]
	slices.Sort(pool)
	return pool
}

// Random returns a stream that depends only on the seed, the station and the purpose, such as "uplink jitter".
func (s *Station) Random(purpose string) *rand.Rand {
	d := s.dice.fork(forOutsiders).forkByName(purpose)
	return rand.New(rand.NewPCG(d.next(), d.next()))
}

// Inventory is what the operator tells the controllers about s.Stations[index]. The ID of a station or a camera is
// its index plus one.
func Inventory(s *scenario.Scenario, index int) inventory.Station {
	spec := &s.Stations[index]
	station := inventory.Station{ID: uint32(index + 1), Name: spec.Name, Version: 1, Max: spec.Link.Max, AllowPause: true}
	for g := range spec.Groups {
		group := &spec.Groups[g]
		for range group.Count {
			id := uint32(len(station.Cameras) + 1)
			station.Cameras = append(station.Cameras, inventory.Camera{
				ID: id, Name: fmt.Sprintf("%s-%s-%d", spec.Name, group.Name, id), Group: group.Name,
				Weight: group.Weight, Min: group.Min, Max: lease.Ceiling,
			})
		}
	}
	return station
}
