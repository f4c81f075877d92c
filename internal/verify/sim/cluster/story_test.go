package cluster

import (
	"io"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/verify/short"
)

// These stories script failures that are too rare for random faults to find. The monitor judges them.

type story struct {
	*simulation
	logs *logs
}

func tell(t *testing.T, servers int, script func(story)) {
	tellWith(t, 1, t.Output(), servers, script)
}

func tellWith(t *testing.T, seed uint64, trace io.Writer, servers int, script func(story)) {
	tellOfGroups(t, seed, trace, servers, 1, script)
}

func tellOfGroups(t *testing.T, seed uint64, trace io.Writer, servers, groups int, script func(story)) {
	s := newSimulation(seed, &Options{Trace: trace})
	if err := s.guard(func() {
		l := newLogs(s)
		l.count = groups
		s.assemble(l, servers)
		s.network.latency, s.network.loss, s.network.repeats, s.network.stragglers = 1, 0, 0, 0
		s.demand("a cluster", s.recovered)
		script(story{s, l})
		s.network.heal()
		s.network.divert = nil
		l.start()
		s.demand("recovery", s.recovered)
		s.demand("a write and a read", l.finished)
		s.demand("agreement", s.monitor.converged)
	}); err != nil {
		t.Fatal(err)
	}
}

func (s story) leader() (leader *machine) {
	s.demand("a leader", func() bool {
		at := slices.IndexFunc(s.processes(), func(p *process) bool { return p.watched[0].leading })
		if at >= 0 {
			leader = s.processes()[at].machine
		}
		return at >= 0
	})
	return leader
}

func (s story) others(than ...*machine) []*machine {
	return slices.DeleteFunc(s.inService(), func(m *machine) bool { return slices.Contains(than, m) })
}

// connectOnly cuts every route but those within each of the given sets.
func (s story) connectOnly(sets ...[]*machine) {
	for _, from := range s.machines {
		for _, to := range s.machines {
			s.network.cut[route{from, to}] = !slices.ContainsFunc(sets, func(set []*machine) bool {
				return slices.Contains(set, from) && slices.Contains(set, to)
			})
		}
	}
}

func (s story) commit(leader *machine) {
	p := leader.process
	p.input(func() { s.logs.propose(p, 0) })
	s.demand("a commit", func() bool { return s.logs.applied[s.logs.proposed] })
}

func (s story) wait(d millis) {
	until := s.now + d
	s.runUntil(func() bool { return s.now >= until })
}

func restartOnOldDisk(m *machine, batches int) {
	m.halt(true)
	m.disk.rewind(batches)
	m.boot()
}

func TestAnOldDiskAndALaggardCannotElectALeader(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		forgetful, laggard := s.others(leader)[0], s.others(leader)[1]
		before := len(forgetful.disk.history)
		s.connectOnly([]*machine{leader, forgetful})
		s.commit(leader)

		s.connectOnly([]*machine{forgetful, laggard})
		restartOnOldDisk(forgetful, before)
		s.wait(10 * second)
	})
}

func TestALeaderFindsOutWhatARestartedFollowerForgot(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		forgetful := s.others(leader)[0]
		before := len(forgetful.disk.history)
		s.commit(leader)
		s.wait(second)

		// With no further writes, no snapshot comes to the rescue of a leader that believes the old acknowledgement.
		restartOnOldDisk(forgetful, before)
		s.demand("the follower's gate", func() bool { return forgetful.process.core.Status().Ready })
	})
}

func TestAForgottenVoteElectsNobody(t *testing.T) {
	tell(t, 5, func(s story) {
		leader := s.leader()
		loyal, rebels := s.others(leader)[0], s.others(leader)[1:]
		before := map[*machine]int{}
		for _, m := range rebels {
			before[m] = len(m.disk.history)
		}

		// Three servers lose the leader. One stands, and one votes. The request to the third is delayed.
		var candidate, forgetful, late *machine
		var delayed func()
		voted := false
		s.network.divert = func(from, to *machine, e *core.Envelope, deliver func()) bool {
			for _, m := range e.Messages {
				switch {
				case m.Group != 0:
				case m.Raft.GetType() == pb.MsgVoteResp:
					voted, forgetful = true, from
				case m.Raft.GetType() == pb.MsgVote && slices.Contains(rebels, to) && late == nil:
					candidate, late, delayed = from, to, deliver
					return true
				}
			}
			return false
		}
		s.connectOnly([]*machine{leader, loyal}, rebels)
		s.runUntil(func() bool { return voted })
		s.wait(2)
		candidate.process.pause(5 * second)

		// The voter forgets, passes its gate, and helps the old leader to commit.
		s.connectOnly(s.others(candidate))
		restartOnOldDisk(forgetful, before[forgetful])
		s.demand("the gate", func() bool { return forgetful.process.core.Status().Groups[0].Leader != 0 })
		s.connectOnly([]*machine{leader, loyal, forgetful}, []*machine{candidate, late})
		s.commit(leader)

		// The delayed request arrives, and gives the candidate three votes of five.
		s.wait(2 * second)
		delayed()
		s.runUntil(func() bool { return s.now >= candidate.process.pausedUntil })
		s.wait(second / 10)
		s.connectOnly(s.others(leader))
		s.wait(5 * second)
	})
}

