package store

import (
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// BenchmarkWrite stores what a node with 46 stations does: batches of nine entries, and now and then a snapshot.
func BenchmarkWrite(b *testing.B) {
	disk, _, err := Open(b.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	defer disk.Close()
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var batch []Record
	var slowest time.Duration
	records, start := 0, cpuTime()
	for b.Loop() {
		batch = batch[:0]
		for range 9 {
			record := Record{Group: uint32(records % 46), Reset: records%101 == 0, Data: noise[records*1500%(1<<19):][:1500]}
			if record.Reset {
				record.Data = record.Data[:25_000]
			}
			batch, records = append(batch, record), records+1
		}
		began := time.Now()
		if err := disk.Write(batch); err != nil {
			b.Fatal(err)
		}
		slowest = max(slowest, time.Since(began))
	}
	b.ReportMetric(float64((cpuTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
