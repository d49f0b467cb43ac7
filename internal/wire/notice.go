package wire

import (
	"fmt"
	"net/netip"
)

// Challenge asks a camera to prove that a boot is its present one, by echoing Nonce in a Report to the sender.
type Challenge struct {
	Boot  uint64
	Nonce uint64 // never 0
}

// Append appends the sealed datagram.
func (m *Challenge) Append(dst []byte, key *Key) []byte {
	return key.seal(appendID(appendID(key.begin(dst, KindChallenge), m.Boot), m.Nonce), len(dst))
}

// Open authenticates a datagram and reads it into m.
func (m *Challenge) Open(datagram []byte, key *Key) error {
	body, err := key.open(datagram, KindChallenge)
	if err != nil {
		return err
	}
	m.Boot, m.Nonce = body.id(), body.id()
	return body.done()
}

// Reason says why an incident request was refused.
type Reason uint8

// The reasons for a refusal.
const (
	ReasonNoLeader     Reason = iota + 1 // an election has not ended in time
	ReasonNotCommitted                   // a leader or slow disks did not commit a grant in time
	ReasonUndelivered                    // a grant was committed, yet the camera still asks
	ReasonNoMajority                     // the replica cannot reach a majority of the station's replicas
	ReasonTimeout                        // never sent: the agent heard no answer in time
)

func (r Reason) String() string {
	switch r {
	case ReasonNoLeader:
		return "no_leader"
	case ReasonNotCommitted:
		return "not_committed"
	case ReasonUndelivered:
		return "undelivered"
	case ReasonNoMajority:
		return "no_majority"
	case ReasonTimeout:
		return "timeout"
	}
	return fmt.Sprintf("reason_%d", uint8(r))
}

// Refusal answers an incident request without a grant. The request keeps its priority.
type Refusal struct {
	Boot    uint64
	Request uint32
	Reason  Reason
}

// Append appends the sealed datagram.
func (m *Refusal) Append(dst []byte, key *Key) []byte {
	out := appendUint(appendID(key.begin(dst, KindRefusal), m.Boot), m.Request)
	return key.seal(append(out, byte(m.Reason)), len(dst))
}

// Open authenticates a datagram and reads it into m.
func (m *Refusal) Open(datagram []byte, key *Key) error {
	body, err := key.open(datagram, KindRefusal)
	if err != nil {
		return err
	}
	m.Boot, m.Request, m.Reason = body.id(), body.uint32(), Reason(body.byte())
	return body.done()
}

// MaxReplicas is the most addresses in a Placement.
const MaxReplicas = 16

// Placement tells a camera where its station's replicas are. Any node sends it in answer to a Report that names
// an older Version, whether or not it hosts the station.
type Placement struct {
	Boot     uint64
	Version  uint64 // from 1; rises whenever Replicas changes
	Replicas []netip.AddrPort
}

// Append appends the sealed datagram.
func (m *Placement) Append(dst []byte, key *Key) []byte {
	replicas := m.Replicas[:min(len(m.Replicas), MaxReplicas)]
	out := appendUint(appendID(key.begin(dst, KindPlacement), m.Boot), m.Version)
	out = appendUint(out, uint32(len(replicas)))
	for _, addr := range replicas {
		out = appendAddr(out, addr)
	}
	return key.seal(out, len(dst))
}

// Open authenticates a datagram and reads it into m, reusing the room of m.Replicas.
func (m *Placement) Open(datagram []byte, key *Key) error {
	body, err := key.open(datagram, KindPlacement)
	if err != nil {
		return err
	}
	m.Boot, m.Version, m.Replicas = body.id(), body.uint64(), m.Replicas[:0]
	for range body.upTo(MaxReplicas) {
		m.Replicas = append(m.Replicas, body.addr())
	}
	return body.done()
}
