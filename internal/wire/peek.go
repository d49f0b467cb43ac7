package wire

import "encoding/binary"

// PeekPlacement reads a Report's Placement without authenticating it, so that a node need not open every report
// to find the few that are out of date. It is the last field, and follows another varint.
func PeekPlacement(report []byte) uint64 {
	start := max(len(report)-1, 0)
	for start > 0 && report[start-1] >= 0x80 {
		start--
	}
	version, _ := binary.Uvarint(report[start:])
	return version
}
