package torture

import (
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/station"
)

// orderedCamera is the camera for which operators raise incidents.
const orderedCamera = 1

// orderIncident has an operator raise an incident that should outlast the trial, and so every failover in it.
func orderIncident(t *Trial, f *fault) bool {
	index := t.dice.IntN(len(t.scenario.Stations))
	f.lasts, f.detail = time.Second, t.scenario.Stations[index].Name
	f.strike = func(g *game, struck func()) {
		g.Call(g.Pick(scenario.Node{Pick: scenario.PickLeader, Station: index})[0], func(now time.Duration, core *controller.Core) {
			if !core.Leads(plan.ID(index)) {
				return
			}
			core.Station(plan.ID(index)).OrderIncident(core.Local(now), []uint32{orderedCamera}, time.Hour, func(_ []station.Answer, err error) {
				if err == nil {
					struck()
					g.ordered = append(g.ordered, index)
				}
			})
		})
	}
	return true
}

// demandOrderedIncidents excuses a station that went on without a voter while a disk was old, since it may then lack
// entries that no camera remembers.
func (g *game) demandOrderedIncidents(t *Trial) {
	const leastLeap = 1024 // of the term, when a group goes on without a voter
	claims := g.Fleet.Leaders().Claims
	for _, index := range g.ordered {
		if len(t.diskCopies) > 0 && claims[index].Term >= leastLeap {
			continue
		}
		g.demandOfReplicas(index, "the operator's confirmed incident", func(cameras []station.CameraStatus) bool {
			return len(cameras) > 0 && cameras[0].ID == orderedCamera && cameras[0].Incident
		})
	}
}
