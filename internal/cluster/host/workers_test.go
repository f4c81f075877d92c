package host

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/state/shard"
)

func TestAWorkerThatKeepsFailingWaitsLongerEachTime(t *testing.T) {
	var s sighted
	for _, want := range []time.Duration{10, 20, 40, 80, 160, 300, 300} {
		now := s.settled + time.Second
		if s.noteReturn(now); s.settled-now != want*time.Second {
			t.Errorf("it waits %v, want %d s", s.settled-now, want)
		}
	}
	if s.noteReturn(s.settled + time.Hour); s.probation != workerSettles {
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
