package replica

import (
	"testing"
	"time"
)

// BenchmarkSecond times one second of three nodes with 46 groups, each of which commits ten entries. It includes
// the test cluster's own work, and no socket or disk.
func BenchmarkSecond(b *testing.B) {
	c := running(b, 3, 46)
	c.entrySize = 1000
	b.ReportAllocs()
	for b.Loop() {
		c.run(time.Second)
	}
}
