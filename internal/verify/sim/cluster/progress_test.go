package cluster

import (
	"io"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/verify/short"
)

const forever millis = 1 << 40

// seen returns a machine as another sees it.
func seen(m, by *machine) core.MemberStatus {
	members := by.process.core.Status().Members
	return members[slices.IndexFunc(members, func(member core.MemberStatus) bool { return member.ID == m.process.id })]
}

func (s story) mend(m *machine) {
	m.halt(true)
	m.runAtFullSpeed()
	m.boot()
}

func (s story) anotherLeads(than *machine) bool {
	return slices.ContainsFunc(s.others(than), func(m *machine) bool { return m.process != nil && m.process.watched[0].leading })
}

func (s story) allowRemovalOf(leavers ...*machine) {
	s.faults = faults{simulation: s.simulation, removed: map[core.ServerID]bool{}}
	for _, m := range leavers {
		s.faults.removed[m.process.id] = true
	}
}

func TestAServerThatKeepsStandingStillLeadsNothing(t *testing.T) {
	for _, still := range []millis{1200, 2500} {
		tell(t, 3, func(s story) {
			sick := s.leader()
			for round := range 40 {
				sick.process.pause(still)
				if s.wait(still + 400); round >= 5 && (!s.anotherLeads(sick) || seen(sick, s.others(sick)[0]).Sound()) {
					t.Fatalf("after %d standstills of %d ms it still leads, or counts as sound", round, still)
				}
			}
			s.demand("its return", func() bool { return seen(sick, s.others(sick)[0]).Fit })
		})
	}
}

func TestAFollowerThatGetsNoEntriesIsNotCountedOn(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		laggard := s.others(leader)[0]
		s.network.divert = func(_, to *machine, e *core.Envelope, _ func()) bool {
			return to == laggard && slices.ContainsFunc(e.Messages, func(m core.Message) bool { return m.Raft.GetType() == pb.MsgApp })
		}
		s.commit(leader)
		s.wait(5 * second)
		for _, by := range s.machines {
			if m := seen(laggard, by); !m.Behind || m.Sound() || !seen(leader, by).Sound() {
				t.Errorf("%s sees it as %+v", by.name, m)
			}
		}
		s.network.divert = nil
		s.demand("its return", func() bool { return seen(laggard, leader).Sound() })
	})
}

func TestALeaderWithAHungDiskIsReplacedEvenByADrainedServer(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		s.allowRemovalOf()
		for _, m := range s.others(leader) {
			s.faults.amend(core.Amendment{Action: core.Drain, Member: core.Member{ID: m.process.id, Draining: true}})
		}
		s.wait(3 * second)
		leader.syncTime = forever
		leader.process.input(func() { s.logs.propose(leader.process, 0) })
		if s.wait(8 * second); !s.anotherLeads(leader) {
			t.Error("the others have no leader")
		}
		s.mend(leader)
	})
}

func TestALeaderWhoseDiskHangsAsItIsElectedIsReplaced(t *testing.T) {
	tell(t, 3, func(s story) {
		old := s.leader()
		var elected *machine
		s.network.divert = func(_, to *machine, e *core.Envelope, _ func()) bool {
			if elected == nil && slices.ContainsFunc(e.Checks, func(c core.VoteCheck) bool { return c.Echo && c.Group == 0 }) {
				elected, to.syncTime = to, forever
			}
			return false
		}
		old.process.input(func() { old.process.core.SetWilling(false) })
		s.runUntil(func() bool { return elected != nil })
		if s.wait(8 * second); !s.anotherLeads(elected) {
			t.Error("the others have no leader")
		}
		s.mend(elected)
	})
}

func TestAMajorityThatNeedsASlowDiskElectsALeader(t *testing.T) {
	for _, syncTime := range []millis{600, 1500, 3000, 6000, 9000} {
		for seed := range uint64(6) {
			tellWith(t, seed, io.Discard, 3, func(s story) {
				dead := s.leader()
				slow, began := s.others(dead)[seed%2], s.now
				slow.leastSync, slow.syncTime = syncTime, syncTime
				dead.halt(true)
				s.runUntil(func() bool { return s.anotherLeads(dead) || s.now > began+20*syncTime })
				if !s.anotherLeads(dead) {
					t.Errorf("seed %d: no leader after 20 syncs of %d ms", seed, syncTime)
				}
				slow.runAtFullSpeed()
				dead.boot()
			})
		}
	}
}

