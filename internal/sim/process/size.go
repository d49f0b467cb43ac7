package process

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/sim/plan"
)

const (
	// groupFiles bounds the files that one process opens for several stations. It fits the common limit of 1,024,
	// and keeps each process well short of a core.
	groupFiles = 900
	// spareFiles is for what any process opens.
	spareFiles = 24

	// What all the processes of a run use for each camera, at the least.
	camerasPerCore  = 3000
	memoryPerCamera = 60 << 10
)

// filesFor is how many files a station's link needs, which is more than its other parts.
func filesFor(p *plan.Plan, station int) int {
	return p.Scenario.Stations[station].Cameras() + 2*len(p.Reach(station)) + 8
}

// groupStations packs stations into groups that each share a camera host, a link and a meter process.
func groupStations(p *plan.Plan, stations []int) (groups [][]int) {
	var files []int
	for _, station := range stations {
		needs := filesFor(p, station)
		group := slices.IndexFunc(files, func(used int) bool { return used+needs <= groupFiles })
		if group < 0 {
			group, groups, files = len(groups), append(groups, nil), append(files, 0)
		}
		groups[group] = append(groups[group], station)
		files[group] += needs
	}
	return groups
}

// checkSize refuses a share that this machine surely cannot play.
func (m *machine) checkSize() (err error) {
	var limit unix.Rlimit
	if m.cores, err = usableCores(); err != nil {
		return err
	}
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	p := m.folder.Plan
	for _, station := range m.share.stations {
		if needs := filesFor(p, station) + spareFiles; uint64(needs) > limit.Max {
			return fmt.Errorf("station %s needs %d open files in one process, a socket for each camera, and this machine allows %d; "+
				"raise ulimit -n, or use --virtual", p.Scenario.Stations[station].Name, needs, limit.Max)
		}
	}
	if needs := m.cameras() / camerasPerCore; needs >= len(m.cores) {
		return m.tooSmall(fmt.Sprintf("it needs more than %d", needs))
	}
	if confined := m.options.ControllerCores * len(m.share.nodes); confined > len(m.cores) ||
		confined == len(m.cores) && len(m.share.stations) > 0 {
		return m.tooSmall(fmt.Sprintf("the controllers alone would take %d", confined))
	}
	return m.checkMemory()
}

func (m *machine) checkMemory() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return errors.Join(errors.New("cannot tell how much memory is free"), err)
	}
	if needs, free := uint64(m.cameras())*memoryPerCamera, *memory.MemAvailableBytes; needs > free {
		return m.tooSmall(fmt.Sprintf("it needs %d MB of memory, and %d MB are free", needs>>20, free>>20))
	}
	return nil
}

func (m *machine) tooSmall(evidence string) error {
	return fmt.Errorf("this machine, with %d cores, is too small or too busy to play %d cameras in real time: %s; "+
		"use --virtual, or share the run among machines (tidegate prepare --help)", len(m.cores), m.cameras(), evidence)
}

func (m *machine) cameras() (count int) {
	for _, station := range m.share.stations {
		count += m.folder.Plan.Scenario.Stations[station].Cameras()
	}
	return count
}

// coresOf lists the cores to which a controller is confined, if it is.
func (m *machine) coresOf(node int) []int {
	each := m.options.ControllerCores
	return m.cores[slices.Index(m.share.nodes, node)*each:][:each]
}

// partCores lists the cores that confined controllers leave.
func (m *machine) partCores() []int { return m.cores[m.options.ControllerCores*len(m.share.nodes):] }
