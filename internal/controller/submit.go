package controller

import (
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/directory"
)

const resubmitEvery = 250 * time.Millisecond

// submission is a change whose outcome this node waits for.
type submission struct {
	proposal       proposal
	next, deadline time.Duration
	done           func(directory.Outcome)
}

// Submit offers the directory a change, which may be worked out from Member or from a Whole copy. It calls done
// once, from a later call of the Core: when the change is decided, or with Unknown once patience has run out.
// An empty change tells when Member is up to date.
func (c *Core) Submit(now time.Duration, change directory.Change, patience time.Duration, done func(directory.Outcome)) {
	c.registry.submit(c.clock.local(now), change, patience, done)
}

func (r *registry) submit(now time.Duration, change directory.Change, patience time.Duration, done func(directory.Outcome)) {
	if change.ID == 0 {
		change.ID = r.core.config.Random.Uint64()
	}
	r.nextSubmit = now
	r.submissions = append(r.submissions, &submission{
		proposal: proposal{ID: change.ID, From: r.core.config.ID, Change: directory.Encode(change)},
		next:     now, deadline: now + patience, done: done,
	})
}

// resubmit offers the changes that are due to every member, of which only the leader listens.
func (r *registry) resubmit(now time.Duration) time.Duration {
	if now < r.nextSubmit {
		return r.nextSubmit
	}
	r.nextSubmit = actor.Never
	for _, s := range slices.Clone(r.submissions) {
		if now >= s.deadline {
			r.decided(decision{ID: s.proposal.ID})
			continue
		}
		if now >= s.next {
			s.next = now + resubmitEvery
			for _, node := range r.copy.Load().Cluster.Members {
				r.send(node, message{Submit: &s.proposal})
			}
		}
		r.nextSubmit = min(r.nextSubmit, s.next, s.deadline)
	}
	return r.nextSubmit
}

func (r *registry) decided(d decision) {
	if i := slices.IndexFunc(r.submissions, func(s *submission) bool { return s.proposal.ID == d.ID }); i >= 0 {
		done := r.submissions[i].done
		r.submissions = slices.Delete(r.submissions, i, i+1)
		done(d.Outcome)
	}
}
