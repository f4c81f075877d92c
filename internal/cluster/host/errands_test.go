package host

import (
	"runtime"
	"testing"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/decide/owner"
)

func TestProcessorsGoByRankAndThenInTurn(t *testing.T) {
	p, ranks, claims := &processors{count: func() int { return 1 }}, map[string]owner.Rank{}, map[string]*claim{}
	ask := func(name string, rank owner.Rank) {
		ranks[name] = rank
		claims[name] = p.claim(1, func() owner.Rank { return ranks[name] }, 0)
	}
	expect := func(want string) {
		t.Helper()
		for name, c := range claims {
			if granted := closed(c.granted); granted != (name == want) {
				t.Fatalf("%s has the processor: %t; want %q to get it", name, granted, want)
			}
		}
	}
	ask("call", owner.Call)
	ask("preview", owner.Preview)
	ask("replan", owner.Routine)
	ask("abandoned", owner.Call)
	ask("next section", owner.Call)
	p.release(claims["abandoned"])
	expect("call")
	if p.giveWay(claims["call"]) {
		t.Fatal("a call gave way to its equal")
	}
	ranks["replan"] = owner.Safety
	p.giveWay(claims["call"])
	for _, name := range []string{"replan", "call", "next section", "preview"} {
		expect(name)
		p.release(claims[name])
	}
	if len(p.working) != 0 {
		t.Errorf("%d processors are still taken", len(p.working))
	}
}

func TestShardsShareTheProcessors(t *testing.T) {
	p, call := &processors{count: func() int { return 2 }}, func() owner.Rank { return owner.Call }
	first, _, third, other := p.claim(1, call, 9), p.claim(1, call, 9), p.claim(1, call, 9), p.claim(2, call, 1)
	if p.release(first); closed(third.granted) || !closed(other.granted) {
		t.Error("one shard kept both processors")
	}
}

func TestAShardsLargestSectionGoesFirst(t *testing.T) {
	p, call := &processors{count: func() int { return 1 }}, func() owner.Rank { return owner.Call }
	first, small, large := p.claim(1, call, 1), p.claim(1, call, 1), p.claim(1, call, 9)
	if p.release(first); closed(small.granted) || !closed(large.granted) {
		t.Error("the largest was left for last")
	}
}

func TestPlannersLeaveCoresToOtherWorkAndOtherServers(t *testing.T) {
	for _, c := range []struct {
		cores, want int
		addresses   []string
	}{
		{1, 1, []string{"a:1", "a:2", "a:3"}},
		{4, 4, []string{"a:1", "b:1", "c:1"}},
		{16, 14, []string{"a:1", "b:1", "b:2"}},
		{20, 6, []string{"a:1", "a:2", "a:3", "a:4", "a:5"}},
	} {
		status := replica.Status{Self: 1, Members: make([]replica.MemberStatus, len(c.addresses))}
		for i, address := range c.addresses {
			m := &status.Members[i]
			m.ID, m.Address = replica.ServerID(i+1), address
			status.Groups = append(status.Groups, core.GroupStatus{Leader: m.ID})
		}
		if got := planners(c.cores, status); got != c.want {
			t.Errorf("%d planners on %d cores, with servers at %v", got, c.cores, c.addresses)
		}
	}
}

func TestATakeoverGetsAPlannersProcessor(t *testing.T) {
	h := New(Surroundings{Shards: 1, Scheduler: sched.Machine{}, Clock: stoppedClock(1)})
	planner, done := h.processors.claim(2, func() owner.Rank { return owner.Safety }, 1), make(chan struct{})
	<-planner.granted
	h.Go(func() { h.shards[0].aheadOfPlanning(t.Context(), func() { close(done) }) })
	for !h.processors.giveWay(planner) {
		if runtime.Gosched(); closed(done) {
			t.Fatal("it did not wait for a processor")
		}
	}
	if <-planner.granted; !closed(done) {
		t.Error("the planner went on before it")
	}
}
