package gcc

import (
	"testing"
	"testing/synctest"
)

// InVirtualTime calls run with a clock that only its Hosts move. Run must make and close them.
func InVirtualTime(run func()) {
	// The runtime's fake clock is offered only through this door. It reports nothing to the T unless run fails it.
	synctest.Test(new(testing.T), func(*testing.T) { run() })
}
