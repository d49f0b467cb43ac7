package wire

// PeekPlacement reads a Report's Placement without authenticating it, into scratch, so that a node need not find
// the key of every report to answer the few that are out of date. It is 0 if the report is malformed.
func PeekPlacement(report []byte, scratch *Report) uint64 {
	if _, body, err := split(report); err != nil || scratch.read(body) != nil {
		return 0
	}
	return scratch.Placement
}
