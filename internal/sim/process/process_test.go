package process_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// tidegate is the program under test.
var tidegate string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tidegate-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	tidegate = filepath.Join(dir, "tidegate")
	if out, err := exec.Command("go", "build", "-o", tidegate, "../../../cmd/tidegate").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	m.Run()
}

// writeScenario describes two stations of some cameras each.
func writeScenario(t *testing.T, duration string, cameras int, more string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	text := fmt.Sprintf(`
name: test
duration: %s
warmup: 1s
stations:
  - name: stop
    count: 2
    link: {max_mbps: %d, capacity: [[0s, %d]]}
    cameras: [{group: all, count: %d, top: 0.9, half_mbps: [0.3, 2]}]
%s`, duration, cameras, cameras*3/4, cameras, more)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// startUntil starts tidegate, and returns once it has printed a line with the text. The test's end kills it.
func startUntil(t *testing.T, text string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), tidegate, arguments...)
	output, err := command.StderrPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	var said []string
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if said = append(said, lines.Text()); strings.Contains(lines.Text(), text) {
			go func() {
				for lines.Scan() { // a full pipe would stop it
				}
			}()
			return command
		}
	}
	t.Fatalf("%v never said %q:\n%s", arguments, text, strings.Join(said, "\n"))
	return nil
}

// processesOf finds the processes whose arguments name a folder.
func processesOf(t *testing.T, dir string) (commands []string) {
	t.Helper()
	all, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range all {
		arguments, _ := process.CmdLine()
		if slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, dir) }) {
			commands = append(commands, arguments[1])
		}
	}
	return commands
}

func TestNoProcessOutlivesSim(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			scenario := writeScenario(t, "600s", 4, "events: [{at: 0s, do: pause, node: n1, for: 500s}]")
			sim := startUntil(t, "n1 is paused", "sim", scenario, "--out", dir)
			running := processesOf(t, dir)
			for _, part := range []string{"controller", "meter", "link", "cameras"} {
				if !slices.Contains(running, part) {
					t.Errorf("no %s process among %v", part, running)
				}
			}
			if err := sim.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if _ = sim.Wait(); signal == syscall.SIGINT && sim.ProcessState.ExitCode() != 2 {
				t.Errorf("an interrupted run ended with %v", sim.ProcessState)
			}
			for deadline := time.Now().Add(time.Minute); len(processesOf(t, dir)) > 0; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("%v are left", processesOf(t, dir))
				}
			}
		})
	}
}

// limited runs tidegate with at most 1,024 open files.
func limited(t *testing.T, arguments ...string) ([]byte, error) {
	t.Helper()
	return exec.CommandContext(t.Context(), "sh", append([]string{"-c", `ulimit -n 1024 && exec "$@"`, "sh", tidegate}, arguments...)...).CombinedOutput()
}

func TestTooSmallAMachineIsToldSo(t *testing.T) {
	for want, arguments := range map[string][]string{
		"raise ulimit -n": {writeScenario(t, "5s", 1500, "")},
		"is too small":    {writeScenario(t, "5s", 4, ""), "--controller-cores", "5000"},
	} {
		out, err := limited(t, append([]string{"sim", "--out", t.TempDir()}, arguments...)...)
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 || !bytes.Contains(out, []byte(want)) {
			t.Errorf("want exit 2 and %q, got %v:\n%s", want, err, out)
		}
	}
}
