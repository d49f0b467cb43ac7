package check_test

import (
	"errors"
	"testing"
	"time"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/record"
)

func TestCapacity(t *testing.T) {
	recoverOlder := func(s *story) *record.Entry {
		kept := s.commit(5100*ms, 9000, 4000, 4000)
		s.commit(5200*ms, 12000, 4000, 4000)
		s.commit(9000*ms, 9000, 4000, 4000)
		s.takeOver("n2", 13000*ms, kept)
		first := s.commit(13000*ms, 9000, 4000, 4000)
		first.Clock = kept.Clock + 200*ms
		return first
	}
	verdicts{
		"the commitment follows a drop down as leases expire": {tell: func(s *story) {
			s.commit(5100*ms, 4000, 2000, 2000).Committed = 8000
			s.commit(5350*ms, 4000, 2000, 2000)
		}},
		"a cut frees bandwidth before the old grant expires": {func(s *story) {
			s.commit(5349*ms, 4000, 2000, 2000)
		}, breaks(check.Capacity)},
		"bandwidth moves once it has expired": {tell: func(s *story) { s.commit(5350*ms, 10000, 2000, 8000) }},
		"a raise is covered by a higher commitment": {func(s *story) {
			s.commit(5100*ms, 8000, 2000, 5000).Committed = 9000
		}, breaks(check.Capacity, check.Reissue)},
		"going back to a rate that is still held is a raise": {func(s *story) {
			s.commit(5100*ms, 6000, 2000, 2000).Committed = 8000
			s.commit(5200*ms, 6000, 4000, 2000).Committed = 8000
		}, breaks(check.Capacity, check.Reissue)},
		"renewing an expired rung is a raise": {func(s *story) {
			s.commit(5100*ms, 10000, 4000, 1000).Shares[1].Rates = [record.Rungs]int32{4000, 4000, 4000, 4000, 4000, 4000}
			s.commit(5200*ms, 10000, 4000, 1000)
			s.commit(6000*ms, 5000, 4000, 1000).Committed = 8000
		}, breaks(check.Capacity, check.Reissue)},
		"the commitment is above the link's maximum": {func(s *story) {
			s.commit(5100*ms, 20001, 4000, 4000).Max = 30000
		}, breaks(check.Capacity)},
		"the commitment outlasts its estimate": {func(s *story) {
			s.commit(8001*ms, 4000, 2000, 2000).Committed = 10000
		}, breaks(check.Capacity)},
		"a recovered ledger counts its own estimates": {tell: func(s *story) { recoverOlder(s).Committed = 10000 }},
		"a recovered ledger counts no others":         {func(s *story) { recoverOlder(s).Committed = 10001 }, breaks(check.Capacity)},
		"the floors count as an estimate": {tell: func(s *story) {
			entry := s.commit(9000*ms, 100, 0, 0)
			entry.Committed, entry.Shares = 600, []record.Share{{Camera: 1}, {Camera: 2}}
		}},
		"a camera with no grant holds the floor": {func(s *story) {
			s.commit(9000*ms, 4299, 4000, 0).Shares[1] = record.Share{Camera: 2}
		}, breaks(check.Capacity, check.Reissue)},
		"a removed camera still holds its lease": {func(s *story) {
			s.commit(5100*ms, 10000, 8000)
		}, breaks(check.Capacity, check.Reissue)},
	}.run(t)
}

