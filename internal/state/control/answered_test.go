package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

func admits(u *shard.Update) bool {
	return slices.ContainsFunc(u.Verdicts, func(v shard.Verdict) bool { return v.Stage == shard.Admitted })
}

// answeredCall returns a cluster that has admitted event 1, and the shard of f0-t0. If that lags, it only has the plans reserved.
func answeredCall(t *testing.T, lags bool) (*cluster, *testShard) {
	c := loaded(t)
	c.lose = func(r coordinator.Request) bool {
		return lags && carries(r, admits)
	}
	call := smallCall("first", "f0")
	call.AskKWPerHome = 2
	id, holder := c.must(control.CallCommand("ann", call)).Event, c.shardOf("f0-t0")
	if c.run(); c.event(id).AdmittedKW == 0 || lags != (holder.state.Event(id).Stage == shard.Reserving) {
		t.Fatalf("the call should be admitted, and only reserved in a shard that lags: %+v", c.event(id))
	}
	c.lose = func(r coordinator.Request) bool {
		rest := func(u *shard.Update) bool { return u.Settings != nil || u.HasRows() }
		if c.shards[r.Shard-1] == holder && holder.state.Event(id).Stage == shard.Reserving && carries(r, rest) && !c.event(id).Cancelled {
			t.Error("settings or rows were sent to a shard that lacks the admission")
		}
		return false
	}
	return c, holder
}

// callsOutcome describes whom event 1 has had a plan for in a shard, who is released, what is promised, and how it ends.
func callsOutcome(s *shard.State) string {
	e := s.Event(1)
	text := fmt.Sprintf("revision %d ends at %d;", e.Revision, e.End-e.Start)
	for _, c := range e.Commitments {
		text += fmt.Sprintf(" %d W", c.Promised.At(e.Start+10))
	}
	for slot := range grid.Slot(len(s.Devices)) {
		text += fmt.Sprintf(" %t/%t", e.Planned.Has(slot), s.Devices[slot].ReleasedUntil > 0)
	}
	return text
}

func TestChangesAfterAnAnsweredCallDoTheSameInAShardThatLacksIt(t *testing.T) {
	switched := town(3, 1)
	switched.Transformers[0].Feeder = "f9"
	changes := map[string]func() control.Change{
		"shorten": func() control.Change { return &control.Revise{Event: 1, ByMin: -10} },
		"extend":  func() control.Change { return &control.Revise{Event: 1, ByMin: 5} },
		"release": func() control.Change { return &control.FreeHome{Home: "f0-t0-h0", Force: true} },
		"freeze":  func() control.Change { return &control.SetFreeze{Freeze: schema.Freeze{Frozen: true}} },
		"switch":  func() control.Change { return &control.Import{Rows: switched.Rows()} },
		"derate":  func() control.Change { return &control.Derate{Transformer: "f0-t0", Limit: 70_000} },
	}
	for _, story := range []string{
		"shorten", "release", "switch", "shorten release", "release shorten", "shorten freeze", "freeze shorten",
		"shorten extend release", "extend shorten freeze release", "switch freeze", "derate shorten switch release freeze",
	} {
		for _, ownerDies := range []bool{false, true} {
			var outcomes []string
			for _, lags := range []bool{false, true} {
				c, holder := answeredCall(t, lags)
				for name := range strings.FieldsSeq(story) {
					c.submit(changes[name]())
				}
				if ownerDies {
					c.elect(holder)
				}
				c.settle()
				outcomes = append(outcomes, callsOutcome(holder.state))
			}
			if outcomes[0] != outcomes[1] {
				t.Errorf("%s, with a new owner %t:\nwith the order:    %s\nwithout the order: %s", story, ownerDies, outcomes[0], outcomes[1])
			}
		}
	}
}

func TestAnUpdateForAChangeFromBeforeADecisionTakesTheOrderAlong(t *testing.T) {
	c := loaded(t)
	c.lose = func(r coordinator.Request) bool {
		return carries(r, func(u *shard.Update) bool { return len(u.Homes) > 0 || admits(u) })
	}
	c.submit(&control.Import{Rows: town(3, 4).Rows()})
	c.run()
	id := c.must(control.CallCommand("ann", smallCall("first"))).Event
	if c.run(); c.event(id).AdmittedKW == 0 {
		t.Fatalf("the call was %s", c.event(id).Decision)
	}
	_, to, _ := c.state.Directory.Transformer("f0-t0")
	if _, u := c.state.Update(to, control.Bulk); !admits(u) {
		t.Errorf("an update with the present values has the verdicts %+v", u.Verdicts)
	}
}

func TestAReleaseOutlastsAnAmendmentInAShardThatLacksBothEvents(t *testing.T) {
	c := loaded(t)
	holder := c.shardOf("f0-t0")
	c.lose = func(r coordinator.Request) bool { return c.shards[r.Shard-1] == holder && carries(r, admits) }
	call := smallCall("first")
	call.AskKWPerHome = 2
	id := c.must(control.CallCommand("ann", call)).Event
	c.run()
	c.submit(&control.FreeHome{Home: "f0-t0-h0", Force: true})
	next := c.must(&control.Command{By: "ann", Change: &control.Amend{Event: id, To: schema.Amendment{DurationMin: 50}}}).Event
	for c.event(next).Decision == schema.Pending {
		c.step()
	}
	if c.event(next).AdmittedKW == 0 || holder.state.Event(id).Stage != shard.Reserving {
		t.Fatalf("the amendment should be admitted without the shard: %+v", c.event(next))
	}
	c.lose = nil
	c.settle()
	slot := holder.state.FindHome("f0-t0-h0").Devices[0]
	if plan := holder.state.Account(slot).Newest(); holder.state.Devices[slot].ReleasedUntil == 0 || plan != nil && plan.End() > 0 {
		t.Errorf("the released home has the plan %+v", plan)
	}
}

func TestACallThatIsCancelledBeforeItsShardHasItSendsNoPlan(t *testing.T) {
	c, holder := answeredCall(t, true)
	c.submit(&control.Revise{Event: 1, Cancel: true})
	c.submit(&control.Derate{Transformer: "f0-t0", Limit: 70_000})
	if c.settle(); holder.released > 0 || holder.state.Event(1).Stage != shard.Admitted {
		t.Errorf("%d plans were sent, and the event is %+v", holder.released, holder.state.Event(1))
	}
}
