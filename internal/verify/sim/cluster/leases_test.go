package cluster

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
)

// tellOfFleet plays a script on the small fleet in its evening, with no other fault. The run must then end as any other does.
func tellOfFleet(t *testing.T, seed uint64, level wire.Level, script func(*fleet)) {
	t.Helper()
	if _, err := run(seed, nil, func(s *simulation) {
		f := newFleet(s, fleetScenario)
		f.foundLevel = level
		s.assemble(f, 3)
		s.faults = faults{simulation: s}
		s.network.latency, s.network.loss, s.network.repeats, s.network.stragglers = 1, 0, 0, 0
		f.start()
		s.pass(15 * second)
		script(f)
	}); err != nil {
		t.Fatal(err)
	}
}

// ownerOf returns the running process that claims a shard, if there is just one.
func (f *fleet) ownerOf(number grid.Shard) *server {
	claims := slices.DeleteFunc(slices.Clone(f.gateway.claims[number]), func(s *server) bool { return !s.alive() || s.paused() })
	if len(claims) != 1 {
		return nil
	}
	return claims[0]
}

func TestAnElectionMovesNoOwnerWhileMostServersAreSlow(t *testing.T) {
	short.Skip(t)
	tellOfFleet(t, 1, wire.Format7, func(f *fleet) {
		owner := f.ownerOf(1)
		setCongested(true, f.machines...)
		f.pass(second)
		leases, elections := f.counts["lease"], f.counts["lead"]
		owner.pause(2 * second)
		f.pass(4 * second)
		if f.counts["lead"] == elections {
			t.Error("there was no election")
		}
		setCongested(false, f.machines...)
		f.demand("the group's return", func() bool { return owner.watched[1].leading })
		if f.counts["lease"] != leases || f.ownerOf(1) != owner {
			t.Errorf("%d leases moved", f.counts["lease"]-leases)
		}
	})
}

func TestALeaseGoesAlongWithAHandOver(t *testing.T) {
	short.Skip(t)
	tellOfFleet(t, 1, wire.Format7, func(f *fleet) {
		owner := f.ownerOf(1)
		heir := f.processes()[(slices.Index(f.processes(), owner.process)+1)%3]
		owner.input(func() { must(owner.core.Transfer(1, heir.id)) })
		if f.pass(second / 2); f.ownerOf(1) != heir.server {
			t.Error("the lease stayed behind")
		}
	})
}

// The times are simulated, so they are the same on any machine.
func TestALeaseAddsOneCommitToAFailover(t *testing.T) {
	short.Skip(t)
	for name, strike := range map[string]func(*server){
		"kill": func(s *server) { s.halt(false) }, "power cut": func(s *server) { s.halt(true) }, "pause": func(s *server) { s.pause(6 * second) },
	} {
		const seeds, commit = 2, 25
		mean := map[wire.Level]millis{}
		for _, level := range []wire.Level{wire.Format6, wire.Format7} {
			for seed := range uint64(seeds) {
				tellOfFleet(t, seed, level, func(f *fleet) {
					struck := f.now
					strike(f.ownerOf(1))
					f.runUntil(func() bool { return f.ownerOf(1) != nil })
					mean[level] += (f.now - struck) / seeds
				})
			}
		}
		if t.Log(name, mean); mean[wire.Format7] > mean[wire.Format6]+commit+50 { // and a tick, which is luck
			t.Errorf("after a %s a shard waits %d ms for an owner, against %d with no lease", name, mean[wire.Format7], mean[wire.Format6])
		}
	}
}
