package wire

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// MaxItem is the longest datagram that a bundle carries.
const MaxItem = 512

// itemOverhead is the most that an item takes besides its datagram: an address and three numbers.
const itemOverhead = 19 + 3*binary.MaxVarintLen32

// Item is one camera's datagram in a bundle. It keeps that camera's seal, so a relay can forge nothing.
type Item struct {
	Addr     netip.AddrPort // the camera's, as the relay sees it
	Held     time.Duration  // how long the relay kept it before the bundle left
	Datagram []byte         // at most MaxItem bytes
}

// BundleWriter packs items into datagrams between a station's relay and a controller. An item leaves out the bytes
// at its end that it shares with the one before it, which is half of a grant.
type BundleWriter struct {
	// Serial numbers the next bundle. A relay's rise across its restarts, which tells its bundles from replays.
	Serial uint64

	bundle   []byte
	previous []byte
}

// Empty tells whether there is nothing to seal.
func (w *BundleWriter) Empty() bool { return len(w.bundle) == 0 }

// Add adds an item to a bundle of kind KindGathered or KindFanOut, unless it is too full.
func (w *BundleWriter) Add(kind Kind, key *Key, item Item) (added bool) {
	if w.Empty() {
		w.bundle, w.previous = appendUint(key.begin(w.bundle, kind), w.Serial), w.previous[:0]
		w.Serial++
	}
	own := len(item.Datagram)
	for theirs := len(w.previous); own > 0 && theirs > 0 && item.Datagram[own-1] == w.previous[theirs-1]; theirs-- {
		own--
	}
	if len(w.bundle)+itemOverhead+own > MaxDatagram {
		return false
	}
	out := appendTime(appendAddr(w.bundle, item.Addr), item.Held)
	out = appendUint(appendUint(out, uint32(len(item.Datagram)-own)), uint32(own))
	out = append(out, item.Datagram[:own]...)
	w.bundle, w.previous = out, append(w.previous[:0], item.Datagram...)
	return true
}

// Seal returns the bundle, which is valid until the next Add, and empties the writer.
func (w *BundleWriter) Seal(key *Key) []byte {
	sealed := key.seal(w.bundle, 0)
	w.bundle = w.bundle[:0]
	return sealed
}

// BundleReader unpacks bundles.
type BundleReader struct {
	Serial uint64 // of the open bundle

	body reader
	// The latest item ends where room does, so what the next one shares with it is already in place.
	room   [MaxItem]byte
	length int
}

// Open authenticates a bundle of the given kind. The datagram must stay unchanged while Next is used.
func (r *BundleReader) Open(kind Kind, datagram []byte, key *Key) (err error) {
	r.body, err = key.open(datagram, kind)
	r.Serial, r.length = r.body.uint64(), 0
	return err
}

// Next returns the next item, which is valid until the next call, and false after the last that is whole.
func (r *BundleReader) Next() (Item, bool) {
	if len(r.body.rest) == 0 {
		return Item{}, false
	}
	item := Item{Addr: r.body.addr(), Held: r.body.time()}
	shared := int(r.body.upTo(uint64(r.length)))
	own := r.body.take(int(r.body.upTo(uint64(MaxItem - shared))))
	r.length = len(own) + shared
	item.Datagram = r.room[MaxItem-r.length:]
	copy(item.Datagram, own)
	return item, !r.body.failed
}
