package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// naive is device a's permit worked out minute by minute, from a diary of what was ordered and booked.
type naive struct {
	*replica
	dice   *rand.Rand
	events []*naiveEvent
	// protected is the zero order if there is none.
	protected protection.Order
	medical   bool
	// counts says how often each outcome was met, over all seeds.
	counts map[string]int
}

type naiveEvent struct {
	shard.Order
	formerEnd protocol.Minute
	// covers means that the device is in its scope, and booked that it is on its roll or may hold a plan for it.
	// It stays booked if it has been rebooked since the event gave minutes up.
	covers, booked, rebooked bool
	// lastBefore is the device's last plan from before the event was last shortened, and borne says that it followed that into the minutes which were given up.
	lastBefore protocol.Version
	borne      bool
}

func (e *naiveEvent) stands() bool { return e.Start < e.End }

// purposes returns what the events and the order allow in a minute, each as its purpose and its id.
func (n *naive) purposes(m protocol.Minute) (allowed []string) {
	for _, e := range n.events {
		if !e.stands() || !e.covers {
			continue
		}
		givenUp := slices.ContainsFunc(n.events, func(other *naiveEvent) bool {
			return other.booked && max(other.Start, other.End) < min(other.formerEnd, e.Start) && m < other.formerEnd
		})
		switch {
		case m >= e.End+24*60 || m < e.Start-8*60 || m < e.Start-2*60 && givenUp:
		case m >= e.End:
			allowed = append(allowed, fmt.Sprint("recovery ", e.Event))
		case m >= e.Start:
			allowed = append(allowed, fmt.Sprint("cut ", e.Event))
		default:
			allowed = append(allowed, fmt.Sprint("preheating ", e.Event))
		}
	}
	for _, e := range n.events {
		if !e.stands() && e.borne && m < e.formerEnd+24*60 {
			allowed = append(allowed, fmt.Sprint("recovery ", e.Event))
		}
	}
	if o := n.protected; o.ID != 0 && o.From-30 <= m && m < o.Until {
		allowed = append(allowed, "protection 0")
	} else if o.ID != 0 && o.Until <= m && m < o.Until+24*60 {
		allowed = append(allowed, "recovery 0")
	}
	slices.Sort(allowed)
	return allowed
}

func (n *naive) upTo(most int) protocol.Minute { return protocol.Minute(n.dice.IntN(most + 1)) }

func (n *naive) call() {
	e := &naiveEvent{Order: shard.Order{Event: protocol.EventID(len(n.events) + 1), Revision: 1, Start: n.at + 5 + n.upTo(600)}, covers: n.dice.IntN(5) > 0}
	if e.End = e.Start + 20 + n.upTo(160); !e.covers {
		e.Transformers = []string{"u"}
	}
	n.events = append(n.events, e)
	n.must(&shard.Verdict{Stage: shard.Admitted, Order: e.Order})
}

func (n *naive) revise() {
	e := n.events[n.dice.IntN(len(n.events))]
	if !e.stands() || e.End <= n.at {
		return
	}
	was := e.End
	e.Revision, e.End = e.Revision+1, max(e.Start, n.at, e.End+[]protocol.Minute{30, -20, -600, -600}[n.dice.IntN(4)])
	if e.End < was {
		e.formerEnd, e.lastBefore, e.borne = max(e.formerEnd, was), n.account("a").Issued, false
	}
	n.must(&shard.Verdict{Stage: shard.Admitted, Order: e.Order})
}

func (n *naive) protect() {
	var orders []protection.Order
	if n.protected = (protection.Order{}); n.dice.IntN(2) == 0 {
		n.protected = protection.Order{ID: 1, From: n.at + n.upTo(300), Until: n.at + 301 + n.upTo(300)}
		orders = append(orders, n.protected)
	}
	n.must(&shard.Update{Version: n.SettingsVersion + 1, Settings: &shard.Settings{Protections: orders}})
}

