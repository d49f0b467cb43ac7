package api_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/clustertest"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/station"
)

var update = flag.Bool("update", false, "rewrite docs/openapi.yaml")

func TestTheOpenAPIFileMatchesTheCodeAndEveryRouteNeedsAToken(t *testing.T) {
	const file = "../../docs/openapi.yaml"
	c := start(t, 0)
	var served bytes.Buffer
	if err := c.via(0).try("GET /v1/openapi.yaml", nil, &served); err != nil {
		t.Fatal(err)
	}
	if *update {
		if err := os.WriteFile(file, served.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(must(os.ReadFile(file)), served.Bytes()) {
		t.Error("docs/openapi.yaml is out of date: go test ./internal/api -run OpenAPI -update")
	}
	var description struct{ Paths map[string]map[string]any }
	if err := c.via(0).try("GET /v1/openapi.json", nil, &description); err != nil || len(description.Paths) == 0 {
		t.Fatal(err)
	}
	reader := c.via(0).with(must(config.LoadClient(filepath.Join(c.dir, config.ReadClientFile))).Token)
	for path, methods := range description.Paths {
		for method := range methods {
			method = strings.ToUpper(method)
			if strings.HasPrefix(path, "/v1/") && c.statusWithoutToken(method, path) != http.StatusUnauthorized {
				t.Errorf("%s %s needs no token", method, path)
			}
			if method != http.MethodGet || slices.Contains([]string{"/v1/keys", "/v1/tokens", "/v1/backup"}, path) {
				reader.refused(method+" "+path, nil, http.StatusForbidden, "has the role read")
			}
		}
	}
}

func TestTokensNameWhoActedAndCanBeRevoked(t *testing.T) {
	c := start(t, 1)
	made := call[api.NewToken](c.via(0), "POST /v1/tokens", api.Token{Name: "ana", Role: directory.Operate})
	ana := c.via(3).with(made.Secret)
	await(ana, "GET /v1/whoami", nil, func(token api.Token) bool { return token.Name == "ana" })
	call[api.Token](ana, "DELETE /v1/tokens/operate", nil)
	ana.refused("POST /v1/tokens", api.Token{Name: "Cameras", Role: directory.Read}, http.StatusUnprocessableEntity, "keeps that name")
	ana.refused("DELETE /v1/tokens/ana", nil, http.StatusConflict, "last token")
	ana.refused("POST /v1/tokens", api.Token{Name: "Ana", Role: directory.Read}, http.StatusConflict, "already")
	trail := call[[]directory.Record](ana, "GET /v1/audit", nil)
	if len(trail) != 2 || trail[0].Actor != "operate" || trail[1].Actor != "ana" || trail[1].Action != "token.revoke" {
		t.Errorf("got %+v", trail)
	}
	clustertest.Eventually(t, func() error {
		if err := c.via(1).try("GET /v1/status", nil, new(any)); err == nil || !strings.Contains(err.Error(), "revoked") {
			return fmt.Errorf("the revoked token gives %v", err) //nolint:errorlint // it may be nil
		}
		return nil
	})
}

func TestApplyIsAllOrNothingOnAnyNode(t *testing.T) {
	c := start(t, 1)
	request := api.ApplyRequest{DryRun: true, Wish: directory.Wish{Cameras: []directory.CameraRow{{Station: "harbour", Name: "new"}}}}
	shown := call[api.ApplyResult](c.via(3), "POST /v1/inventory", request)
	bad := api.ApplyRequest{Wish: directory.Wish{Cameras: append(request.Cameras, directory.CameraRow{Source: "c.csv:9", Station: "dock", Name: "x"})}}
	c.via(3).refused("POST /v1/inventory", bad, http.StatusUnprocessableEntity, "c.csv:9")
	c.via(3).refused("POST /v1/inventory", map[string]any{"cameras": request.Cameras, "dryrun": true}, http.StatusUnprocessableEntity, "dryrun")
	if got := call[directory.Wish](c.via(1), "GET /v1/inventory", nil); shown.Applied || len(shown.Differences) != 1 || len(got.Cameras) != 5 {
		t.Fatalf("shown %+v, and there are %d cameras", shown, len(got.Cameras))
	}
	var rivals sync.WaitGroup
	for i := range 8 {
		rivals.Go(func() {
			wish := directory.Wish{Cameras: []directory.CameraRow{{Station: "quay", Name: fmt.Sprint("rival-", i)}}}
			if err := c.via(i%4).try("POST /v1/inventory", api.ApplyRequest{Wish: wish}, new(any)); err != nil {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	request.DryRun, request.IfRevision = false, &shown.Revision
	c.via(2).refused("POST /v1/inventory", request, http.StatusConflict, "someone changed")
	if got := call[directory.Wish](c.via(3), "GET /v1/inventory", nil); len(got.Cameras) != 5+8 {
		t.Errorf("there are %d cameras", len(got.Cameras))
	}
}

func TestAnIncidentIsAnsweredForEachCameraAndEnds(t *testing.T) {
	c := start(t, 1)
	fleet, far := c.load(), c.via(3) // it neither hosts harbour nor knows its cameras
	raise := api.IncidentRequest{IncidentTarget: api.IncidentTarget{Station: "Harbour", Group: "platform", Cameras: []string{"typo"}}, ForS: 600}
	answers := await(far, "POST /v1/incidents", raise, func(a api.IncidentAnswers) bool { return a.Done == 2 })
	if p1, typo := answers.Cameras[0], answers.Cameras[2]; p1.Camera != "p1" || p1.HeadingMbps < 0.3 || typo.Refusal != "unknown_camera" {
		t.Errorf("got %+v", answers)
	}
	weighs := func(camera string, weight float64) {
		await(far, "GET /v1/explain?station=harbour&camera="+camera, nil, func(e api.Explanation) bool { return e.Camera.EffectiveWeight == weight })
	}
	weighs("p2", 10)
	await(far, "POST /v1/incidents/end", api.IncidentTarget{Station: "harbour", Cameras: []string{"p2"}}, func(a api.IncidentAnswers) bool { return a.Done == 1 })
	weighs("p2", 1)
	weighs("p1", 10)
	brief := api.IncidentRequest{IncidentTarget: api.IncidentTarget{Station: "harbour", Cameras: []string{"p1"}}, ForS: 1}
	await(far, "POST /v1/incidents", brief, func(a api.IncidentAnswers) bool { return a.Done == 1 })
	weighs("p1", 1)
	fleet.RequestIncident(2, time.Minute)
	await(far, "GET /v1/audit", nil, func(trail []directory.Record) bool {
		text := fmt.Sprint(trail)
		return strings.Contains(text, "operate incident.raise group platform") && strings.Contains(text, `cameras incident.request ["hall"] at harbour`)
	})
	far.refused("POST /v1/incidents", api.IncidentTarget{Station: "harbour"}, http.StatusUnprocessableEntity, "name some cameras")
	far.refused("POST /v1/incidents", api.IncidentTarget{Station: "harbour", Group: "roof"}, http.StatusNotFound, `no group "roof"`)
}

func TestWithoutAMajorityIncidentsAreRefusedAndOtherStationsGoOn(t *testing.T) {
	c := start(t, 1)
	c.load()
	for i := range 2 {
		c.nodes[i].SetFaults(controller.Faults{Peers: controller.Cut{In: true, Out: true}})
		c.stops[i]()
	}
	status := await(c.via(2), "GET /v1/status", nil, func(s api.Status) bool { return s.Stations[0].Leader == "" && s.Directory.Leader == "" })
	if status.Healthy || status.Stations[0].Name != "harbour" || status.Nodes[0].Reachable || !status.Nodes[3].Reachable {
		t.Errorf("got %+v", status)
	}
	if got := call[api.IncidentAnswers](c.via(2), "POST /v1/incidents", api.IncidentTarget{Station: "harbour", All: true}); got.Refused != 3 || got.Cameras[0].Refusal != "no_leader" {
		t.Errorf("got %+v", got)
	}
	await(c.via(2), "POST /v1/incidents", api.IncidentTarget{Station: "quay", All: true}, func(a api.IncidentAnswers) bool { return a.Done == 2 })
	c.via(2).refused("GET /readyz", nil, http.StatusServiceUnavailable, "no leader")
	if got := call[directory.Wish](c.via(2), "GET /v1/inventory?local=true", nil); len(got.Cameras) != 5 {
		t.Errorf("got %+v", got)
	}
	c.run(0)
	c.run(1)
	await(c.via(0), "GET /v1/audit", nil, func(trail []directory.Record) bool { return strings.Contains(fmt.Sprint(trail), "all cameras at quay") })
}

func TestPostedSamplesReplaceTheDefaultCurve(t *testing.T) {
	c := start(t, 1)
	c.load()
	await(c.via(0), "GET /v1/status?station=quay", nil, func(s api.Status) bool { return s.Healthy && s.Stations[0].DefaultCurves == 2 })
	detector := c.via(0).with(call[api.NewToken](c.via(0), "POST /v1/tokens", api.Token{Name: "detector", Role: directory.Detect}).Secret)
	detector.refused("GET /v1/status", nil, http.StatusForbidden, "role")
	samples := api.Samples{Station: "quay", Samples: []api.Sample{{Camera: "nobody", Mbps: 1, Accuracy: 1}}}
	for range 10 {
		samples.Samples = append(samples.Samples, api.Sample{Camera: "gate", Mbps: 0.5, Accuracy: 0.2}, api.Sample{Camera: "gate", Mbps: 2, Accuracy: 0.4})
	}
	await(detector, "POST /v1/samples", samples, func(s api.SamplesTaken) bool { return s.Taken == 20 && slices.Equal(s.Unknown, []string{"nobody"}) })
	await(c.via(1), "GET /v1/explain?camera=gate", nil, func(e api.Explanation) bool {
		return e.Camera.Samples > 0 && math.Abs(float64(e.Camera.Curve[slices.IndexFunc(e.CurveMbps, func(r float64) bool { return r >= 2 })])-0.4) < 0.05
	})
	await(c.via(0), "GET /v1/status?station=quay", nil, func(s api.Status) bool { return s.Stations[0].DefaultCurves == 1 })
	samples.Samples[0].Accuracy = 95
	detector.refused("POST /v1/samples", samples, http.StatusUnprocessableEntity, "accuracy")
	c.via(3).refused("GET /v1/explain?camera=p1", nil, http.StatusUnprocessableEntity, "harbour, quay")
}

func TestANewKeyVoidsTheOldAndARevokedOneGetsNoGrants(t *testing.T) {
	c := start(t, 0)
	const hall = 2
	old := c.load()
	replacement := clustertest.Start(t, call[config.Device](c.via(1), "POST /v1/keys/issue", api.CameraName{Camera: "hall"}))
	replacement.AwaitGrants(t)
	grants := old.Cameras()[hall].Grants
	if replacement.AwaitGrants(t); old.Cameras()[hall].Grants != grants {
		t.Error("the old key still gets grants")
	}
	call[api.CameraName](c.via(2), "POST /v1/keys/revoke", api.CameraName{Camera: "hall"})
	await(c.via(0), "GET /v1/explain?camera=hall", nil, func(e api.Explanation) bool { return e.Camera.Why == station.WhyRevoked })
	clustertest.Eventually(t, func() error {
		if replacement.Cameras()[0].LongestGap < time.Second {
			return errors.New("the revoked key still gets grants")
		}
		return nil
	})
	await(c.via(0), "GET /v1/status", nil, func(s api.Status) bool { return s.Healthy })
	if keys := call[[]config.StationDevices](c.via(0), "GET /v1/keys?station=harbour", nil); len(keys[0].Cameras) != 2 {
		t.Errorf("got %+v", keys)
	}
}

func TestAWipedNodeRejoins(t *testing.T) {
	c := start(t, 0)
	fleet := c.load()
	c.stops[0]()
	if err := os.RemoveAll(c.nodes[0].Settings.Data); err != nil {
		t.Fatal(err)
	}
	c.run(0)
	c.awaitVoters()
	c.stops[1]()
	fleet.AwaitGrants(t)
	if got := call[directory.Wish](c.via(0), "GET /v1/inventory", nil); len(got.Cameras) != 5 {
		t.Errorf("got %+v", got)
	}
}

func TestARequestThatWasHeldUpChangesNothing(t *testing.T) {
	c := start(t, 0)
	c.load()
	late := api.IncidentTarget{Station: "harbour", All: true, Ticket: call[api.Session](c.via(1), "GET /v1/whoami", nil).Ticket}
	await(c.via(0), "POST /v1/incidents", api.IncidentTarget{Station: "harbour", All: true}, func(a api.IncidentAnswers) bool { return a.Done == 3 })
	time.Sleep(500 * time.Millisecond)
	c.via(1).refused("POST /v1/incidents/end", late, http.StatusRequestTimeout, "ticket")
	c.via(2).refused("POST /v1/incidents/end", late, http.StatusUnprocessableEntity, "ticket")
	await(c.via(0), "GET /v1/status?station=harbour", nil, func(s api.Status) bool { return s.Stations[0].Incidents == 3 })
}

func TestANodeThatIsCutOffSaysSo(t *testing.T) {
	c := start(t, 0)
	for i := range 2 {
		c.stops[i]()
	}
	await(c.via(2), "GET /v1/whoami", nil, func(s api.Session) bool { return s.Isolated })
	await(c.via(2), "GET /v1/cameras?station=harbour", nil, func(c api.Cameras) bool { return c.Stale })
}
