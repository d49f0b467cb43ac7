package main

import (
	"context"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/relay"
)

func init() {
	register("relay", "Run", "Bundle a station's control traffic, on its LAN, to spare the controllers.", &relayCommand{})
}

type relayCommand struct {
	Config string         `required:"" type:"existingfile" placeholder:"FILE" help:"The station's relay settings, with its key."`
	Listen netip.AddrPort `default:"0.0.0.0:7410" help:"Where cameras and controllers reach the relay."`
}

func (c *relayCommand) Run(ctx context.Context) error {
	device, err := config.LoadDevice(c.Config, config.RelayRole)
	if err != nil {
		return err
	}
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	defer loop.Close()
	loop.ShareBursts(relay.Senders)
	err = loop.Add(func(network actor.Network) (actor.Actor, error) {
		return relay.New(network, relay.Config{
			Key: device.Key, Listen: c.Listen, Controllers: device.Controllers, Run: uint64(time.Now().UnixMicro()),
		})
	})
	if err != nil {
		return err
	}
	return loop.Run(ctx)
}
