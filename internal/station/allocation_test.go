package station_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

func (r *rig) editInventory(edit func(*inventory.Station)) {
	r.inventory.Cameras = slices.Clone(r.inventory.Cameras)
	edit(&r.inventory)
	r.addCameras(0)
}

// runOnLink runs with a meter that is sure of the link's capacity, and calls each after every epoch.
func (r *rig) runOnLink(link lease.Rate, d time.Duration, each func()) {
	key := secret.MeterKey(1)
	for range d / (100 * ms) {
		for range 10 {
			var sent lease.Rate
			for _, c := range r.cameras {
				if grant := c.newest(); !grant.Pause {
					sent += grant.Ladder[0]
				}
			}
			report := capacity.Report{
				Run: 1, At: r.now, Capacity: link, Want: link, Sent: sent, Delivered: min(sent, link), Swamped: sent > link,
			}
			for _, replica := range r.replicas {
				replica.Receive(r.now, wire.Route{}, 0, wire.AppendMeter(nil, &key, report.Append(nil)))
			}
			r.run(10 * ms)
		}
		each()
	}
}

func TestNewLeaderKnowsTheCurvesThatItHeardAsAFollower(t *testing.T) {
	r, random := newRig(2, 10_000), rand.New(rand.NewPCG(1, 0))
	halves := []float64{0.05, 2}
	for range 60 {
		for i, half := range halves {
			mbps := 0.3 * math.Pow(8/0.3, random.Float64())
			for _, replica := range r.replicas {
				replica.PostSample(r.now, uint32(i+1), lease.FromMbps(mbps), 0.9*mbps/(mbps+half))
			}
		}
		r.runOnLink(4000, 500*ms, func() {})
	}
	r.elect(1)
	r.runOnLink(4000, 100*ms, func() {})
	if easy, hard := r.cameras[0].newest(), r.cameras[1].newest(); hard.Seq.Term != r.seq.Term || hard.Ladder[0] < 4*easy.Ladder[0] {
		t.Errorf("the easy scene has %v, the hard one %v at %v", easy.Ladder, hard.Ladder, hard.Seq)
	}
}

func TestMinimumComesBeforeWeight(t *testing.T) {
	r := newRig(2, 10_000)
	r.editInventory(func(s *inventory.Station) { s.Cameras[0].Min, s.Cameras[1].Weight = 2000, 1000 })
	r.runOnLink(3000, 2*time.Second, func() {})
	if rate := r.cameras[0].newest().Ladder[0]; rate != 2000 {
		t.Errorf("it has %d", rate)
	}
	r.runOnLink(1500, 2*time.Second, func() {})
	if rate, other := r.cameras[0].newest().Ladder[0], r.cameras[1].newest().Ladder[0]; rate < 1000 || other != lease.Floor {
		t.Errorf("with too little for the minimum, it has %d and the other camera %d", rate, other)
	}
}

func TestLeastValuableCamerasPauseInRotationThroughFailovers(t *testing.T) {
	const cameras, fitting = 40, 30
	r := newRig(cameras, 20_000)
	r.editInventory(func(s *inventory.Station) {
		s.AllowPause = true
		for i := range s.Cameras {
			s.Cameras[i].Weight = math.Pow(1.3, float64(i))
		}
	})
	r.ask(r.cameras[0])
	r.runOnLink(fitting*lease.Floor, time.Second, func() {})
	var dark [cameras]time.Duration
	for leader := range 5 {
		r.elect(leader % 3)
		r.runOnLink(fitting*lease.Floor, 4*time.Second, func() {
			paused := 0
			for i, c := range r.cameras {
				if !c.newest().Pause {
					dark[i] = 0
					continue
				}
				paused++
				if dark[i] += 100 * ms; i == 0 || i > cameras/2 || dark[i] > 7*time.Second {
					t.Fatalf("camera %d has been paused for %v", i, dark[i])
				}
			}
			if limit := r.cameras[0].newest().Limit; paused < cameras-fitting || paused != cameras-int(limit/lease.Floor) {
				t.Fatalf("%d cameras are paused under a limit of %d", paused, limit)
			}
		})
	}
	r.runOnLink(2*cameras*lease.Floor, 200*ms, func() {})
	if slices.ContainsFunc(r.cameras, func(c *rigCamera) bool { return c.newest().Pause }) {
		t.Error("a camera is still paused after the link came back")
	}
}

func TestNoCameraPausesWhereTheOperatorForbidsIt(t *testing.T) {
	r := newRig(40, 20_000)
	r.runOnLink(3000, 2*time.Second, func() {
		if slices.ContainsFunc(r.cameras, func(c *rigCamera) bool { return c.newest().Pause }) {
			t.Fatal("a camera is paused")
		}
	})
}
