package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A frame is a header and any number of items, each a kind, a group, a length and a body.
const (
	frameVersion   = 1
	headerSize     = 1 + 1 + 8 + 8 + 2
	itemHeaderSize = 1 + 4 + 4
)

const (
	kindRaft = iota + 1
	kindStanding
)

type flags uint8

const (
	flagHears    flags = 1 << iota // the sender has heard the receiver lately
	flagWatches                    // it wants a frame every tick
	flagRetiring                   // it is about to stop, or being drained
	flagDiskFails
)

var errTruncated = errors.New("truncated frame")

// header is what every frame says about its sender.
type header struct {
	flags   flags
	life    uint64 // drawn when the sender started
	echo    uint64 // the receiver's life, which proves that the frame was made after the receiver started
	syncLag time.Duration
}

// item has a message or a standing.
type item struct {
	group    uint32
	message  *pb.Message
	standing *standing
}

func (h header) put(frame []byte) {
	frame[0], frame[1] = frameVersion, byte(h.flags)
	binary.BigEndian.PutUint64(frame[2:], h.life)
	binary.BigEndian.PutUint64(frame[10:], h.echo)
	binary.BigEndian.PutUint16(frame[18:], uint16(min(h.syncLag, time.Minute).Milliseconds()))
}

func (it item) append(frame []byte) []byte {
	start := len(frame)
	frame = append(frame, make([]byte, itemHeaderSize)...)
	if it.standing != nil {
		frame[start] = kindStanding
		frame = append(frame, mustEncode(it.standing)...)
	} else {
		frame[start] = kindRaft
		frame, _ = proto.MarshalOptions{}.MarshalAppend(frame, it.message) // it has no field that can fail
	}
	binary.BigEndian.PutUint32(frame[start+1:], it.group)
	binary.BigEndian.PutUint32(frame[start+5:], uint32(len(frame)-start-itemHeaderSize))
	return frame
}

// parseFrame appends the frame's items to items. They share no memory with it.
func parseFrame(frame []byte, items []item) (header, []item, error) {
	if len(frame) < headerSize {
		return header{}, items, errTruncated
	}
	if frame[0] != frameVersion {
		return header{}, items, fmt.Errorf("the frame has format %d, not %d", frame[0], frameVersion)
	}
	h := header{flags: flags(frame[1]), life: binary.BigEndian.Uint64(frame[2:]), echo: binary.BigEndian.Uint64(frame[10:]),
		syncLag: time.Duration(binary.BigEndian.Uint16(frame[18:])) * time.Millisecond}
	for rest := frame[headerSize:]; len(rest) > 0; {
		if len(rest) < itemHeaderSize {
			return h, items, errTruncated
		}
		end := itemHeaderSize + uint64(binary.BigEndian.Uint32(rest[5:]))
		if end > uint64(len(rest)) {
			return h, items, errTruncated
		}
		it, err := parseItem(rest[0], binary.BigEndian.Uint32(rest[1:]), rest[itemHeaderSize:end])
		if err != nil {
			return h, items, err
		}
		items, rest = append(items, it), rest[end:]
	}
	return h, items, nil
}

func parseItem(kind byte, group uint32, body []byte) (item, error) {
	switch kind {
	case kindRaft:
		m := &pb.Message{}
		return item{group: group, message: m}, proto.Unmarshal(body, m)
	case kindStanding:
		s := &standing{}
		return item{group: group, standing: s}, cbor.Unmarshal(body, s)
	}
	return item{}, fmt.Errorf("the frame has an item of unknown kind %d", kind)
}