func (n *naive) exclude() {
	n.medical = n.dice.IntN(3) == 0
	n.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "t", Medical: n.medical}}}})
}

func (n *naive) wait() { n.at += n.upTo(90) }

func (n *naive) answer() { n.acknowledge("a") }

// book is a planner that cannot be trusted. It holds the device at any time, for any event and any purpose.
func (n *naive) book() {
	e, account := n.events[n.dice.IntN(len(n.events))], n.account("a")
	from := max(n.at+4, []protocol.Minute{e.Start, e.Start, e.Start - n.upTo(600), n.at + n.upTo(800)}[n.dice.IntN(4)])
	until := max(from+10, []protocol.Minute{e.End, e.End, e.formerEnd, from + n.upTo(200)}[n.dice.IntN(4)])
	book := n.booking("a", until)
	const blocks = ledger.Reach / ledger.Block
	part, plan := &book.Parts[0], book.Parts[0].Booking.Grants[0].Plan
	part.Booking.Headroom.From, part.Booking.Headroom.Other, part.Booking.Headroom.Reserve = n.at, make([]protocol.Watts, blocks), make([]protocol.Watts, blocks)
	plan.Events, plan.CutEnd, plan.Caps = []protocol.EventID{e.Event}, min(until, max(e.End, e.formerEnd*n.upTo(1))), protocol.Schedule{{From: from}, {From: until, Watts: protocol.Free}}
	part.Purpose = []permit.Purpose{permit.Cut, permit.Cut, permit.Cut, permit.Protection, permit.Withdrawal}[n.dice.IntN(5)]
	book.Withdrawal, plan.AdoptBy = part.Purpose == permit.Withdrawal, min(account.AdoptBy(plan, n.at), n.at+3)
	before := slices.Clone(account.Plans)
	var unpermitted protocol.Minute
	for m := from; m < until; m++ {
		usable := func(purpose string) bool {
			return part.Purpose != permit.Protection || purpose[0] == 'r' || purpose == "protection 0"
		}
		added := !slices.ContainsFunc(before, func(old *protocol.Plan) bool { return old.Caps.At(m) != protocol.Free })
		if added && (n.medical || !slices.ContainsFunc(n.purposes(m), usable)) {
			unpermitted = m
		}
	}
	refusal := n.Check(nil, account, plan, part.Purpose, book.Withdrawal, n.at)
	// A plan for just the cut of an event that stands is always allowed.
	plain := e.stands() && e.covers && part.Purpose == permit.Cut && from == e.Start && until == e.End && plan.CutEnd == e.End && !n.medical
	if plain && refusal != nil {
		n.Fatalf("%+v is refused: %v", plan, refusal)
	}
	result := n.try(book)
	switch booked := result.Err == nil && len(result.Refused) == 0; {
	case booked && unpermitted != 0 && n.Level.Has(wire.Format7):
		n.Fatalf("%+v is booked for %v, though nothing allows a hold in minute %d", plan, part.Purpose, unpermitted)
	case booked:
		n.counts["booked"]++
		if !e.covers && n.Level.Has(wire.Format7) {
			n.Fatalf("%+v is booked for an event whose scope does not have the device", plan)
		}
		for _, other := range n.events {
			other.rebooked = (other.booked || other == e) && max(other.Start, other.End) < other.formerEnd
		}
	case unpermitted != 0:
		n.counts["refused"]++
	}
}

