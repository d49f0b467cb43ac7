package main

import (
	"context"
	"fmt"
	"os"

	"example.com/tidegate/internal/sim/demo"
)

func init() {
	register("demo", "Simulate", "Watch a small network ride a drop, an incident and a killed leader.", &demoCommand{})
}

type demoCommand struct {
	Out  string `type:"path" placeholder:"DIR" help:"The folder for the records and the report. The default is a new temporary one."`
	Stay bool   `help:"After the verdict, keep the network and its dashboard running until Ctrl-C."`
}

func (c *demoCommand) Run(ctx context.Context) (err error) {
	if c.Out == "" {
		if c.Out, err = os.MkdirTemp("", "tidegate-demo-"); err != nil {
			return err
		}
	}
	story, err := demo.Prepare(ctx, c.Out, os.Stdout)
	if err != nil {
		return err
	}
	outcome, err := story.Play(ctx)
	if err != nil {
		return err
	}
	fmt.Println()
	if err := printOutcome(outcome, c.Out); err != nil || !c.Stay {
		return err
	}
	fmt.Print("\nPlaying it again and again, at the same address. Ctrl-C stops it.\n\n")
	return story.Repeat(ctx)
}
