package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory/inventorycsv"
)

func init() {
	register("inventory", "Operate", "Export the inventory, as the CSV files that apply reads.", new(inventoryCommand))
}

type inventoryCommand struct {
	Out   string `help:"The directory for stations.csv and cameras.csv." default:"inventory" type:"path"`
	Local bool   `help:"Read the node's own copy, which needs no majority but may be out of date."`
	clientFlags
}

func (c *inventoryCommand) Run(ctx context.Context) error {
	var wish directory.Wish
	if err := c.call(ctx, http.MethodGet, fmt.Sprint("/v1/inventory?local=", c.Local), nil, &wish); err != nil {
		return err
	}
	if !c.JSON {
		var stations, cameras bytes.Buffer
		err := errors.Join(inventorycsv.WriteStations(&stations, wish.Stations), inventorycsv.WriteCameras(&cameras, wish.Cameras),
			config.WriteFile(filepath.Join(c.Out, "stations.csv"), stations.Bytes()),
			config.WriteFile(filepath.Join(c.Out, "cameras.csv"), cameras.Bytes()))
		if err != nil {
			return err
		}
	}
	return c.say(wish, "Wrote %d stations and %d cameras to %s.", len(wish.Stations), len(wish.Cameras), c.Out)
}
