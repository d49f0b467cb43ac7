package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/node"
)

const (
	auditEvery = 30 * time.Second
	// camerasActor is a name that no token may have.
	camerasActor = "cameras"
)

func (s *Server) mountAudit() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/audit", ID: "audit", Role: directory.Read,
		Summary: "The latest incidents and changes, oldest first, and who acted"},
		func(ctx context.Context, in *struct {
			Since time.Time `query:"since"`
			Limit int       `query:"limit" minimum:"1" default:"100"`
		}) ([]directory.Record, error) {
			state, err := s.Current(ctx)
			if err != nil {
				return nil, err
			}
			records := []directory.Record{}
			for _, record := range state.Audit {
				if !record.Time.Before(in.Since) {
					records = append(records, record)
				}
			}
			slices.SortStableFunc(records, func(a, b directory.Record) int { return a.Time.Compare(b.Time) }) // some were held up
			return records[max(0, len(records)-in.Limit):], nil
		})
}

// auditCameras records the incidents that cameras raise themselves, one record a station for each auditEvery, so
// that no camera can flush the trail quickly.
func (s *Server) auditCameras(ctx context.Context) {
	recorded := map[uint32]time.Time{}
	waiting := map[uint32][]string{}
	for tick := time.Tick(time.Second); ; <-tick {
		raised, err := node.Call(ctx, s.Node, func(_ time.Duration, core *controller.Core) map[uint32][]string { return core.TakeIncidents() })
		if err != nil {
			return
		}
		for id, cameras := range raised {
			waiting[id] = slices.Compact(slices.Sorted(slices.Values(append(waiting[id], cameras...))))
		}
		var records []directory.Record
		for id, cameras := range waiting {
			if station := s.Node.Directory().Station(id); station != nil && time.Since(recorded[id]) >= auditEvery {
				records = append(records, directory.Record{Time: s.Node.Wall().UTC(), Actor: camerasActor, Action: "incident.request",
					Detail: fmt.Sprintf("%s at %s", directory.Abridge(cameras), station.Name)})
				recorded[id] = time.Now()
				delete(waiting, id)
			}
		}
		if len(records) > 0 {
			s.Audit(records...)
		}
	}
}
