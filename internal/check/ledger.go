package check

import (
	"maps"
	"slices"
	"time"

	"example.com/tidegate/internal/record"
)

// ledgerJudge checks `capacity` and `reissue`, from the leaders' logs and the grants that cameras received.
//
// Each lease that a camera received must lie within a recorded entry. So the entries bound what cameras hold, and
// since holdings only shrink between entries, testing the sum at each entry tests it at every instant.
type ledgerJudge struct {
	*verdicts
	declaredMax int32
	clockError  time.Duration

	accounts  map[uint32]*account
	issued    []*issue // in the order stamped, until their leases end
	newest    record.Seq
	newestAt  time.Duration
	estimates estimates
	takeovers map[*record.Log]*record.Takeover // that no entry has followed yet
}

type account struct {
	held     holdings // in true time, from the entries of every leader
	booked   holdings // on the ledger clock, as the present leader should have it
	top      int32    // in the previous entry
	lastSeen *issue   // the newest entry that reserves its floor
}

// issue is what an entry allows cameras to have received.
type issue struct {
	seq    record.Seq
	stamp  time.Duration
	lives  [record.Rungs]time.Duration
	shares []record.Share // in rising order of camera
}

func newLedgerJudge(v *verdicts, declaredMax int32, clockError time.Duration) *ledgerJudge {
	return &ledgerJudge{verdicts: v, declaredMax: declaredMax, clockError: clockError,
		accounts: map[uint32]*account{}, takeovers: map[*record.Log]*record.Takeover{}}
}

func (j *ledgerJudge) account(camera uint32) *account {
	a := j.accounts[camera]
	if a == nil {
		a = new(account)
		j.accounts[camera] = a
	}
	return a
}

// takeover is judged at the leader's first entry, since a node that commits none may never have led. Its estimate
// counts at once: it may be the only trace of an entry whose leader died before recording it.
func (j *ledgerJudge) takeover(log *record.Log, r *record.Takeover) {
	kept := *r
	kept.Shares, kept.Holds = slices.Clone(r.Shares), slices.Clone(r.Holds)
	j.takeovers[log] = &kept
	j.estimates.add(estimate{r.Clock, r.Estimate, r.Max})
}

func (j *ledgerJudge) entry(log *record.Log, r *record.Entry) {
	issue := j.remember(r)
	j.sequence.checked++
	if r.Seq.Compare(j.newest) <= 0 {
		// Only a clock's error can put a committed entry after its successor.
		if r.Seq == j.newest || r.Stamp > j.newestAt+j.clockError {
			j.sequence.breach(r.Stamp, "entry %s was stamped after entry %s", r.Seq, j.newest)
		}
		for _, share := range r.Shares {
			j.account(share.Camera).held.addLadder(&share.Rates, r.Stamp, &r.Lives)
		}
		return
	}
	if takeover := j.takeovers[log]; takeover != nil {
		delete(j.takeovers, log)
		j.succeed(takeover, r)
	} else if r.Seq.Term != j.newest.Term || r.Seq.Generation != j.newest.Generation {
		j.reissue.breach(r.Stamp, "the leader of entry %s did not show its ledger", r.Seq)
	}
	j.newest, j.newestAt = r.Seq, r.Stamp
	raised := j.book(r, issue)
	j.weigh(r, j.held(r.Stamp, issue), raised)
}

func (j *ledgerJudge) remember(r *record.Entry) *issue {
	next := new(issue)
	for len(j.issued) > 0 && j.issued[0].stamp+leasePeriod+2*j.clockError < r.Stamp {
		next.shares, j.issued = j.issued[0].shares, j.issued[1:]
	}
	next.seq, next.stamp, next.lives, next.shares = r.Seq, r.Stamp, r.Lives, append(next.shares[:0], r.Shares...)
	slices.SortFunc(next.shares, func(a, b record.Share) int { return byCamera(a, b.Camera) })
	j.issued = append(j.issued, next)
	return next
}

func byCamera(share record.Share, camera uint32) int { return int(share.Camera) - int(camera) }

// succeed checks that a new leader knows of every unexpired lease, and will keep it for long enough.
func (j *ledgerJudge) succeed(ledger *record.Takeover, first *record.Entry) {
	j.estimates.forgetAfter(ledger.Clock)
	for _, a := range j.accounts {
		a.booked, a.top = a.booked[:0], 0
	}
	for _, share := range ledger.Shares {
		j.account(share.Camera).top = share.Rates[0]
	}
	for _, h := range ledger.Holds {
		j.account(h.Camera).booked.add(hold{h.Rate, h.Until})
	}
	for _, camera := range slices.Sorted(maps.Keys(j.accounts)) {
		a := j.accounts[camera]
		a.held.at(first.Stamp + j.clockError)
		for _, h := range a.held {
			if h.rate <= floor {
				continue
			}
			j.reissue.checked++
			if left := h.until - j.clockError - first.Stamp; !a.booked.covers(hold{h.rate, first.Clock + left}) {
				j.reissue.breach(first.Stamp, "camera %d holds %d kbit/s for another %s, which the leader of entry %s does not know",
					camera, h.rate, left, first.Seq)
				break
			}
		}
	}
}

