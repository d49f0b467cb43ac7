//go:build e2e

package deploy_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/tidegate/internal/clustertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func run(t *testing.T, dir string, environment []string, command ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), command[0], command[1:]...)
	process.Dir, process.Env = dir, append(os.Environ(), environment...)
	output, err := process.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

func buildRelease(t *testing.T, dir, version, arches string) {
	t.Helper()
	run(t, ".", []string{"OUT=" + dir, "ARCHES=" + arches}, "../scripts/release", version)
}

// site is an operator's shell, and machines that are directories with addresses on loopback; see testdata/bin.
type site struct {
	t        *testing.T
	home     string
	machines string
	subnet   string
	typed    io.Writer
	shown    *bufio.Scanner
}

func newSite(t *testing.T) *site {
	s := &site{t: t, home: t.TempDir(), machines: t.TempDir(), subnet: clustertest.Subnet()}
	buildRelease(t, s.home, "1.0.0", runtime.GOARCH)
	shell := exec.Command("bash", "-e", "-o", "pipefail")
	shell.Dir, shell.SysProcAttr = s.home, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(os.Environ(), "MACHINES="+s.machines, "PATH="+must(filepath.Abs("testdata/bin"))+":"+os.Getenv("PATH"))
	s.typed, s.shown = must(shell.StdinPipe()), bufio.NewScanner(must(shell.StdoutPipe()))
	shell.Stderr = shell.Stdout
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // and every service that it started
		_ = shell.Wait()
		if t.Failed() {
			logs, _ := exec.Command("sh", "-c", "grep -hv audit "+s.machines+"/*/run/*.log | sort | tail -n 200").CombinedOutput()
			t.Logf("%s", logs)
		}
	})
	return s
}

// do types commands, answers yes to any question, and returns what they show. A failing command fails the test.
func (s *site) do(commands string) string {
	s.t.Helper()
	const prompt = "-- done --"
	local := strings.NewReplacer("10.0.0.", s.subnet, "127.0.0.1:", s.subnet+"21:", "eth0", "lo", "amd64", runtime.GOARCH)
	fmt.Fprintf(s.typed, "{\n%s\n} <<<yes\necho; echo %s\n", local.Replace(commands), prompt)
	var shown strings.Builder
	for s.shown.Scan() {
		if s.shown.Text() == prompt {
			return shown.String()
		}
		fmt.Fprintln(&shown, s.shown.Text())
	}
	s.t.Fatalf("failed:\n%s\n%s", commands, &shown)
	return ""
}

var codeBlock = regexp.MustCompile("(?ms)^```(sh|csv \\S+)\n(.*?)^```")

// follow saves the sheets of some text, and types its commands.
func (s *site) follow(text string) {
	s.t.Helper()
	for _, block := range codeBlock.FindAllStringSubmatch(text, -1) {
		if name, ok := strings.CutPrefix(block[1], "csv "); ok {
			s.save(name, block[2])
		} else {
			s.do(block[2])
		}
	}
}

func (s *site) save(name, text string) {
	if err := os.WriteFile(filepath.Join(s.home, name), []byte(text), 0o600); err != nil {
		s.t.Fatal(err)
	}
}

// signal is sent to the node at 10.0.0.N. It returns that machine's directory.
func (s *site) signal(n int, signal syscall.Signal) (machine string) {
	machine = filepath.Join(s.machines, fmt.Sprint(s.subnet, n))
	pid := must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(machine + "/run/tidegate-controller.pid"))))))
	if err := syscall.Kill(pid, signal); err != nil {
		s.t.Fatal(err)
	}
	return machine
}

// destroy kills a node, and leaves an empty machine.
func (s *site) destroy(n int) {
	machine := s.signal(n, syscall.SIGKILL)
	clustertest.Eventually(s.t, func() error { return os.RemoveAll(machine) })
}
