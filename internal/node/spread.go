package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/tidegate/internal/eventloop"
)

// aloneFor is how long the loop works by itself. Waking other threads costs more than a shorter turn could gain.
const aloneFor = 2 * time.Millisecond

// spread implements controller.Config.Spread. A small node never needs help, and a large one gets it as soon as
// work piles up.
func spread(count int, work func(int)) {
	done := 0
	for start := eventloop.Now(); done < count && (done == count-1 || eventloop.Now()-start < aloneFor); done++ {
		work(done)
	}
	if done == count {
		return
	}
	var next atomic.Int64
	next.Store(int64(done))
	share := func() {
		for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
			work(i)
		}
	}
	var helpers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count-done) - 1 {
		helpers.Go(share)
	}
	share()
	helpers.Wait()
}