// compare holds the permit against the diary, and what is outstanding against the plans.
func (n *naive) compare() {
	account := n.account("a")
	for _, e := range n.events {
		names := func(plan *protocol.Plan) bool { return slices.Contains(plan.Events, e.Event) }
		e.booked = e.rebooked || n.Event(e.Event).Planned.Has(account.Slot) || slices.ContainsFunc(account.Plans, names)
		e.borne = e.booked && e.formerEnd != 0 && slices.ContainsFunc(n.Permit(account.Slot, n.at).GivenUp, func(g permit.GivenUp) bool { return g.Event == e.Event && g.Borne != permit.None })
		if follows := account.Held != 0 && account.Held <= e.lastBefore; e.booked && !e.stands() && follows && n.at >= e.Start+15 && !e.borne {
			n.Fatalf("the device has missed the cancel of event %d, and is left no recovery", e.Event)
		} else if e.borne && n.at < max(e.Start, e.End)+15 {
			n.Fatalf("the device has a recovery from minutes of event %d that have yet to come", e.Event)
		}
	}
	p := n.Permit(account.Slot, n.at)
	for m := n.at; m < n.at+2*protocol.Horizon; m += 1 + n.upTo(20) {
		var got []string
		for _, s := range p.Spans {
			if s.Has(m) {
				got = append(got, fmt.Sprint(s.Purpose, " ", s.Event))
			}
		}
		if slices.Sort(got); !slices.Equal(got, n.purposes(m)) {
			n.Fatalf("in %d minutes the permit has %v, and its twin %v", m-n.at, got, n.purposes(m))
		}
	}
	unmet, changed := n.Unmet(account.Slot, n.at), n.medical
	for _, e := range n.events {
		changed = changed || e.formerEnd != 0
		for _, plan := range account.Plans {
			m := max(e.Start, e.End, plan.Start(), n.at+shard.Notice)
			if plan.Events[0] != e.Event || plan.Version > e.lastBefore || plan.CutEnd <= e.End || m >= min(e.formerEnd, plan.End()) {
				continue
			}
			if n.counts["outstanding"]++; !slices.Contains(unmet.Events, e.Event) {
				n.Fatalf("%+v was made for minutes that event %d has given up, and %+v is unmet", plan, e.Event, unmet)
			}
		}
	}
	if !changed && unmet.Any() {
		n.Fatalf("nothing was changed, and %+v is unmet", unmet)
	}
}

func TestThePermitAgreesWithANaiveTwin(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := &naive{replica: newReplica(t), dice: rand.New(rand.NewPCG(seed, 72)), counts: counts}
			acts := []func(){n.call, n.revise, n.revise, n.book, n.book, n.book, n.book, n.answer, n.answer, n.wait, n.wait, n.protect, n.exclude}
			n.call()
			for n.at < now+12*60 && len(n.log) < 25 {
				acts[n.dice.IntN(len(acts))]()
				n.compare()
			}
		})
	}
	if min(counts["booked"], counts["refused"], counts["outstanding"]) < 50 {
		t.Errorf("too little was tried: %v", counts)
	}
}

func TestRaisingTheLevelChangesNoPermit(t *testing.T) {
	var underWay int
	for seed := range uint64(100) {
		n := &naive{replica: newReplicaAt(t, wire.Format6), dice: rand.New(rand.NewPCG(seed, 73)), counts: map[string]int{}}
		acts := []func(){n.call, n.revise, n.revise, n.book, n.book, n.book, n.answer, n.wait}
		for n.call(); n.at < now+12*60 && len(n.log) < 15; {
			acts[n.dice.IntN(len(acts))]()
		}
		slot := n.account("a").Slot
		before, unmet := n.Permit(slot, n.at), n.Unmet(slot, n.at)
		for i := range before.GivenUp {
			if g := &before.GivenUp[i]; g.MetFrom > n.account("a").Issued {
				g.MetFrom = 0 // either means that no plan so far has met it
			}
		}
		n.apply(&shard.Command{Level: wire.Format7, Epoch: term, At: n.at.Start(), Change: new(shard.Freeze)})
		if after := n.Permit(slot, n.at); !reflect.DeepEqual(before, after) || !reflect.DeepEqual(unmet, n.Unmet(slot, n.at)) || n.Devices[slot].Recalls() != nil {
			t.Fatalf("seed %d: the permit was\n%+v, and is\n%+v", seed, before, after)
		}
		underWay += len(unmet.Events)
	}
	if underWay < 10 {
		t.Errorf("only %d cancels were under way", underWay)
	}
}
