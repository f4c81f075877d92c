package cluster

import (
	"io"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/verify/short"
)

// led returns how many groups a machine leads, and their weight.
func led(m *machine) (groups, weight int) {
	for _, w := range m.process.watched {
		if w.leading {
			groups, weight = groups+1, weight+w.Weight()
		}
	}
	return groups, weight
}

func setCongested(congested bool, machines ...*machine) {
	for _, m := range machines {
		m.process.input(func() { m.process.core.SetCongested(congested) })
	}
}

func TestACongestedServerHandsItsGroupsOnOneAtATime(t *testing.T) {
	tellOfGroups(t, 1, io.Discard, 3, 12, func(s story) {
		s.wait(30 * second)
		sick := s.leader()
		setCongested(true, sick)
		for left, _ := led(sick); left > 0; {
			before := left
			s.wait(second / 2)
			if left, _ = led(sick); left < before-1 || s.now > 60*second {
				t.Fatalf("at %d ms it went from %d groups to %d", s.now, before, left)
			}
		}
		setCongested(false, sick)
	})
}

func TestNoGroupMovesWhileMostServersAreSlow(t *testing.T) {
	tellOfGroups(t, 1, io.Discard, 5, 10, func(s story) {
		s.wait(30 * second)
		before := s.counts["lead"]
		setCongested(true, s.machines[:3]...)
		s.wait(20 * second)
		for _, m := range s.machines[:3] { // they do not recover together
			setCongested(false, m)
			s.wait(3 * second)
		}
		if s.wait(20 * second); s.counts["lead"] != before {
			t.Errorf("there were %d changes of leader", s.counts["lead"]-before)
		}
	})
}

func TestHeavyGroupsAreSpreadOutAfterEachRestart(t *testing.T) {
	short.Skip(t)
	tellOfGroups(t, 1, io.Discard, 5, 33, func(s story) {
		s.logs.weights = map[core.GroupID]int{1: 400, 2: 410, 3: 390, 4: 400, 5: 420}
		for _, p := range s.processes() { // a group is weighed when it has applied something
			for _, w := range p.watched {
				p.input(func() { s.logs.propose(p, w.group) })
			}
		}
		s.wait(second)
		for _, restarted := range s.machines {
			restarted.halt(false)
			s.wait(3 * second)
			restarted.boot()
			s.wait(40 * second)
			before := s.counts["lead"]
			if s.wait(15 * second); s.counts["lead"] != before {
				t.Errorf("groups are still moving after %s restarted", restarted.name)
			}
			for _, m := range s.machines {
				if groups, weight := led(m); groups < 5 || groups > 7 || weight == 0 {
					t.Errorf("after %s restarted, %s leads %d groups that weigh %d", restarted.name, m.name, groups, weight)
				}
			}
		}
	})
}
