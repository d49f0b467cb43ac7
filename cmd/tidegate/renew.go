package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
)

func init() { register("renew", "Set up", "Issue new certificates for all nodes.", new(renewCommand)) }

type renewCommand struct{ secretsFlags }

func (c *renewCommand) Run(ctx context.Context) error {
	// Expired certificates leave no majority, so one node's copy has to do.
	secrets, data, err := c.snapshot(ctx, true)
	if err != nil {
		return err
	}
	var state directory.State
	if err := directory.Decode(data, &state); err != nil {
		return err
	}
	var files []string
	for _, node := range state.Cluster.Nodes {
		dir := config.NodeDir(c.dir(), node.Name)
		if err := config.WriteCertificate(dir, secrets.Authority, node); err != nil {
			return err
		}
		files = append(files, filepath.Join(dir, config.CertificateFile))
	}
	return c.print(files, func(w io.Writer) {
		for _, file := range files {
			fmt.Fprintln(w, "Wrote", file)
		}
		fmt.Fprintln(w, "Copy each over its node's. No restart is needed.")
	})
}
