package host

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestAWorkerThatKeepsFailingWaitsLongerEachTime(t *testing.T) {
	var s sighted
	for _, want := range []time.Duration{10, 20, 40, 80, 160, 300, 300} {
		now := s.settled + time.Second
		if s.noteFailure(now); s.settled-now != want*time.Second {
			t.Errorf("it waits %v, want %d s", s.settled-now, want)
		}
	}
	if s.noteFailure(s.settled + time.Hour); s.probation != workerSettles {
		t.Errorf("after an hour's good work it waits %v", s.probation)
	}
}

func TestAWorkerWithManyDevicesMayStandStillForLonger(t *testing.T) {
	c := census{host: New(Surroundings{}), now: time.Hour, devices: map[string]int{"small": 1000, "large": 750_000}}
	if silent := c.now - 3*time.Second; !c.expired("small", silent) || c.expired("large", silent) || !c.expired("large", c.now-leaseLasts) {
		t.Error("after 3 s only the small one should have lost its shards, and both before their leases run out")
	}
}

func TestAWorkerThatGivesAnOldShardBackHasNotFailedToStart(t *testing.T) {
	for _, owned := range []bool{true, false} {
		h := New(Surroundings{Shards: 1, Scheduler: sched.Machine{}})
		h.Attach(caughtUp{})
		g, lease, w := h.shards[0], &tenure{holder: shard.Holder{Worker: "w"}, epoch: 3}, new(sighted)
		g.tenure.Store(lease)
		if h.workers.byName["w"] = w; owned {
			w.said.Owning = []uint64{3}
			h.newCensus()
		}
		w.said.Owning = []uint64{0}
		c := h.newCensus()
		if c.now += 2 * startLimit; c.failedToStart(g, lease) == owned {
			t.Errorf("it had an owner: %v; and is taken to have failed to start: %v", owned, !owned)
		}
	}
}

func TestASilenceOfCheckInsOrOfAnswersStartsAProbation(t *testing.T) {
	const now = time.Hour
	for name, s := range map[string]*sighted{
		"lost check-ins": {heard: now - 3*time.Second, visited: now},
		"late answers":   {heard: now, visited: now - workerExpiry},
	} {
		s.said.Run = 1
		if s.hear(now, func() { s.heard, s.visited = now, now }); s.settled != now+workerSettles {
			t.Errorf("after %s it waits %v", name, s.settled-now)
		}
	}
}

func TestAWorkerThatLosesALeaseBeforeItHasAnOwnerIsGivenNoShardForLongerEachTime(t *testing.T) {
	h := New(Surroundings{Shards: 1, Scheduler: sched.Machine{}})
	h.Attach(caughtUp{})
	w, now := &sighted{said: workerReport{Run: 1, Willing: true, Description: Description{Format: wire.CurrentFormat}}}, time.Hour
	h.workers.byName["w"] = w
	look := func(lease *tenure) {
		h.shards[0].tenure.Store(lease)
		w.heard, w.visited, w.sure = now, now, now
		c := h.newCensus()
		c.now = now
		c.shunFailedStarts()
	}
	for i, want := range []time.Duration{10, 20, 40} {
		look(&tenure{holder: shard.Holder{Worker: "w", Run: 1}, epoch: uint64(2*i + 1), since: now})
		now += 3 * time.Second
		if look(&tenure{holder: shard.Holder{Server: 1}, epoch: uint64(2*i + 2), since: now}); w.shunned-now != want*time.Second {
			t.Fatalf("it is shunned for %v, want %d s", w.shunned-now, want)
		}
		now = w.shunned
	}
	h.shards[0].released.Store(7)
	if look(&tenure{holder: shard.Holder{Worker: "w", Run: 1}, epoch: 7, since: now}); w.shunned <= now {
		t.Error("it gave a lease back at once, and may have the next")
	}
}

func TestAWorkerThatCannotReadTheClustersFormatIsGivenNoShard(t *testing.T) {
	said := workerReport{Run: 1, Willing: true, Description: Description{Format: wire.CurrentFormat - 1}}
	c := census{host: New(Surroundings{}), sighted: map[string]sighted{"w": {said: said}}}
	for _, level := range []wire.Level{wire.CurrentFormat - 1, wire.CurrentFormat} {
		if c.host.noteLevel(ControlGroup, level); (c.hindrance("w") != "") != (level == wire.CurrentFormat) {
			t.Errorf("at level %d its hindrance is %q", level, c.hindrance("w"))
		}
	}
}

func TestAWorkerWhoseTurnNeverEndsIsStuck(t *testing.T) {
	b := newBench(t)
	b.pass(time.Second, false)
	var stuck bool
	b.inputs <- func(*owner.Owner, protocol.Instant) {
		b.timer += 2 * startLimit
		stuck = b.host.stuck()
	}
	if b.admittedTurn(t.Context(), true); !stuck || b.host.stuck() {
		t.Errorf("stuck in the turn: %v; after it: %v", stuck, b.host.stuck())
	}
}