// For two minutes, one server or another stands still for about a second, as on a machine short of CPU.
func TestRepeatedStallsDoNotKeepUnseatingLeaders(t *testing.T) {
	tell(t, 5, func(s story) {
		before := s.counts["lead"]
		for range 120 {
			pick(s.simulation, s.processes()...).pause(s.between(600, 1200))
			s.wait(second)
		}
		elections := s.counts["lead"] - before
		if t.Log(elections, "changes of leader"); elections > 5 {
			t.Error("want at most 5")
		}
	})
}

func TestARemovalThatOnlyTheLeaverKnowsOfBlocksNoElection(t *testing.T) {
	tell(t, 4, func(s story) {
		leader := s.leader()
		leaver, rest := s.others(leader)[0], s.others(leader)[1:]
		s.faults = faults{simulation: s.simulation, removed: map[core.ServerID]bool{leaver.process.id: true}}

		// The rest get the change and nothing after it. The leaver gets one more entry, and hears of the commit.
		told := map[*machine]bool{}
		s.network.divert = func(from, to *machine, e *core.Envelope, _ func()) bool {
			deaf := from == leader && to != leaver && told[to]
			for _, m := range e.Messages {
				if m.Group == 0 && len(m.Raft.GetEntries()) > 0 && m.Raft.GetEntries()[0].GetType() == pb.EntryConfChange {
					told[to] = true
				}
			}
			return deaf
		}
		s.faults.amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: leaver.process.id}})
		s.runUntil(func() bool { return len(told) == 3 })
		for _, m := range rest {
			m.process.pause(100) // so that the leaver has the extra entry before the change commits
		}
		leader.process.input(func() { s.logs.propose(leader.process, 0) })
		s.wait(400)
		leader.halt(true)

		s.demand("a new leader", func() bool { return rest[0].process.watched[0].leading || rest[1].process.watched[0].leading })
		leader.boot()
	})
}

// deafen cuts every route to a machine, but for those from the given ones. What it sends still arrives.
func (s story) deafen(deaf *machine, but ...*machine) {
	for _, from := range s.others(append(but, deaf)...) {
		s.network.cut[route{from, deaf}] = true
	}
}

// A deaf server leads nothing, and in a quiet group it misses nothing, so it looks like the best successor.
func TestNoGroupIsHandedToADeafServer(t *testing.T) {
	for name, hearsLeader := range map[string]bool{"it hears nobody": false, "it hears only the leader": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, 5, func(s story) {
				leader := s.leader()
				deaf := s.others(leader)[slices.IndexFunc(s.others(leader), func(m *machine) bool {
					return m.process.id != m.process.core.Status().RosterLeader
				})]
				s.commit(leader)
				if hearsLeader {
					s.deafen(deaf, leader)
				} else {
					s.deafen(deaf)
				}
				s.wait(second)

				term := leader.process.core.Status().Groups[0].Term
				s.faults = faults{simulation: s.simulation}
				s.faults.amend(core.Amendment{Action: core.Drain, Member: core.Member{ID: leader.process.id, Draining: true}})
				s.demand("a successor", func() bool { return s.leader() != leader })
				if elections := s.leader().process.core.Status().Groups[0].Term - term; elections != 1 {
					t.Errorf("the hand-over took %d elections", elections)
				}
			})
		})
	}
}

// Behind a congested link, a leader hears enough to keep its group but never that a successor has caught up.
func TestAnUnwillingLeaderLeavesWithoutHearingThatItsSuccessorIsLevel(t *testing.T) {
	tell(t, 5, func(s story) {
		leader := s.leader()
		s.commit(leader)
		s.network.divert = func(_, to *machine, e *core.Envelope, _ func()) bool {
			return to == leader && slices.ContainsFunc(e.Messages, func(m core.Message) bool {
				return m.Group == 0 && m.Raft.GetType() == pb.MsgAppResp
			})
		}
		p := leader.process
		p.input(func() { s.logs.propose(p, 0) })
		p.input(func() { p.core.SetWilling(false) })
		s.demand("a successor", func() bool { return s.leader() != leader })
	})
}

func TestADeafServerHoldsUpNoRemoval(t *testing.T) {
	tell(t, 5, func(s story) {
		leader := s.leader()
		deaf, leaver := s.others(leader)[0], s.others(leader)[1]
		s.faults = faults{simulation: s.simulation, removed: map[core.ServerID]bool{leaver.process.id: true}}
		s.deafen(deaf)
		s.wait(10 * second)
		s.faults.amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: leaver.process.id}})
		s.demand("the end of the removal", func() bool { return len(leader.process.core.Status().Members) == 4 })
	})
}

func TestTwoSurvivorsElectOneAfterAHandOverThatFailed(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(300) {
		tellWith(t, seed, nil, 3, func(s story) {
			leader := s.leader()
			heir, dead := s.others(leader)[seed%2], s.others(leader)[1-seed%2]
			dead.halt(false)
			s.wait(second + s.between(0, 5*second))
			s.network.divert = func(_, _ *machine, e *core.Envelope, _ func()) bool {
				return slices.ContainsFunc(e.Messages, func(m core.Message) bool { return m.Raft.GetType() == pb.MsgVoteResp })
			}
			p := leader.process
			p.input(func() { must(p.core.Transfer(0, heir.process.id)) })
			s.wait(100)
			s.network.divert = nil
			began := s.now
			if s.leader(); s.now-began > 2*second {
				t.Errorf("seed %d: no leader for %d ms", seed, s.now-began)
			}
			dead.boot()
		})
	}
}
