package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/node"
	"example.com/tidegate/internal/station"
)

// followerDelay lets the leader's answer, which is the freshest, come first if there is a leader.
const followerDelay = 150 * time.Millisecond

// staleAfter is several epochs. A leader that has just woken, or been cut off, does not yet know that it is deposed.
const staleAfter = 300 * time.Millisecond

// Camera is a camera's rate, and what decides it.
type Camera struct {
	Name            string      `json:"name"`
	Group           string      `json:"group"`
	RateMbps        float64     `json:"rate_mbps" doc:"What its grant and any brake or pause allow."`
	GrantedMbps     float64     `json:"granted_mbps" doc:"Before any brake or pause."`
	LadderMbps      []float64   `json:"ladder_mbps" doc:"Its newest grant's rungs, highest first."`
	Why             station.Why `json:"why" doc:"revoked, silent, lapsed, paused, brake, demand, max, below_min, min or price."`
	Weight          float64     `json:"weight"`
	EffectiveWeight float64     `json:"effective_weight" doc:"With any incident."`
	MinMbps         float64     `json:"min_mbps"`
	MaxMbps         float64     `json:"max_mbps"`
	DemandMbps      float64     `json:"demand_mbps"`
	IncidentLeftS   float64     `json:"incident_left_s" doc:"0 without an incident."`
	Silent          bool        `json:"silent"`
	Unleased        bool        `json:"unleased"`
	Samples         int         `json:"samples" doc:"With 0, its curve is a default."`
	Accuracy        float64     `json:"accuracy" doc:"On its learnt curve, at its rate."`
	Curve           []float32   `json:"curve,omitempty" doc:"The learnt accuracy at each of curve_mbps."`
}

// Cameras is a station's cameras.
type Cameras struct {
	Station   string    `json:"station"`
	Price     float64   `json:"price" doc:"The weighted accuracy that one more Mbit/s of the link would buy."`
	CurveMbps []float64 `json:"curve_mbps"`
	Cameras   []Camera  `json:"cameras"`
	Stale     bool      `json:"stale" doc:"The replica that answered knows no working leader. If it is only cut off, the cameras may have newer grants."`
}

// Explanation says why one camera has its rate.
type Explanation struct {
	Station   string    `json:"station"`
	Camera    Camera    `json:"camera"`
	Stale     bool      `json:"stale" doc:"As for /v1/cameras."`
	Reason    string    `json:"reason" doc:"What limits it, in words."`
	Price     float64   `json:"price" doc:"The weighted accuracy that one more Mbit/s of the link would buy."`
	Gain      float64   `json:"gain" doc:"The most weighted accuracy for each Mbit/s that a higher rate would bring this camera."`
	CurveMbps []float64 `json:"curve_mbps"`
}

type cameraQuery struct {
	Station uint32
	Camera  uint32 // 0 for all
	Curves  bool
}

func (s *Server) mountCameras() {
	describe := NewRemote(s, "cameras", s.describeCameras)
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/cameras", ID: "cameras", Role: directory.Read,
		Summary: "The rates of a station's cameras"},
		func(ctx context.Context, in *struct {
			Station string `query:"station" required:"true"`
			Curves  bool   `query:"curves" doc:"Include the learnt curves."`
		}) (Cameras, error) {
			station, err := s.Station(in.Station)
			if err != nil {
				return Cameras{}, err
			}
			return describe.Any(ctx, station.Nodes, Patience, cameraQuery{Station: station.ID, Curves: in.Curves})
		})
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/explain", ID: "explain", Role: directory.Read,
		Summary: "Why a camera has its rate"},
		func(ctx context.Context, in *struct {
			Station string `query:"station" doc:"Needed if several stations have a camera of that name."`
			Camera  string `query:"camera" required:"true"`
		}) (Explanation, error) {
			station, camera, err := s.Camera(ctx, in.Station, in.Camera)
			if err != nil {
				return Explanation{}, err
			}
			found, err := describe.Any(ctx, station.Nodes, Patience, cameraQuery{Station: station.ID, Camera: camera.ID, Curves: true})
			if err != nil {
				return Explanation{}, err
			}
			return explain(found)
		})
}