func TestAHungServerHoldsUpNoRemovalAndHoardsNoAnswers(t *testing.T) {
	tell(t, 5, func(s story) {
		roster := s.machines[s.machines[0].process.core.Status().RosterLeader-1]
		hung, leaver := s.others(roster, s.leader())[0], s.others(roster, s.leader())[1]
		s.allowRemovalOf(leaver)
		s.wait(10 * second)
		const hangsFor = 200 * second
		hung.process.writesWaitUntil = s.now + hangsFor
		s.commit(s.leader())
		s.faults.amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: leaver.process.id}})
		s.demand("the end of the removal", func() bool { return len(roster.process.core.Status().Members) == 4 })

		s.runUntil(func() bool { return s.now >= hung.process.writesWaitUntil-1 })
		answers := 0
		s.network.divert = func(from, _ *machine, e *core.Envelope, _ func()) bool {
			for _, m := range e.Messages {
				if from == hung && m.Raft.GetType() == pb.MsgAppResp {
					answers++
				}
			}
			return false
		}
		if s.wait(second); answers > 500 {
			t.Errorf("it had kept %d answers", answers)
		}
	})
}

func TestAHungFollowerIsSentNoSnapshot(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		hung := s.others(leader)[0]
		hung.syncTime = forever
		s.commit(leader)
		s.wait(11 * second)
		// The leader goes on sending until its window is full. Only then does its log move past what it would send next.
		for range 2000 + 40*s.checkpointBytes/256 {
			leader.process.input(func() { s.logs.propose(leader.process, 0) })
			s.wait(2)
		}
		if s.wait(10 * second); s.counts["shipment"] > 0 {
			t.Errorf("it was sent %d", s.counts["shipment"])
		}
		s.mend(hung)
		s.demand("a snapshot, once it can take one", func() bool { return s.counts["snapshot"] > 0 })
	})
}

func TestRemovalsAtOnceLeaveARunningMajority(t *testing.T) {
	tell(t, 5, func(s story) {
		roster := s.machines[s.machines[0].process.core.Status().RosterLeader-1]
		down, leavers := s.others(roster)[0], s.others(roster)[1:]
		s.allowRemovalOf(leavers...)
		down.halt(true)
		s.wait(2 * second)
		refused := 0
		roster.process.input(func() {
			for _, m := range leavers {
				roster.process.core.Amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: m.process.id}}, func(_ core.Member, err error) {
					if err != nil {
						refused++
					}
				})
			}
		})
		if s.demand("two removals", func() bool { return len(s.inService()) == 3 }); refused != 1 {
			t.Errorf("%d were refused", refused)
		}
		down.boot()
	})
}

func TestALinkThatKeepsBreakingIsGoneRoundAsQuicklyEachTime(t *testing.T) {
	tell(t, 3, func(s story) {
		leader := s.leader()
		far := s.others(leader)[0]
		far.process.pause(1500) // which makes both as patient as they can be
		s.wait(2 * second)
		for range 4 {
			s.network.cut[route{leader, far}], s.network.cut[route{far, leader}] = true, true
			if s.wait(1200); seen(leader, far).Via == 0 {
				t.Error("there is no detour after 1.2 s")
			}
			s.network.heal()
			s.wait(second)
		}
	})
}

func TestTheLogKeptForAnAbsentServerHasABudget(t *testing.T) {
	short.Skip(t)
	for megabytes, snapshots := range map[int]int{10: 0, 20: 1} {
		tell(t, 3, func(s story) {
			leader := s.leader()
			absent := s.others(leader)[0]
			absent.halt(true)
			for range 6 { // each is a stretch of its own, and they are fewer than a leader may keep
				s.logs.padding = megabytes << 20
				s.commit(leader)
			}
			s.logs.padding = 0
			s.wait(second)
			absent.boot()
			if s.demand("its return", s.recovered); s.counts["snapshot"] != snapshots {
				t.Errorf("after six entries of %d MiB it was sent %d snapshots", megabytes, s.counts["snapshot"])
			}
		})
	}
}
