// Package stamp is the RTP header extension by which a meter knows whose packet it sees, and when it left.
package stamp

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtp"
)

const (
	// ID is the extension's number, as in RFC 8285.
	ID   = 14
	size = 12
)

// Stamp is what the extension says.
type Stamp struct {
	Station, Camera uint32
	Sent            time.Duration // on the camera's clock, in microseconds that wrap at 32 bits
}

// Set puts the stamp in a header, in place of any earlier one.
func (s Stamp) Set(header *rtp.Header) error {
	order := binary.BigEndian
	return header.SetExtension(ID,
		order.AppendUint32(order.AppendUint32(order.AppendUint32(make([]byte, 0, size), s.Station), s.Camera), uint32(s.Sent.Microseconds())))
}

// Of returns a header's stamp, if it has one.
func Of(header *rtp.Header) (Stamp, bool) {
	order, data := binary.BigEndian, header.GetExtension(ID)
	if len(data) != size {
		return Stamp{}, false
	}
	return Stamp{order.Uint32(data), order.Uint32(data[4:]), time.Duration(order.Uint32(data[8:])) * time.Microsecond}, true
}
