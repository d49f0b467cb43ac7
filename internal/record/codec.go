package record

import (
	"encoding/binary"
	"time"
)

// codec runs a record's layout in either direction, so that each layout is written once. Every number is stored as
// a varint of its difference from a likely value, which leaves mostly zeros for the block's compression.
type codec struct {
	reading bool
	buf     []byte // what has been written, or is left to read
	broken  bool   // the bytes being read are not a record

	// What likely values come from. It carries over from block to block.
	time   time.Duration
	grant  Grant
	rates  map[uint32]*[Rungs]int32 // of each camera's previous grant
	shares []Share
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint32 | ~uint64
}

func number[T integer](c *codec, value *T, likely T) {
	if !c.reading {
		c.buf = binary.AppendVarint(c.buf, int64(*value)-int64(likely))
		return
	}
	difference, size := binary.Varint(c.buf)
	if size <= 0 {
		c.broken = true
		return
	}
	c.buf = c.buf[size:]
	*value = T(int64(likely) + difference)
}

func (c *codec) flag(value *bool) {
	var bit int
	if *value {
		bit = 1
	}
	number(c, &bit, 0)
	if c.reading {
		*value = bit != 0
	}
}

func (c *codec) at(at *time.Duration) {
	number(c, at, c.time)
	c.time = *at
}

// count codes the length of something whose every item takes at least a byte.
func (c *codec) count(n int) int {
	number(c, &n, 0)
	if c.reading && (c.broken || n < 0 || n > len(c.buf)) {
		c.broken = true
		return 0
	}
	return n
}

// length codes a list's length. Reading keeps the list's old items, to reuse the memory of lists inside them.
func length[T any](c *codec, list *[]T) {
	n := c.count(len(*list))
	if c.reading {
		*list = append((*list)[:min(n, cap(*list))], make([]T, max(0, n-cap(*list)))...)
	}
}

func text[T ~string](c *codec, value *T) {
	n := c.count(len(*value))
	if c.reading {
		*value, c.buf = T(c.buf[:n]), c.buf[n:]
	} else {
		c.buf = append(c.buf, *value...)
	}
}

func (c *codec) seq(seq *Seq, likely Seq) {
	number(c, &seq.Generation, likely.Generation)
	number(c, &seq.Term, likely.Term)
	number(c, &seq.Index, likely.Index)
}

func (c *codec) ladder(rates, likely *[Rungs]int32) {
	for i := range rates {
		number(c, &rates[i], likely[i])
	}
}

// shareList spends one byte on a share that is as it was in the previous list.
func (c *codec) shareList(shares *[]Share) {
	length(c, shares)
	for len(c.shares) < len(*shares) {
		c.shares = append(c.shares, Share{})
	}
	for i := range *shares {
		share, previous := &(*shares)[i], &c.shares[i]
		changed := *share != *previous
		c.flag(&changed)
		if changed {
			number(c, &share.Camera, previous.Camera)
			c.ladder(&share.Rates, &previous.Rates)
			number(c, &share.Request, previous.Request)
			*previous = *share
		} else if c.reading {
			*share = *previous
		}
	}
}
