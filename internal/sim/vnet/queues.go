package vnet

import (
	"container/heap"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
)

const unarmed = -1

type timer struct {
	when     time.Duration
	order    uint64
	position int // in the heap, or unarmed
	fire     func()
}

// timers is a heap, earliest first.
type timers []*timer

func (h *timers) Len() int { return len(*h) }

func (h *timers) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.when < b.when || a.when == b.when && a.order < b.order
}

func (h *timers) Swap(i, j int) {
	all := *h
	all[i], all[j] = all[j], all[i]
	all[i].position, all[j].position = i, j
}

func (h *timers) Push(value any) {
	t, _ := value.(*timer)
	t.position = len(*h)
	*h = append(*h, t)
}

func (h *timers) Pop() any {
	last := (*h)[len(*h)-1]
	last.position = unarmed
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *timers) popFirst() *timer {
	first := (*h)[0]
	heap.Pop(h)
	return first
}

func (h *timers) nextTime() time.Duration {
	if len(*h) == 0 {
		return actor.Never
	}
	return (*h)[0].when
}

type delivery struct {
	when    time.Duration
	to      *endpoint
	from    netip.AddrPort
	payload []byte
}

// deliveries is a ring. All take the same time, so they arrive in the order of sending. Slots keep their buffers.
type deliveries struct {
	slots      []delivery // its length is a power of two
	head, size int
}

func (q *deliveries) push(when time.Duration, to *endpoint, from netip.AddrPort, payload []byte) {
	if q.size == len(q.slots) {
		grown := make([]delivery, max(2*q.size, 1))
		copy(grown[copy(grown, q.slots[q.head:]):], q.slots[:q.head])
		q.slots, q.head = grown, 0
	}
	slot := &q.slots[(q.head+q.size)&(len(q.slots)-1)]
	slot.when, slot.to, slot.from = when, to, from
	slot.payload = append(slot.payload[:0], payload...)
	q.size++
}

func (q *deliveries) first() *delivery { return &q.slots[q.head] }

func (q *deliveries) dropFirst() {
	q.head = (q.head + 1) & (len(q.slots) - 1)
	if q.size--; q.size == 0 {
		q.head = 0 // the first few slots stay in the processor's cache
	}
}

func (q *deliveries) nextTime() time.Duration {
	if q.size == 0 {
		return actor.Never
	}
	return q.slots[q.head].when
}
