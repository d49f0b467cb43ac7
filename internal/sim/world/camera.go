package world

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
)

// Camera is the truth about one camera.
type Camera struct {
	Group  *scenario.Group
	Phases []Phase // the first starts at 0, each other where the one before it ends, and the last never ends

	dice dice
}

// Phase is a stretch of time over which nothing about a camera changes.
type Phase struct {
	Start, End time.Duration
	Scene      *Scene
	Demand     lease.Rate // the scene's, or the ceiling in an incident
	Weight     float64    // the group's, or tenfold in an incident
	Incident   bool
	Powered    bool
	Muted      bool
}

const never = time.Duration(1<<63 - 1)

// At returns the phase in force at t.
func (c *Camera) At(t time.Duration) *Phase { return &c.Phases[c.PhaseIndex(t)] }

// PhaseIndex is the place in Phases of the phase in force at t.
func (c *Camera) PhaseIndex(t time.Duration) int {
	return sort.Search(len(c.Phases)-1, func(i int) bool { return c.Phases[i].End > t })
}

// FrameValue is what a useful frame earns.
func (c *Camera) FrameValue(captured time.Duration, rate lease.Rate) float64 {
	phase := c.At(captured)
	return phase.Weight * phase.Scene.Accuracy(rate) / c.Group.FPS
}

// live lays out the camera's phases until end, given the events that strike it.
func (c *Camera) live(events []Event, end time.Duration) {
	scenes := c.scenes(events, end)
	var starts []time.Duration
	for i := range scenes {
		starts = append(starts, scenes[i].start)
	}
	for _, event := range events {
		if event.Do == scenario.Incident || event.Do == scenario.Mute || event.Do == scenario.Reboot {
			starts = append(starts, event.At, event.Until())
		}
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)

	c.Phases = make([]Phase, len(starts))
	for i, start := range starts {
		for len(scenes) > 1 && scenes[1].start <= start {
			scenes = scenes[1:]
		}
		c.Phases[i] = c.phaseFrom(start, &scenes[0], events)
		if i > 0 {
			c.Phases[i-1].End = start
		}
	}
}

func (c *Camera) phaseFrom(start time.Duration, scene *Scene, events []Event) Phase {
	during := func(action scenario.Action) bool {
		return slices.ContainsFunc(events, func(e Event) bool { return e.Do == action && e.At <= start && start < e.Until() })
	}
	phase := Phase{
		Start: start, End: never, Scene: scene, Demand: scene.demand, Weight: c.Group.Weight,
		Incident: during(scenario.Incident), Powered: !during(scenario.Reboot), Muted: during(scenario.Mute),
	}
	if phase.Incident {
		phase.Demand = lease.Ceiling
		phase.Weight *= lease.IncidentWeight
	}
	return phase
}

// scenes lists the camera's scenes in order of time: those that come by themselves, and those of events.
func (c *Camera) scenes(events []Event, end time.Duration) []Scene {
	var scenes []Scene
	times := c.dice.fork(forSceneTimes)
	for start := time.Duration(0); start < end; start += times.exponential(c.Group.SceneEvery) {
		scenes = append(scenes, drawScene(c.dice.nth(forScene, len(scenes)), start, c.Group.Scenes, c.Group.SampleBias))
		if c.Group.SceneEvery == 0 {
			break
		}
	}
	for _, event := range events {
		if event.Do == scenario.Scene {
			from := c.Group.Scenes.With(event.Scene)
			scenes = append(scenes, drawScene(c.dice.nth(forEventScene, event.number), event.At, from, c.Group.SampleBias))
		}
	}
	slices.SortStableFunc(scenes, func(a, b Scene) int { return cmp.Compare(a.start, b.start) })
	return scenes
}
