package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/node"
)

// samplesPerCall keeps each visit to the event loop short.
const samplesPerCall = 128

// Samples is what a detector measured for cameras of one station.
type Samples struct {
	Station string   `json:"station" minLength:"1"`
	Samples []Sample `json:"samples" maxItems:"10000"`
}

// Sample is the detection accuracy of one camera's video at one rate.
type Sample struct {
	Camera   string  `json:"camera"`
	Mbps     float64 `json:"mbps" exclusiveMinimum:"0" maximum:"100"`
	Accuracy float64 `json:"accuracy" minimum:"0" maximum:"1"`
}

// SamplesTaken says what became of posted samples.
type SamplesTaken struct {
	Taken   int      `json:"taken"`
	Unknown []string `json:"unknown_cameras,omitempty" doc:"Their samples were left out."`
}

type posting struct {
	Station uint32
	Samples []postedSample
}

type postedSample struct {
	Camera   uint32
	Rate     lease.Rate
	Accuracy float64
}

func (s *Server) mountSamples() {
	remote := NewRemote(s, "samples", s.takeSamples)
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/samples", ID: "post-samples", Role: directory.Detect,
		Summary: "Teach a station's replicas how accuracy depends on cameras' rates"},
		func(ctx context.Context, in *Body[Samples]) (SamplesTaken, error) {
			station, err := s.Station(in.Body.Station)
			if err != nil {
				return SamplesTaken{}, err
			}
			post, unknown, err := s.identify(ctx, in.Body)
			if err != nil {
				return SamplesTaken{}, err
			}
			// Every replica learns, so that any can lead; but one that is slow must not hold the detector up.
			taken := make(chan error, len(station.Nodes))
			for _, id := range station.Nodes {
				go func() { taken <- remote.All(context.WithoutCancel(ctx), []uint32{id}, Patience, post)[0].Err }()
			}
			for range station.Nodes {
				if err = <-taken; err == nil {
					return SamplesTaken{Taken: len(post.Samples), Unknown: unknown}, nil
				}
			}
			return SamplesTaken{}, fmt.Errorf("no replica of %s took the samples: %w", station.Name, err)
		})
}

func (s *Server) identify(ctx context.Context, samples Samples) (post posting, unknown []string, err error) {
	wanted := selector{Station: samples.Station}
	for _, sample := range samples.Samples {
		wanted.Cameras = append(wanted.Cameras, sample.Camera)
	}
	found, err := s.choose(ctx, wanted)
	ids := map[string]uint32{}
	for _, camera := range found.Cameras {
		ids[directory.Fold(camera.Name)] = camera.ID
	}
	post.Station = found.Station
	for _, sample := range samples.Samples {
		if id, ok := ids[directory.Fold(sample.Camera)]; ok {
			post.Samples = append(post.Samples, postedSample{id, lease.FromMbps(sample.Mbps), sample.Accuracy})
		}
	}
	slices.Sort(found.Unknown)
	return post, slices.Compact(found.Unknown), err
}

func (s *Server) takeSamples(ctx context.Context, post posting) (struct{}, error) {
	for chunk := range slices.Chunk(post.Samples, samplesPerCall) {
		refusal, err := node.Call(ctx, s.Node, func(now time.Duration, core *controller.Core) error {
			replica := core.Station(post.Station)
			switch {
			case replica == nil:
				return errNoReplica
			case core.Stats().Overloaded:
				return errors.New("the node is overloaded, and sheds samples")
			}
			for _, sample := range chunk {
				replica.PostSample(core.Local(now), sample.Camera, sample.Rate, sample.Accuracy)
			}
			return nil
		})
		if err := errors.Join(refusal, err); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}
