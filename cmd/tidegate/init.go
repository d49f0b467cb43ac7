package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
)

func init() {
	register("init", "Set up", "Make a new cluster's secrets, certificates and settings.", new(initCommand))
}

type initCommand struct {
	layoutFlags
	sheetFlags
	Replicas int `help:"How many nodes host each station." enum:"1,3,5" default:"3"`
}

// layoutFlags says where a cluster's files go, and where its nodes are.
type layoutFlags struct {
	Out       string            `help:"The directory to write." default:"cluster" type:"path"`
	Node      []config.NodeSpec `help:"A node, as NAME=HOST[:PORT][,zone=ZONE][,site=STATION]. Repeat it for each." sep:"none" placeholder:"NODE"`
	Nodes     string            `help:"A CSV file of nodes: name, address, zone, site." type:"existingfile" placeholder:"FILE"`
	ExposeAPI bool              `help:"Serve the API over HTTPS on each node's address, not on loopback."`
}

// nodes gives the nodes that the flags describe, or else those of fallback.
func (f *layoutFlags) nodes(ctx context.Context, fallback []config.NodeSpec) ([]directory.Node, error) {
	specs := f.Node
	if f.Nodes != "" {
		file, err := os.Open(f.Nodes)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		listed, err := config.ReadNodes(f.Nodes, file)
		if err != nil {
			return nil, err
		}
		specs = slices.Concat(specs, listed)
	} else if len(specs) == 0 {
		specs = fallback
	}
	return config.Nodes(ctx, specs)
}

func (f *layoutFlags) write(secrets config.Secrets, state *directory.State) error {
	devices, err := config.Devices(secrets.Cluster, state, state.Live())
	if err != nil {
		return err
	}
	cluster := config.Cluster{Secrets: secrets, State: state,
		Listen: func(node directory.Node) config.Listen { return config.ListenOn(node, f.ExposeAPI) }}
	if err := cluster.Write(f.Out); err != nil {
		return err
	}
	if err := config.WriteDevices(f.Out, devices); err != nil {
		return err
	}
	fmt.Printf(`Wrote a cluster of %d nodes and %d stations to %s. It holds secrets: keep it safe.
Copy each directory under nodes/ to its machine, and there run
  tidegate controller --config controller.yaml
Once all of them run, in %[3]s:
  tidegate status
`, len(state.Cluster.Nodes), len(devices), f.Out)
	return nil
}

func (c *initCommand) Run(ctx context.Context) error {
	var local []config.NodeSpec
	for i := range c.Replicas {
		local = append(local, config.NodeSpec{Name: fmt.Sprint("n", i+1), Address: fmt.Sprint("127.0.0.1:", config.DefaultPort+i)})
	}
	nodes, err := c.nodes(ctx, local)
	if err != nil {
		return err
	}
	if len(nodes) < c.Replicas {
		return fmt.Errorf("%d replicas need as many nodes, but there are %d; with --replicas 1, a station stops when its node does", c.Replicas, len(nodes))
	}
	wish, err := c.wish()
	if err != nil {
		return err
	}
	state, err := directory.Start(directory.NewCluster(nodes, c.Replicas, 0), wish)
	if err != nil {
		return err
	}
	secrets, err := config.NewSecrets()
	if err != nil {
		return err
	}
	return c.write(secrets, state)
}
