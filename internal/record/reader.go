package record

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/klauspost/compress/s2"
)

// ErrDamaged means that a log's bytes are not those that were written.
var ErrDamaged = errors.New("the log is damaged")

// Reader reads one log.
type Reader struct {
	in      *bufio.Reader
	started bool
	codec   codec
	packed  bytes.Buffer
	block   []byte
	records [kinds]Record
}

// NewReader reads a log, and subtracts origin from its times.
func NewReader(in io.Reader, origin time.Duration) *Reader {
	return &Reader{in: bufio.NewReader(in), records: blankRecords(), codec: codec{
		reading: true, time: -origin, rates: map[uint32]*[Rungs]int32{},
	}}
}

// Next returns the next record, which is valid until the next call, or io.EOF after the last. A block that a killed
// writer left unfinished counts as never written.
func (r *Reader) Next() (Record, error) {
	for len(r.codec.buf) == 0 {
		if err := r.readBlock(); errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, io.EOF
		} else if err != nil {
			return nil, err
		}
	}
	which := kind(r.codec.buf[0])
	if which >= kinds {
		return nil, ErrDamaged
	}
	r.codec.buf = r.codec.buf[1:]
	record := r.records[which]
	if record.code(&r.codec); r.codec.broken {
		return nil, ErrDamaged
	}
	return record, nil
}

func (r *Reader) readBlock() error {
	if !r.started {
		header := make([]byte, len(fileHeader))
		if _, err := io.ReadFull(r.in, header); err != nil {
			return err
		}
		if string(header) != fileHeader {
			return fmt.Errorf("the log starts with %q, but this version reads only %q", header, fileHeader)
		}
		r.started = true
	}
	var header [blockHeaderSize]byte
	if _, err := io.ReadFull(r.in, header[:]); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > blockLimit {
		return ErrDamaged
	}
	r.packed.Reset()
	if _, err := io.CopyN(&r.packed, r.in, int64(size)); err != nil {
		return err
	}
	packed := r.packed.Bytes()
	if crc32.Checksum(packed, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return ErrDamaged
	}
	if unpacked, err := s2.DecodedLen(packed); err != nil || unpacked > blockLimit {
		return ErrDamaged
	}
	block, err := s2.Decode(r.block[:cap(r.block)], packed)
	if err != nil {
		return ErrDamaged
	}
	r.block, r.codec.buf = block, block
	return nil
}
