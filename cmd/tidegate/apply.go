package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/console"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory/inventorycsv"
)

func init() {
	register("apply", "Operate", "Load stations and cameras from CSV, after showing the difference.", new(applyCommand))
}

// sheetFlags names the inventory's two spreadsheets.
type sheetFlags struct {
	Stations string `help:"A CSV file of stations: name, max_mbps, allow_pause." type:"existingfile" placeholder:"FILE"`
	Cameras  string `help:"A CSV file of cameras: station, name, group, weight, min_mbps, max_mbps." type:"existingfile" placeholder:"FILE"`
}

func (f *sheetFlags) wish() (directory.Wish, error) {
	stations, stationsErr := readSheet(f.Stations, inventorycsv.ReadStations)
	cameras, camerasErr := readSheet(f.Cameras, inventorycsv.ReadCameras)
	return directory.Wish{Stations: stations, Cameras: cameras}, errors.Join(stationsErr, camerasErr)
}

func readSheet[Row any](path string, read func(string, io.Reader) ([]Row, []string, error)) ([]Row, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, ignored, err := read(filepath.Base(path), file)
	if len(ignored) > 0 {
		fmt.Fprintf(os.Stderr, "%s: ignoring the columns %q\n", filepath.Base(path), ignored)
	}
	return rows, err
}

type applyCommand struct {
	sheetFlags
	Prune  bool `help:"Remove the stations or cameras that the files leave out."`
	DryRun bool `help:"Only show the difference."`
	Yes    bool `help:"Do not ask." short:"y"`
	clientFlags
}

func (c *applyCommand) Run(ctx context.Context) error {
	if c.Stations == "" && c.Cameras == "" {
		return errors.New("give --stations FILE, --cameras FILE or both")
	}
	if c.JSON && !c.Yes && !c.DryRun {
		return errors.New("with --json there is no asking: add --yes or --dry-run")
	}
	wish, err := c.wish()
	if err != nil {
		return err
	}
	request := api.ApplyRequest{Wish: wish, Prune: c.Prune, DryRun: true}
	var result api.ApplyResult
	if err := c.call(ctx, http.MethodPost, "/v1/inventory", request, &result); err != nil {
		return err
	}
	show := func(w io.Writer) { console.Differences(w, result, c.DryRun) }
	if c.DryRun || len(result.Differences) == 0 {
		return c.print(result, show)
	}
	if !c.JSON {
		show(os.Stdout)
	}
	if !c.Yes && !confirm(ctx, "Apply?") {
		return exitError{errors.New("nothing was applied; answer yes, or add --yes"), exitTrouble}
	}
	request.DryRun, request.IfRevision = false, new(result.Revision)
	if err := c.call(ctx, http.MethodPost, "/v1/inventory", request, &result); err != nil {
		return err
	}
	return c.say(result, "Applied. 'tidegate key export' writes the settings of new cameras and meters.")
}

// confirm asks a question on the terminal.
func confirm(ctx context.Context, question string) bool {
	fmt.Printf("%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		return false
	}
}
