//go:build e2e

package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/web"
)

const markup = `<img src=x onerror="throw 1">&token=a #?`

// fakeNode serves the dashboard with a thousand made-up stations, the first of which has markup for a name.
func fakeNode(t *testing.T, down *atomic.Bool) string {
	t.Helper()
	stations := make([]api.StationStatus, 1000)
	for i := range stations {
		stations[i] = api.StationStatus{Name: fmt.Sprint("stop-", i), Leader: "n1", Replicas: []string{"n1"}, MaxMbps: 600, Cameras: 250}
	}
	stations[0].Name = markup
	stations[900].Alarms = []api.Alarm{{Code: "no_leader", Detail: markup}}
	stations[950].Incidents = 3
	camera := api.Camera{Name: markup, Group: markup, RateMbps: 1, Curve: []float32{0.1, 0.9}}
	mux := http.NewServeMux()
	web.Mount(mux)
	for path, answer := range map[string]any{
		"/v1/status":  api.Status{Nodes: []api.NodeStatus{{Name: markup, Reachable: true}}, Stations: stations},
		"/v1/cameras": api.Cameras{CurveMbps: []float64{0.3, 8}, Cameras: []api.Camera{camera}},
		"/v1/explain": api.Explanation{Camera: camera, CurveMbps: []float64{0.3, 8}},
	} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			if down.Load() {
				panic(http.ErrAbortHandler)
			}
			_ = json.NewEncoder(w).Encode(answer)
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/#token=any"
}

func TestAThousandStations(t *testing.T) {
	page := openTab(t, fakeNode(t, new(atomic.Bool)))
	page.sees(".tiles", "250,000")
	page.sees("#stations tbody tr:nth-child(1)", "stop-900")
	page.sees("#stations tbody tr:nth-child(2)", "stop-950")
	page.counts("#stations tbody tr", 50)
	page.click("#stations button:last-child")
	page.sees("#stations", "51 to 100 of 1,000")
	page.typeInto("#stations input", "stop-77")
	page.counts("#stations tbody tr", 11)
}

func TestNamesStayText(t *testing.T) {
	page := openTab(t, fakeNode(t, new(atomic.Bool)))
	page.sees("#nodes td", markup)
	page.counts("img", 0)
	page.click("#stations tbody tr:nth-child(3) a")
	page.sees("h1", markup)
	page.sees("#camera h2", markup)
	page.counts("img", 0)
	page.until(`sessionStorage.getItem("token") === "any"`)
}

func TestASilentNodeIsShownUntilItReturns(t *testing.T) {
	var down atomic.Bool
	page := openTab(t, fakeNode(t, &down))
	page.sees(".tiles", "250,000")
	down.Store(true)
	page.sees("#trouble", "does not answer")
	page.counts("#page.stale", 1)
	down.Store(false)
	page.counts("#page.stale, #trouble:not([hidden])", 0)
}
