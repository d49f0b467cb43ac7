package wire

import (
	"time"

	"example.com/tidegate/internal/lease"
)

// Grant leases a camera a ladder of rates. What all of a station's cameras have in common travels last.
type Grant struct {
	Boot   uint64
	Seq    lease.Seq
	Stamp  time.Duration // a lower bound of the camera's clock when the entry was stamped
	Ladder lease.Ladder
	Lives  lease.Lives  // already less drift: rung k ends at Stamp+Lives[k]
	Levels lease.Ladder // the station's summed rate at each rung
	Floors lease.Rate   // the station's summed rate with every camera at the floor

	Limit lease.Rate // a Brake's, riding along
	Pause bool

	Request uint32     // the incident request that this grant answers, or 0
	Heading lease.Rate // with a Request: the rate that the camera is heading for
}

// Append appends the sealed datagram.
func (m *Grant) Append(dst []byte, key *Key) []byte {
	out := appendTime(appendID(key.begin(dst, KindGrant), m.Boot), m.Stamp)
	out = appendUint(appendLadder(out, &m.Ladder), m.Request)
	if m.Request != 0 {
		out = appendRate(out, m.Heading)
	}
	out = appendOrder(out, m.Pause, m.Limit, m.Seq)
	out = appendRate(appendLadder(out, &m.Levels), m.Floors)
	for _, life := range m.Lives {
		out = appendTime(out, life)
	}
	return key.seal(out, len(dst))
}

// Open authenticates a datagram and reads it into m.
func (m *Grant) Open(datagram []byte, key *Key) error {
	body, err := key.open(datagram, KindGrant)
	if err != nil {
		return err
	}
	*m = Grant{Boot: body.id(), Stamp: body.time(), Ladder: body.ladder(), Request: body.uint32()}
	if m.Request != 0 {
		m.Heading = body.rate()
	}
	m.Pause, m.Limit, m.Seq = body.order()
	m.Levels, m.Floors = body.ladder(), body.rate()
	for rung := range m.Lives {
		m.Lives[rung] = body.time()
	}
	return body.done()
}

// Brake lowers a camera's rate under its grant, until Stamp+lease.BrakeLife. The order in force is the one with
// the greatest (Seq, Stamp) among brakes and the newest grant.
type Brake struct {
	Boot  uint64
	Seq   lease.Seq     // the newest entry that the sender knows
	Stamp time.Duration // a lower bound of the camera's clock when it was sent
	Limit lease.Rate    // what the whole station may send; 0 releases
	Pause bool          // this camera sends nothing
}

// Append appends the sealed datagram.
func (m *Brake) Append(dst []byte, key *Key) []byte {
	out := appendTime(appendID(key.begin(dst, KindBrake), m.Boot), m.Stamp)
	return key.seal(appendOrder(out, m.Pause, m.Limit, m.Seq), len(dst))
}

// Open authenticates a datagram and reads it into m.
func (m *Brake) Open(datagram []byte, key *Key) error {
	body, err := key.open(datagram, KindBrake)
	if err != nil {
		return err
	}
	m.Boot, m.Stamp = body.id(), body.time()
	m.Pause, m.Limit, m.Seq = body.order()
	return body.done()
}

func appendOrder(dst []byte, pause bool, limit lease.Rate, seq lease.Seq) []byte {
	return appendSeq(appendRate(append(dst, flag(pause, 1)), limit), seq)
}

func (r *reader) order() (pause bool, limit lease.Rate, seq lease.Seq) {
	return r.byte()&1 != 0, r.rate(), r.seq()
}
