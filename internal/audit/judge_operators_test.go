//go:build e2e

package audit

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/tidegate/camera"
)

func judgeOperators(v *verdicts, l timeline, f *fleet, o *operators) {
	judgeInventory(v, l, o)
	judgeKeys(v, l, f, o)
	judgeTokens(v, l, o)
	judgeOrders(v, l, o)
	judgeTrail(v, l, o)
	judgeHistory(v, l, o)
}

// judgeInventory demands that each read has all that was confirmed or read before it, whole, and nothing refused.
func judgeInventory(v *verdicts, l timeline, o *operators) {
	fresh := v.promise("inventory", 300, "reads, each held against all changes")
	restored := v.promise("backup", 10, "of those, after the restore")
	kept := v.promise("inventory", 150, "confirmed changes in the last read")
	answers := v.promise("inventory", 200, "calls to a connected node of a majority, which must succeed")
	additions, known := o.additions.all(), map[string]time.Duration{}
	for _, a := range additions {
		if known[a.name] = camera.Never; a.ok() {
			known[a.name] = a.answered
		}
	}
	var copies map[string]int
	for _, read := range o.inventories.all() { // in the order of their answers
		if l.majority(read.sent, read.answered) && l.sound(read.node, read.sent-connectedFor, read.answered) {
			answers.demand(read.ok(), read.sent, "%v", read.call)
		}
		if !read.ok() {
			continue
		}
		copies = map[string]int{}
		for _, c := range read.Cameras {
			copies[c.Name]++
		}
		var wrong []string
		for _, a := range additions {
			if n := copies[a.name]; n == len(yards) && !a.void() && a.sent < read.answered {
				known[a.name] = min(known[a.name], read.answered)
			} else if n != 0 || known[a.name] < read.sent {
				wrong = append(wrong, a.name)
			}
		}
		fresh.demand(len(wrong) == 0, read.sent, "%v, and is wrong about %v", read.call, wrong)
		if read.sent > l[0][len(l[0])-1].to {
			restored.demand(len(wrong) == 0, read.sent, "%v, and is wrong about %v", read.call, wrong)
		}
	}
	for _, a := range additions {
		if a.ok() {
			kept.demand(copies[a.name] == len(yards), a.sent, "%s is lost; %v", a.name, a.call)
		}
	}
}

func judgeKeys(v *verdicts, l timeline, f *fleet, o *operators) {
	void := v.promise("keys", 15, "void keys, which must get no further grant")
	valid := v.promise("keys", 5, "new keys, which must have a lease at the end")
	for _, r := range o.rekeyings.all() {
		units := slices.DeleteFunc(f.at(r.station), func(u *unit) bool { return u.number != r.number })
		if r.ok() {
			last := lastStamp(units[0])
			void.demand(last < l.spread(r.answered), last, "%v still gets grants; %v", units[0], r.call)
		}
		if r.Key != "" {
			valid.demand(lastStamp(units[1]) > f.ended-leasePeriod, f.ended, "%v has none; %v", units[1], r.call)
		}
	}
}

func lastStamp(u *unit) (last time.Duration) {
	for _, g := range u.grants() {
		last = max(last, g.Stamp)
	}
	return last
}

// judgeTokens gives a node one second, in reach of the directory, to learn of a change.
func judgeTokens(v *verdicts, l timeline, o *operators) {
	valid := v.promise("tokens", 30, "uses of a new token")
	void := v.promise("tokens", 1000, "uses of a revoked token")
	for _, use := range o.tokenUses.all() {
		t, since := use.token, use.sent-time.Second
		switch {
		case !l.sound(use.node, since, use.answered) || !l.majority(since, use.answered):
		case t.revoked.ok() && t.revoked.answered < since:
			void.demand(use.status == http.StatusUnauthorized, use.sent, "%v; revoked by %v", use.call, t.revoked)
		case t.added.answered < since && use.answered < t.revoked.sent:
			valid.demand(use.ok(), use.sent, "%v; made by %v", use.call, t.added)
		}
	}
}

