package camera

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// Codec tells a Client how to recognise a key frame in RTP.
type Codec int

// The codecs.
const (
	H264 Codec = iota // RFC 6184
	H265              // RFC 7798
	// Intra is any other. Every frame is taken to stand alone, so none is held back after a discard.
	Intra
)

// UnmarshalText reads "h264", "h265" or "intra".
func (c *Codec) UnmarshalText(text []byte) error {
	codec, ok := map[string]Codec{"h264": H264, "h265": H265, "intra": Intra}[strings.ToLower(string(text))]
	if !ok {
		return fmt.Errorf("unknown codec %q: use h264, h265 or intra", text)
	}
	*c = codec
	return nil
}

// nalFormat is how a codec lays out its network abstraction layer units in RTP.
type nalFormat struct {
	headerSize, typeShift int
	typeMask              byte
	aggregate, fragment   byte
	firstKey, lastKey     byte
}

var nalFormats = map[Codec]nalFormat{
	H264: {headerSize: 1, typeMask: 0x1f, aggregate: 24, fragment: 28, firstKey: 5, lastKey: 5},
	H265: {headerSize: 2, typeShift: 1, typeMask: 0x3f, aggregate: 48, fragment: 49, firstKey: 16, lastKey: 21},
}

// holdsKey tells whether an RTP payload is part of a key frame.
func (c Codec) holdsKey(payload []byte) bool {
	f, known := nalFormats[c]
	if !known || len(payload) <= f.headerSize {
		return !known
	}
	isKey := func(unitType byte) bool { return f.firstKey <= unitType && unitType <= f.lastKey }
	unitType, rest := payload[0]>>f.typeShift&f.typeMask, payload[f.headerSize:]
	switch unitType {
	case f.fragment:
		return isKey(rest[0] & f.typeMask)
	case f.aggregate:
		for ; len(rest) > 2; rest = rest[min(2+int(binary.BigEndian.Uint16(rest)), len(rest)):] {
			if isKey(rest[2] >> f.typeShift & f.typeMask) {
				return true
			}
		}
	}
	return isKey(unitType)
}
