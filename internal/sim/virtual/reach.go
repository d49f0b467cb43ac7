package virtual

import (
	"net/netip"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/sim/vnet"
	"example.com/tidegate/internal/store"
	"example.com/tidegate/internal/wire"
)

// Core is a node's logic, to read from; nil while the node is down.
func (w *World) Core(node int) *controller.Core {
	if l := w.nodes.all[node].life; l != nil {
		return l.core
	}
	return nil
}

// Call runs do inside a node as soon as it is not paused, and then advances it. A node that is down does nothing.
// The time that do gets is the driver's, as the methods of Core take it.
func (w *World) Call(node int, do func(now time.Duration, core *controller.Core)) {
	w.nodes.withLife(node, func(l *life) { l.process.After(0, func(now time.Duration) { do(now, l.core) }) })
}

// Process is a node's present process, to Tap; nil while the node is down.
func (w *World) Process(node int) *vnet.Process {
	if l := w.nodes.all[node].life; l != nil {
		return l.process
	}
	return nil
}

// LinkProcess is a station's link, whose Tap sees its control datagrams in both directions.
func (w *World) LinkProcess(station int) *vnet.Process { return w.linkProcesses[station] }

// Disk is a node's disk. After changing it while the node is down, call Fleet.LostDisk.
func (w *World) Disk(node int) *store.Memory { return w.nodes.all[node].disk }

// BeforeGrant calls do once, between a node's next commit and the sending of the grants, unless it is cancelled first.
func (w *World) BeforeGrant(node int, do func()) (cancel func()) {
	waiting := true
	w.nodes.withLife(node, func(l *life) {
		l.process.Tap(func(_ netip.AddrPort, datagram []byte) {
			if header, err := wire.Peek(datagram); waiting && err == nil && header.Kind == wire.KindGrant {
				waiting = false
				do()
			}
		})
	})
	return func() { waiting = false }
}
