package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

// role is a process of the run, and those that replace it.
type role struct {
	kind  Kind
	child *child // nil while there is none
	dying *child // the last one killed
	ready bool
	gauge gauge
}

// Start implements plan.Driver.
func (m *machine) Start(node int, faults controller.Faults) {
	r, name := m.nodes[node], m.folder.Plan.Nodes[node].Name
	r.awaitDeath()
	var started *child
	started, err := startChild(childSpec{
		name: "controller " + name, logPath: m.folder.path("logs", name+".log"), cores: m.coresOf(node),
		command: []string{
			m.options.Executable, string(Controller), "--supervised", "--record", m.folder.Dir, "--machine", m.name,
			"--config", filepath.Join(config.NodeDir(m.folder.ClusterDir(), name), config.ControllerFile),
		},
		onLine: func(line []byte) {
			m.post(func() {
				if r.child == started {
					m.hear(node, line)
				}
			})
		},
		onExit: func(ended *child) {
			m.post(func() {
				if r.child == ended {
					m.fail(ended.failure())
				}
			})
		},
	})
	if err != nil {
		m.fail(err)
		return
	}
	r.child = started
	m.SetFaults(node, faults)
}

func (m *machine) hear(node int, line []byte) {
	var leadership controller.Leadership
	if err := json.Unmarshal(line, &leadership); err != nil {
		m.fail(fmt.Errorf("%s printed %q: %w", m.nodes[node].child.name, line, err))
		return
	}
	if r := m.nodes[node]; !r.ready {
		r.ready = true
		m.fleet.Ready(node)
		m.tell(node, nil)
	}
	m.fleet.Leadership(node, plan.Index(leadership.Station), leadership.Leads, leadership.Term)
}

// Kill implements plan.Driver.
func (m *machine) Kill(node int) { m.nodes[node].kill() }

func (r *role) kill() {
	if r.child == nil {
		return
	}
	r.gauge.read(r.child)
	r.gauge.processEnded()
	r.child.signal(syscall.SIGKILL)
	r.dying, r.child, r.ready = r.child, nil, false
}

// awaitDeath waits until a killed process has let go of its ports and its disk.
func (r *role) awaitDeath() {
	if r.dying != nil {
		<-r.dying.exited
	}
}

// Pause implements plan.Driver.
func (m *machine) Pause(node int) { m.nodes[node].child.signal(syscall.SIGSTOP) }

// Resume implements plan.Driver.
func (m *machine) Resume(node int) { m.nodes[node].child.signal(syscall.SIGCONT) }

// SetFaults implements plan.Driver.
func (m *machine) SetFaults(node int, faults controller.Faults) {
	_ = json.NewEncoder(m.nodes[node].child.input).Encode(faults) // onExit reports a node that has died
}

// CopyDisk implements plan.Driver.
func (m *machine) CopyDisk(node, event int) {
	if m.nodes[node] != nil {
		m.fail(copyLiveDisk(m.dataDir(node), m.keptDisk(node, event)))
	}
}

// ReplaceDisk implements plan.Driver.
func (m *machine) ReplaceDisk(node, event int, disk scenario.Disk) {
	m.nodes[node].awaitDeath()
	m.fail(os.RemoveAll(m.dataDir(node)))
	if disk != scenario.DiskOld {
		return
	}
	if err := os.Rename(m.keptDisk(node, event), m.dataDir(node)); !errors.Is(err, fs.ErrNotExist) { // an empty disk leaves no copy
		m.fail(err)
	}
}

func (m *machine) dataDir(node int) string {
	return config.DataDir(m.folder.ClusterDir(), m.folder.Plan.Nodes[node].Name)
}

func (m *machine) keptDisk(node, event int) string {
	return fmt.Sprintf("%s-for-event-%d", m.dataDir(node), event+1)
}
