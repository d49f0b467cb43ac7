package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"example.com/tidegate/internal/controller"
)

// leadershipBacklog is more changes of leader than a node makes while its supervisor is busy.
const leadershipBacklog = 1 << 14

// Obey applies the Faults that a supervisor sends as JSON lines, until it hangs up.
func (n *Node) Obey(supervisor io.Reader) error {
	for decoder := json.NewDecoder(supervisor); ; {
		var faults controller.Faults
		if err := decoder.Decode(&faults); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read faults: %w", err)
		}
		n.SetFaults(faults)
	}
}

// Announce returns an Options.OnLeadership that writes JSON lines for as long as the process lives.
func Announce(supervisor io.Writer) func(controller.Leadership) {
	changes := make(chan controller.Leadership, leadershipBacklog)
	go func() {
		encoder := json.NewEncoder(supervisor)
		for change := range changes {
			_ = encoder.Encode(change) // Obey notices a supervisor that has gone
		}
	}()
	return func(change controller.Leadership) { changes <- change }
}
