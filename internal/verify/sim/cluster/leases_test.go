package cluster

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/verify/short"
)

// tellOfFleet plays a script on the small fleet in its evening, with no other fault. The run must then end as any other does.
func tellOfFleet(t *testing.T, seed uint64, script func(*fleet)) {
	t.Helper()
	tellOfCrew(t, seed, 0, script)
}

func tellOfCrew(t *testing.T, seed uint64, workers int, script func(*fleet)) {
	t.Helper()
	if _, err := run(seed, nil, func(s *simulation) {
		f := newFleet(s, fleetScenario)
		f.crew.spared, s.withWorkers = workers, workers > 0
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

func TestAnElectionMovesNoOwnerWhileMostServersAreSlow(t *testing.T) {
	short.Skip(t)
	tellOfFleet(t, 1, func(f *fleet) {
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
	tellOfFleet(t, 1, func(f *fleet) {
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
		// These are what the same failures took at format 6, where a leader needed no lease.
		unleased := map[string]millis{"kill": 56, "power cut": 455, "pause": 455}[name]
		var wait, whole millis
		for seed := range uint64(seeds) {
			tellOfFleet(t, seed, func(f *fleet) {
				struck := f.ownerOf(1)
				failed, began := struck.process, f.now
				strike(struck)
				f.runUntil(func() bool {
					return slices.ContainsFunc(f.processes(), func(p *process) bool { return p != failed && p.watched[1].leading })
				})
				elected := f.now
				f.runUntil(func() bool { return f.ownerOf(1) != nil })
				wait, whole = wait+(f.now-elected)/seeds, whole+(f.now-began)/seeds
			})
		}
		if t.Log(name, wait, whole); wait > commit || whole > unleased+commit+50 { // and a tick, which is luck
			t.Errorf("after a %s a shard waits %d ms for an owner, %d of them with a leader", name, whole, wait)
		}
	}
}

// onWorkers plays a script once both shards are on workers that no fault strikes.
func onWorkers(t *testing.T, script func(*fleet)) {
	t.Helper()
	tellOfCrew(t, 1, 3, func(f *fleet) {
		if !f.ownerOf(1).isWorker() || !f.ownerOf(2).isWorker() || f.ownerOf(1) == f.ownerOf(2) {
			t.Fatalf("the owners are %s and %s", f.ownerOf(1).name, f.ownerOf(2).name)
		}
		script(f)
	})
}

func TestNoServersFailureMovesAWorkersShard(t *testing.T) {
	short.Skip(t)
	onWorkers(t, func(f *fleet) {
		leases, owners := f.counts["lease"], f.counts["owner on a worker"]
		for _, m := range f.machines {
			m.halt(true)
			f.pass(2 * second)
			m.boot()
			f.demand("recovery", f.recovered)
		}
		if f.pass(2 * second); f.counts["lease"] != leases || f.counts["owner on a worker"] != owners {
			t.Errorf("%d leases moved", f.counts["lease"]-leases)
		}
	})
}

// holdUp keeps every server but shard 1's leader from applying its entries for a time, and returns that leader.
func (f *fleet) holdUp(d millis) (leader *process) {
	for _, p := range f.processes() {
		if p.watched[1].leading {
			leader = p
		} else {
			p.appliesFrom = map[core.GroupID]millis{1: f.now + d}
		}
	}
	return leader
}

func TestALeaseOutlastsANewLeadersBacklog(t *testing.T) {
	short.Skip(t)
	onWorkers(t, func(f *fleet) {
		w, leases := f.ownerOf(1), f.counts["lease"]
		leader := f.holdUp(10 * second)
		f.pass(second)
		leader.halt(true)
		if f.pass(12 * second); f.ownerOf(1) != w || f.counts["lease"] != leases {
			t.Errorf("%d leases moved", f.counts["lease"]-leases)
		}
		leader.boot()
	})
}

func TestANewLeaderConfirmsNoLeaseThatItsBacklogEnds(t *testing.T) {
	short.Skip(t)
	onWorkers(t, func(f *fleet) {
		w, leader := f.ownerOf(1), f.holdUp(20*second)
		f.network.cut[route{w.machine, leader.machine}] = true
		f.pass(3 * second)
		if holder, _ := leader.server.host.Shard(1).Lease(); holder.Worker == w.name {
			t.Fatal("it has kept its lease")
		}
		leader.halt(true)
		f.pass(3 * second)
		if owned, _ := w.host.Owned(); slices.Contains(owned, 1) {
			t.Error("it still claims its shard")
		}
		leader.boot()
	})
}

func TestAWorkerThatFailsIsSoonReplaced(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct {
		name   string
		strike func(*fleet, *server)
		within millis
	}{
		{"killed", func(_ *fleet, w *server) { w.process.process = nil }, second / 2},
		{"paused", func(_ *fleet, w *server) { w.pause(8 * second) }, 3 * second},
	} {
		onWorkers(t, func(f *fleet) {
			w, struck := f.ownerOf(1), f.now
			c.strike(f, w)
			f.runUntil(func() bool { return f.ownerOf(1) != nil })
			if t.Log(c.name, f.now-struck); f.now-struck > c.within {
				t.Errorf("one that was %s was replaced after %d ms", c.name, f.now-struck)
			}
			f.crew.boot(w.machine)
		})
	}
}

func TestNoLeaseMovesWhileMostWorkersAreSlow(t *testing.T) {
	short.Skip(t)
	onWorkers(t, func(f *fleet) {
		leases := f.counts["lease"]
		for range 3 {
			for _, m := range f.crew.hired {
				m.process.pause(3500)
			}
			f.pass(4 * second)
		}
		if f.counts["lease"] != leases {
			t.Errorf("%d leases moved", f.counts["lease"]-leases)
		}
	})
}

func TestAWorkerThatIsCutOffGivesUpItsDevices(t *testing.T) {
	short.Skip(t)
	onWorkers(t, func(f *fleet) {
		w := f.ownerOf(1)
		for _, m := range f.machines {
			f.network.cut[route{w.machine, m}] = true
		}
		if f.pass(6 * second); f.ownerOf(1) == nil || f.ownerOf(1) == w {
			t.Error("it still claims its shard")
		}
	})
}