// book adds an entry's leases, and returns a camera that it raises, or 0.
func (j *ledgerJudge) book(r *record.Entry, issue *issue) (raised uint32) {
	for i := range r.Shares {
		share := &r.Shares[i]
		a := j.account(share.Camera)
		if share.Rates[0] > max(floor, min(a.booked.at(r.Clock), a.top)) {
			raised = share.Camera
		}
		if slices.Max(share.Rates[:]) > share.Rates[0] {
			j.capacity.breach(r.Stamp, "entry %s gives camera %d the rungs %v, which rise", r.Seq, share.Camera, share.Rates)
		}
		a.booked.addLadder(&share.Rates, r.Clock, &r.Lives)
		a.held.addLadder(&share.Rates, r.Stamp, &r.Lives)
		a.top, a.lastSeen = share.Rates[0], issue
	}
	return raised
}

func (h *holdings) addLadder(rates *[record.Rungs]int32, from time.Duration, lives *[record.Rungs]time.Duration) {
	for rung, rate := range rates {
		if rate > 0 && (rung == 0 || rate > rates[rung-1] || lives[rung] > lives[rung-1]) {
			h.add(hold{rate, from + lives[rung]})
		}
	}
}

// held sums what all cameras hold, in true time.
func (j *ledgerJudge) held(at time.Duration, newest *issue) (sum int64) {
	for _, a := range j.accounts {
		rate := a.held.at(at + j.clockError)
		if rate > 0 || a.lastSeen == newest {
			sum += int64(max(rate, floor))
		}
	}
	return sum
}

// weigh checks an entry's commitment against what is held and against recent estimates.
func (j *ledgerJudge) weigh(r *record.Entry, held int64, raised uint32) {
	j.capacity.checked++
	floors := int32(len(r.Shares)) * floor
	present := estimate{r.Clock, max(r.Estimate, floors), r.Max}
	j.estimates.add(present)
	highest := j.estimates.highestSince(r.Clock - leasePeriod)
	switch limit := max(min(highest.max, j.declaredMax), floors); {
	case held > int64(r.Committed):
		j.capacity.breach(r.Stamp, "cameras hold %d kbit/s, but entry %s commits %d", held, r.Seq, r.Committed)
	case r.Committed > limit:
		j.capacity.breach(r.Stamp, "entry %s commits %d kbit/s on a link of at most %d", r.Seq, r.Committed, limit)
	case r.Committed > highest.capacity:
		j.capacity.breach(r.Stamp, "entry %s commits %d kbit/s, but the last lease period's highest estimate is %d",
			r.Seq, r.Committed, highest.capacity)
	}
	if raised != 0 && held > int64(present.capacity) {
		const format = "entry %s raises camera %d while %d kbit/s are held, above its estimate of %d"
		j.capacity.breach(r.Stamp, format, r.Seq, raised, held, present.capacity)
		j.reissue.breach(r.Stamp, format, r.Seq, raised, held, present.capacity)
	}
}

// received checks that a grant lies within its entry, and returns the camera's share of that entry, if it is recent.
func (j *ledgerJudge) received(r *record.Grant) *record.Share {
	issue, share := j.find(r.Seq, r.Camera)
	if slices.Max(r.Expiries[:]) <= r.At {
		return share
	}
	j.reissue.checked++
	if share == nil {
		j.reissue.breach(r.At, "camera %d received the unexpired grant %s, which no leader had committed in the last lease period",
			r.Camera, r.Seq)
		return nil
	}
	for rung, rate := range r.Rates {
		late := r.Expiries[rung] - issue.stamp - issue.lives[rung]
		if r.Expiries[rung] > r.At && (rate > share.Rates[rung] || late > j.clockError) {
			j.reissue.breach(r.At, "camera %d's grant %s has %d kbit/s where the ledger has %d, and ends %s after the ledger's",
				r.Camera, r.Seq, rate, share.Rates[rung], late)
			break
		}
	}
	return share
}

func (j *ledgerJudge) find(seq record.Seq, camera uint32) (*issue, *record.Share) {
	for _, issue := range slices.Backward(j.issued) {
		if issue.seq != seq {
			continue
		}
		if at, found := slices.BinarySearchFunc(issue.shares, camera, byCamera); found {
			return issue, &issue.shares[at]
		}
	}
	return nil, nil
}
