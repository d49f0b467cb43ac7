package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// origin is where CLOCK_MONOTONIC read zero. Go reads that clock without a system call, but hides its origin.
var origin = findOrigin()

// Now reads the machine's monotonic clock, which is the same in all its processes.
func Now() time.Duration { return time.Since(origin) }

func findOrigin() time.Time {
	var earliest time.Time
	for attempt := range 16 { // being preempted between the two readings only makes an attempt later
		var clock unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock) // fails only for an unknown clock
		if found := time.Now().Add(-time.Duration(clock.Nano())); attempt == 0 || found.Before(earliest) {
			earliest = found
		}
	}
	return earliest
}
