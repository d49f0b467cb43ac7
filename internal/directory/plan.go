package directory

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// Plan is what it takes to grant a Wish.
type Plan struct {
	Change      Change // lacks its ID and audit records; without Stations, there is nothing to do
	Differences []Difference
	// Unlisted counts the stations and cameras that stay although the wish leaves them out.
	Unlisted int
}

// draft is a station while a Plan is worked out.
type draft struct {
	stored   Station // the zero value, for a new one
	old, new inventory.Station
	source   string         // the row that lists the station
	cameras  map[string]int // index in new.Cameras, by folded name
	sources  []string       // the row that lists each camera
}

type planner struct {
	drafts     []*draft
	byName     map[string]*draft
	lastID     uint32
	generation uint32
	problems   Problems
}

// Plan works out the change that grants a wish, or returns its Problems. With prune, a list of stations or of
// cameras that is not empty is complete: what it leaves out is removed.
func (s *State) Plan(wish Wish, prune bool) (Plan, error) {
	p := planner{byName: map[string]*draft{}, lastID: uint32(len(s.Stations)), generation: s.Cluster.Generation}
	for _, station := range s.Live() {
		old, err := station.Inventory()
		if err != nil {
			return Plan{}, err
		}
		p.add(*station, old)
	}
	for i, row := range wish.Stations {
		row.Source = cmp.Or(row.Source, fmt.Sprint("station ", i+1))
		p.problems.Add(row.Source, p.declareStation(row))
	}
	onlyListed := prune && len(wish.Stations) > 0
	for i, row := range wish.Cameras {
		row.Source = cmp.Or(row.Source, fmt.Sprint("camera ", i+1))
		p.problems.Add(row.Source, p.declareCamera(row, onlyListed))
	}
	if len(p.problems) > 0 {
		return Plan{}, p.problems
	}
	plan := Plan{Change: Change{Base: s.Revision}}
	for _, d := range p.drafts {
		p.problems.Add(cmp.Or(d.source, "station "+d.new.Name), plan.include(d, wish, prune))
	}
	if err := s.Place(plan.Change.Stations); err != nil {
		p.problems = append(p.problems, err.Error())
	}
	return plan, p.problems.Err()
}

func (p *planner) add(stored Station, old inventory.Station) *draft {
	d := &draft{stored: stored, old: old, new: old, cameras: map[string]int{}, sources: make([]string, len(old.Cameras))}
	d.new.Cameras = slices.Clone(old.Cameras)
	for i, camera := range old.Cameras {
		d.cameras[Fold(camera.Name)] = i
	}
	p.drafts, p.byName[Fold(old.Name)] = append(p.drafts, d), d
	return d
}

func (p *planner) declareStation(row StationRow) error {
	if err := row.Check(); err != nil {
		return err
	}
	d := p.byName[Fold(row.Name)]
	if d == nil {
		p.lastID++
		d = p.add(Station{}, inventory.Station{ID: p.lastID, Name: row.Name, AllowPause: true})
	}
	if d.source != "" {
		return fmt.Errorf("station %q is also at %s", row.Name, d.source)
	}
	d.source = row.Source
	return row.fill(&d.new)
}

func (p *planner) declareCamera(row CameraRow, onlyListed bool) error {
	if err := row.Check(); err != nil {
		return err
	}
	d := p.byName[Fold(row.Station)]
	if d == nil || onlyListed && d.source == "" {
		return fmt.Errorf("there is no station %q; list it among the stations", row.Station)
	}
	i, known := d.cameras[Fold(row.Name)]
	if !known {
		camera := DefaultCamera
		d.stored.LastCamera++
		camera.ID, camera.Name, camera.KeyGeneration = d.stored.LastCamera, row.Name, p.generation
		i = len(d.new.Cameras)
		d.cameras[Fold(row.Name)], d.new.Cameras, d.sources = i, append(d.new.Cameras, camera), append(d.sources, "")
	}
	if d.sources[i] != "" {
		return fmt.Errorf("camera %q of %s is also at %s", row.Name, d.new.Name, d.sources[i])
	}
	d.sources[i] = row.Source
	return row.fill(&d.new.Cameras[i])
}

// include adds a station to the plan, if it changes.
func (p *Plan) include(d *draft, wish Wish, prune bool) error {
	if d.source == "" && len(wish.Stations) > 0 {
		if prune {
			p.Differences = append(p.Differences, removal(&d.stored))
			p.Change.Stations = append(p.Change.Stations, &Station{ID: d.old.ID, Name: d.old.Name, Version: d.old.Version + 1, Removed: true})
			return nil
		}
		p.Unlisted++
	}
	kept := d.new.Cameras[:0]
	for i, camera := range d.new.Cameras {
		if d.sources[i] == "" && len(wish.Cameras) > 0 {
			if prune {
				continue
			}
			p.Unlisted++
		}
		kept = append(kept, camera)
	}
	d.new.Cameras = kept
	if differences := compare(d.old, d.new); len(differences) > 0 {
		p.Differences = append(p.Differences, differences...)
		p.Change.Stations = append(p.Change.Stations, d.stored.WithInventory(d.new))
		return checkFloors(d.new)
	}
	return nil
}

func checkFloors(station inventory.Station) error {
	count := len(station.Cameras)
	if count > MaxCameras {
		return fmt.Errorf("%s would have %d cameras, but a station holds at most %d", station.Name, count, MaxCameras)
	}
	if floors := lease.Floor * lease.Rate(count); floors > station.Max {
		return fmt.Errorf("the floors of the %d cameras of %s need %g Mbps, but its max_mbps is %g",
			count, station.Name, floors.Mbps(), station.Max.Mbps())
	}
	var minimums lease.Rate
	for _, camera := range station.Cameras {
		minimums += camera.Min
	}
	if minimums > station.Max {
		return fmt.Errorf("the min_mbps floors of the cameras of %s add up to %g Mbps, but its max_mbps is %g",
			station.Name, minimums.Mbps(), station.Max.Mbps())
	}
	return nil
}

// Reissue gives a camera a key that it has never had, even in the changes that a restore has undone.
func (s *State) Reissue(camera *inventory.Camera) {
	camera.KeyGeneration, camera.Revoked = max(camera.KeyGeneration+1, s.Cluster.Generation), false
}

// EditCamera works out the change that edits one camera, and returns the camera as edited.
func (s *State) EditCamera(station *Station, id uint32, edit func(*inventory.Camera)) (Change, inventory.Camera, error) {
	unpacked, err := station.Inventory()
	if err != nil {
		return Change{}, inventory.Camera{}, err
	}
	i := slices.IndexFunc(unpacked.Cameras, func(c inventory.Camera) bool { return c.ID == id })
	if i < 0 {
		return Change{}, inventory.Camera{}, fmt.Errorf("station %s has no camera %d", station.Name, id)
	}
	edit(&unpacked.Cameras[i])
	return Change{Base: s.Revision, Stations: []*Station{station.WithInventory(unpacked)}}, unpacked.Cameras[i], nil
}
