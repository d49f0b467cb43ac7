package wire

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

// MaxSamples is the most samples in one report.
const MaxSamples = 15

// accuracyUnit is the step in which accuracy travels. Noise may take a sample outside 0 to 1, and clipping would bias it.
const accuracyUnit = 1e-4

// The low four bits of a report's flags count its samples.
const (
	reportStarved = 0x10 << iota
	reportHasEcho
	reportHasIncident
	reportAnswered
)

// A report may end with a byte of rarer flags.
const reportVideoLost = 1

// Report is what a camera tells every replica of its station. Times are on the camera's clock.
type Report struct {
	Boot      uint64        // random at each start of the camera, never 0
	Clock     time.Duration // when it was sent; rises with every report of a boot
	Echo      uint64        // the nonce of the Challenge that this answers, or 0
	Newest    lease.Seq     // of the newest grant that the camera has
	Starved   bool          // that grant is missing, or its renewal is overdue
	VideoLost bool          // since the last report, the far end has asked for a key frame
	Placement uint64        // version of the newest Placement that the camera has, or 0
	Demand    lease.Rate
	Incident  Incident
	Samples   []Sample // at most MaxSamples
}

// Sample is the detection accuracy measured at one rate, Age before the report.
type Sample struct {
	Rate     lease.Rate
	Accuracy float64
	Age      time.Duration
}

// Incident is a camera's request for priority. It is in every report until it ends.
type Incident struct {
	ID        uint32        // rises within a boot; 0 is none
	Age       time.Duration // since the request
	Remaining time.Duration // until it ends
	Answered  bool          // the camera has its answer, which may be its own refusal
}

// Append appends the sealed datagram.
func (m *Report) Append(dst []byte, key *Key) []byte {
	samples := m.Samples[:min(len(m.Samples), MaxSamples)]
	out := appendTime(appendID(key.begin(dst, KindReport), m.Boot), m.Clock)
	out = append(out, byte(len(samples))|flag(m.Starved, reportStarved)|flag(m.Echo != 0, reportHasEcho)|
		flag(m.Incident.ID != 0, reportHasIncident)|flag(m.Incident.Answered, reportAnswered))
	if m.Echo != 0 {
		out = appendID(out, m.Echo)
	}
	if m.Incident.ID != 0 {
		out = appendMillis(appendMillis(appendUint(out, m.Incident.ID), m.Incident.Age), m.Incident.Remaining)
	}
	for _, sample := range samples {
		units := min(max(math.Round(sample.Accuracy/accuracyUnit), math.MinInt16), math.MaxInt16)
		out = binary.LittleEndian.AppendUint16(appendRate(out, sample.Rate), uint16(int16(units)))
		out = appendMillis(out, sample.Age)
	}
	out = appendUint(appendSeq(appendRate(out, m.Demand), m.Newest), m.Placement)
	if m.VideoLost {
		out = append(out, reportVideoLost)
	}
	return key.seal(out, len(dst))
}

// Open authenticates a datagram and reads it into m, reusing the room of m.Samples.
func (m *Report) Open(datagram []byte, key *Key) error {
	body, err := key.open(datagram, KindReport)
	if err != nil {
		return err
	}
	return m.read(body)
}

func (m *Report) read(body reader) error {
	*m = Report{Boot: body.id(), Clock: body.time(), Samples: m.Samples[:0]}
	flags := body.byte()
	m.Starved = flags&reportStarved != 0
	if flags&reportHasEcho != 0 {
		m.Echo = body.id()
	}
	if flags&reportHasIncident != 0 {
		m.Incident = Incident{
			ID: body.uint32(), Age: body.millis(), Remaining: body.millis(), Answered: flags&reportAnswered != 0,
		}
		body.require(m.Incident.ID != 0)
	}
	for range flags & MaxSamples {
		m.Samples = append(m.Samples, Sample{
			Rate: body.rate(), Accuracy: float64(int16(body.fixed(2))) * accuracyUnit, Age: body.millis(),
		})
	}
	m.Demand, m.Newest, m.Placement = body.rate(), body.seq(), body.uint64()
	m.VideoLost = len(body.rest) > 0 && body.byte()&reportVideoLost != 0
	return body.done()
}
