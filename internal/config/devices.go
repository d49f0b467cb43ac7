package config

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"unicode"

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
	return Device{Version: Version, Role: CameraRole, Station: station.Name, Camera: camera.Name, Controllers: state.Controllers(station),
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
		all[i].Meter.Role, all[i].Relay.Role = MeterRole, RelayRole
		all[i].Meter.Key, all[i].Relay.Key = secret.MeterKey(station.ID), secret.RelayKey(station.ID)
		for _, camera := range unpacked.Cameras {
			if !camera.Revoked {
				all[i].Cameras = append(all[i].Cameras, CameraDevice(secret, state, station, camera))
			}
		}
	}
	return all, nil
}

// WriteDevices writes stations/STATION/{meter.yaml,relay.yaml,cameras/CAMERA.yaml} under dir, and removes the files
// of those stations' cameras that no longer have a key.
func WriteDevices(dir string, stations []StationDevices) error {
	for _, station := range stations {
		home := filepath.Join(dir, "stations", fileName(station.Meter.Station))
		err := errors.Join(Save(filepath.Join(home, "meter.yaml"), station.Meter), Save(filepath.Join(home, "relay.yaml"), station.Relay),
			writeCameras(filepath.Join(home, "cameras"), station.Cameras))
		if err != nil {
			return err
		}
	}
	return nil
}

func writeCameras(dir string, cameras []Device) error {
	written := map[string]bool{}
	for _, camera := range cameras {
		name := fileName(camera.Camera) + ".yaml"
		if err := Save(filepath.Join(dir, name), camera); err != nil {
			return err
		}
		written[name] = true
	}
	files, _ := os.ReadDir(dir) // a station may never have had a camera
	for _, file := range files {
		if written[file.Name()] {
			continue
		}
		path := filepath.Join(dir, file.Name())
		if old, err := LoadDevice(path, CameraRole); err == nil && fileName(old.Camera)+".yaml" == file.Name() {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// fileName escapes a name as in a URL, but keeps letters of any script. One too long for a file ends in a hash.
func fileName(name string) string {
	const longest = 200 // bytes
	var escaped strings.Builder
	for _, r := range name {
		if escaped.Len() >= longest {
			return escaped.String() + "~" + digest([]byte(name))
		}
		if unicode.IsLetter(r) || unicode.IsMark(r) {
			escaped.WriteRune(r)
		} else {
			escaped.WriteString(url.PathEscape(string(r)))
		}
	}
	return escaped.String()
}
