package main

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	"example.com/tidegate/camera"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/sidecar"
)

func init() {
	register("agent", "Run", "Pace an encoder's RTP to its camera's grant, and tell the encoder its rate.", &agentCommand{})
}

type agentCommand struct {
	Config   string         `required:"" type:"existingfile" placeholder:"FILE" help:"The camera's settings, with its key."`
	Detector netip.AddrPort `required:"" placeholder:"IP:PORT" help:"Where the video goes."`
	RTP      netip.AddrPort `default:"127.0.0.1:5004" help:"Where the encoder sends its RTP."`
	API      netip.AddrPort `default:"127.0.0.1:7490" help:"The local HTTP interface: the encoder's rate, samples, incidents."`
	Relay    netip.AddrPort `placeholder:"IP:PORT" help:"The station's relay, if it has one."`
	Codec    camera.Codec   `default:"h264" help:"h264, h265, or intra for any other."`
	Deadline time.Duration  `default:"500ms" help:"How old a frame may be when it reaches the detector."`
}

func (c *agentCommand) Run(ctx context.Context) error {
	device, err := config.LoadDevice(c.Config, config.CameraRole)
	if err != nil {
		return err
	}
	client, err := camera.Dial(camera.Config{
		Key: device.Key, Controllers: device.Controllers, Relay: c.Relay, Detector: c.Detector, Codec: c.Codec,
		Deadline: c.Deadline,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	local, err := sidecar.Listen(client, c.RTP, c.API, slog.Default())
	if err != nil {
		return err
	}
	rtp, api := local.Addrs()
	slog.Info("agent started", "station", device.Station, "camera", device.Camera, "rtp", rtp, "api", api)
	return local.Run(ctx)
}
