package relay

import (
	"net/netip"
	"sync"
	"time"

	"example.com/tidegate/internal/wire"
)

// Hub is a controller's end of all relays: it makes a relayed camera look like any other.
type Hub struct {
	secret  wire.Secret
	send    func(to netip.AddrPort, datagram []byte)
	trunks  map[uint32]*trunk // by station, once its relay has proved its key
	mu      sync.Mutex        // for pending
	pending []*trunk
	reader  wire.BundleReader
}

// forgetAfter is the silence after which a lower serial counts, as from a relay whose clock was set back.
const forgetAfter = 3 * time.Second

// trunk is the way to one station's relay.
type trunk struct {
	key    wire.Key
	addr   netip.AddrPort // from which the bundle with the highest serial came, so that a replay cannot move it
	serial uint64
	heard  time.Duration
	writer wire.BundleWriter
}

// NewHub returns a hub that sends with send.
func NewHub(secret wire.Secret, send func(to netip.AddrPort, datagram []byte)) *Hub {
	return &Hub{secret: secret, send: send, trunks: map[uint32]*trunk{}}
}

// Unpack delivers each of a station's reports in a bundle from its relay, with the time that the relay says it held
// it. The reports are still to be authenticated. It returns an error for a bundle that is not the relay's.
func (h *Hub) Unpack(now time.Duration, from netip.AddrPort, station uint32, bundle []byte,
	deliver func(now time.Duration, route wire.Route, held time.Duration, header wire.Header, report []byte),
) error {
	t := h.trunks[station]
	if t == nil {
		t = &trunk{key: h.secret.RelayKey(station)}
	}
	if err := h.reader.Open(wire.KindGathered, bundle, &t.key); err != nil {
		return err
	}
	if !t.addr.IsValid() || h.reader.Serial > t.serial || now-t.heard > forgetAfter {
		h.trunks[station], t.addr, t.serial, t.heard = t, from, h.reader.Serial, now
	}
	for item, ok := h.reader.Next(); ok; item, ok = h.reader.Next() {
		if header, err := wire.Peek(item.Datagram); err == nil && header.Kind == wire.KindReport && header.Station == station {
			deliver(now, wire.Route{Addr: item.Addr, Relayed: true}, item.Held, header, item.Datagram)
		}
	}
	return nil
}

// Send sends a datagram to a camera of a station: at once, or in a bundle by the next Flush.
// Calls for different stations may run at the same time, if send allows it.
func (h *Hub) Send(station uint32, to wire.Route, datagram []byte) {
	if !to.Relayed {
		h.send(to.Addr, datagram)
		return
	}
	t := h.trunks[station] // Unpack made it, along with the route
	if t.writer.Empty() {
		h.mu.Lock()
		h.pending = append(h.pending, t)
		h.mu.Unlock()
	}
	for !t.writer.Add(wire.KindFanOut, &t.key, wire.Item{Addr: to.Addr, Datagram: datagram}) {
		h.send(t.addr, t.writer.Seal(&t.key))
	}
}

// Flush sends the bundles that are not yet full.
func (h *Hub) Flush() {
	for _, t := range h.pending {
		h.send(t.addr, t.writer.Seal(&t.key))
	}
	h.pending = h.pending[:0]
}
