//go:build e2e

package audit

import (
	"cmp"
	"slices"
	"time"

	"example.com/tidegate/camera"
)

const answerWithin = 500 * time.Millisecond

func judgeLeases(v *verdicts, l timeline, f *fleet, o *operators) {
	judgeHoldings(v, l, f, o)
	judgeRates(v, f)
	judgeSequences(v, f)
	judgeRequests(v, l, f)
	judgeRenewals(v, l, f)
}

// entry is the grants that share a sequence number, as cameras received them.
type entry struct {
	*grant                     // the first to arrive
	last, stamp time.Duration  // the latest first arrival at a camera, and the latest stamp
	grants      map[int]*grant // by camera
}

func entriesOf(units []*unit) (entries []*entry) {
	bySeq := map[string]*entry{}
	for _, u := range units {
		for _, g := range u.grants() {
			e := bySeq[g.Seq.String()]
			if e == nil {
				e = &entry{grant: &g, grants: map[int]*grant{}}
				bySeq[g.Seq.String()], entries = e, append(entries, e)
			}
			if e.grants[u.number] == nil {
				e.grants[u.number], e.last, e.stamp = &g, max(e.last, g.arrived), max(e.stamp, g.Stamp)
			}
			if g.arrived < e.arrived {
				e.grant = &g
			}
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int { return a.Seq.Compare(b.Seq) })
	return entries
}

// held sums each camera's highest unexpired rung among some entries. An entry counts for all cameras from its first
// arrival at any, since it was committed by then. Old says whether an earlier leader's grant is among the highest.
func held(s *station, entries []*entry, t time.Duration) (sum camera.Rate, old bool) {
	rates := slices.Repeat([]camera.Rate{camera.Floor}, s.cameras)
	for _, e := range slices.Backward(entries) {
		if e.arrived > t || e.stamp+leasePeriod < t {
			continue
		}
		for number, g := range e.grants {
			if rate := g.at(t); rate > rates[number] {
				rates[number], old = rate, old || e.Seq.Term != entries[len(entries)-1].Seq.Term
			}
		}
	}
	for _, rate := range rates {
		sum += rate
	}
	return sum, old
}

// maxAt is the highest max_mbps that may bind a station's leases at a time. A change that got no clear answer may
// apply until the node that took it gives up.
func (o *operators) maxAt(l timeline, s *station, t time.Duration) camera.Rate {
	const patience = 15 * time.Second
	maxMbps, replaced := s.maxMbps, time.Duration(0)
	if s != tidal {
		return camera.Rate(maxMbps * 1000)
	}
	for _, r := range o.resizings.all() {
		if r.ok() && r.answered < t && l.spread(r.answered)+leasePeriod < t {
			maxMbps, replaced = r.maxMbps, r.sent
		}
	}
	for _, r := range o.resizings.all() {
		if !r.void() && r.sent < t && (r.sent > replaced || !r.ok() && r.answered+patience > replaced) {
			maxMbps = max(maxMbps, r.maxMbps)
		}
	}
	return camera.Rate(maxMbps * 1000)
}

func judgeHoldings(v *verdicts, l timeline, f *fleet, o *operators) {
	fits := v.promise("capacity", 2000, "entries after which all leases must fit max_mbps")
	tight := v.promise("capacity", 500, "of those, with nine tenths of the link or more leased")
	committed := v.promise("capacity", 500, "commitments, as status gave them, held against the leases")
	reissue := v.promise("reissue", 20, "entries of a new leader while an earlier one's leases ran")
	for _, s := range stations {
		entries, sums := entriesOf(f.at(s)), map[string]camera.Rate{}
		for i, e := range entries {
			sum, old := held(s, entries[:i+1], e.arrived)
			limit := o.maxAt(l, s, e.arrived)
			sums[e.Seq.String()] = sum
			for p, applies := range map[*promise]bool{fits: true, tight: sum >= limit/10*9, reissue: old} {
				if applies {
					p.demand(sum <= limit, e.arrived, "with %v, the cameras of %s hold %d of %d kbit/s", e.Seq, s.name, sum, limit)
				}
			}
		}
		for _, answer := range o.statuses.all() {
			for _, said := range answer.Stations {
				if sum, known := sums[said.Seq]; known && said.Name == s.name {
					committed.demand(sum.Mbps() <= said.Committed, answer.sent,
						"with %s, the cameras of %s hold %d kbit/s, but %g Mbit/s is committed", said.Seq, s.name, sum, said.Committed)
				}
			}
		}
	}
}

// judgeRates holds each packet against a bucket that fills by the newest grant that reached the camera.
func judgeRates(v *verdicts, f *fleet) {
	const slack = 10 * time.Millisecond
	paced := v.promise("rate", 100_000, "packets")
	floored := v.promise("rate", 500, "of those, after a lease had run out")
	for _, u := range f.units.all() {
		for _, b := range u.boots {
			newest, coming, tokens, t := new(grant), b.grants, float64(packetSize), time.Duration(0)
			for _, sent := range b.packets {
				for t < sent {
					for ; len(coming) > 0 && coming[0].arrived <= t; coming = coming[1:] {
						if coming[0].Seq.Compare(newest.Seq) > 0 {
							newest = &coming[0]
						}
					}
					until, rate := min(sent, nextChange(newest, coming, t)), newest.at(t)
					tokens, t = min(tokens+bytesIn(rate, until-t), packetSize+bytesIn(rate, slack)), until
				}
				tokens -= packetSize
				paced.demand(tokens > -1, sent, "%v is %.0f bytes over %v", u, -tokens, newest.Seq)
				if newest.Boot != 0 && sent > newest.Stamp+leasePeriod {
					floored.demand(tokens > -1, sent, "%v is %.0f bytes over the floor", u, -tokens)
				}
				tokens = max(tokens, 0)
			}
		}
	}
}

func nextChange(newest *grant, coming []grant, after time.Duration) time.Duration {
	next := camera.Never
	if len(coming) > 0 {
		next = coming[0].arrived
	}
	for _, life := range newest.Lives {
		if ends := newest.Stamp + life; ends > after {
			next = min(next, ends)
		}
	}
	return next
}

func judgeSequences(v *verdicts, f *fleet) {
	rising := v.promise("sequence", 100_000, "applied grants, across reboots")
	ignored := v.promise("sequence", 1000, "grants that came after a newer one")
	issued := v.promise("sequence", 2000, "entries, each one decision and made after all with lower numbers")
	for _, u := range f.units.all() {
		var newest grant
		for _, g := range u.grants() {
			newer := g.Seq.Compare(newest.Seq) > 0
			if !newer {
				ignored.demand(!g.applied, g.arrived, "%v applied %v after %v", u, g.Seq, newest.Seq)
			} else {
				rising.demand(g.applied && g.Stamp <= g.arrived && slices.Max(g.Lives[:]) <= leasePeriod, g.arrived,
					"%v ignored a newer grant, or it lasts too long: %+v", u, g)
				newest = g
			}
		}
	}
	for _, s := range stations {
		successor := &entry{grant: &grant{arrived: camera.Never}} // the first to arrive of those with higher numbers
		for _, e := range slices.Backward(entriesOf(f.at(s))) {
			whole := true
			for _, g := range e.grants {
				whole = whole && g.Levels == e.Levels
			}
			issued.demand(whole && e.stamp <= min(e.arrived, successor.arrived), e.last,
				"%v of %s is two decisions, or was made after %v had arrived", e.Seq, s.name, successor.Seq)
			if e.arrived < successor.arrived {
				successor = e
			}
		}
	}
}

func judgeRequests(v *verdicts, l timeline, f *fleet) {
	prompt := v.promise("incident", 2000, "cameras' requests, each to be answered once within 500 ms")
	served := v.promise("incident", 1000, "of those, with a majority in reach")
	strained := v.promise("incident", 300, "of those, with a node out of order")
	outcomes, slowest, granted := map[string]int{}, time.Duration(0), 0
	for _, u := range f.units.all() {
		for _, b := range u.boots {
			for _, r := range b.requests {
				if r.asked+answerWithin > b.ended {
					continue
				}
				once := len(r.answers) == 1
				prompt.demand(once && r.answers[0].at <= r.asked+answerWithin, r.asked, "%v got %v", u, r.answers)
				if !once {
					continue
				}
				a := r.answers[0]
				outcome := map[bool]string{true: "granted", false: a.Reason.String()}[a.Granted]
				outcomes[outcome], slowest = outcomes[outcome]+1, max(slowest, a.at-r.asked)
				if !l.majority(r.asked, a.at) {
					continue
				}
				if a.Granted {
					granted++
				}
				calm := l.calm(r.asked, a.at)
				fair := a.Granted && a.Heading >= camera.Floor ||
					outcome == "not_committed" || outcome == "undelivered" || outcome == "no_majority" && !calm
				served.demand(fair, r.asked, "%v got %s", u, outcome)
				if !calm {
					strained.demand(fair, r.asked, "%v got %s", u, outcome)
				}
			}
		}
	}
	v.t.Log("cameras' requests:", outcomes, "slowest:", slowest)
	if granted < served.judged*9/10 { // refusing everything would keep the promise, and test nothing
		v.t.Errorf("a majority granted only %d of %d requests", granted, served.judged)
	}
}

// judgeRenewals demands that a majority keeps every camera leased.
func judgeRenewals(v *verdicts, l timeline, f *fleet) {
	leased := v.promise("renewal", 5000, "camera-seconds with a majority, in which a camera must have a lease")
	for _, u := range f.units.all() {
		grants := u.grants()
		for t := u.started + connectedFor; t < f.ended && (u.roams() || u.number < orderedCameras); t += time.Second {
			if l.majority(t, t) {
				i, _ := slices.BinarySearchFunc(grants, t, func(g grant, t time.Duration) int { return cmp.Compare(g.arrived, t) })
				leased.demand(slices.ContainsFunc(grants[max(0, i-10):i], func(g grant) bool { return g.Stamp+leasePeriod > t }), t,
					"%v has none", u)
			}
		}
	}
}