func judgeOrders(v *verdicts, l timeline, o *operators) {
	prompt := v.promise("orders", 200, "operators' incidents, each to be answered for every camera within 500 ms")
	lasting := v.promise("orders", 500, "looks at a granted incident before its end")
	ending := v.promise("orders", 100, "looks at one after its end")
	for _, r := range o.orders.all() {
		if l.runs(r.node, r.sent-time.Second, r.answered) && (r.ok() || l.sound(r.node, r.sent-connectedFor, r.answered)) {
			each := len(r.Cameras) == 2 && r.Cameras[0].Camera == cameraName(r.number) && r.Cameras[1].Refusal == "unknown_camera"
			prompt.demand(each && r.answered <= r.sent+answerWithin, r.sent, "%v: %v", r.call, r.Cameras)
		}
		for _, view := range r.views {
			sound := l.sound(view.node, view.sent-connectedFor, view.answered)
			cutOff := l.meets(view.node, view.sent, view.sent, func(s *setback) bool { return s.from+time.Second < view.sent && view.answered < s.to })
			switch left := view.Camera.Left; {
			case !view.ok() || !l.majority(view.sent, view.answered):
			case !sound && (!cutOff || view.Stale): // a node that has had time to notice its trouble must admit it or be right
			case view.answered < r.sent+r.lasts-answerWithin:
				lasting.demand(left > 0, view.sent, "%s/%s has no incident (%v), though %v for %v",
					r.station.name, cameraName(r.number), view.call, r.call, r.lasts)
			case view.sent > r.answered+r.lasts+answerWithin && l.majority(r.sent, view.answered):
				ending.demand(left == 0, view.sent, "%s/%s has %.2f s left (%v), though %v for %v",
					r.station.name, cameraName(r.number), left, view.call, r.call, r.lasts)
			}
		}
	}
}

// judgeTrail demands every confirmed change in each later read. An incident's record may come a second later, and may
// die with its node until then.
func judgeTrail(v *verdicts, l timeline, o *operators) {
	complete := v.promise("trail", 150, "reads of the audit trail, each held against all earlier changes and incidents")
	changes, places := o.changes.all(), map[change]int{}
	for _, read := range o.trails.all() {
		if !read.ok() {
			continue
		}
		var missing []change
		for _, c := range changes {
			due := c.answered
			if c.action == "incident.raise" {
				if due = l.spread(c.answered); !l.sound(c.node, c.sent-connectedFor, due) {
					continue
				}
			}
			shows := func(r struct{ Actor, Action, Detail string }) bool {
				return r.Action == c.action && r.Actor == actor && strings.Contains(r.Detail, c.text)
			}
			if place := places[c]; !c.ok() || due > read.sent || place < len(read.records) && shows(read.records[place]) {
				continue
			}
			if place := slices.IndexFunc(read.records, shows); place >= 0 {
				places[c] = place
			} else {
				missing = append(missing, c)
			}
		}
		var first change
		if len(missing) > 0 {
			first = missing[0]
		}
		complete.demand(len(missing) == 0, read.sent, "%v, and lacks %d records, such as %s %s (%v)",
			read.call, len(missing), first.action, first.text, first.call)
	}
}

func judgeHistory(v *verdicts, l timeline, o *operators) {
	whole := v.promise("history", 2000, "seconds that a surviving node saw, which must be there")
	afterLoss := v.promise("history", 500, "of those, asked for after another node had died")
	gaps := v.promise("history", 20, "seconds in which no node ran, which must be gaps")
	exact := v.promise("history", 200, "rates held against the camera's grants")
	died := func(s *setback) bool { return s.dead }
	for _, read := range o.histories.all() {
		grants := read.unit.grants()
		for _, second := range read.Seconds {
			t, gap := second.Time.Sub(origin), second.Why == "no_record"
			survivor, loss, outage := false, false, true
			for node := range l {
				saw := l.sound(node, t-time.Second, t+time.Second) && !l.meets(node, t-connectedFor, read.answered, died)
				inReach := l.sound(node, read.sent-time.Second, read.answered) && l.sound(read.node, read.sent-time.Second, read.answered)
				survivor = survivor || saw && (inReach || node == read.node)
				loss = loss || l.meets(node, t, read.sent, died)
				outage = outage && l.meets(node, t, t, func(s *setback) bool { return s.dead && s.from+answerWithin < t && s.to > t+time.Second })
			}
			for p, applies := range map[*promise]bool{whole: survivor, afterLoss: survivor && loss, gaps: outage} {
				if applies {
					p.demand(gap == outage, t, "%v has %s; %v", read.unit, second.Why, read.call)
				}
			}
			if l.undisturbed(t-time.Second, t+2*time.Second) && slices.Contains([]string{"price", "demand", "max", "min"}, second.Why) {
				least, most := topRungs(grants, t-answerWithin, t+time.Second+answerWithin)
				const brakeShare = 0.95 // a lighter brake is not named
				exact.demand(second.Record.Rate >= brakeShare*least.Mbps() && second.Record.Rate <= most.Mbps(), t,
					"%v had %d to %d kbit/s, but history says %g (%s)", read.unit, least, most, second.Record.Rate, second.Why)
			}
		}
	}
}

func topRungs(grants []grant, from, to time.Duration) (least, most camera.Rate) {
	least = camera.Ceiling
	for _, g := range grants {
		if g.applied && from <= g.arrived && g.arrived <= to {
			least, most = min(least, g.Ladder[0]), max(most, g.Ladder[0])
		}
	}
	return least, most
}
