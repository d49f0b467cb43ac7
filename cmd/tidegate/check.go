package main

import (
	"encoding/json"
	"errors"
	"os"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/record"
)

// errViolation ends a command whose run broke a promise.
var errViolation = exitError{errors.New("a promise was broken"), 1}

func init() {
	register("check", "Simulate", "Check a run's promises again, from its records alone.", &checkCommand{})
}

type checkCommand struct {
	Dir  string `arg:"" type:"existingdir" help:"The folder that sim wrote."`
	JSON bool   `help:"Print the verdict as JSON."`
}

func (c *checkCommand) Run() error {
	report, err := check.Run(record.Folder(c.Dir))
	if err != nil {
		return err
	}
	if !c.JSON {
		report.Print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	if !report.Held() {
		return errViolation
	}
	return nil
}
