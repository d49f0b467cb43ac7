package replica

import (
	"cmp"
	"math"
	"math/rand/v2"

	"example.com/tidegate/internal/lease"
)

// A Raft id is a node's id above 32 random bits, drawn whenever the node makes a replica from nothing.
// So a replica that has forgotten its promises is a stranger to its group.
func newMemberID(node NodeID, random *rand.Rand) uint64 {
	return uint64(node)<<32 | uint64(random.Uint32())
}

func nodeOf(member uint64) NodeID { return NodeID(member >> 32) }

// validMember leaves out the ids that Raft reserves.
func validMember(member uint64) bool { return nodeOf(member) != 0 && nodeOf(member) != math.MaxUint32 }

func nodesOf(members []uint64) []NodeID {
	nodes := make([]NodeID, len(members))
	for i, member := range members {
		nodes[i] = nodeOf(member)
	}
	return nodes
}

const (
	// generationShift puts the generation in a Raft term's upper half, so that Raft itself ranks a recovered
	// group's log above all earlier ones.
	generationShift = 32
	// eraTerms is the length of an era. A group changes era whenever it goes on without hearing from every voter.
	eraTerms = 1024
	// maxEraLeap is how many eras it may skip. The leap is random because the silent voter may have seen an
	// earlier one from the same term, and two leaders must not share a term.
	maxEraLeap = 64
)

func generationOf(term uint64) uint32 { return uint32(term >> generationShift) }

func laterEra(term uint64, random *rand.Rand) uint64 {
	return (term/eraTerms + 1 + random.Uint64N(maxEraLeap)) * eraTerms
}

func sameEra(a, b uint64) bool { return a/eraTerms == b/eraTerms }

// position names a log entry.
type position struct {
	_     struct{} `cbor:",toarray"`
	Term  uint64
	Index uint64
}

func positionOf(seq lease.Seq) position {
	return position{Term: uint64(seq.Generation)<<generationShift | uint64(uint32(seq.Term)), Index: seq.Index}
}

func (p position) seq() lease.Seq {
	return lease.Seq{Generation: generationOf(p.Term), Term: uint64(uint32(p.Term)), Index: p.Index}
}

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p position) before(other position) bool { return p.compare(other) < 0 }

func later(a, b position) position {
	if a.before(b) {
		return b
	}
	return a
}
