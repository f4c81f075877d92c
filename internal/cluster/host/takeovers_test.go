package host

import (
	"testing"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/state/shard"
)

func TestShardsWaitForATakeoverUnlockedAndThoseWithEventsGoFirst(t *testing.T) {
	h := New(Surroundings{Shards: 4, Scheduler: sched.Machine{}, Clock: stoppedClock(1), Takeovers: 1})
	reading, deposed, idle, cutting := h.shards[0], h.shards[1], h.shards[2], h.shards[3]
	cutting.state.Events = []*shard.Event{{PlansEnd: 60}}
	h.takeovers.admit(reading, false)
	for _, g := range h.shards[1:] {
		g.Lead(1)
		<-g.wake
		if owned, _ := g.admittedTurn(t.Context(), false); owned || !g.mu.TryLock() {
			t.Fatalf("shard %d took over out of turn, or waits under its lock", g.id)
		}
		g.mu.Unlock()
	}
	deposed.term = 0
	deposed.admittedTurn(t.Context(), false)
	for _, next := range []*Shard{cutting, idle} {
		h.takeovers.leave(reading)
		for _, g := range h.shards {
			if woken := len(g.wake) > 0; woken != (g == next) {
				t.Fatalf("when shard %d is next, shard %d is woken: %v", next.id, g.id, woken)
			}
		}
		<-next.wake
		reading = next
	}
}

func TestViewsKeepToOneProcessorDuringATakeover(t *testing.T) {
	h := New(Surroundings{Shards: 3, Scheduler: sched.Machine{}, Clock: stoppedClock(1), Viewers: 4})
	first, second := h.shards[1], h.shards[2]
	h.shards[0].aheadOfPlanning(t.Context(), func() {
		if !h.viewers.admit(first, false) || h.viewers.admit(second, false) {
			t.Error("just one shard should work on views")
		}
	})
	if len(second.wake) == 0 || !h.viewers.admit(second, false) {
		t.Error("the other was not woken afterwards")
	}
}
