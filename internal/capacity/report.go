package capacity

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
)

// Report is the body of a meter's datagram. Each stands alone, so a lost one costs only time. Its rates count video
// packets as they cross the link.
type Report struct {
	Run       uint64        // greater for each start of the meter
	At        time.Duration // on the meter's clock
	Queue     time.Duration // the wait in the uplink's queue
	Capacity  lease.Rate    // what the link can carry
	Want      lease.Rate    // what should be sent now: less to drain a queue, more to probe
	Sent      lease.Rate    // what was sent lately, lost packets included
	Delivered lease.Rate    // what arrived lately
	Swamped   bool          // more is sent than arrives, beyond doubt
}

const reportSize = 41

var order = binary.BigEndian

// Append encodes the report.
func (r *Report) Append(out []byte) []byte {
	for _, field := range [...]uint64{r.Run, uint64(r.At), uint64(r.Queue)} {
		out = order.AppendUint64(out, field)
	}
	for _, rate := range [...]lease.Rate{r.Capacity, r.Want, r.Sent, r.Delivered} {
		out = order.AppendUint32(out, uint32(rate))
	}
	if r.Swamped {
		return append(out, 1)
	}
	return append(out, 0)
}

// parseReport reverses Append, and ignores anything after it.
func parseReport(in []byte) (Report, bool) {
	if len(in) < reportSize {
		return Report{}, false
	}
	rate := func(at int) lease.Rate { return lease.Rate(order.Uint32(in[at:])) }
	r := Report{
		Run: order.Uint64(in), At: time.Duration(order.Uint64(in[8:])), Queue: time.Duration(order.Uint64(in[16:])),
		Capacity: rate(24), Want: rate(28), Sent: rate(32), Delivered: rate(36), Swamped: in[40]&1 != 0,
	}
	return r, r.Queue >= 0 && min(r.Capacity, r.Want, r.Sent, r.Delivered) >= 0
}

// runs tells fresh reports from late and replayed ones, by the newest of each of the meter's latest runs.
type runs struct {
	newest  [8]Report
	current int // the run that is being listened to
	next    int // the place to reuse
}

// admit reports whether to act on r. A run with a lower number is heard only in a silence: its clock was set back.
func (rs *runs) admit(r Report, silence bool) bool {
	if r.Run < rs.newest[rs.current].Run && !silence {
		return false
	}
	i := slices.IndexFunc(rs.newest[:], func(seen Report) bool { return seen.Run == r.Run })
	if i < 0 {
		i, rs.next = rs.next, (rs.next+1)%len(rs.newest)
	} else if r.At <= rs.newest[i].At {
		return false
	}
	rs.newest[i], rs.current = r, i
	return true
}
