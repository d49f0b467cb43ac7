package node

import (
	"runtime"
	"runtime/debug"
)

// TuneRuntime fits Go's runtime to a process that is one node. Its heap is large, steady and mostly free of pointers,
// so collecting it early is cheap. Its work is one loop and some I/O, so more threads would only wake each other.
func TuneRuntime() {
	const heapGrowthPercent, mostThreads = 35, 4
	debug.SetGCPercent(heapGrowthPercent)
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), mostThreads))
}
