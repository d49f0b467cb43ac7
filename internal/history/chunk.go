package history

import (
	"slices"
	"strings"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/station"
)

// chunk is consecutive seconds of one station, under one inventory. It is laid out camera by camera, with rates
// as differences, because most cameras' rates stand still and that compresses to almost nothing.
type chunk struct {
	_         struct{} `cbor:",toarray"`
	Station   uint32
	Start     int64 // Unix seconds
	Inventory uint64
	Reasons   []station.Why // what track.States refer to
	Links     []link        // one for each second
	Tracks    []track
}

type link struct {
	_          struct{} `cbor:",toarray"`
	Estimate   lease.Rate
	Limit      lease.Rate
	Price      float32
	Generation uint32
	Index      uint64
}

type track struct {
	_       struct{} `cbor:",toarray"`
	Camera  string   // by name, so that a camera that was removed, or added again, keeps its history
	Weight  float64
	Rates   []int16
	Demands []int16
	States  []byte // an index into Reasons, and incidentBit

	rate, demand lease.Rate // the sums of the differences so far
}

const incidentBit = 0x80

func (c *chunk) end() int64 { return c.Start + int64(len(c.Links)) }

// add appends the station's next second.
func (c *chunk) add(now time.Duration, source Source, status *station.Status) {
	c.Links = append(c.Links, link{
		Estimate: status.Estimate, Limit: status.Limit, Price: float32(status.Price),
		Generation: status.Seq.Generation, Index: status.Seq.Index,
	})
	slot := 0
	source.VisitCameras(now, func(camera *station.CameraStatus) {
		if slot == len(c.Tracks) {
			c.Tracks = append(c.Tracks, track{
				Camera: camera.Name, Weight: camera.Weight,
				Rates: make([]int16, 0, chunkSeconds), Demands: make([]int16, 0, chunkSeconds), States: make([]byte, 0, chunkSeconds),
			})
		}
		t := &c.Tracks[slot]
		slot++
		state := slices.Index(c.Reasons, camera.Why)
		if state < 0 {
			state, c.Reasons = len(c.Reasons), append(c.Reasons, camera.Why)
		}
		if camera.Incident {
			state |= incidentBit
		}
		t.Rates, t.rate = append(t.Rates, int16(camera.Rate-t.rate)), camera.Rate
		t.Demands, t.demand = append(t.Demands, int16(camera.Demand-t.demand)), camera.Demand
		t.States = append(t.States, byte(state))
	})
}

// seconds appends what the chunk holds for a query.
func (c *chunk) seconds(into []Second, q Query) []Second {
	slot := slices.IndexFunc(c.Tracks, func(t track) bool { return strings.EqualFold(t.Camera, q.Camera) })
	if slot < 0 || c.Station != q.Station {
		return into
	}
	t := &c.Tracks[slot]
	var rate, demand lease.Rate
	for i, link := range c.Links {
		rate, demand = rate+lease.Rate(t.Rates[i]), demand+lease.Rate(t.Demands[i])
		if at := c.Start + int64(i); q.From <= at && at <= q.To {
			into = append(into, Second{
				At: at, Rate: rate, Why: c.Reasons[t.States[i]&^incidentBit], Demand: demand, Weight: t.Weight,
				Incident: t.States[i]&incidentBit != 0, Estimate: link.Estimate, Limit: link.Limit, Price: link.Price,
				Newest: lease.Seq{Generation: link.Generation, Index: link.Index},
			})
		}
	}
	return into
}
