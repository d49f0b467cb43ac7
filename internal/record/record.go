// Package record writes and reads the evidence that a run leaves for the promise checker. It imports nothing else
// of Tidegate's, so the checker shares no logic with what it checks.
//
// Rates are in kbit/s. Times are true times: the undistorted monotonic clock of the machine that writes them,
// never a simulated camera's or node's drifting one. A reader shifts them so that the run starts at zero.
package record

import "time"

// Rungs is the number of rates in a grant.
const Rungs = 6

// Record is a pointer to one of this package's record types.
type Record interface {
	// Time is the record's place in its log. Logs are written in time order.
	Time() time.Duration
	kind() kind
	code(c *codec)
}

// Seq is a grant's sequence number, compared field by field.
type Seq struct {
	Generation uint32 `json:"generation"`
	Term       uint64 `json:"term"`
	Index      uint64 `json:"index"`
}

// Power says that a camera booted or lost power. A camera is off until its first Power record.
type Power struct {
	At     time.Duration `json:"at_ns"`
	Camera uint32        `json:"camera"`
	On     bool          `json:"on"`
}

// Mute says that a camera was cut off from the controllers, or joined to them again.
type Mute struct {
	At     time.Duration `json:"at_ns"`
	Camera uint32        `json:"camera"`
	Muted  bool          `json:"muted"`
}

// Freeze says that a camera's software was stopped, with its memory and clock intact, or runs again.
type Freeze struct {
	At     time.Duration `json:"at_ns"`
	Camera uint32        `json:"camera"`
	Frozen bool          `json:"frozen"`
}

// Grant is an authentic grant that reached a camera: each one that names its present boot, and any other that the
// camera applied. A duplicate of the grant in force is not Applied.
type Grant struct {
	At       time.Duration        `json:"at_ns"`
	Camera   uint32               `json:"camera"`
	Seq      Seq                  `json:"seq"`
	Rates    [Rungs]int32         `json:"rates_kbps"`
	Expiries [Rungs]time.Duration `json:"expiries_ns"` // when the camera's clock reaches each rung's end
	Applied  bool                 `json:"applied"`
	Request  uint32               `json:"request,omitempty"` // the incident request that it answers
	Heading  int32                `json:"heading_kbps,omitempty"`
}

// Brake is a change in the order that holds a camera below its grant. No promise depends on it.
type Brake struct {
	At     time.Duration `json:"at_ns"`
	Camera uint32        `json:"camera"`
	Limit  int32         `json:"limit_kbps"` // the station's capacity; 0 releases the brake
	Pause  bool          `json:"pause"`
}

// Request is a camera's incident request.
type Request struct {
	At     time.Duration `json:"at_ns"`
	Camera uint32        `json:"camera"`
	ID     uint32        `json:"request"` // not 0, and unique within a boot
}

// Outcome is how an incident request ended.
type Outcome string

// The outcomes of an incident request.
const (
	Granted        Outcome = "granted"
	Refused        Outcome = "refused" // by a controller
	RefusedByAgent Outcome = "refused_by_agent"
)

// The reasons for a refusal that the checker can show to be wrong.
const (
	NoLeader   = "no_leader"
	NoMajority = "no_majority" // the replica is cut off from too many of the others
)

// Answer is the answer that the agent gave to whoever made a Request. If Granted, the Grant is recorded too.
type Answer struct {
	At      time.Duration `json:"at_ns"`
	Camera  uint32        `json:"camera"`
	ID      uint32        `json:"request"`
	Outcome Outcome       `json:"outcome"`
	Reason  string        `json:"reason,omitempty"`
}

// Packets is all the video that a link saw cameras send, dropped or not, since the previous Packets record.
// Writer.Packet builds it.
type Packets struct {
	At      time.Duration `json:"at_ns"` // no packet here is later, and no packet still to come is earlier
	Cameras []Burst       `json:"cameras"`
}

// Burst is one camera's part of Packets.
type Burst struct {
	Camera  uint32   `json:"camera"`
	Packets []Packet `json:"packets"`
}

