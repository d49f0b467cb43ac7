package api

import (
	"context"
	"fmt"
	"net/http"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory"
)

// CameraName names one camera.
type CameraName struct {
	Station string `json:"station,omitempty" doc:"Needed if several stations have a camera of that name."`
	Camera  string `json:"camera" minLength:"1"`
}

func (s *Server) mountKeys() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/keys", ID: "keys", Role: directory.Operate,
		Summary: "The settings, with keys, of stations' meters, relays and cameras"}, s.listKeys)
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/keys/issue", ID: "issue-key", Role: directory.Operate,
		Summary: "Give a camera a new key, which voids its earlier ones"},
		func(ctx context.Context, in *Body[CameraName]) (config.Device, error) {
			return s.editKey(ctx, in.Body, "key.issue", (*directory.State).Reissue)
		})
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/keys/revoke", ID: "revoke-key", Role: directory.Operate,
		Summary: "Void a camera's key; its floor stays reserved"},
		func(ctx context.Context, in *Body[CameraName]) (CameraName, error) {
			device, err := s.editKey(ctx, in.Body, "key.revoke", func(_ *directory.State, c *inventory.Camera) { c.Revoked = true })
			return CameraName{Station: device.Station, Camera: device.Camera}, err
		})
}

func (s *Server) listKeys(ctx context.Context, in *struct {
	Station string `query:"station" doc:"Default all."`
}) ([]config.StationDevices, error) {
	state, err := s.Current(ctx)
	if err != nil {
		return nil, err
	}
	stations, detail := state.Live(), "all stations"
	if in.Station != "" {
		station, err := findStation(state, in.Station)
		if err != nil {
			return nil, err
		}
		stations, detail = []*directory.Station{station}, "station "+station.Name
	}
	s.Audit(s.Record(ctx, "key.export", detail))
	return config.Devices(s.Node.Secret, state, stations)
}

func (s *Server) editKey(ctx context.Context, name CameraName, action string, edit func(*directory.State, *inventory.Camera)) (device config.Device, err error) {
	err = s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		found, err := selector{Station: name.Station, Cameras: []string{name.Camera}}.resolve(state)
		if err != nil {
			return nil, err
		}
		station, camera, err := found.one(state)
		if err != nil {
			return nil, err
		}
		change, camera, err := state.EditCamera(station, camera.ID, func(c *inventory.Camera) { edit(state, c) })
		change.Audit = []directory.Record{s.Record(ctx, action, fmt.Sprintf("camera %s of %s", camera.Name, station.Name))}
		device = config.CameraDevice(s.Node.Secret, state, station, camera)
		return &change, err
	})
	return device, err
}
