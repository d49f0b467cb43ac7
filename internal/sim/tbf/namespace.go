package tbf

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// namespace is an open network namespace.
type namespace struct{ file *os.File }

// newNamespace makes one that lasts until ctx ends.
func newNamespace(ctx context.Context) (n namespace, err error) {
	err = onSpareThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			n.file, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	context.AfterFunc(ctx, func() { _ = n.file.Close() })
	return n, err
}

func (n namespace) path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// do runs work inside the namespace. The sockets and processes that it makes stay there.
func (n namespace) do(work func() error) error {
	return onSpareThread(func() error {
		if err := unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return work()
	})
}

// run gives ip or tc a batch of commands inside the namespace.
func (n namespace) run(program, batch string) error {
	return n.do(func() error {
		command := exec.Command(program, "-batch", "-")
		command.Stdin = strings.NewReader(batch)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", program, err, output)
		}
		return nil
	})
}

// onSpareThread runs work on a thread that ends with it, so that no other goroutine inherits its namespace.
func onSpareThread(work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- work()
	}()
	return <-result
}