// Packet is one video packet, as it left its camera.
type Packet struct {
	At    time.Duration `json:"at_ns"`
	Bytes int32         `json:"bytes"`
}

// Path is the state of the way between a station's cameras and its controllers since the previous Path record.
// A link writes one about every 50 ms.
type Path struct {
	At time.Duration `json:"at_ns"`
	// RoundTrip is the longest that a control datagram and its answer would have taken, queue and jitter included.
	RoundTrip time.Duration `json:"round_trip_ns"`
	// LostPermille is the share of control datagrams, in the worse direction, that did not make that time: the
	// scripted loss, the share that is reordered, and what a full queue dropped.
	LostPermille int32 `json:"lost_permille"`
}

// Entry is a ledger entry that the recording node stamped as leader and then saw committed. It is flushed before
// any of its grants leaves.
type Entry struct {
	Stamp     time.Duration        `json:"at_ns"` // the clock reading that fixed its time and expiries
	Seq       Seq                  `json:"seq"`
	Clock     time.Duration        `json:"ledger_clock_ns"`
	Estimate  int32                `json:"estimate_kbps"`
	Committed int32                `json:"committed_kbps"`
	Max       int32                `json:"max_kbps"`
	Lives     [Rungs]time.Duration `json:"lives_ns"` // on the ledger clock, from Clock
	Shares    []Share              `json:"shares"`   // one for each camera whose floor is reserved
}

// Share is one camera's part of an Entry.
type Share struct {
	Camera  uint32       `json:"camera"`
	Rates   [Rungs]int32 `json:"rates_kbps"`        // all zero: no grant
	Request uint32       `json:"request,omitempty"` // not 0: allocated at incident weight, for this request
}

// Takeover is a leader's whole ledger before its first Entry of a term. Clock, Estimate, Max and Shares are those
// of the last entry that it has applied, if any.
type Takeover struct {
	At       time.Duration `json:"at_ns"`
	Clock    time.Duration `json:"ledger_clock_ns"`
	Estimate int32         `json:"estimate_kbps"`
	Max      int32         `json:"max_kbps"`
	Shares   []Share       `json:"shares"`
	Holds    []Hold        `json:"holds"` // in any order, any number for a camera
}

// Hold is a rate that a ledger keeps for a camera.
type Hold struct {
	Camera uint32        `json:"camera"`
	Rate   int32         `json:"rate_kbps"`
	Until  time.Duration `json:"until_ledger_clock_ns"`
}

// Node is the whole state of a controller node from At on, as the driver of the run made it. A node is down until
// its first record.
type Node struct {
	At      time.Duration `json:"at_ns"`
	Name    string        `json:"node"`
	Running bool          `json:"running"` // it has started up, and is neither killed nor paused
	// CutFromPeers and CutFromCameras are set when either direction is cut.
	CutFromPeers   bool          `json:"cut_from_peers"`
	CutFromCameras bool          `json:"cut_from_cameras"`
	SyncDelay      time.Duration `json:"sync_delay_ns"`
	DiskFull       bool          `json:"disk_full"`
	// LostDisk is set only in the record of a start with an empty, old or corrupt disk.
	LostDisk bool `json:"lost_disk"`
}

// Replicas is a leader's word on where its station is, once that may differ from the Manifest. Both lists are sorted.
type Replicas struct {
	At     time.Duration `json:"at_ns"`
	Placed []string      `json:"placed"` // the nodes that should host it
	Voters []string      `json:"voters"` // those that do
}

// End closes a log. Only a killed node's ledger logs lack it.
type End struct {
	At time.Duration `json:"at_ns"`
}

// Time implements Record.
func (r *Power) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Mute) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Freeze) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Grant) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Brake) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Request) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Answer) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Packets) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Path) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Entry) Time() time.Duration { return r.Stamp }

// Time implements Record.
func (r *Takeover) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Node) Time() time.Duration { return r.At }

// Time implements Record.
func (r *Replicas) Time() time.Duration { return r.At }

// Time implements Record.
func (r *End) Time() time.Duration { return r.At }
