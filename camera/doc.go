// Package camera is the camera's side of Tidegate: it holds the lease and keeps the video within it.
//
// Most programs want a [Client], which has the socket and the timers. Its two parts do no I/O and read no clock, for
// those who bring their own: an [Agent] talks to the controllers and yields a [Schedule], and a [Pacer] lets packets
// out by that schedule. Their times are read from one monotonic clock, whose origin means nothing.
package camera

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

type (
	// Rate is a bitrate in kbit/s.
	Rate = lease.Rate
	// Key is a camera's identity and secret. Its UnmarshalText reads the form in which the cluster issues it.
	Key = wire.Key
	// Grant is one lease from a controller.
	Grant = wire.Grant
	// Reason says why an incident request was refused.
	Reason = wire.Reason
)

const (
	// Floor is what a camera may send with no grant.
	Floor = lease.Floor
	// Ceiling is the most that a camera is ever granted.
	Ceiling = lease.Ceiling
	// Never is the time of something that is not going to happen.
	Never = time.Duration(math.MaxInt64)
)
