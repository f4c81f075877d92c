package cluster

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/core"
)

func TestAReplicaBehindABrokenLinkStaysCurrent(t *testing.T) {
	for name, ways := range map[string]struct{ out, back bool }{"both ways": {true, true}, "from the leader": {out: true}, "to the leader": {back: true}} {
		t.Run(name, func(t *testing.T) {
			tell(t, 3, func(s story) {
				leader := s.leader()
				far, third := s.others(leader)[0], s.others(leader)[1]
				s.network.cut[route{leader, far}], s.network.cut[route{far, leader}] = ways.out, ways.back
				s.wait(2 * second)
				s.commit(leader)
				read := false
				far.process.input(func() { far.process.barrier(0, func() { read = true }) })
				s.wait(second / 10)
				if !read || s.leader() != leader {
					t.Errorf("the far server has caught up: %v; the leader stayed: %v", read, s.leader() == leader)
				}
				via := func() uint64 { return far.process.core.Status().Members[leader.process.id-1].Via }
				if via() != third.process.id {
					t.Errorf("it would call the leader through server %d, want %d", via(), third.process.id)
				}
				s.network.heal()
				if s.wait(second / 2); via() != 0 {
					t.Error("the detour outlasts the fault")
				}
			})
		})
	}
}

func TestALeaderThatHearsNobodyHoldsUpNoElection(t *testing.T) {
	tell(t, 3, func(s story) {
		deaf := s.leader()
		for _, other := range s.others(deaf) {
			s.network.cut[route{other, deaf}] = true
		}
		s.wait(3500)
		if !slices.ContainsFunc(s.others(deaf), func(m *machine) bool { return m.process.watched[0].leading }) {
			t.Error("the others have no leader after 3.5 s")
		}
	})
}

func TestAServerAtAnothersOldAddressPassesNothingToItself(t *testing.T) {
	tell(t, 3, func(s story) {
		a, b, c := s.machines[0], s.machines[1], s.machines[2]
		gone, own, freed := c.process.id, b.address, c.address
		c.halt(true)
		s.restartAt(b, freed)
		s.wait(2 * second)
		var sender core.Sender
		s.network.divert = func(from, to *machine, e *core.Envelope, _ func()) bool {
			if from == a {
				sender = e.From
			} else if from == to && e.From.ID == sender.ID {
				t.Errorf("%s has passed an envelope to itself", from.name)
				return true
			}
			return false
		}
		s.runUntil(func() bool { return sender.ID != 0 })
		b.deliver(func(p *process) { p.core.Receive(&core.Envelope{From: sender, To: gone, Via: p.id}) })
		s.wait(second)
		s.restartAt(b, own)
		c.boot()
	})
}
