package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestImportOnAnotherTransformerVoidsNoBooking(t *testing.T) {
	r := newReplica(t)
	book := r.booking("a", turn)
	r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "c", Transformer: "u"}}}})
	r.must(book)
}

func TestReplicasRefuseAPlanThatARestrictionForbids(t *testing.T) {
	optOut := func(from, until protocol.Minute) shard.Change {
		return &shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "t", OptOuts: grid.Spans{{From: from, Until: until}}}}}}
	}
	event := func(end protocol.Minute) shard.Change {
		return &shard.Verdict{Stage: shard.Admitted, Order: shard.Order{Event: 1, Revision: 1, Start: now - 30, End: end}}
	}
	for name, changes := range map[string][]shard.Change{
		"opt-out in its recovery":           {optOut(turn+30, turn+600)},
		"opt-out earlier in the same event": {event(turn), optOut(now-60, now-20)},
		"cancelled event":                   {event(now - 30)},
		"shorter event":                     {event(turn - 30)},
	} {
		r := newReplica(t)
		for _, change := range changes {
			r.must(change)
		}
		if len(r.try(r.booking("a", turn)).Refused) != 1 {
			t.Errorf("%s: the plan was accepted", name)
		}
	}
}

func TestFreezeAllowsOnlyPlansThatStartNoCutAndHoldNoFreedHome(t *testing.T) {
	for name, c := range map[string]struct {
		caps protocol.Schedule
		// after is how long after the first booking it comes.
		after    protocol.Minute
		at4, at5 bool
	}{
		"sooner end":     {protocol.Schedule{{From: now + 10}, {From: turn, Watts: pump}, {From: turn + 50, Watts: protocol.Free}}, 0, true, true},
		"later end":      {protocol.Schedule{{From: now + 10}, {From: turn, Watts: pump}, {From: turn + 70, Watts: protocol.Free}}, 0, false, true},
		"an earlier cut": {protocol.Schedule{{From: now + 5}, {From: turn, Watts: pump}, {From: turn + 60, Watts: protocol.Free}}, 0, false, false},
		"both":           {protocol.Schedule{{From: now + 5}, {From: turn, Watts: pump}, {From: turn + 70, Watts: protocol.Free}}, 0, false, false},
		"a freed home":   {protocol.Schedule{{From: turn + 70}, {From: turn + 90, Watts: protocol.Free}}, turn + 65 - now, false, false},
	} {
		for level, allowed := range map[wire.Level]bool{wire.Format4: c.at4, wire.Format5: c.at5} {
			r := newReplica(t)
			r.must(r.booking("a", turn))
			r.acknowledge("a")
			r.must(&shard.Freeze{Frozen: true})
			state := new(shard.State)
			if err := wire.Decode(wire.Append(nil, r.State), state); err != nil {
				t.Fatal(err)
			}
			state.Level = level
			book := r.booking("a", turn)
			plan := book.Parts[0].Booking.Grants[0].Plan
			book.Withdrawal, plan.Caps, plan.AdoptBy = true, c.caps, now+c.after+1
			result := state.Apply(&shard.Command{Level: level, Epoch: term, At: (now + c.after).Start(), Change: book}, term, 100)
			if booked := slices.Contains(state.Account(r.account("a").Slot).Plans, plan); booked != allowed {
				t.Errorf("%s at level %v: booked: %v; %v %v", name, level, booked, result.Err, result.Refused)
			}
		}
	}
}

func TestFreezeLetsABatteryRefillLaterAndSupplyNoMore(t *testing.T) {
	later := protocol.Schedule{{From: now + 10}, {From: turn + 200, Watts: protocol.Free}}
	for name, c := range map[string]struct {
		caps, discharge protocol.Schedule
		allowed         bool
	}{
		"later end":       {later, nil, true},
		"an earlier hold": {protocol.Schedule{{From: now + 5}, later[1]}, nil, false},
		"a discharge":     {later, protocol.Schedule{{From: now + 20, Watts: pump}, {From: now + 30, Watts: protocol.Free}}, false},
	} {
		r := newReplica(t)
		r.must(&shard.Enrol{Fleet: grid.Fleet{
			Homes:   []grid.Home{{ID: "c", Transformer: "u"}},
			Devices: []grid.Device{{ID: "battery", Home: "c", Kind: grid.Battery, Rated: pump, Capacity: 10_000}},
		}})
		r.must(r.booking("battery", turn))
		r.acknowledge("battery")
		r.must(&shard.Freeze{Frozen: true})
		book := r.booking("battery", turn)
		plan := book.Parts[0].Booking.Grants[0].Plan
		book.Withdrawal, plan.Caps, plan.Discharge, plan.AdoptBy = true, c.caps, c.discharge, now+1
		result := r.try(book)
		if booked := slices.Contains(r.account("battery").Plans, plan); booked != c.allowed {
			t.Errorf("%s: booked: %v; %v %v", name, booked, result.Err, result.Refused)
		}
	}
}

func TestReservedPlanThatARestrictionOvertookIsNeverSent(t *testing.T) {
	r := newReplica(t)
	book, order := r.booking("a", turn), shard.Order{Event: 1, Revision: 1, Start: now + 10, End: turn}
	book.Promise = &shard.Promise{Order: order, Firm: 1000, Reserve: true}
	r.must(book)
	r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "t", Medical: true}}}})
	if r.must(&shard.Verdict{Stage: shard.Admitted, Order: order}); r.account("a").Newest() != nil {
		t.Error("the medical home has a plan")
	}
}
