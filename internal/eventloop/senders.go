package eventloop

import "sync"

// soloBatches is how many batches of one burst the loop sends by itself, which is cheaper than waking a sender.
const soloBatches = 8

// senders are goroutines that share a long burst of datagrams with the loop.
type senders struct {
	idle    chan *batch // one for each
	work    chan outbox
	running sync.WaitGroup
	burst   int // batches since the loop last rested
}

// ShareBursts has up to count goroutines help to send a long burst, whose datagrams may then leave out of order.
// One thread takes over 10 ms to reach 2,000 cameras. Call it once, before Run.
func (l *Loop) ShareBursts(count int) {
	s := &senders{idle: make(chan *batch, count), work: make(chan outbox, count)}
	for range count {
		s.idle <- newBatch()
		s.running.Go(func() {
			for full := range s.work {
				full.flush()
				s.idle <- full.batch
			}
		})
	}
	l.outbox.senders = s
}

// handOver empties the outbox by giving its batch to an idle sender, if the burst is long and there is one.
func (o *outbox) handOver() {
	s := o.senders
	if s == nil {
		return
	}
	if s.burst++; s.burst > soloBatches && len(s.idle) > 0 {
		s.work <- *o
		o.batch, o.count = <-s.idle, 0
	}
}

// endBurst sends the rest of a turn's datagrams.
func (o *outbox) endBurst() {
	o.flush()
	if o.senders != nil {
		o.senders.burst = 0
	}
}

// stopSenders waits for them, so that the sockets can be closed.
func (o *outbox) stopSenders() {
	if o.senders != nil {
		close(o.senders.work)
		o.senders.running.Wait()
		o.senders = nil
	}
}
