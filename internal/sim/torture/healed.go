package torture

import (
	"io/fs"
	"time"

	"example.com/tidegate/internal/record"
)

// demandLeases reads from the cameras' own logs whether the cluster healed. Every camera that is not muted must
// apply a fresh grant in the second before the last kill, and in the second after the station has had one to get over it.
func (g *game) demandLeases(records fs.FS) error {
	run, err := record.Open(records)
	if err != nil {
		return err
	}
	seconds := [...]time.Duration{lastKillAt - time.Second, trialEnd - time.Second}
	for _, station := range run.Stations {
		leased, muted := make([][len(seconds)]bool, station.Cameras+1), make([]bool, station.Cameras+1)
		var logs []*record.Log
		for _, log := range run.StationLogs(station.ID) {
			if log.Source == record.FromCameras {
				logs = append(logs, log)
			}
		}
		err := run.Merge(logs, func(_ *record.Log, r record.Record) error {
			switch r := r.(type) {
			case *record.Mute:
				muted[r.Camera] = r.Muted
			case *record.Grant:
				for i, from := range seconds {
					if r.Applied && r.Expiries[0] > r.At && from <= r.At && r.At < from+time.Second {
						leased[r.Camera][i] = true
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i, from := range seconds {
			var unleased []int
			for camera := 1; camera <= station.Cameras; camera++ {
				if !leased[camera][i] && !muted[camera] {
					unleased = append(unleased, camera)
				}
			}
			if len(unleased) > 0 {
				g.fail("%s did not heal: in the second after %s, cameras %v of %d got no lease", station.Name, from, unleased, station.Cameras)
			}
		}
	}
	return nil
}
