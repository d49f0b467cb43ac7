package process

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// child is a running tidegate command.
type child struct {
	name    string
	logPath string
	process *os.Process
	input   io.WriteCloser
	exited  chan struct{}
	err     error // how it ended; read it once exited is closed
}

// childSpec says how to start a child. Both callbacks run on a goroutine of its own.
type childSpec struct {
	name    string
	logPath string // its standard error is appended to this file
	command []string
	cores   []int // to which it is confined; none for all
	onLine  func(line []byte)
	onExit  func(c *child)
}

// startChild starts a process that the kernel kills if this one dies, however that happens. Its own process
// group keeps a terminal's Ctrl-C for this process to handle.
func startChild(spec childSpec) (*child, error) {
	log, err := os.OpenFile(spec.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(spec.command[0], spec.command[1:]...)
	command.Stderr = log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := startOn(command, spec.cores); err != nil {
		return nil, fmt.Errorf("start %s: %w", spec.name, err)
	}
	c := &child{name: spec.name, logPath: spec.logPath, process: command.Process, input: input, exited: make(chan struct{})}
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			spec.onLine(bytes.Clone(lines.Bytes()))
		}
		c.err = command.Wait()
		close(c.exited)
		spec.onExit(c)
	}()
	return c, nil
}

// startOn confines a command from its first instruction, since a child inherits the cores of the thread that starts it.
func startOn(command *exec.Cmd, cores []int) error {
	if len(cores) == 0 {
		return command.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var usual, confined unix.CPUSet
	for _, core := range cores {
		confined.Set(core)
	}
	if err := unix.SchedGetaffinity(0, &usual); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &confined); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &usual))
}

// usableCores lists the cores on which this process may run.
func usableCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// signal ignores a child that has ended, which onExit reports.
func (c *child) signal(signal syscall.Signal) { _ = c.process.Signal(signal) }

// failure describes an end that nobody asked for.
func (c *child) failure() error {
	log, _ := os.ReadFile(c.logPath)
	log = bytes.TrimSpace(log)
	cause := log[bytes.LastIndexByte(log, '\n')+1:]
	if start := bytes.LastIndex(log, []byte("\npanic: ")); start >= 0 {
		cause, _, _ = bytes.Cut(log[start+1:], []byte("\n"))
	}
	how := "without an error"
	if c.err != nil {
		how = c.err.Error()
	}
	return fmt.Errorf("%s ended early (%s): %s; its log is %s", c.name, how, cause, c.logPath)
}
