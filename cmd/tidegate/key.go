package main

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"path/filepath"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/config"
)

func init() { register("key", "Operate", "Export, issue or revoke cameras' keys.", new(keyCommand)) }

type keyCommand struct {
	Export keyExportCommand `cmd:"" help:"Write the settings of cameras, meters and relays, with their present keys."`
	Issue  keyIssueCommand  `cmd:"" help:"Print a camera's settings with a new key, which voids its earlier ones."`
	Revoke keyRevokeCommand `cmd:"" help:"Void a camera's key."`
}

type keyExportCommand struct {
	Station string `arg:"" optional:"" help:"Only this station's."`
	Out     string `help:"The directory in which to write stations/." default:"." type:"path"`
	clientFlags
}

func (c *keyExportCommand) Run(ctx context.Context) error {
	var stations []config.StationDevices
	if err := c.call(ctx, http.MethodGet, "/v1/keys?station="+url.QueryEscape(c.Station), nil, &stations); err != nil {
		return err
	}
	if !c.JSON {
		if err := config.WriteDevices(c.Out, stations); err != nil {
			return err
		}
	}
	return c.say(stations, "Wrote the settings of %d stations under %s.", len(stations), filepath.Join(c.Out, "stations"))
}

type keyIssueCommand struct {
	cameraFlags
	clientFlags
}

func (c *keyIssueCommand) Run(ctx context.Context) error {
	var device config.Device
	if err := c.call(ctx, http.MethodPost, "/v1/keys/issue", api.CameraName{Station: c.Station, Camera: c.Camera}, &device); err != nil {
		return err
	}
	text, err := config.Marshal(device)
	if err != nil {
		return err
	}
	return c.print(device, func(w io.Writer) { _, _ = w.Write(text) })
}

type keyRevokeCommand struct {
	cameraFlags
	clientFlags
}

func (c *keyRevokeCommand) Run(ctx context.Context) error {
	name := api.CameraName{Station: c.Station, Camera: c.Camera}
	if err := c.call(ctx, http.MethodPost, "/v1/keys/revoke", name, &name); err != nil {
		return err
	}
	return c.say(name, "Revoked the key of %s at %s. Its last lease runs out within seconds.", name.Camera, name.Station)
}
