package config

import (
	"errors"
	"net/url"
	"path/filepath"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/wire"
)

// StationDevices is the settings of everything at one station that holds a key.
type StationDevices struct {
	Meter   Device   `json:"meter"`
	Relay   Device   `json:"relay"`
	Cameras []Device `json:"cameras" doc:"Without those whose keys are revoked."`
}

// CameraDevice makes a camera's settings.
func CameraDevice(secret wire.Secret, state *directory.State, station *directory.Station, camera inventory.Camera) Device {
	return Device{Version: Version, Station: station.Name, Camera: camera.Name, Controllers: state.Controllers(station),
		Key: secret.CameraKey(station.ID, camera.ID, camera.KeyGeneration)}
}

// Devices makes the settings of stations' devices.
func Devices(secret wire.Secret, state *directory.State, stations []*directory.Station) ([]StationDevices, error) {
	all := make([]StationDevices, len(stations))
	for i, station := range stations {
		unpacked, err := station.Inventory()
		if err != nil {
			return nil, err
		}
		all[i].Meter = Device{Version: Version, Station: station.Name, Controllers: state.Controllers(station)}
		all[i].Relay = all[i].Meter
		all[i].Meter.Key, all[i].Relay.Key = secret.MeterKey(station.ID), secret.RelayKey(station.ID)
		for _, camera := range unpacked.Cameras {
			if !camera.Revoked {
				all[i].Cameras = append(all[i].Cameras, CameraDevice(secret, state, station, camera))
			}
		}
	}
	return all, nil
}

// WriteDevices writes stations/STATION/{meter.yaml,relay.yaml,cameras/CAMERA.yaml} under dir. Names are escaped as in a URL.
func WriteDevices(dir string, stations []StationDevices) error {
	for _, station := range stations {
		home := filepath.Join(dir, "stations", url.PathEscape(station.Meter.Station))
		err := errors.Join(Save(filepath.Join(home, "meter.yaml"), station.Meter), Save(filepath.Join(home, "relay.yaml"), station.Relay))
		if err != nil {
			return err
		}
		for _, camera := range station.Cameras {
			if err := Save(filepath.Join(home, "cameras", url.PathEscape(camera.Camera)+".yaml"), camera); err != nil {
				return err
			}
		}
	}
	return nil
}
