package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// Memory is a disk for virtual time; the zero value is an empty one. The driver calls Write when the simulated
// sync ends, so a slow disk is a later call, and a crash before then loses the batch.
type Memory struct {
	// Full makes every Write fail.
	Full bool

	logs Logs
}

// Load reads all that is stored.
func (m *Memory) Load() Logs { return m.Clone().logs }

// Write stores the batch, and keeps its records' Data.
func (m *Memory) Write(batch []Record) error {
	if m.Full {
		return syscall.ENOSPC
	}
	if m.logs == nil {
		m.logs = Logs{}
	}
	for _, record := range batch {
		if record.Reset {
			delete(m.logs, record.Group)
		}
		if record.Data != nil {
			m.logs[record.Group] = append(m.logs[record.Group], record.Data)
		}
	}
	return nil
}

// Clone copies the disk as it is now, to come back later as an old one. Records' bytes are shared, so it is cheap.
func (m *Memory) Clone() *Memory {
	logs := make(Logs, len(m.logs))
	for group, records := range m.logs {
		logs[group] = slices.Clone(records)
	}
	return &Memory{logs: logs}
}

// Corrupt flips one bit of one record, if there is any.
func (m *Memory) Corrupt(random *rand.Rand) {
	groups := slices.Sorted(maps.Keys(m.logs))
	if len(groups) == 0 {
		return
	}
	records := m.logs[groups[random.IntN(len(groups))]]
	i := random.IntN(len(records))
	records[i] = slices.Clone(records[i])
	records[i][random.IntN(len(records[i]))] ^= 1 << random.IntN(8)
}

// Size is the number of bytes stored.
func (m *Memory) Size() (size int) {
	for _, records := range m.logs {
		for _, record := range records {
			size += len(record)
		}
	}
	return size
}
