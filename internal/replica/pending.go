package replica

// Claim asks the group's leader to hand over to this node.
func (h *Host) Claim(group uint32) {}

// Keep stores one opaque value with the next sync.
func (h *Host) Keep(data []byte) {}

// Kept returns what Keep last stored.
func (h *Host) Kept() []byte { return nil }
