//go:build e2e

package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"syscall"
	"time"
)

const actor = "auditor"

// call is one HTTP request and its outcome. Status is 0 without an answer.
type call struct {
	node           int
	sent, answered time.Duration
	status         int
	refused        bool // the node took no connection, so nothing can have come of it
}

func (c call) ok() bool { return c.status == http.StatusOK }

// void tells whether a change surely was not made.
func (c call) void() bool { return c.refused || c.status/100 == 4 }

func (c call) String() string {
	return fmt.Sprintf("n%d, asked at %.3fs, answered %d at %.3fs", c.node+1, c.sent.Seconds(), c.status, c.answered.Seconds())
}

type object = map[string]any

// change is a call that the audit trail must show under an action, with a text in its detail.
type change struct {
	call
	action, text string
}

// The record of the operators' calls. Exported fields are filled from the answer.
type (
	addition struct { // of a camera to each of the yards
		call
		name string
	}
	resizing struct {
		call
		maxMbps int
	}
	rekeying struct {
		call
		station *station
		number  int
		Key     string // empty if it was only revoked
	}
	token struct {
		added, revoked call
		Secret         string
	}
	tokenUse struct {
		call
		token *token
	}
	order struct {
		call
		station *station
		number  int
		lasts   time.Duration
		Cameras []struct{ Camera, Refusal string }
		views   []*explanation
	}
	explanation struct {
		call
		Stale  bool
		Camera struct {
			Left float64 `json:"incident_left_s"`
		}
	}
	inventory struct {
		call
		Cameras []struct{ Station, Name string }
	}
	trail struct {
		call
		records []struct{ Actor, Action, Detail string }
	}
	status struct {
		call
		Stations []struct {
			Name, Seq string
			Committed float64 `json:"committed_mbps"`
		}
	}
	history struct {
		call
		unit    *unit
		Seconds []struct {
			Time   time.Time
			Why    string
			Record struct {
				Rate float64 `json:"rate_mbps"`
			}
		}
	}
)

// operators keep every node busy with changes and questions.
type operators struct {
	writers, readers *crew
	nodes            []*node
	fleet            *fleet
	secret           string
	client           http.Client

	changes     list[change]
	additions   list[addition]
	resizings   list[resizing]
	rekeyings   list[*rekeying]
	tokens      list[*token]
	tokenUses   list[tokenUse]
	orders      list[*order]
	inventories list[*inventory]
	trails      list[*trail]
	statuses    list[*status]
	histories   list[*history]
}

func startOperators(c *cluster, cameras *fleet) *operators {
	o := &operators{
		writers: newCrew(), readers: newCrew(), nodes: c.nodes, fleet: cameras,
		secret: setting(c.operate("token", "add", actor, "--role", "operate"), "token"),
		client: http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}},
	}
	o.writers.every(200*time.Millisecond, 1, o.addCameras)
	o.writers.every(2*time.Second, 2, o.rekey)
	o.writers.every(500*time.Millisecond, 3, o.lendToken)
	o.writers.members.Go(o.resize)
	for _, s := range stations {
		for number := range orderedCameras {
			o.writers.members.Go(func() { o.raiseIncidents(s, number) })
		}
	}
	o.readers.every(50*time.Millisecond, 4, o.read)
	o.readers.every(20*time.Millisecond, 5, func(_ int, random *rand.Rand) {
		if tokens := o.tokens.all(); len(tokens) > 0 {
			o.useToken(random, pick(random, tokens))
		}
	})
	return o
}

