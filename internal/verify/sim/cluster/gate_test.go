package cluster

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/core"
)

func (s story) restartAt(m *machine, address string) {
	m.halt(true)
	m.address = address
	m.boot()
}

func (s story) replaceAt(m *machine, address string) {
	s.allowRemovalOf(m)
	m.halt(true)
	m.disk = new(disk)
	s.restartAt(m, address)
}

func TestAServerAtAnothersOldAddressOpensNoGate(t *testing.T) {
	tell(t, 3, func(s story) {
		a, b, c := s.machines[0], s.machines[1], s.machines[2]
		s.hints = []string{"elsewhere", c.address}
		before, freed := len(a.disk.history), c.address
		s.restartAt(c, "elsewhere")
		s.demand("the move", s.recovered)
		s.replaceAt(b, freed)
		s.demand("the replacement", s.recovered)
		b.halt(true)
		s.wait(2 * second)
		s.commit(s.leader())

		c.halt(true)
		s.wait(second) // or its last beacon would tell where it is
		restartOnOldDisk(a, before)
		b.boot()
		if s.wait(10 * second); a.process.core.Status().Ready || b.process.core.Status().Ready {
			t.Error("a gate opened without the server that has the change")
		}
		c.boot()
	})
}

func TestAChangeOfMembersIsFinishedThoughAnotherServerCrashes(t *testing.T) {
	for name, change := range map[string]func(story, *machine){
		"a replacement at a new address": func(s story, dead *machine) { s.replaceAt(dead, "elsewhere") },
		"a removal": func(s story, dead *machine) {
			id := dead.process.id
			dead.halt(true)
			dead.retired = true
			s.wait(2 * second)
			s.allowRemovalOf()
			s.faults.amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: id}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s story) {
				a, b := s.machines[0], s.machines[1]
				change(s, s.machines[2])
				s.runUntil(func() bool {
					return slices.ContainsFunc(a.process.core.Status().Members, func(m core.MemberStatus) bool { return m.Stage == core.Leaving })
				})
				s.restartAt(b, b.address)
			})
		})
	}
}

func TestAServerThatNeverStoppedNamesThoseThatTheOthersWaitFor(t *testing.T) {
	tell(t, 3, func(s story) {
		a, b, c := s.machines[0], s.machines[1], s.machines[2]
		c.halt(true)
		s.restartAt(b, b.address)
		if s.wait(6 * second); !slices.Equal(a.process.core.Status().Waiting, []string{c.name}) {
			t.Errorf("it names %q", a.process.core.Status().Waiting)
		}
		c.boot()
	})
}

func TestAServerThatWorksOnWhileItLeavesIsWaitedFor(t *testing.T) {
	for name, powerCut := range map[string]bool{"after a power cut": true, "by a server that never stopped": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s story) {
				leaver := s.machines[s.machines[0].process.core.Status().RosterLeader-1]
				laggard, forgetful := s.others(leaver)[0], s.others(leaver)[1]
				s.allowRemovalOf(leaver)
				s.connectOnly([]*machine{leaver, forgetful})
				// The removal is accepted while the laggard still counts, and takes effect once it is missed.
				s.wait(300)
				s.network.latency = 150
				p := leaver.process
				p.input(func() {
					p.core.Amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: p.id}}, func(core.Member, error) {})
				})
				s.wait(second)
				s.network.latency = 1
				s.wait(5 * second)
				if !slices.ContainsFunc(forgetful.process.core.Status().Members, func(m core.MemberStatus) bool { return m.Stage == core.Leaving }) {
					t.Fatal("no removal is waiting")
				}
				before := len(forgetful.disk.history)
				s.commit(forgetful) // the leaver has handed over

				leaver.halt(true)
				restartOnOldDisk(forgetful, before)
				if powerCut {
					s.restartAt(laggard, laggard.address)
				}
				s.network.heal()
				if s.wait(10 * second); forgetful.process.core.Status().Ready {
					t.Error("a gate opened without the server that has the change")
				}
				leaver.boot()
			})
		})
	}
}

// cutGroup loses every message of the workload's group to a machine, and lets the roster's pass.
func (s story) cutGroup(to *machine) {
	s.network.divert = func(_, receiver *machine, e *core.Envelope, _ func()) bool {
		if receiver == to {
			e.Messages = slices.DeleteFunc(slices.Clone(e.Messages), func(m core.Message) bool { return m.Group == 0 && m.Raft.GetType() == pb.MsgApp })
		}
		return false
	}
}

func (s story) removeWhileDown(m *machine) {
	id := m.process.id
	m.halt(true)
	s.wait(2 * second)
	s.allowRemovalOf()
	s.faults.removed[id] = true
	s.faults.amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: id}})
	s.wait(second)
	if !slices.ContainsFunc(s.others(m)[0].process.core.Status().Members, func(m core.MemberStatus) bool { return m.Stage == core.Leaving }) {
		fail("no removal is waiting")
	}
}

func TestAServerThatIsRemovedWhileDownIsWaitedForIfAChangeRestsOnIt(t *testing.T) {
	tell(t, 3, func(s story) {
		forgetful := s.leader()
		leaver, laggard := s.others(forgetful)[0], s.others(forgetful)[1]
		before := len(forgetful.disk.history)
		s.cutGroup(laggard)
		s.commit(forgetful)
		s.removeWhileDown(leaver)

		restartOnOldDisk(forgetful, before)
		s.network.divert = nil
		if s.wait(10 * second); forgetful.process.core.Status().Ready {
			t.Error("a gate opened without the server that has the change")
		}
		leaver.boot()
	})
}

func TestNoChangeComesToRestOnAServerThatWasGivenUp(t *testing.T) {
	tell(t, 3, func(s story) {
		forgetful := s.leader()
		leaver, laggard := s.others(forgetful)[0], s.others(forgetful)[1]
		before := len(forgetful.disk.history)
		s.cutGroup(laggard)
		s.removeWhileDown(leaver)

		p := forgetful.process
		p.input(func() { s.logs.propose(p, 0) })
		leaver.boot() // before it is out
		s.wait(2 * second)

		leaver.halt(true)
		restartOnOldDisk(forgetful, before)
		s.network.divert = nil
		s.wait(10 * second)
		leaver.boot()
	})
}

// The floor rests on the word of a server that is lost before its log has come, so to go on without it is to begin a new history.
func TestAForcingThatGivesUpAFloorLeaps(t *testing.T) {
	tell(t, 3, func(s story) {
		lost := s.leader()
		forgetful, laggard := s.others(lost)[0], s.others(lost)[1]
		before, term := len(forgetful.disk.history), forgetful.process.core.Status().Groups[0].Term
		s.network.divert = func(_, _ *machine, e *core.Envelope, _ func()) bool {
			e.Messages = slices.DeleteFunc(slices.Clone(e.Messages), func(m core.Message) bool { return m.Group == 0 && m.Raft.GetType() == pb.MsgApp })
			return false
		}
		p := lost.process
		p.input(func() { s.logs.propose(p, 0) })
		s.wait(100)
		restartOnOldDisk(forgetful, before)
		s.restartAt(laggard, laggard.address)
		s.wait(3 * second)
		lost.halt(true)
		s.network.divert = nil
		s.wait(10 * second)

		for _, p := range s.processes() {
			p.input(func() { _, _ = p.core.ForceGate(s.wallTime()) })
		}
		if now := s.leader().process.core.Status().Groups[0].Term; !core.ForcedSince(term, now) {
			t.Errorf("the term has gone from %d to %d", term, now)
		}
		lost.boot()
	})
}
