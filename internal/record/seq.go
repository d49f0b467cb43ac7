package record

import (
	"cmp"
	"fmt"
)

// Compare orders sequence numbers like cmp.Compare.
func (s Seq) Compare(other Seq) int {
	if s.Generation != other.Generation {
		return cmp.Compare(s.Generation, other.Generation)
	}
	if s.Term != other.Term {
		return cmp.Compare(s.Term, other.Term)
	}
	return cmp.Compare(s.Index, other.Index)
}

func (s Seq) String() string { return fmt.Sprintf("%d.%d.%d", s.Generation, s.Term, s.Index) }
