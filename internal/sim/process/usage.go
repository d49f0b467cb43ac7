package process

import (
	"fmt"
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"example.com/tidegate/internal/sheet"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/score"
)

// gauge follows the CPU time and memory of the processes that fill one role, one after another.
type gauge struct {
	ended   time.Duration // CPU time of the earlier ones
	present time.Duration
	rss     uint64 // bytes
	peak    uint64
}

// read keeps the last reading of a process that has gone.
func (g *gauge) read(c *child) {
	if c == nil {
		return
	}
	process, err := procfs.NewProc(c.process.Pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		g.present = max(g.present, time.Duration(stat.CPUTime()*float64(time.Second)))
	}
	if status, err := process.NewStatus(); err == nil {
		g.rss, g.peak = status.VmRSS, max(g.peak, status.VmHWM)
	}
}

func (g *gauge) processEnded() { g.ended, g.present, g.rss = g.cpu(), 0, 0 }

func (g *gauge) cpu() time.Duration { return g.ended + g.present }

// usage is what a machine measured of its processes.
type usage struct {
	Cores          map[Kind]float64 // the mean after the warm-up
	ControllerPeak uint64           // bytes, the sum of each controller's own peak
	Elections      int
}

func (u *usage) add(other usage) {
	if u.Cores == nil {
		u.Cores = map[Kind]float64{}
	}
	for kind, cores := range other.Cores {
		u.Cores[kind] += cores
	}
	u.ControllerPeak += other.ControllerPeak
	u.Elections += other.Elections
}

func (u *usage) fill(run score.Run) (score.Run, plan.Extras) {
	extras := plan.Extras{Elections: u.Elections, PartCores: map[string]float64{}}
	for kind, cores := range u.Cores {
		extras.PartCores[string(kind)] = math.Round(cores*1000) / 1000
	}
	if cores, ok := u.Cores[Controller]; ok {
		run.ControllerCores, run.ControllerRSSMB = &cores, new(float64(u.ControllerPeak)/1e6)
	}
	return run, extras
}

// scheduleReadings measures the processes between the warm-up and the end, and the controllers every second.
func (m *machine) scheduleReadings() {
	s := m.folder.Plan.Scenario
	var atWarmup map[Kind]time.Duration
	from := max(m.origin+s.Warmup, m.Now()) // a machine may join again later
	m.At(m.origin, func() { m.fleet.Elections = 0 })
	m.At(from, func() { atWarmup = m.readCPU() })
	m.At(m.origin+s.Duration, func() {
		m.usage = usage{Cores: map[Kind]float64{}, Elections: m.fleet.Elections}
		for kind, cpu := range m.readCPU() {
			if span := m.origin + s.Duration - from; span > 0 {
				m.usage.Cores[kind] = float64(cpu-atWarmup[kind]) / float64(span)
			}
		}
		for _, node := range m.share.nodes {
			m.usage.ControllerPeak += m.nodes[node].gauge.peak
		}
	})
	m.At(m.origin+m.folder.Plan.End(), func() {})
	var tick func()
	tick = func() {
		played := (m.Now() - m.origin).Truncate(time.Second)
		m.logControllers(played)
		if m.options.Progress != nil {
			m.options.Progress(played)
		}
		if next := played + time.Second; next <= s.Duration {
			m.At(m.origin+next, tick)
		}
	}
	m.At(m.origin, tick)
}

func (m *machine) readCPU() map[Kind]time.Duration {
	sums := map[Kind]time.Duration{}
	for _, r := range m.roles {
		r.gauge.read(r.child)
		sums[r.kind] += r.gauge.cpu()
	}
	return sums
}

// logControllers adds to a table that shows whether memory and disk use stay flat.
func (m *machine) logControllers(played time.Duration) {
	if len(m.share.nodes) == 0 {
		return
	}
	if m.usageLog == nil {
		m.usageLog = []byte("time_s,node,cpu_s,rss_mb,disk_mb\n")
	}
	for _, node := range m.share.nodes {
		r := m.nodes[node]
		r.gauge.read(r.child)
		m.usageLog = fmt.Appendf(m.usageLog, "%.0f,%s,%.2f,%.1f,%.1f\n", played.Seconds(), sheet.Escape(m.folder.Plan.Nodes[node].Name),
			r.gauge.cpu().Seconds(), float64(r.gauge.rss)/1e6, float64(diskUse(m.dataDir(node)))/1e6)
	}
}

func (m *machine) saveUsage() error {
	err := m.folder.save("usage/"+m.name+".json", m.usage)
	if err != nil || m.usageLog == nil {
		return err
	}
	return os.WriteFile(m.folder.path("usage", m.name+".csv"), m.usageLog, 0o600)
}
