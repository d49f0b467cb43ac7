package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory"
)

// selector names cameras of one station. Without Station, it names one camera that only one station has.
type selector struct {
	Station string
	Cameras []string
	Group   string
	All     bool
}

// selection is the cameras that a selector names.
type selection struct {
	Station uint32
	Cameras []inventory.Camera
	Unknown []string // names that the station lacks
}

// Station finds a station by name in this node's copy of the directory.
func (s *Server) Station(name string) (*directory.Station, error) {
	return findStation(s.Node.Directory(), name)
}

func findStation(state *directory.State, name string) (*directory.Station, error) {
	if station := state.StationNamed(name); station != nil {
		return station, nil
	}
	return nil, huma.Error404NotFound(fmt.Sprintf("there is no station %q; tidegate status lists them", name))
}

// Camera finds a camera by name, without the directory group. The station may be left out if no other station has
// a camera of that name.
func (s *Server) Camera(ctx context.Context, station, name string) (*directory.Station, inventory.Camera, error) {
	found, err := s.choose(ctx, selector{Station: station, Cameras: []string{name}})
	if err != nil {
		return nil, inventory.Camera{}, err
	}
	return found.one(s.Node.Directory())
}

func (f selection) one(state *directory.State) (*directory.Station, inventory.Camera, error) {
	station := state.Station(f.Station)
	if station == nil {
		return nil, inventory.Camera{}, huma.Error404NotFound("the camera's station is being added or removed")
	}
	if len(f.Cameras) == 0 {
		return nil, inventory.Camera{}, huma.Error404NotFound(fmt.Sprintf("station %s has no camera %q", station.Name, f.Unknown[0]))
	}
	return station, f.Cameras[0], nil
}

// choose resolves a selector here, or on nodes whose copies of the directory list the cameras.
func (s *Server) choose(ctx context.Context, wanted selector) (selection, error) {
	state := s.Node.Directory()
	nodes := state.Cluster.Members
	if station := state.StationNamed(wanted.Station); station != nil {
		nodes = station.Nodes
	}
	if self := s.Node.Settings.ID; state.Whole(self) || slices.Contains(nodes, self) {
		return wanted.resolve(state)
	}
	return s.find.Any(ctx, nodes, Patience, wanted)
}

func (s *Server) findHere(_ context.Context, wanted selector) (selection, error) {
	return wanted.resolve(s.Node.Directory())
}

func (w selector) resolve(state *directory.State) (selection, error) {
	if w.Station == "" && len(w.Cameras) == 1 {
		return w.search(state)
	}
	station, err := findStation(state, w.Station)
	if err != nil {
		return selection{}, err
	}
	return w.within(station)
}

func (w selector) within(station *directory.Station) (selection, error) {
	unpacked, err := station.Inventory()
	if err != nil {
		return selection{}, err
	}
	named := make(map[string]bool, len(w.Cameras))
	for _, name := range w.Cameras {
		named[directory.Fold(name)] = true
	}
	found, groupFound := selection{Station: station.ID}, false
	for _, camera := range unpacked.Cameras {
		name := directory.Fold(camera.Name)
		inGroup := w.Group != "" && directory.Fold(camera.Group) == directory.Fold(w.Group)
		if w.All || inGroup || named[name] {
			found.Cameras, groupFound = append(found.Cameras, camera), groupFound || inGroup
			delete(named, name)
		}
	}
	if w.Group != "" && !groupFound {
		return selection{}, huma.Error404NotFound(fmt.Sprintf("station %s has no group %q", station.Name, w.Group))
	}
	found.Unknown = slices.DeleteFunc(slices.Clone(w.Cameras), func(name string) bool { return !named[directory.Fold(name)] })
	return found, nil
}

func (w selector) search(state *directory.State) (found selection, err error) {
	const listed = 5
	var stations []string
	for _, station := range state.Live() {
		here, err := w.within(station)
		if err != nil {
			return selection{}, err
		}
		if len(here.Cameras) > 0 {
			found, stations = here, append(stations, station.Name)
		}
		if len(stations) == listed {
			stations = append(stations, "...")
			break
		}
	}
	switch len(stations) {
	case 0:
		return found, huma.Error404NotFound(fmt.Sprintf("no station has a camera %q", w.Cameras[0]))
	case 1:
		return found, nil
	}
	return found, huma.Error422UnprocessableEntity(fmt.Sprintf("several stations have a camera %q (%s); name the station too",
		w.Cameras[0], strings.Join(stations, ", ")))
}
