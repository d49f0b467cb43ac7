package wire

// A camera whose renewals are late sends its relay a Ping, which answers with a Pong. They are not sealed, since a
// relay has no camera's key, and all that a Pong can do is put off a direct report for a moment.
var (
	Ping = []byte{Version, 1}
	Pong = []byte{Version, 2}
)