func TestReissue(t *testing.T) {
	verdicts{
		"a new leader renews at once": {tell: func(s *story) {
			s.takeOver("n2", 5200*ms, s.commit(5100*ms, 10000, 4000, 4000))
			s.deliver(s.commit(5200*ms, 10000, 4000, 4000))
		}},
		"a new leader forgets leases": {func(s *story) {
			s.takeOver("n2", 7000*ms, nil)
			s.commit(7000*ms, 10000, 4000, 4000)
		}, breaks(check.Reissue)},
		"a new leader may forget what has expired": {tell: func(s *story) {
			s.takeOver("n2", 8000*ms, nil)
			s.commit(8000*ms, 10000, 4000, 4000)
		}},
		"a new leader's ledger clock gains on real time": {func(s *story) {
			s.takeOver("n2", 5200*ms, s.commit(5100*ms, 10000, 4000, 4000))
			s.commit(5200*ms, 10000, 4000, 4000).Clock++
		}, breaks(check.Reissue)},
		"a new leader shows no ledger": {func(s *story) {
			s.seq.Term++
			s.commit(5100*ms, 10000, 4000, 4000)
		}, breaks(check.Reissue)},
		"a stale node that commits nothing never led": {tell: func(s *story) { s.takeOver("n2", 5200*ms, nil) }},
		"a grant comes from no committed entry": {func(s *story) {
			s.deliver(s.commit(5100*ms, 10000, 4000, 4000)).Seq.Index++
		}, breaks(check.Reissue)},
		"a grant is above its entry": {func(s *story) {
			s.deliver(s.commit(5100*ms, 10000, 4000, 4000)).Rates[5]++
		}, breaks(check.Reissue)},
		"a grant outlasts its entry": {func(s *story) {
			s.deliver(s.commit(5100*ms, 10000, 4000, 4000)).Expiries[0]++
		}, breaks(check.Reissue)},
		"clocks may differ by their error": {tell: func(s *story) {
			s.clockError = 2 * ms
			grant := s.deliver(s.commit(5100*ms, 10000, 4000, 4000))
			grant.At, grant.Expiries = 5098*ms, [record.Rungs]time.Duration{5452 * ms}
		}},
		"clocks may differ by no more": {func(s *story) {
			s.clockError = 2 * ms
			s.deliver(s.commit(5100*ms, 10000, 4000, 4000)).Expiries[0] += 2*ms + 1
		}, breaks(check.Reissue)},
	}.run(t)
}

func TestRate(t *testing.T) {
	burst := func(s *story, at time.Duration, packets int) {
		for range packets {
			s.packets = append(s.packets, sent{at, 1})
		}
	}
	verdicts{
		"a camera steps down its ladder": {tell: func(s *story) {
			s.send(5011*ms, 5350*ms, 4000)
			s.send(5360*ms, 8000*ms, 1000)
			s.send(8030*ms, 12000*ms, 300)
		}},
		"a camera is a little too fast":         {func(s *story) { s.send(5400*ms, 8000*ms, 1010) }, breaks(check.Rate)},
		"a camera ignores a rung's end":         {func(s *story) { s.send(5011*ms, 5370*ms, 4000) }, breaks(check.Rate)},
		"a camera with no grant tops the floor": {func(s *story) { s.send(1000*ms, 4000*ms, 310) }, breaks(check.Rate)},
		"a burst is a packet and 10 ms":         {tell: func(s *story) { burst(s, 5200*ms, 5) }},
		"a burst is no more":                    {func(s *story) { burst(s, 5200*ms, 6) }, breaks(check.Rate)},
		"a renewal adds no allowance": {func(s *story) {
			burst(s, 5109*ms, 5)
			s.deliver(s.commit(5100*ms, 10000, 4000, 4000))
			burst(s, 5111*ms, 2)
		}, breaks(check.Rate)},
		"a cut binds even if the camera disowns it": {func(s *story) {
			s.deliver(s.commit(5100*ms, 10000, 2000, 4000)).Applied = false
			s.send(5011*ms, 5300*ms, 4000)
		}, breaks(check.Rate)},
		"a reboot ends a grant": {func(s *story) {
			s.camera(&record.Power{At: 5100 * ms, Camera: 1}, &record.Power{At: 5200 * ms, Camera: 1, On: true})
			s.send(5400*ms, 6000*ms, 1000)
		}, breaks(check.Rate)},
		"a grant lasts more than a lease period": {func(s *story) {
			entry := s.commit(5100*ms, 10000, 4000, 4000)
			entry.Lives[5] = 4 * time.Second
			s.deliver(entry)
		}, breaks(check.Rate)},
	}.run(t)
}

