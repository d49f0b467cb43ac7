package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"example.com/tidegate/internal/lease"
)

// maxMicros bounds every time, at about 35 years, so that sums of times cannot overflow.
const maxMicros = 1 << 50

func appendUint[T uint32 | uint64](dst []byte, value T) []byte {
	return binary.AppendUvarint(dst, uint64(value))
}

func appendID(dst []byte, id uint64) []byte { return binary.LittleEndian.AppendUint64(dst, id) }

func appendRate(dst []byte, rate lease.Rate) []byte { return appendUint(dst, uint32(max(rate, 0))) }

func appendLadder(dst []byte, ladder *lease.Ladder) []byte {
	for _, rate := range ladder {
		dst = appendRate(dst, rate)
	}
	return dst
}

func appendSeq(dst []byte, seq lease.Seq) []byte {
	return appendUint(appendUint(appendUint(dst, seq.Generation), seq.Term), seq.Index)
}

// appendTime rounds down, so a lower bound or an expiry only ever becomes safer.
func appendTime(dst []byte, t time.Duration) []byte {
	micros := t.Microseconds()
	if t%time.Microsecond < 0 {
		micros--
	}
	return binary.AppendVarint(dst, min(max(micros, -maxMicros), maxMicros))
}

func appendMillis(dst []byte, span time.Duration) []byte {
	return appendUint(dst, uint32(min(max(span.Milliseconds(), 0), math.MaxUint32)))
}

func appendAddr(dst []byte, addr netip.AddrPort) []byte {
	if ip := addr.Addr().Unmap(); ip.Is4() {
		short := ip.As4()
		dst = append(append(dst, byte(len(short))), short[:]...)
	} else {
		long := ip.As16()
		dst = append(append(dst, byte(len(long))), long[:]...)
	}
	return binary.LittleEndian.AppendUint16(dst, addr.Port())
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// reader takes fields off a body. After a field that is missing or out of range, it gives zeros and done fails.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) require(ok bool) {
	if !ok {
		r.rest, r.failed = nil, true
	}
}

// done ignores bytes after the last known field, which is how a later release adds one.
func (r *reader) done() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// take returns the next n bytes, or fewer on failure.
func (r *reader) take(n int) []byte {
	r.require(n <= len(r.rest))
	n = min(n, len(r.rest))
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

// fixed reads a little-endian integer of n bytes.
func (r *reader) fixed(n int) uint64 {
	var padded [8]byte
	copy(padded[:], r.take(n))
	return binary.LittleEndian.Uint64(padded[:])
}

func (r *reader) byte() byte { return byte(r.fixed(1)) }

func (r *reader) id() uint64 { return r.fixed(8) }

func (r *reader) upTo(limit uint64) uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || value > limit {
		r.require(false)
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

func (r *reader) uint32() uint32 { return uint32(r.upTo(math.MaxUint32)) }

func (r *reader) uint64() uint64 { return r.upTo(math.MaxUint64) }

func (r *reader) rate() lease.Rate { return lease.Rate(r.upTo(math.MaxInt32)) }

func (r *reader) ladder() (ladder lease.Ladder) {
	for rung := range ladder {
		ladder[rung] = r.rate()
	}
	return ladder
}

func (r *reader) seq() lease.Seq {
	return lease.Seq{Generation: r.uint32(), Term: r.uint64(), Index: r.uint64()}
}

func (r *reader) time() time.Duration {
	zigzag := r.upTo(2 * maxMicros)
	return time.Duration(int64(zigzag>>1)^-int64(zigzag&1)) * time.Microsecond
}

func (r *reader) millis() time.Duration { return time.Duration(r.uint32()) * time.Millisecond }

func (r *reader) addr() netip.AddrPort {
	ip, ok := netip.AddrFromSlice(r.take(int(r.byte())))
	r.require(ok)
	return netip.AddrPortFrom(ip.Unmap(), uint16(r.fixed(2)))
}
