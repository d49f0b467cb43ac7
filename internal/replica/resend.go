package replica

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A returning node is behind in all its groups at once. Those that can wait take turns, so that grants go on.
const (
	catchUpCost  = 5 * time.Millisecond
	catchUpBurst = 16
)

// mayResend reports whether Raft should see a heartbeat's response, which it answers with all that the member has not
// acknowledged. A member with a slow disk has most of that already, and prompts it once for each of its syncs.
func (g *group) mayResend(member uint64) bool {
	h, lead := g.host, &g.lead
	if g.told.leadTerm == 0 {
		return true
	}
	said := h.headerOf(nodeOf(member))
	if last, resent := lead.resentAt[member]; resent && said.syncLag >= slowSync && h.clock-last < said.syncLag {
		return false
	}
	canWait := g.progress(member).State != tracker.StateReplicate && g.majority(g.upToDate)
	// A failing disk acknowledges nothing, and so would take every turn.
	if canWait && (said.flags&flagDiskFails != 0 || !h.catchUps.Take(h.clock, catchUpCost, catchUpBurst)) {
		return false
	}
	lead.resentAt[member] = h.clock
	return true
}
