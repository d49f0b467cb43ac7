package main

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/tidegate/internal/clustertest"
)

// asCommand makes the test binary stand in for tidegate.
const asCommand = "TIDEGATE_TEST_AS_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		main()
		return
	}
	m.Run()
}

func command(t *testing.T, arguments string) *exec.Cmd {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	process := exec.CommandContext(t.Context(), self, strings.Fields(arguments)...)
	process.Env = append(os.Environ(), asCommand+"=1")
	return process
}

// tidegate runs a command, and returns its exit code and all that it says.
func tidegate(t *testing.T, arguments string) (code int, output string) {
	process := command(t, arguments)
	text, _ := process.CombinedOutput()
	return process.ProcessState.ExitCode(), string(text)
}

func TestAnOperatorsSession(t *testing.T) {
	t.Chdir(t.TempDir())
	expect := func(command string, wantCode int, words string) {
		t.Helper()
		if code, output := tidegate(t, command); code != wantCode || !strings.Contains(output, words) {
			t.Fatalf("%s: exit %d, want %d and %q in:\n%s", command, code, wantCode, words, output)
		}
	}
	for name, text := range map[string]string{
		"s.csv": "Name;Max (Mbps)\nharbour;20,5\n", "c.csv": "station,camera\nharbour,p1\n", "bad.csv": "station,camera,weight\nharbour,p2,1\nharbour,p3,0\n",
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expect("status", exitFailure, "run this in the directory that init wrote")
	expect("init --out . --replicas 1 --stations s.csv --node n1="+clustertest.Subnet()+"1", 0, "1 nodes and 1 stations")
	expect("status", exitUnavailable, "no node answers")

	node := command(t, "controller --config nodes/n1/controller.yaml")
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Wait() }) // the test's context kills it
	expect("wait", 0, "ready")
	expect("apply --cameras bad.csv --yes", exitFailure, "bad.csv:3: weight is 0")
	expect("apply --cameras c.csv --dry-run --json", 0, `"applied": false`)
	expect("apply --cameras c.csv", exitTrouble, "nothing was applied")
	expect("apply --cameras c.csv --yes --client read.yaml", exitDenied, "role")
	expect("apply --cameras c.csv --yes", 0, "add camera p1 of harbour")
	expect("inventory", 0, "1 stations and 1 cameras")
	expect("apply --stations inventory/stations.csv --cameras inventory/cameras.csv --prune", 0, "no change")
	clustertest.Eventually(t, func() error {
		if code, output := tidegate(t, "explain P1"); code != 0 || !strings.Contains(output, "a default, as it has no samples") {
			return errors.New(output)
		}
		return nil
	})
	expect("explain p2", exitFailure, `no station has a camera "p2"`)
	expect("status", exitTrouble, "1 cameras have no accuracy samples")
	expect("key issue p1", 0, "key: 1-1-")
	expect("token add ana", 0, "token: tg_")
	expect("audit", 0, "key.issue")
	expect("backup saved", 0, "Saved")
	expect("restore saved --out again", 0, "1 nodes and 1 stations")
	expect("reconcile n1", exitFailure, "has every change")
}
