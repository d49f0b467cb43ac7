// Command tidegate leases bitrate to cameras, and simulates and checks a network of them.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"example.com/tidegate/internal/version"
)

// exitFailure is the exit code for bad input or work that could not be completed.
const exitFailure = 2

// commands is filled by the file of each command.
var commands []kong.Option

// register adds a command: a kong struct whose Run method may take a context.Context, which ends on a signal.
func register(name, group, help string, command any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, command))
}

// exitError is an error with an exit code of its own.
type exitError struct {
	error
	code int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "tidegate:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	os.Exit(exitFailure)
}

func run(ctx context.Context, args []string) error {
	var root struct {
		Version kong.VersionFlag `help:"Print the version."`
	}
	parser, err := kong.New(&root, append(commands,
		kong.Name("tidegate"),
		kong.Vars{"version": "tidegate " + version.String()},
		kong.Description("Leases bitrate to cameras that share an uplink."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))...)
	if err != nil {
		return err
	}
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		return fmt.Errorf("%w (see tidegate --help)", err)
	}
	return command.Run()
}
