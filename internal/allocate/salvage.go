package allocate

import "example.com/tidegate/internal/lease"

const worthSalvage = 500

func (c *camera) stepFrom(rate lease.Rate) (s step, start lease.Rate, found bool) {
	start = lease.Floor
	for _, s := range c.steps[:c.count] {
		if lease.Rate(s.end) > rate {
			return s, start, true
		}
		start = lease.Rate(s.end)
	}
	return s, start, false
}

func (t *Table) salvage(level lease.Rate, at rank, out []lease.Ladder) {
	for slot := range t.cameras {
		rate := out[slot][0]
		s, start, found := t.cameras[slot].stepFrom(rate)
		spare := rate - start
		if !found || at >= tier || rate > lease.Rate(s.foot) || spare <= level/worthSalvage {
			continue
		}
		for spare > 0 {
			best, bestRank, width := -1, rank(0), lease.Rate(0)
			for other := range t.cameras {
				have := out[other][0]
				next, _, found := t.cameras[other].stepFrom(have)
				if other != slot && found && next.rank > bestRank && have+spare > lease.Rate(next.foot) {
					best, bestRank, width = other, next.rank, min(spare, lease.Rate(next.end)-have)
				}
			}
			if best < 0 {
				break
			}
			out[best][0] += width
			spare -= width
		}
		for rung := range out[slot] {
			out[slot][rung] = min(out[slot][rung], start+spare)
		}
		return
	}
}
