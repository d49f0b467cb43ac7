package controller

import (
	"slices"
	"time"

	"example.com/tidegate/internal/ledger"
	"example.com/tidegate/internal/ledgerlog"
)

// recorder opens a station's ledger log when the node first leads it.
type recorder struct {
	core    *Core
	station uint32
	*ledgerlog.Log
}

func (r *recorder) TookOver(now time.Duration, l *ledger.Ledger) {
	if r.Log == nil {
		writer, err := r.core.config.Ledger(r.station)
		if err != nil { // a nil writer records nothing, and the checker then misses these grants
			r.core.log.Error("cannot record the ledger", "station", r.station, "error", err)
		}
		r.Log = ledgerlog.New(writer, r.core.clock.driver)
	}
	r.Log.TookOver(now, l)
}

func (r *recorder) Committed(stamped time.Duration, l *ledger.Ledger) {
	if entry := r.core.Directory().Station(r.station); entry != nil && entry.Moved {
		status, _ := r.core.replicas.Status(r.station)
		r.Replicas(stamped, nodeNames(r.core, entry.Nodes), nodeNames(r.core, status.Voters))
	}
	r.Log.Committed(stamped, l)
}

func nodeNames[ID ~uint32](core *Core, ids []ID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		node, _ := core.Directory().Node(uint32(id))
		names[i] = node.Name
	}
	slices.Sort(names)
	return names
}
