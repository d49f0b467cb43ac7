package directory

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// Limits on what an operator may declare. They keep every sum of rates within a lease.Rate.
const (
	MaxNameLength  = 100
	MaxCameras     = 20_000 // in one station
	maxLinkMbps    = 200_000
	minWeight      = 0.001
	maxWeight      = 1000
	problemsListed = 20
)

// Wish is the inventory as an operator declares it. Names match whatever their letter case. A field that is
// left out keeps its present value, or takes its default in a new entry.
type Wish struct {
	Stations []StationRow `json:"stations,omitempty"`
	Cameras  []CameraRow  `json:"cameras,omitempty"`
}

// StationRow declares a station.
type StationRow struct {
	Source     string   `json:"source,omitempty" doc:"Names the row in error messages."`
	Name       string   `json:"name"`
	MaxMbps    *float64 `json:"max_mbps,omitempty" doc:"The most that the uplink ever carries. A new station needs it."`
	AllowPause *bool    `json:"allow_pause,omitempty" doc:"Whether cameras may be paused while their floors do not fit. Default true."`
}

// CameraRow declares a camera.
type CameraRow struct {
	Source  string   `json:"source,omitempty" doc:"Names the row in error messages."`
	Station string   `json:"station"`
	Name    string   `json:"name"`
	Group   *string  `json:"group,omitempty"`
	Weight  *float64 `json:"weight,omitempty" doc:"Default 1."`
	MinMbps *float64 `json:"min_mbps,omitempty" doc:"Default 0.3."`
	MaxMbps *float64 `json:"max_mbps,omitempty" doc:"Default 8."`
}

// DefaultCamera holds the defaults of a camera's fields.
var DefaultCamera = inventory.Camera{Weight: 1, Min: lease.Floor, Max: lease.Ceiling}

// Problems lists what is wrong with some input, a row at a time.
type Problems []string

// Add notes a problem with the row at source, unless err is nil.
func (p *Problems) Add(source string, err error) {
	if err != nil {
		*p = append(*p, source+": "+err.Error())
	}
}

// Err is nil if there are no problems.
func (p Problems) Err() error {
	if len(p) == 0 {
		return nil
	}
	return p
}

func (p Problems) Error() string {
	if len(p) > problemsListed {
		return fmt.Sprintf("%s\nand %d more problems", p[:problemsListed], len(p)-problemsListed)
	}
	return strings.Join(p, "\n")
}

// Fold gives the form in which names are compared, so that names which read the same are the same.
func Fold(name string) string { return strings.ToLower(norm.NFKC.String(name)) }

// CheckName refuses a name that could not be shown safely or told from another.
func CheckName(what, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("the %s has no name", what)
	case utf8.RuneCountInString(name) > MaxNameLength:
		return fmt.Errorf("the %s's name %.20q... is longer than %d characters", what, name, MaxNameLength)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || name != strings.TrimSpace(name):
		return fmt.Errorf("the %s's name %q has a control character, or a space at one end", what, name)
	case name == "." || name == "..":
		return fmt.Errorf("%q cannot be a %s's name", name, what)
	}
	return nil
}

func checkRange(field string, value *float64, low, high float64) error {
	if value == nil || low <= *value && *value <= high {
		return nil
	}
	return fmt.Errorf("%s is %g, but must be from %g to %g", field, *value, low, high)
}

// Check finds what is wrong with a row by itself.
func (r StationRow) Check() error {
	return cmp.Or(CheckName("station", r.Name), checkRange("max_mbps", r.MaxMbps, lease.Floor.Mbps(), maxLinkMbps))
}

// Check finds what is wrong with a row by itself.
func (r CameraRow) Check() error {
	low, high := lease.Floor.Mbps(), lease.Ceiling.Mbps()
	return cmp.Or(CheckName("station", r.Station), CheckName("camera", r.Name), checkRange("weight", r.Weight, minWeight, maxWeight),
		checkRange("min_mbps", r.MinMbps, low, high), checkRange("max_mbps", r.MaxMbps, low, high))
}

func (r StationRow) fill(station *inventory.Station) error {
	setRate(&station.Max, r.MaxMbps)
	set(&station.AllowPause, r.AllowPause)
	if station.Max == 0 {
		return errors.New("a new station needs max_mbps")
	}
	return nil
}

func (r CameraRow) fill(camera *inventory.Camera) error {
	set(&camera.Group, r.Group)
	set(&camera.Weight, r.Weight)
	setRate(&camera.Min, r.MinMbps)
	setRate(&camera.Max, r.MaxMbps)
	if camera.Min > camera.Max {
		return fmt.Errorf("min_mbps %g is above max_mbps %g", camera.Min.Mbps(), camera.Max.Mbps())
	}
	if camera.Group == "" {
		return nil
	}
	return CheckName("group", camera.Group)
}

func set[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func setRate(field *lease.Rate, mbps *float64) {
	if mbps != nil {
		*field = lease.FromMbps(*mbps)
	}
}

// Export gives the Wish that would make this state's inventory.
func (s *State) Export() (Wish, error) {
	var wish Wish
	for _, station := range s.Live() {
		unpacked, err := station.Inventory()
		if err != nil {
			return Wish{}, err
		}
		wish.Stations = append(wish.Stations,
			StationRow{Name: station.Name, MaxMbps: new(station.Max.Mbps()), AllowPause: new(station.AllowPause)})
		for _, c := range unpacked.Cameras {
			wish.Cameras = append(wish.Cameras, CameraRow{Station: station.Name, Name: c.Name, Group: new(c.Group),
				Weight: new(c.Weight), MinMbps: new(c.Min.Mbps()), MaxMbps: new(c.Max.Mbps())})
		}
	}
	return wish, nil
}