func (s *Server) describeCameras(ctx context.Context, query cameraQuery) (Cameras, error) {
	if leads, _ := node.Call(ctx, s.Node, func(_ time.Duration, core *controller.Core) bool { return core.Leads(query.Station) }); !leads {
		time.Sleep(followerDelay)
	}
	entry := s.Node.Directory().Station(query.Station)
	if err := ctx.Err(); err != nil || entry == nil {
		return Cameras{}, errors.Join(err, errNoReplica)
	}
	found, err := node.Call(ctx, s.Node, func(now time.Duration, core *controller.Core) *Cameras {
		replica := core.Station(query.Station)
		if replica == nil {
			return nil
		}
		now = core.Local(now)
		status := replica.Status(now)
		found := &Cameras{Station: entry.Name, Stale: !status.LeaderKnown || status.SinceEntry > staleAfter, Price: status.Price, CurveMbps: mbps(curve.Rates[:]), Cameras: []Camera{}}
		replica.VisitCameras(now, func(c *station.CameraStatus) {
			if query.Camera == 0 || query.Camera == c.ID {
				learnt, _ := replica.Curve(c.ID)
				found.Cameras = append(found.Cameras, describeCamera(c, learnt, query.Curves))
			}
		})
		return found
	})
	if found == nil {
		return Cameras{}, errors.Join(err, errNoReplica)
	}
	if found.Stale {
		time.Sleep(2 * followerDelay) // for a follower that knows better
	}
	return *found, nil
}

var errNoReplica = errors.New("no replica of the station here")

func describeCamera(c *station.CameraStatus, learnt curve.Curve, withCurve bool) Camera {
	camera := Camera{
		Name: c.Name, Group: c.Group, RateMbps: c.Rate.Mbps(), GrantedMbps: c.Granted.Mbps(), LadderMbps: mbps(c.Ladder[:]),
		Why: c.Why, Weight: c.Weight, EffectiveWeight: c.EffectiveWeight, MinMbps: c.Min.Mbps(), MaxMbps: c.Max.Mbps(),
		DemandMbps: c.Demand.Mbps(), IncidentLeftS: c.IncidentLeft.Seconds(), Silent: c.Silent, Unleased: c.Unleased, Samples: c.Samples,
	}
	if c.Rate > 0 {
		camera.Accuracy = learnt.At(c.Rate)
	}
	if withCurve {
		for _, rate := range curve.Rates {
			camera.Curve = append(camera.Curve, float32(math.Round(learnt.At(rate)*1e4)/1e4))
		}
	}
	return camera
}

func mbps(rates []lease.Rate) []float64 {
	converted := make([]float64, len(rates))
	for i, rate := range rates {
		converted[i] = rate.Mbps()
	}
	return converted
}

// Reasons puts each station.Why in words.
var Reasons = map[station.Why]string{
	station.WhyRevoked:  "its key is revoked, so it gets no grant and may send only the floor",
	station.WhySilent:   "it is not heard, so its lease is not renewed and it may send only the floor",
	station.WhyLapsed:   "no leader has renewed its grant in time, so it has stepped down its ladder",
	station.WhyPaused:   "the link cannot carry every camera's floor, and it is this one's turn to pause",
	station.WhyBrake:    "the link is congested, and a brake holds every camera below its grant",
	station.WhyDemand:   "it has all that its scene can use",
	station.WhyMax:      "it has the maximum that the inventory allows it",
	station.WhyBelowMin: "the link cannot carry every camera's minimum",
	station.WhyMin:      "it has the minimum that the inventory sets, and more would gain less than the link's price",
	station.WhyPrice:    "more would gain less than the link's price: other cameras make better use of it",
}

func explain(found Cameras) (Explanation, error) {
	if len(found.Cameras) == 0 {
		return Explanation{}, fmt.Errorf("station %s has yet to admit the camera: it needs a leader, and room for the camera's floor", found.Station)
	}
	c := found.Cameras[0]
	e := Explanation{Station: found.Station, Stale: found.Stale, Camera: c, Reason: Reasons[c.Why], Price: found.Price, CurveMbps: found.CurveMbps}
	const step = 0.05 // Mbit/s; over less, the curve's rounding would show as slope
	for i, rate := range found.CurveMbps {
		if rate > c.RateMbps+step {
			e.Gain = max(e.Gain, c.EffectiveWeight*(float64(c.Curve[i])-c.Accuracy)/(rate-c.RateMbps))
		}
	}
	return e, nil
}
