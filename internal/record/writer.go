package record

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
)

// A log is fileHeader, then blocks: the length and CRC-32C of an S2-compressed run of records, then that run.
const (
	fileHeader      = "tidegate records 1\n"
	blockHeaderSize = 8
	blockTarget     = 32 << 10
	blockLimit      = 256 << 20
	// packetWindow is how long packets are gathered by camera, which is what makes them compress.
	packetWindow = 500 * time.Millisecond
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Writer writes one log. After a failed write it drops all records, and Flush and Close return the error.
// A nil *Writer records nothing.
type Writer struct {
	out   io.WriteCloser
	err   error
	codec codec
	block []byte

	packets     Packets
	burstOf     []int32 // by camera: its place in packets.Cameras, plus one
	windowStart time.Duration
	gathering   bool
}

// NewWriter starts a log.
func NewWriter(out io.WriteCloser) *Writer {
	w := &Writer{out: out, codec: codec{rates: map[uint32]*[Rungs]int32{}}}
	_, w.err = io.WriteString(out, fileHeader)
	return w
}

// Write adds a record, of which it keeps nothing. The argument escapes, so a hot path should reuse one value.
func (w *Writer) Write(r Record) {
	if w == nil {
		return
	}
	w.codec.buf = append(w.codec.buf, byte(r.kind()))
	r.code(&w.codec)
	if len(w.codec.buf) >= blockTarget {
		w.writeBlock()
	}
}

// Packet adds a video packet that a camera sent. Calls come in time order.
func (w *Writer) Packet(at time.Duration, camera uint32, bytes int) {
	if w == nil {
		return
	}
	if at-w.windowStart >= packetWindow {
		w.writePackets()
	}
	if !w.gathering {
		w.gathering, w.windowStart, w.packets.At = true, at, at
	}
	for len(w.burstOf) <= int(camera) {
		w.burstOf = append(w.burstOf, 0)
	}
	if w.burstOf[camera] == 0 {
		w.packets.Cameras = append(w.packets.Cameras, Burst{Camera: camera})
		w.burstOf[camera] = int32(len(w.packets.Cameras))
	}
	burst := &w.packets.Cameras[w.burstOf[camera]-1]
	burst.Packets = append(burst.Packets, Packet{At: at, Bytes: int32(bytes)})
	w.packets.At = max(w.packets.At, at)
}

func (w *Writer) writePackets() {
	if !w.gathering {
		return
	}
	w.gathering = false
	w.Write(&w.packets)
	for i := range w.packets.Cameras {
		w.packets.Cameras[i].Packets = w.packets.Cameras[i].Packets[:0]
	}
}

// Flush hands all that Write has taken to the operating system, where it outlives the process.
func (w *Writer) Flush() error {
	if w == nil {
		return nil
	}
	w.writeBlock()
	return w.err
}

// Close ends the log, which is complete up to the given time.
func (w *Writer) Close(at time.Duration) error {
	if w == nil {
		return nil
	}
	w.writePackets()
	w.Write(&End{At: at})
	return errors.Join(w.Flush(), w.out.Close())
}

func (w *Writer) writeBlock() {
	records := w.codec.buf
	w.codec.buf = records[:0]
	if len(records) == 0 || w.err != nil {
		return
	}
	w.block = slices.Grow(w.block[:0], blockHeaderSize+s2.MaxEncodedLen(len(records)))
	packed := s2.Encode(w.block[blockHeaderSize:cap(w.block)], records)
	w.block = binary.LittleEndian.AppendUint32(w.block, uint32(len(packed)))
	w.block = binary.LittleEndian.AppendUint32(w.block, crc32.Checksum(packed, castagnoli))
	_, w.err = w.out.Write(w.block[:blockHeaderSize+len(packed)])
}
