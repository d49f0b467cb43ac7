package main

import (
	"fmt"

	"example.com/tidegate/internal/config"
)

func init() { register("renew", "Set up", "Issue new certificates for all nodes.", new(renewCommand)) }

type renewCommand struct {
	Cluster string `help:"The directory that init wrote." default:"." type:"existingdir" placeholder:"DIR"`
}

func (c *renewCommand) Run() error {
	files, err := config.Renew(c.Cluster)
	for _, file := range files {
		fmt.Println("Wrote", file)
	}
	if err == nil {
		fmt.Println("Copy each over its node's. No restart is needed.")
	}
	return err
}
