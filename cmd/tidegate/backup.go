package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/config"
)

func init() {
	register("backup", "Set up", "Save the inventory, secrets, revocations, tokens and audit trail to one file.", new(backupCommand))
	register("restore", "Set up", "Like init, but from a backup: cameras' keys and named tokens stay valid.", new(restoreCommand))
}

// secretsFlags is for commands that need the secrets which init wrote, as well as the API.
type secretsFlags struct {
	clientFlags
	Cluster string `help:"The directory that init wrote. Default: that of the client's settings." type:"path" placeholder:"DIR"`
}

func (f *secretsFlags) dir() string {
	if f.Cluster != "" {
		return f.Cluster
	}
	return filepath.Dir(f.Client)
}

// snapshot fetches the directory, and the secrets that belong with it.
func (f *secretsFlags) snapshot(ctx context.Context, local bool) (config.Secrets, []byte, error) {
	var snapshot api.Snapshot
	if err := f.call(ctx, http.MethodGet, fmt.Sprint("/v1/backup?local=", local), nil, &snapshot); err != nil {
		return config.Secrets{}, nil, err
	}
	secrets, err := config.LoadSecrets(f.dir())
	if err != nil {
		return secrets, nil, fmt.Errorf("%w\nname the directory that init wrote with --cluster", err)
	}
	if config.Fingerprint(secrets.Cluster) != snapshot.Fingerprint {
		return secrets, nil, fmt.Errorf("the secrets in %s are another cluster's", f.dir())
	}
	return secrets, snapshot.Directory, nil
}

type backupCommand struct {
	secretsFlags
	File  string `arg:"" help:"The file to write. Guard it like the secrets in it." type:"path"`
	Local bool   `help:"Save the node's own copy, when no majority is left. It may be out of date, and has no audit trail."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	secrets, state, err := c.snapshot(ctx, c.Local)
	if err != nil {
		return err
	}
	if err := config.SaveBackup(c.File, secrets, state); err != nil {
		return err
	}
	return c.say(map[string]string{"file": c.File}, "Saved %s.", c.File)
}

type restoreCommand struct {
	File string `arg:"" help:"A file that backup wrote." type:"existingfile"`
	layoutFlags
}

func (c *restoreCommand) Run(ctx context.Context) error {
	secrets, saved, err := config.LoadBackup(c.File)
	if err != nil {
		return err
	}
	var old []config.NodeSpec
	for _, node := range saved.Cluster.Nodes {
		old = append(old, config.NodeSpec{Name: node.Name, Address: node.Peer, Zone: node.Zone, Site: node.Site})
	}
	nodes, err := c.nodes(ctx, old)
	if err != nil {
		return err
	}
	state, err := saved.Restored(nodes, time.Now())
	if err != nil {
		return err
	}
	fmt.Println("Before you start these nodes, stop every node of the old cluster for good, and wait 3 seconds.")
	return c.write(secrets, state)
}
