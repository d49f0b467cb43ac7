package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
)

func init() {
	register("node", "Operate", "Add, drain, replace or remove controller nodes.", new(nodeCommand))
}

type nodeCommand struct {
	Add    nodeAddCommand    `cmd:"" help:"Add a node, perhaps in place of another, and write the directory to copy to its machine."`
	Drain  nodeDrainCommand  `cmd:"" help:"Move everything off a node, and wait until it is empty."`
	Resume nodeResumeCommand `cmd:"" help:"Put a drained node back into service."`
	Remove nodeRemoveCommand `cmd:"" help:"Drain a node, dead or alive, and then forget it."`
}

type nodeAddCommand struct {
	Node      config.NodeSpec `arg:"" help:"NAME=HOST[:PORT][,zone=ZONE][,site=STATION]"`
	Replaces  string          `help:"A node to drain once the new one runs." placeholder:"NAME"`
	ExposeAPI bool            `help:"Serve its API over HTTPS on its address, not on loopback."`
	secretsFlags
}

func (c *nodeAddCommand) Run(ctx context.Context) error {
	if _, _, err := c.snapshot(ctx, false); err != nil { // without the secrets, the node could never start
		return err
	}
	var added api.NodeDuties
	request := api.NewNode{Name: c.Node.Name, Address: c.Node.Address, Zone: c.Node.Zone, Site: c.Node.Site, Replaces: c.Replaces}
	if err := c.call(ctx, http.MethodPost, "/v1/nodes", request, &added); err != nil {
		return err
	}
	secrets, encoded, err := c.snapshot(ctx, false)
	if err != nil {
		return err
	}
	state := new(directory.State)
	if err := directory.Decode(encoded, state); err != nil {
		return err
	}
	node, _ := state.NodeNamed(added.Name)
	dir := config.NodeDir(c.dir(), node.Name)
	if err := config.WriteNode(dir, secrets, state, node, config.ListenOn(node, c.ExposeAPI)); err != nil {
		return err
	}
	return c.say(map[string]string{"name": node.Name, "directory": dir}, `Added %s. Copy %s to its machine, and there run
  tidegate controller --config controller.yaml
It then takes its share of the stations.`, node.Name, dir)
}

type nodeFlags struct {
	Name string `arg:"" help:"The node's name."`
	clientFlags
}

func (f *nodeFlags) path() string { return "/v1/nodes/" + url.PathEscape(f.Name) }

type nodeDrainCommand struct {
	nodeFlags
	Timeout time.Duration `help:"How long to wait. Draining goes on afterwards." default:"10m"`
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	duties, err := c.drain(ctx)
	if err != nil {
		return err
	}
	return c.say(duties, "%s is empty, and can be stopped.", duties.Name)
}

func (c *nodeDrainCommand) drain(ctx context.Context) (duties api.NodeDuties, err error) {
	for end, shown := time.Now().Add(c.Timeout), 0; ; time.Sleep(500 * time.Millisecond) {
		if err := c.call(ctx, http.MethodPut, c.path()+"/drain", nil, &duties); err != nil || duties.Groups == 0 {
			return duties, err
		}
		if time.Now().After(end) {
			return duties, exitError{fmt.Errorf("%s still has %d groups; tidegate status shows whether the other nodes run", duties.Name, duties.Groups), exitTrouble}
		}
		if shown != duties.Groups {
			shown = duties.Groups
			fmt.Fprintf(os.Stderr, "groups left on %s: %d\n", duties.Name, shown)
		}
	}
}

type nodeResumeCommand struct{ nodeFlags }

func (c *nodeResumeCommand) Run(ctx context.Context) error {
	var duties api.NodeDuties
	if err := c.call(ctx, http.MethodDelete, c.path()+"/drain", nil, &duties); err != nil {
		return err
	}
	return c.say(duties, "%s is in service.", duties.Name)
}

type nodeRemoveCommand struct{ nodeDrainCommand }

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	duties, err := c.drain(ctx)
	if err == nil {
		err = c.call(ctx, http.MethodDelete, c.path(), nil, &duties)
	}
	if err != nil {
		return err
	}
	return c.say(duties, "Removed %s. Stop it, and erase its directory, which holds the cluster's secret.", duties.Name)
}
