package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/history"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/station"
)

// longestHistory bounds one answer. Reading that much from a node's disk may take historyPatience.
const (
	longestHistory  = 24 * time.Hour
	historyPatience = 5 * time.Second
)

// History is a camera's rate, second by second.
type History struct {
	Station string          `json:"station"`
	Camera  string          `json:"camera"`
	Seconds []HistorySecond `json:"seconds"`
	Missing []string        `json:"missing_nodes" doc:"Nodes that did not answer, and may be able to fill gaps."`
}

// HistorySecond is what a camera was allowed in one second, and why.
type HistorySecond struct {
	Time   time.Time   `json:"time"`
	Why    station.Why `json:"why" doc:"As for a camera's present rate, or no_record for a gap."`
	Record *RateRecord `json:"record,omitempty" doc:"Absent in a gap."`
}

// RateRecord is a camera's rate with what decided it.
type RateRecord struct {
	RateMbps     float64 `json:"rate_mbps"`
	DemandMbps   float64 `json:"demand_mbps"`
	Weight       float64 `json:"effective_weight" doc:"With any incident."`
	Incident     bool    `json:"incident"`
	EstimateMbps float64 `json:"estimate_mbps" doc:"Of the station's link."`
	BrakeMbps    float64 `json:"brake_mbps" doc:"The station's limit; 0 for none."`
	Price        float32 `json:"price" doc:"The weighted accuracy that one more Mbit/s of the link would buy."`
}

type historyRequest struct {
	Station string    `query:"station" doc:"Needed if several stations have a camera of that name, or it has been removed."`
	Camera  string    `query:"camera" required:"true"`
	From    time.Time `query:"from" required:"true"`
	To      time.Time `query:"to" required:"true" doc:"Included; at most a day after from."`
}

func (s *Server) mountHistory() {
	read := NewRemote(s, "history", func(_ context.Context, query history.Query) ([]history.Second, error) {
		return s.Node.History.Read(query)
	})
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/history", ID: "history", Role: directory.Read,
		Summary: "What rate a camera had, and why"},
		func(ctx context.Context, in *historyRequest) (History, error) { return s.history(ctx, read, in) })
}

func (s *Server) history(ctx context.Context, read Remote[history.Query, []history.Second], in *historyRequest) (History, error) {
	if span := in.To.Sub(in.From); span < 0 || span > longestHistory {
		return History{}, huma.Error422UnprocessableEntity("the end must be from 0 to 24 hours after the start")
	}
	home, camera, unknown := s.Camera(ctx, in.Station, in.Camera)
	if unknown != nil { // it may have been removed since
		if home = s.Node.Directory().StationNamed(in.Station); home == nil {
			return History{}, unknown
		}
		camera.Name = in.Camera
	}
	query := history.Query{Station: home.ID, Camera: camera.Name, From: in.From.Unix(), To: in.To.Unix()}
	answer := History{Station: home.Name, Camera: camera.Name, Missing: []string{}}
	records, err := s.gatherHistory(ctx, read, query, home, &answer)
	if err != nil {
		return History{}, err
	}
	if unknown != nil && len(records) == 0 {
		return History{}, unknown
	}
	for _, second := range history.Merge(query, records) {
		answer.Seconds = append(answer.Seconds, describeSecond(second))
	}
	return answer, nil
}

// gatherHistory asks the station's replicas, and if they leave gaps all other nodes, since stations move.
func (s *Server) gatherHistory(ctx context.Context, read Remote[history.Query, []history.Second], query history.Query,
	home *directory.Station, answer *History) (records []history.Second, err error) {
	state, answered := s.Node.Directory(), false
	var others []uint32
	for _, node := range state.Cluster.Nodes {
		if !slices.Contains(home.Nodes, node.ID) {
			others = append(others, node.ID)
		}
	}
	for _, nodes := range [][]uint32{home.Nodes, others} {
		for _, result := range read.All(ctx, nodes, historyPatience, query) {
			if node, _ := state.Node(result.Node); result.Err != nil {
				answer.Missing, err = append(answer.Missing, node.Name), errors.Join(err, result.Err)
				continue
			}
			records, answered = append(records, result.Value...), true
		}
		if !slices.ContainsFunc(history.Merge(query, records), func(s history.Second) bool { return s.Why == history.WhyGap }) {
			break
		}
	}
	if answered {
		return records, nil
	}
	return nil, err
}

func describeSecond(second history.Second) HistorySecond {
	described := HistorySecond{Time: time.Unix(second.At, 0).UTC(), Why: second.Why}
	if second.Why == history.WhyGap {
		return described
	}
	described.Record = &RateRecord{
		RateMbps: second.Rate.Mbps(), DemandMbps: second.Demand.Mbps(), Weight: second.Weight, Incident: second.Incident,
		EstimateMbps: second.Estimate.Mbps(), BrakeMbps: second.Limit.Mbps(), Price: second.Price,
	}
	if second.Incident {
		described.Record.Weight *= lease.IncidentWeight
	}
	return described
}