func TestSequence(t *testing.T) {
	overtaken := func(s *story) *record.Grant {
		late := s.deliver(s.commit(5100*ms, 10000, 4000, 4000))
		s.deliver(s.commit(5200*ms, 10000, 4000, 4000))
		late.At = 5400 * ms
		return late
	}
	verdicts{
		"a late grant is ignored": {tell: func(s *story) { overtaken(s).Applied = false }},
		"a late grant is applied": {func(s *story) { overtaken(s) }, breaks(check.Sequence)},
		"a late grant is applied after a reboot": {func(s *story) {
			overtaken(s)
			s.camera(&record.Power{At: 5300 * ms, Camera: 1}, &record.Power{At: 5350 * ms, Camera: 1, On: true})
		}, breaks(check.Sequence)},
		"a number is used twice": {func(s *story) {
			s.seq.Index--
			s.commit(9000*ms, 10000, 4000, 4000)
		}, breaks(check.Sequence)},
		"a new generation starts its terms again": {tell: func(s *story) {
			s.seq = record.Seq{Generation: 1}
			s.takeOver("n2", 9000*ms, nil)
			s.deliver(s.commit(9000*ms, 10000, 4000, 4000))
		}},
	}.run(t)
}

func TestIncident(t *testing.T) {
	granted := func(s *story) (*record.Entry, *record.Grant) {
		entry := s.commit(5100*ms, 10000, 4000, 4000)
		grant := s.deliver(entry)
		entry.Shares[0].Request, grant.Request, grant.Heading = 1, 1, 8000
		s.ask(5090*ms, 20*ms, record.Granted, "")
		return entry, grant
	}
	unheard := func(s *story) { s.ask(9000*ms, 480*ms, record.RefusedByAgent, "") }
	leaderless := func(s *story) { s.ask(9000*ms, 400*ms, record.Refused, record.NoLeader) }
	isolated := func(s *story) { s.ask(9000*ms, 400*ms, record.Refused, record.NoMajority) }
	nodes := func(ask func(*story), states ...record.Node) func(*story) {
		return func(s *story) {
			ask(s)
			for _, state := range states {
				s.node(state)
			}
		}
	}
	moving := func(ask func(*story), states ...record.Node) func(*story) {
		return func(s *story) {
			nodes(ask, states...)(s)
			s.move("n1 n2 n4", "n1 n2 n3")
		}
	}
	over := func(ask func(*story), path record.Path) func(*story) {
		return func(s *story) {
			ask(s)
			path.At = 9500 * ms
			s.paths = []record.Record{&path}
		}
	}
	wiped := func(name string, at time.Duration) record.Node {
		return record.Node{At: at, Name: name, Running: true, LostDisk: true}
	}
	// recovered wipes every node, and has the station grant for a while from 5 s on.
	recovered := func(ask func(*story), granting time.Duration) func(*story) {
		return func(s *story) {
			nodes(ask, wiped("n1", time.Second), wiped("n2", time.Second), wiped("n3", time.Second))(s)
			for at := 100 * ms; at <= granting; at += 100 * ms {
				s.commit(5000*ms+at, 10000, 4000, 4000)
			}
		}
	}
	spare := record.Node{Name: "n4", Running: true}
	dead, broken := record.Node{At: time.Second, Name: "n1"}, breaks(check.Incident)
	verdicts{
		"granted":                    {tell: func(s *story) { granted(s) }},
		"granted at normal weight":   {func(s *story) { entry, _ := granted(s); entry.Shares[0].Request = 0 }, broken},
		"granted with no heading":    {func(s *story) { _, grant := granted(s); grant.Heading = 0 }, broken},
		"granted with no grant":      {func(s *story) { s.ask(9000*ms, 20*ms, record.Granted, "") }, broken},
		"refused with a reason":      {tell: func(s *story) { s.ask(9000*ms, 500*ms, record.Refused, "not_committed") }},
		"refused with no reason":     {func(s *story) { s.ask(9000*ms, 20*ms, record.Refused, "") }, broken},
		"refused late":               {func(s *story) { s.ask(9000*ms, 501*ms, record.Refused, "not_committed") }, broken},
		"swallowed":                  {func(s *story) { s.camera(&record.Request{At: 9000 * ms, Camera: 1, ID: 1}) }, broken},
		"cut short by the run's end": {tell: func(s *story) { s.camera(&record.Request{At: storyEnd - 400*ms, Camera: 1, ID: 1}) }},
		"cut short by a power cut": {tell: func(s *story) {
			s.camera(&record.Request{At: 9000 * ms, Camera: 1, ID: 1}, &record.Power{At: 9400 * ms, Camera: 1})
		}},
		"delayed by a freeze": {tell: func(s *story) {
			s.ask(9000*ms, 900*ms, record.RefusedByAgent, "")
			s.camera(&record.Freeze{At: 9400 * ms, Camera: 1, Frozen: true}, &record.Freeze{At: 9900 * ms, Camera: 1})
		}},
		"answered twice": {func(s *story) {
			granted(s)
			s.camera(&record.Answer{At: 5400 * ms, Camera: 1, ID: 1, Outcome: record.RefusedByAgent})
		}, broken},
		"unheard by a majority":                                  {nodes(unheard, dead), broken},
		"unheard with no majority":                               {tell: nodes(unheard, dead, record.Node{At: 9100 * ms, Name: "n2", Running: true, CutFromCameras: true})},
		"unheard while the station moves":                        {moving(unheard, dead, spare), broken},
		"unheard in a move that lacks a majority of some voters": {tell: moving(unheard, dead)},
		"no leader while the station moves":                      {moving(leaderless, spare), broken},
		"no majority while the station moves":                    {moving(isolated, spare), broken},
		"no majority, with the new node down":                    {tell: moving(isolated)},
		"unheard by a member and a wiped node":                   {nodes(unheard, dead, wiped("n2", 8000*ms)), broken},
		"unheard by wiped nodes alone":                           {tell: nodes(unheard, dead, wiped("n2", 8000*ms), wiped("n3", 8000*ms))},
		"unheard after a recovery":                               {recovered(unheard, 4000*ms), broken},
		"unheard too soon after a recovery":                      {tell: recovered(unheard, 3900*ms)},
		"unheard at a fifth lost":                                {tell: over(unheard, record.Path{LostPermille: 200})},
		"unheard with less lost":                                 {over(unheard, record.Path{LostPermille: 199}), broken},
		"no leader, heard over a bad path":                       {over(leaderless, record.Path{RoundTrip: 200 * ms, LostPermille: 500}), broken},
		"no majority, heard over a bad path":                     {over(isolated, record.Path{RoundTrip: 200 * ms}), broken},
		"no leader, said earlier by a young majority": {tell: over(nodes(leaderless, dead, record.Node{At: 2000 * ms, Name: "n2"},
			record.Node{At: 5001 * ms, Name: "n2", Running: true}), record.Path{RoundTrip: 200 * ms})},
		"no majority once a wiped node has rejoined":     {nodes(isolated, wiped("n2", 5000*ms)), broken},
		"no majority before it has":                      {tell: nodes(isolated, wiped("n2", 5001*ms))},
		"no leader as soon as a wiped node has rejoined": {nodes(leaderless, wiped("n2", 4000*ms), record.Node{At: 8500 * ms, Name: "n1"}), broken},
		"unheard by the station's new nodes": {func(s *story) {
			nodes(unheard, dead, record.Node{At: time.Second, Name: "n3"}, record.Node{Name: "n4", Running: true})(s)
			s.move("n1 n2 n4", "n1 n2 n4")
		}, broken},
		"unheard while a voter is replaced on its node": {func(s *story) { unheard(s); s.move("n1 n2 n3", "n1 n2") }, broken},
		"unheard while muted":                           {tell: func(s *story) { unheard(s); s.camera(&record.Mute{At: 8000 * ms, Camera: 1, Muted: true}) }},
		"unheard after a mute": {func(s *story) {
			unheard(s)
			s.camera(&record.Mute{At: 8000 * ms, Camera: 1, Muted: true}, &record.Mute{At: 8900 * ms, Camera: 1})
		}, broken},
		"unheard behind a long queue": {tell: func(s *story) {
			unheard(s)
			s.paths = []record.Record{&record.Path{At: 9000 * ms}, &record.Path{At: 9050 * ms, RoundTrip: 150 * ms}, &record.Path{At: 9100 * ms}}
		}},
		"unheard after a long queue": {func(s *story) {
			unheard(s)
			s.paths = []record.Record{&record.Path{At: 8900 * ms, RoundTrip: time.Second}, &record.Path{At: 9500 * ms, RoundTrip: 149 * ms}}
		}, broken},
		"no leader just after one died":            {nodes(leaderless, record.Node{At: 8990 * ms, Name: "n1"}), broken},
		"no leader for slow disks":                 {nodes(leaderless, dead, record.Node{At: 8000 * ms, Name: "n2", Running: true, SyncDelay: time.Second}), broken},
		"no majority, says a node that is cut off": {tell: nodes(isolated, record.Node{At: 8990 * ms, Name: "n1", Running: true, CutFromPeers: true})},
		"no majority, with all connected":          {isolated, broken},
		"no leader in a young majority": {tell: nodes(leaderless, dead, record.Node{At: 2000 * ms, Name: "n2"},
			record.Node{At: 5401 * ms, Name: "n2", Running: true})},
		"no leader in a settled majority": {nodes(leaderless, dead, record.Node{At: 2000 * ms, Name: "n2"},
			record.Node{At: 5400 * ms, Name: "n2", Running: true}), broken},
		"no leader where a wiped node cannot rejoin": {tell: nodes(leaderless, dead,
			record.Node{At: 2000 * ms, Name: "n2", Running: true, LostDisk: true})},
		"no leader after a wiped node rejoined": {nodes(leaderless, record.Node{At: 6000 * ms, Name: "n1"},
			record.Node{At: 1000 * ms, Name: "n2", Running: true, LostDisk: true}), broken},
	}.run(t)
}

func TestARunIsJudgedWithinItsScope(t *testing.T) {
	scoped := func(scope record.Scope, kbps time.Duration) func(*story) {
		return func(s *story) {
			s.scope, s.ledgers, s.nodes = scope, nil, nil
			s.send(5011*ms, 5350*ms, kbps)
		}
	}
	verdicts{
		"cameras alone, within their grants": {tell: scoped(record.GrantsOnly, 4000)},
		"cameras alone, above their grants":  {scoped(record.GrantsOnly, 5000), breaks(check.Rate)},
		"a peer":                             {tell: scoped(record.NoPromises, 8000)},
	}.run(t)
}

func TestARunWithTooLittleFails(t *testing.T) {
	for name, tell := range map[string]func(*story){
		"no packets":      func(s *story) { s.packets = nil },
		"no grants":       func(s *story) { s.cameras = s.cameras[:2] },
		"no nodes":        func(s *story) { s.nodes = nil },
		"logs stop early": func(s *story) { s.end = storyEnd - ms },
	} {
		s := newStory()
		tell(s)
		if _, err := s.check(t); !errors.Is(err, check.ErrTooLittle) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := check.Run(record.Folder(t.TempDir())); err == nil {
		t.Error("an empty folder passed")
	}
}
