// Package wire is the format of the datagrams between cameras, relays, meters and controllers, which
// docs/protocol.md specifies. Sealing and opening do not allocate.
//
// A datagram is a version byte, a tag, a header and a body. The tag covers the header, so a message cannot pass for
// one of another kind, station or camera. Times travel in microseconds, rounded down.
package wire

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

const (
	// Version is the first byte of every datagram.
	Version = 1
	// MaxDatagram is the largest datagram that is sent or opened. It fits an ordinary MTU.
	MaxDatagram = 1400

	tagSize = 8
	// sealedFrom is where the bytes that the tag covers begin.
	sealedFrom = 1 + tagSize
)

// Kind says what a datagram's body is.
type Kind uint8

// The kinds of datagram.
const (
	KindReport Kind = iota + 1
	KindChallenge
	KindGrant
	KindBrake
	KindRefusal
	KindPlacement
	KindMeter
	KindGathered // a bundle from a relay to a controller
	KindFanOut   // a bundle from a controller to a relay
	kindsEnd
)

// Reasons for which a datagram is not opened.
var (
	ErrMalformed = errors.New("malformed datagram")
	ErrVersion   = errors.New("unknown protocol version")
	ErrForged    = errors.New("datagram was not sealed with this key")
)

// Route is how a camera is reached: at Addr, directly or from its station's relay.
type Route struct {
	Addr    netip.AddrPort
	Relayed bool
}

// Header says which key opens a datagram. Camera is 0 for a station's meter and relay.
type Header struct {
	Kind    Kind
	Station uint32
	Camera  uint32
}

// Peek reads the header without authenticating it.
func Peek(datagram []byte) (Header, error) {
	header, _, err := split(datagram)
	return header, err
}

func split(datagram []byte) (Header, reader, error) {
	if len(datagram) <= sealedFrom || len(datagram) > MaxDatagram {
		return Header{}, reader{}, ErrMalformed
	}
	if datagram[0] != Version {
		return Header{}, reader{}, ErrVersion
	}
	body := reader{rest: datagram[sealedFrom:]}
	header := Header{Kind: Kind(body.byte()), Station: body.uint32(), Camera: body.uint32()}
	if body.failed || header.Kind == 0 || header.Kind >= kindsEnd {
		return Header{}, reader{}, ErrMalformed
	}
	return header, body, nil
}

// begin appends all that precedes the body, leaving room for the tag.
func (k *Key) begin(dst []byte, kind Kind) []byte {
	dst = append(dst, Version)
	dst = binary.LittleEndian.AppendUint64(dst, 0)
	dst = append(dst, byte(kind))
	return appendUint(appendUint(dst, k.Station), k.Camera)
}

// seal writes the tag of the datagram that starts at dst[start].
func (k *Key) seal(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint64(dst[start+1:], k.tag(dst[start+sealedFrom:]))
	return dst
}

// open authenticates a datagram and returns its body.
func (k *Key) open(datagram []byte, kind Kind) (reader, error) {
	header, body, err := split(datagram)
	if err != nil {
		return reader{}, err
	}
	if header != (Header{kind, k.Station, k.Camera}) ||
		binary.LittleEndian.Uint64(datagram[1:]) != k.tag(datagram[sealedFrom:]) {
		return reader{}, ErrForged
	}
	return body, nil
}

// MaxMeterBody is the longest body that fits a meter's datagram.
const MaxMeterBody = MaxDatagram - sealedFrom - 2 - binary.MaxVarintLen32

// AppendMeter appends a sealed datagram that carries a meter's body.
func AppendMeter(dst []byte, key *Key, body []byte) []byte {
	return key.seal(append(key.begin(dst, KindMeter), body...), len(dst))
}

// OpenMeter authenticates a meter's datagram and returns its body, which is part of datagram.
func OpenMeter(datagram []byte, key *Key) ([]byte, error) {
	body, err := key.open(datagram, KindMeter)
	return body.rest, err
}
