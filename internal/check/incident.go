package check

import (
	"maps"
	"slices"
	"time"

	"example.com/tidegate/internal/record"
)

const (
	answerLimit = 500 * time.Millisecond
	// lossLimit is the loss, in permille, from which repeating a request for answerLimit may well not get it through.
	lossLimit = 200
)

// incidentJudge checks `incident`. Whether a controller should have done better than a refusal depends on records
// still to come, so those refusals wait for finish.
type incidentJudge struct {
	*tally
	open     map[requestID]*request
	refusals []*request // by the agent, or for lack of a leader or a majority
	muted    cameraSpans
	frozen   cameraSpans
	badPath  spans
	pathAt   time.Duration
	hasPath  bool
}

type requestID struct{ camera, id uint32 }

type request struct {
	requestID
	at       time.Duration
	granted  bool // a grant that names it arrived, with a heading, from an entry at incident weight
	answered bool
	answer   record.Answer
}

func newIncidentJudge(t *tally) *incidentJudge {
	return &incidentJudge{tally: t, open: map[requestID]*request{}, muted: cameraSpans{}, frozen: cameraSpans{}}
}

func (j *incidentJudge) request(r *record.Request) {
	id := requestID{r.Camera, r.ID}
	if earlier := j.open[id]; earlier != nil {
		j.close(earlier, forever)
	}
	j.open[id] = &request{requestID: id, at: r.At}
}

func (j *incidentJudge) grant(r *record.Grant, share *record.Share) {
	if r.Request == 0 || r.Heading <= 0 || share == nil || share.Request != r.Request {
		return
	}
	if q := j.open[requestID{r.Camera, r.Request}]; q != nil && (!q.answered || r.At <= q.answer.At) {
		q.granted = true
	}
}

func (j *incidentJudge) answer(r *record.Answer) {
	switch q := j.open[requestID{r.Camera, r.ID}]; {
	case q == nil:
		j.breach(r.At, "camera %d answered request %d, which it had not made", r.Camera, r.ID)
	case q.answered:
		j.breach(r.At, "camera %d answered request %d twice", r.Camera, r.ID)
	default:
		q.answered, q.answer = true, *r
	}
}

func (j *incidentJudge) power(r *record.Power) {
	if r.On {
		return
	}
	j.closeAll(r.At, func(id requestID) bool { return id.camera == r.Camera })
}

func (j *incidentJudge) end(at time.Duration) { j.closeAll(at, func(requestID) bool { return true }) }

func (j *incidentJudge) closeAll(at time.Duration, chosen func(requestID) bool) {
	var closing []*request
	for q := range maps.Values(j.open) {
		if chosen(q.requestID) {
			closing = append(closing, q)
		}
	}
	slices.SortFunc(closing, func(a, b *request) int {
		if a.at != b.at {
			return int(a.at - b.at)
		}
		return int(a.camera) - int(b.camera)
	})
	for _, q := range closing {
		j.close(q, at)
	}
}

// close judges a request whose camera ran until a time.
func (j *incidentJudge) close(q *request, ranUntil time.Duration) {
	delete(j.open, q.requestID)
	due := q.at + answerLimit
	if (!q.answered || q.answer.At > due) && (ranUntil <= due || j.frozen[q.camera].touches(span{q.at, due})) {
		return
	}
	j.checked++
	switch answer := q.answer; {
	case !q.answered:
		j.breach(q.at, "camera %d's request %d was never answered", q.camera, q.id)
	case answer.At > due:
		j.breach(q.at, "camera %d's request %d was answered after %s", q.camera, q.id, answer.At-q.at)
	case answer.Outcome == record.Granted:
		if !q.granted {
			j.breach(q.at, "camera %d's request %d counts as granted, but no grant at incident weight named it and its heading",
				q.camera, q.id)
		}
	case answer.Outcome == record.Refused && answer.Reason == "":
		j.breach(q.at, "camera %d's request %d was refused with no reason", q.camera, q.id)
	case answer.Outcome != record.Refused || answer.Reason == record.NoLeader || answer.Reason == record.NoMajority:
		j.refusals = append(j.refusals, q)
	}
}

func (j *incidentJudge) path(r *record.Path) {
	if !j.hasPath {
		j.hasPath, j.pathAt = true, -forever
	}
	j.badPath.set(j.pathAt, r.RoundTrip >= roundTripLimit || r.LostPermille >= lossLimit)
	j.pathAt = r.At
}

// finish judges the refusals that are right only when no majority was there to do better.
func (j *incidentJudge) finish(replicas *group) {
	for _, q := range j.refusals {
		waited := span{q.at, q.answer.At}
		inReach := !j.muted[q.camera].touches(waited) && !j.frozen[q.camera].touches(waited) && !j.badPath.touches(waited)
		since := waited.to - settleTime
		if !inReach { // the refusal may have left long before it arrived
			since = waited.from - settleTime
		}
		switch answer := q.answer; {
		case answer.Outcome != record.Refused && inReach && replicas.answering(waited):
			j.breach(q.at, "no controller answered camera %d's request %d, though a majority was in reach", q.camera, q.id)
		case answer.Reason == record.NoLeader && replicas.settled(since, waited):
			j.breach(q.at, "camera %d's request %d got no_leader from a majority that had been connected for %s", q.camera, q.id, settleTime)
		case answer.Reason == record.NoMajority && replicas.whole(since, waited):
			j.breach(q.at, "camera %d's request %d got no_majority from replicas that had all been connected for %s", q.camera, q.id, settleTime)
		}
	}
}
