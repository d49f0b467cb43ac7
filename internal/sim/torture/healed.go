package torture

import (
	"io/fs"
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
)

// healedSeconds start the second before the last kill, and the second after the station has had one to get over it.
var healedSeconds = [...]time.Duration{lastKillAt - time.Second, trialEnd - time.Second}

// ending is how a camera's own log says that it ended a trial.
type ending struct {
	muted  bool
	leased [len(healedSeconds)]bool // it applied a grant whose top rung had not expired
	rate   int32                    // of its last grant
}

func (c *ending) aboveFloor() bool { return !c.muted && c.rate > int32(lease.Floor) }

// demandHealing demands that every camera that is not muted is leased again, and that no station is stuck at its floors.
func (g *game) demandHealing(records fs.FS) error {
	run, err := record.Open(records)
	if err != nil {
		return err
	}
	for _, station := range run.Stations {
		var floors floorWatch
		cameras, err := endings(run, station, &floors)
		if err != nil {
			return err
		}
		for i, from := range healedSeconds {
			if at := slices.IndexFunc(cameras, func(c ending) bool { return !c.leased[i] && !c.muted }); at >= 0 {
				g.fail("%s did not heal: camera %d got no lease in the second after %s", station.Name, at+1, from)
			}
		}
		if floors.stuck(g.Plan.End()) && g.floorsFitTwice(station) {
			g.fail("%s did not heal: every camera is left at the floor", station.Name)
		}
	}
	return nil
}

// floorsFitTwice says whether the healed link has plenty of room above the floors, added cameras' included.
func (g *game) floorsFitTwice(station record.Station) bool {
	index := plan.Index(station.ID)
	link := &g.Plan.Scenario.Stations[index].Link
	mbps, cameras := link.TrueMbps(trialEnd), station.Cameras
	for _, e := range g.edits {
		if e.station == index {
			mbps, cameras = min(mbps, e.maxMbps), cameras+1
		}
	}
	return mbps >= 2*lease.Floor.Mbps()*float64(cameras)
}

func endings(run *record.Run, station record.Station, floors *floorWatch) ([]ending, error) {
	cameras := make([]ending, station.Cameras)
	logs := slices.DeleteFunc(run.StationLogs(station.ID), func(log *record.Log) bool { return log.Source != record.FromCameras })
	return cameras, run.Merge(logs, func(_ *record.Log, r record.Record) error {
		switch r := r.(type) {
		case *record.Request:
			floors.askedAt = r.At
		case *record.Mute:
			camera := &cameras[r.Camera-1]
			was := camera.aboveFloor()
			camera.muted = r.Muted
			floors.note(r.At, was, camera.aboveFloor())
		case *record.Grant:
			if camera := &cameras[r.Camera-1]; r.Applied && r.Expiries[0] > r.At {
				was := camera.aboveFloor()
				camera.rate = r.Rates[0]
				floors.note(r.At, was, camera.aboveFloor())
				for i, from := range healedSeconds {
					camera.leased[i] = camera.leased[i] || from <= r.At && r.At < from+time.Second
				}
			}
		}
		return nil
	})
}
