package camera

import (
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/wire"
)

// searchAfter is how long a camera starves before it suspects that its station has moved.
const searchAfter = time.Second

// routes is where reports go.
type routes struct {
	seeds    []netip.AddrPort
	replicas []netip.AddrPort // from the placement with this version, if any
	version  uint64
	searches int
}

func (r *routes) takePlacement(placement *wire.Placement) (moved bool) {
	if placement.Version <= r.version || len(placement.Replicas) == 0 {
		return false
	}
	moved = !slices.Equal(placement.Replicas, r.targets())
	r.version, r.replicas = placement.Version, placement.Replicas
	return moved
}

func (r *routes) targets() []netip.AddrPort {
	if r.version == 0 {
		return r.seeds
	}
	return r.replicas
}

// send reports to every replica. After a long silence it also asks the configured nodes, one at a time.
func (r *routes) send(send func(netip.AddrPort, []byte), report []byte, starvedFor time.Duration) {
	for _, replica := range r.targets() {
		send(replica, report)
	}
	if starvedFor < searchAfter || len(r.seeds) == 0 {
		return
	}
	r.searches++
	if seed := r.seeds[r.searches%len(r.seeds)]; !slices.Contains(r.targets(), seed) {
		send(seed, report)
	}
}
