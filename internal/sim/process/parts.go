package process

import (
	"encoding/json"
	"fmt"
	"time"

	"example.com/tidegate/internal/sim/plan"
)

// hopelessLag is how far behind a part may fall before the run is given up.
const hopelessLag = 2 * time.Second

// startParts starts a camera host, a link and a meter for each group of stations.
func (m *machine) startParts() {
	p := m.folder.Plan
	for number, group := range groupStations(p, m.share.stations) {
		arguments := []string{m.folder.Dir, "--supervised", "--machine", m.name}
		var meters []string
		for _, station := range group {
			arguments = append(arguments, "--station="+p.Scenario.Stations[station].Name)
			meters = append(meters, "--config", m.folder.meterConfig(station))
		}
		m.startPart(Link, number, arguments)
		m.startPart(Cameras, number, arguments)
		if p.HasRelays() {
			m.startPart(Relays, number, arguments)
		}
		if p.Policy == plan.Tidegate {
			m.startPart(Meter, number, append(meters, "--pipe", plan.MeterPipes(m.folder.Dir)))
		}
	}
}

func (m *machine) startPart(kind Kind, group int, arguments []string) {
	finishes := kind != Meter
	r := &role{kind: kind, ready: !finishes}
	name := fmt.Sprintf("%s-%d", kind, group+1)
	started, err := startChild(childSpec{
		name: name, logPath: m.folder.path("logs", m.name+"-"+name+".log"), cores: m.partCores(),
		command: append([]string{m.options.Executable, string(kind)}, arguments...),
		onLine: func(line []byte) {
			var status partStatus
			if json.Unmarshal(line, &status) == nil {
				m.post(func() { m.hearPart(r, status) })
			}
		},
		onExit: func(ended *child) {
			m.post(func() {
				if m.playing--; ended.err != nil || !finishes {
					m.fail(ended.failure())
				}
			})
		},
	})
	if err != nil {
		m.fail(err)
		return
	}
	r.child, m.roles = started, append(m.roles, r)
	if finishes {
		m.playing++
	}
}

func (m *machine) hearPart(r *role, status partStatus) {
	r.ready = true
	if status.Behind > hopelessLag {
		m.fail(m.tooSmall(fmt.Sprintf("a %s process fell %.1f s behind real time", r.kind, status.Behind.Seconds())))
	}
}
