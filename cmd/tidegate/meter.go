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
)

func init() {
	register("meter", "Run", "Measure stations' uplinks at the detectors' end.", &meterCommand{})
}

type meterCommand struct {
	Config []string `required:"" type:"existingfile" sep:"none" placeholder:"FILE" help:"A station's meter settings. Repeat it for more stations."`
	Pipe   string   `required:"" placeholder:"PREFIX" help:"Take arrivals from a link emulator, on the pipe PREFIX followed by the station's number."`
}

func (c *meterCommand) Run(ctx context.Context) error {
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	defer loop.Close()
	for _, path := range c.Config {
		device, err := config.LoadDevice(path)
		if err != nil {
			return err
		}
		err = loop.Add(func(network actor.Network) (actor.Actor, error) {
			return meter.New(network, meter.Config{
				Key: device.Key, Replicas: device.Controllers, Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), 0),
				Pipe: fmt.Sprint(c.Pipe, device.Key.Station), Run: uint64(time.Now().UnixNano()),
			})
		})
		if err != nil {
			return err
		}
	}
	return loop.Run(ctx)
}