// ask calls any one node.
func (o *operators) ask(random *rand.Rand, secret, method, path string, body, answer any) call {
	n := pick(random, o.nodes)
	request := must(http.NewRequest(method, n.api()+path, bytes.NewReader(must(json.Marshal(body)))))
	if body == nil {
		request.Body, request.ContentLength = nil, 0
	}
	request.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/json"}}
	sent := now()
	response, err := o.client.Do(request)
	if err != nil {
		return call{node: n.index, sent: sent, answered: now(), refused: errors.Is(err, syscall.ECONNREFUSED)}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c := call{node: n.index, sent: sent, answered: now()}
	if err == nil {
		c.status = response.StatusCode
	}
	if c.ok() && answer != nil {
		check(json.Unmarshal(text, answer))
	}
	return c
}

func (o *operators) get(random *rand.Rand, path string, answer any) call {
	return o.ask(random, o.secret, http.MethodGet, path, nil, answer)
}

func (o *operators) post(random *rand.Rand, path string, body, answer any) call {
	return o.ask(random, o.secret, http.MethodPost, path, body, answer)
}

func (o *operators) addCameras(turn int, random *rand.Rand) {
	name := fmt.Sprintf("new-%04d", turn)
	rows := []object{{"station": yards[0], "name": name}, {"station": yards[1], "name": name}}
	c := o.post(random, "/v1/inventory", object{"cameras": rows}, nil)
	o.additions.add(addition{c, name})
	o.changes.add(change{c, "inventory", name})
}

// resize takes a third off a link, and gives it back.
func (o *operators) resize() {
	random := dice(6)
	for turn := 0; o.writers.rest(between(random, 3*time.Second, 9*time.Second)); turn++ {
		maxMbps := tidal.maxMbps * (2 + turn%2) / 3
		c := o.post(random, "/v1/inventory", object{"stations": []object{{"name": tidal.name, "max_mbps": maxMbps}}}, nil)
		o.resizings.add(resizing{c, maxMbps})
	}
}

// rekey revokes or replaces a camera's key. The camera with the old key runs on, as a stolen one might.
func (o *operators) rekey(turn int, random *rand.Rand) {
	if turn >= rekeyedCameras*len(stations) {
		return
	}
	r := &rekeying{station: stations[turn%len(stations)], number: orderedCameras + turn/len(stations)}
	verb := pick(random, []string{"revoke", "issue"})
	r.call = o.post(random, "/v1/keys/"+verb, object{"station": r.station.name, "camera": cameraName(r.number)}, r)
	o.rekeyings.add(r)
	o.changes.add(change{r.call, "key." + verb, fmt.Sprint(cameraName(r.number), " of ", r.station.name)})
	if r.Key != "" {
		o.fleet.start(r.station, r.number, r.Key)
	}
}

// lendToken makes a token, uses it, and revokes it.
func (o *operators) lendToken(turn int, random *rand.Rand) {
	name, t := fmt.Sprintf("guest-%04d", turn), new(token)
	t.added = o.post(random, "/v1/tokens", object{"name": name, "role": "read"}, t)
	o.changes.add(change{t.added, "token.add", name})
	if !t.added.ok() {
		return
	}
	o.writers.rest(1100 * time.Millisecond)
	o.useToken(random, t)
	t.revoked = o.ask(random, o.secret, http.MethodDelete, "/v1/tokens/"+name, nil, nil)
	o.changes.add(change{t.revoked, "token.revoke", name})
	o.tokens.add(t)
	o.writers.rest(1100 * time.Millisecond)
	o.useToken(random, t)
}

func (o *operators) useToken(random *rand.Rand, t *token) {
	o.tokenUses.add(tokenUse{o.ask(random, t.Secret, http.MethodGet, "/v1/whoami", nil, nil), t})
}

// raiseIncidents raises one after another for a camera, and watches each until well after its end.
func (o *operators) raiseIncidents(s *station, number int) {
	random := dice(uint64(s.cameras)<<40 | uint64(number))
	name := cameraName(number)
	for o.writers.rest(between(random, 0, time.Second)) {
		r := &order{station: s, number: number, lasts: between(random, time.Second, 4*time.Second)}
		note := fmt.Sprintf("%s %s %d.", s.name, name, now())
		r.call = o.post(random, "/v1/incidents",
			object{"station": s.name, "cameras": []string{name, "no-such"}, "for_s": r.lasts.Seconds(), "note": note}, r)
		o.changes.add(change{r.call, "incident.raise", note})
		for r.granted() && now() < r.answered+r.lasts+time.Second && o.writers.rest(200*time.Millisecond) {
			view := new(explanation)
			view.call = o.get(random, "/v1/explain?"+url.Values{"station": {s.name}, "camera": {name}}.Encode(), view)
			r.views = append(r.views, view)
		}
		o.orders.add(r)
	}
}

func (r *order) granted() bool { return len(r.Cameras) > 0 && r.Cameras[0].Refusal == "" }

func (o *operators) read(turn int, random *rand.Rand) {
	switch turn % 5 {
	case 0, 1:
		r := new(inventory)
		r.call = o.get(random, "/v1/inventory", r)
		o.inventories.add(r)
	case 2:
		r := new(trail)
		r.call = o.get(random, "/v1/audit?limit=20000", &r.records)
		o.trails.add(r)
	case 3:
		r := new(status)
		r.call = o.get(random, "/v1/status", r)
		o.statuses.add(r)
	case 4:
		r := &history{unit: pick(random, o.fleet.at(pick(random, stations))[:orderedCameras])}
		r.call = o.get(random, "/v1/history?"+url.Values{
			"station": {r.unit.station.name}, "camera": {cameraName(r.unit.number)},
			"from": {time.Now().Add(-20 * time.Second).Format(time.RFC3339)}, "to": {time.Now().Add(-2 * time.Second).Format(time.RFC3339)},
		}.Encode(), r)
		o.histories.add(r)
	}
}
