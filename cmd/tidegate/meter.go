package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/tap"
)

func init() {
	register("meter", "Run", "Measure stations' uplinks at the detectors' end.", &meterCommand{})
}

type meterCommand struct {
	Config  []string `required:"" type:"existingfile" sep:"none" placeholder:"FILE" help:"A station's meter settings. Repeat it for more stations."`
	Capture string   `required:"" xor:"source" placeholder:"INTERFACE" help:"Measure the RTP that this network interface receives. It takes CAP_NET_RAW."`
	Pipe    string   `required:"" xor:"source" placeholder:"PREFIX" help:"Take arrivals from a link emulator, on the pipe PREFIX followed by the station's number."`
}

func (c *meterCommand) Run(ctx context.Context) error {
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	defer loop.Close()
	meters := map[uint32]func(meter.Feed){}
	for _, path := range c.Config {
		if err := c.addMeter(loop, path, meters); err != nil {
			return err
		}
	}
	if c.Capture != "" {
		capture, err := tap.Open(c.Capture, meters)
		if err != nil {
			return err
		}
		defer capture.Close()
		if err := loop.Add(func(actor.Network) (actor.Actor, error) { return capture, nil }); err != nil {
			return err
		}
	}
	return loop.Run(ctx)
}

func (c *meterCommand) addMeter(loop *eventloop.Loop, path string, meters map[uint32]func(meter.Feed)) error {
	device, err := config.LoadDevice(path, config.MeterRole)
	if err != nil {
		return err
	}
	settings := meter.Config{
		Key: device.Key, Replicas: device.Controllers, Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), 0),
		Run: uint64(time.Now().UnixNano()),
	}
	if c.Pipe != "" {
		settings.Pipe = fmt.Sprint(c.Pipe, device.Key.Station)
	}
	return loop.Add(func(network actor.Network) (actor.Actor, error) {
		m, err := meter.New(network, settings)
		meters[device.Key.Station] = m.Take
		return m, err
	})
}
