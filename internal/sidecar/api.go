package sidecar

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"example.com/tidegate/camera"
)

const (
	largestBody     = 4 << 10
	longestIncident = 24 * time.Hour
)

func (s *Sidecar) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /advice", s.streamAdvice)
	mux.Handle("GET /status", endpoint(s.status))
	mux.Handle("POST /samples", endpoint(s.addSample))
	mux.Handle("PUT /demand", endpoint(s.setDemand))
	mux.Handle("POST /incident", endpoint(s.requestIncident))
	mux.Handle("DELETE /incident", endpoint(s.endIncident))
	// A web page on this machine gets in neither from its own origin nor by pointing its name at loopback.
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if ip, _ := netip.ParseAddr(host); host != "localhost" && !ip.IsLoopback() {
			http.Error(w, "address the agent as localhost or by a loopback address", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(w, r)
	}))
}

// endpoint answers with a value as JSON. Any error is the request's fault.
type endpoint func(r *http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, largestBody)
	w.Header().Set("Content-Type", "application/json")
	answer, err := e(r)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		answer = map[string]string{"error": err.Error()}
	}
	_ = json.NewEncoder(w).Encode(answer) // fails only if the caller has gone
}

func decode(r *http.Request, body any) error {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return fmt.Errorf("the body is not the JSON that is expected: %w", err)
	}
	return nil
}

func checkRate(kbps camera.Rate) error {
	if kbps <= 0 || kbps > 2*camera.Ceiling {
		return fmt.Errorf("kbps must be from 1 to %d", 2*camera.Ceiling)
	}
	return nil
}

func (s *Sidecar) streamAdvice(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/jsonl")
	for advice := range s.client.Advice(r.Context()) {
		if json.NewEncoder(w).Encode(advice) != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}

func (s *Sidecar) status(*http.Request) (any, error) {
	return map[string]camera.Rate{"allowed_kbps": s.client.Allowed()}, nil
}

func (s *Sidecar) addSample(r *http.Request) (any, error) {
	var body struct {
		Kbps     camera.Rate `json:"kbps"`
		Accuracy *float64    `json:"accuracy"`
	}
	if err := decode(r, &body); err != nil {
		return nil, err
	}
	if body.Accuracy == nil || *body.Accuracy < 0 || *body.Accuracy > 1 {
		return nil, errors.New("accuracy must be from 0 to 1")
	}
	if err := checkRate(body.Kbps); err != nil {
		return nil, err
	}
	s.client.AddSample(body.Kbps, *body.Accuracy)
	return struct{}{}, nil
}

func (s *Sidecar) setDemand(r *http.Request) (any, error) {
	var body struct {
		Kbps camera.Rate `json:"kbps"`
	}
	if err := decode(r, &body); err != nil {
		return nil, err
	}
	if err := checkRate(body.Kbps); err != nil {
		return nil, err
	}
	s.client.SetDemand(body.Kbps)
	return struct{}{}, nil
}

func (s *Sidecar) requestIncident(r *http.Request) (any, error) {
	var body struct {
		Seconds float64 `json:"seconds"`
	}
	if err := decode(r, &body); err != nil {
		return nil, err
	}
	if body.Seconds <= 0 || body.Seconds > longestIncident.Seconds() {
		return nil, fmt.Errorf("seconds must be above 0 and at most %.0f", longestIncident.Seconds())
	}
	answer, err := s.client.RequestIncident(time.Duration(body.Seconds * float64(time.Second)))
	if !answer.Granted {
		return map[string]any{"granted": false, "reason": answer.Reason.String()}, err
	}
	return map[string]any{"granted": true, "heading_kbps": answer.Heading}, nil
}

func (s *Sidecar) endIncident(*http.Request) (any, error) {
	s.client.EndIncident()
	return struct{}{}, nil
}
