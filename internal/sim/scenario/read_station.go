package scenario

import (
	"cmp"
	"fmt"
	"strings"
	"time"
	"unicode"

	"example.com/tidegate/internal/lease"
)

// everything is the name that stands for all stations, or all nodes.
const everything = "all"

func (r *reader) stations(v value) {
	cameras := 0
	for _, item := range v.list() {
		m := item.mapping()
		name, count := m.need("name"), m.get("count").whole(1, 1, maxStations)
		link, groups := m.need("link"), m.need("cameras")
		m.done()
		entry := Station{Name: readName(name), Groups: readGroups(groups)}
		var stagger time.Duration
		entry.Link, stagger = readLink(link.mapping())
		cameras += count * entry.Cameras()
		if cameras > maxCameras || len(r.result.Stations)+count > maxStations {
			m.get("count").fail("a scenario holds at most %d stations and %d cameras", maxStations, maxCameras)
		}
		if floors := float64(entry.Cameras()) * lease.Floor.Mbps(); lease.FromMbps(floors) > entry.Link.Max {
			groups.fail("the floors of %d cameras need %.1f Mbps, more than max_mbps", entry.Cameras(), floors)
		}
		if r.err != nil {
			return
		}
		r.expand(name, entry, count, stagger)
	}
	if len(r.result.Stations) == 0 {
		v.fail("at least one station is needed")
	}
}

// expand adds the stations of an entry.
func (r *reader) expand(name value, entry Station, count int, stagger time.Duration) {
	claim := func(text string, stations []int) {
		if _, taken := r.entries[text]; taken || text == everything {
			name.fail("the name %q is taken", text)
		}
		r.entries[text] = stations
	}
	var indexes []int
	for i := range count {
		station, index := entry, len(r.result.Stations)
		station.Link.Capacity.Delay = time.Duration(i) * stagger
		if count > 1 {
			station.Name = fmt.Sprintf("%s-%d", entry.Name, i+1)
			claim(station.Name, []int{index})
		}
		r.result.Stations = append(r.result.Stations, station)
		indexes = append(indexes, index)
	}
	claim(entry.Name, indexes)
}

func readName(v value) string {
	name := v.text("")
	if len(name) > 48 || strings.ContainsAny(name, `/\`) || strings.ContainsFunc(name, unicode.IsControl) {
		v.fail("a name has at most 48 bytes, and no slashes or control characters")
	}
	return name
}

func readLink(m *mapping) (link Link, stagger time.Duration) {
	link = Link{
		Max:          lease.FromMbps(m.need("max_mbps").number(0, lease.Floor.Mbps(), maxMbps)),
		Capacity:     readProfile(m.get("capacity")),
		CrossTraffic: readProfile(m.get("cross_traffic")),
		RTT:          m.get("rtt").duration(20*time.Millisecond, 0, 10*time.Second),
		Jitter:       m.get("jitter").duration(time.Millisecond, 0, 10*time.Second),
		ControlLoss:  m.get("control_loss").number(0.001, 0, 1),
		Buffer:       m.get("buffer").duration(100*time.Millisecond, 0, time.Minute),
		KernelQueue:  m.get("queue").choice("emulated", "kernel") == "kernel",
	}
	stagger = m.get("stagger").duration(0, 0, maxDuration)
	capacity, trace, traceRange := m.get("capacity"), m.get("trace"), m.get("trace_range")
	m.done()
	switch {
	case trace.present():
		link.Capacity = fromFile(trace, readTrace)
		if span := traceRange.span(0, maxMbps); span != nil && m.reader.err == nil {
			link.Capacity.rescale(*span)
		}
	case traceRange.present():
		traceRange.fail("applies only to a trace")
	case len(link.Capacity.Points) == 0:
		capacity.fail("a link needs a trace, or at least one [time, Mbps] point")
	}
	return link, stagger
}

func readProfile(v value) Profile {
	var profile Profile
	for _, item := range v.list() {
		at, mbps := item.pair("[time, Mbps], such as [30s, 500]")
		point := Point{At: at.duration(0, 0, maxDuration), Mbps: mbps.number(0, 0, maxMbps)}
		if last := len(profile.Points) - 1; last >= 0 && point.At < profile.Points[last].At {
			item.fail("%v comes after %v; the times must not fall", point.At, profile.Points[last].At)
		}
		profile.Points = append(profile.Points, point)
	}
	return profile
}

func readGroups(v value) []Group {
	var station Station
	for _, item := range v.list() {
		station.Groups = append(station.Groups, readGroup(item.mapping()))
	}
	var scenes float64
	for _, group := range station.Groups {
		if group.SceneEvery > 0 {
			scenes += float64(group.Count) * v.reader.result.Duration.Seconds() / group.SceneEvery.Seconds()
		}
	}
	if scenes > maxScenesPerStation {
		v.fail("about %.0f scenes in the run, but a station holds at most %d; raise scene_every", scenes, maxScenesPerStation)
	}
	if cameras := station.Cameras(); cameras == 0 || cameras > maxCamerasPerStation {
		v.fail("a station needs from 1 to %d cameras", maxCamerasPerStation)
	}
	return station.Groups
}

func readGroup(m *mapping) Group {
	group := Group{
		Name:        cmp.Or(readName(m.get("group")), "camera"),
		Count:       m.need("count").whole(0, 0, maxCamerasPerStation),
		Weight:      m.get("weight").number(1, 0.001, 1_000_000),
		Min:         min(max(lease.FromMbps(m.get("min_mbps").number(0, 0, 1000)), lease.Floor), lease.Ceiling),
		SampleNoise: m.get("sample_noise").number(0.02, 0, 10),
		SampleBias:  m.get("sample_bias").number(0, 0, 10),
		EncoderLag:  m.get("encoder_lag").duration(0, 0, time.Minute),
		FPS:         m.get("fps").number(15, 1, 240),
		GOP:         m.get("gop").whole(30, 1, 10_000),
	}
	if every := m.get("scene_every"); !every.never() {
		group.SceneEvery = every.duration(0, 0, 1000*maxDuration)
	}
	given, curve := readSceneValues(m), m.get("curve")
	if !curve.present() {
		m.need("top")
		m.need("half_mbps")
	}
	m.done()
	// A measured curve needs no top or half_mbps, unless a scene event later gives it only one of them.
	usual := Scenes{DemandMbps: Range{8, 8}, Top: Range{1, 1}, HalfMbps: Range{1, 1}, Steep: Range{1, 1}}
	group.Scenes = usual.With(given)
	if curve.present() {
		group.Scenes.Curve = fromFile(curve, readCurve)
	}
	return group
}

func readSceneValues(m *mapping) SceneChange {
	return SceneChange{
		DemandMbps: m.get("demand_mbps").span(0.01, 1000),
		Top:        m.get("top").span(0, 1),
		HalfMbps:   m.get("half_mbps").span(0.001, 1000),
		Steep:      m.get("steep").span(0.01, 100),
	}
}
