package shard

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// MoveOut is the first half of moving a home to another shard. This shard gives
// it no more plans, and goes on charging for those it may hold until they end.
// The result carries a handover for MoveIn, and a repeat gives it again.
//
//wire:kind 3
type MoveOut struct {
	Home string `wire:"1"`
}

// MoveIn is the second half.
//
//wire:kind 4
type MoveIn struct {
	// Home is the home's row, with its new transformer.
	Home     grid.Home `wire:"1"`
	Handover []byte    `wire:"2"`
}

// Handover is all that a shard knows of a home's devices: above all their
// version counters, and every plan they may hold.
type Handover struct {
	_          wire.Stamp  `wire:"1"`
	travellers []traveller `wire:"2"`
}

type traveller struct {
	device  Device         `wire:"1"`
	account ledger.Account `wire:"2"`
}

func (m *MoveOut) apply(a *applier) error {
	home := a.FindHome(m.Home)
	if home == nil {
		return schema.Errorf(schema.NotFound, "home %q is not in this shard", m.Home)
	}
	if home.Standing != Gone {
		h := Handover{}
		for _, slot := range a.everyDeviceOf(home) {
			h.travellers = append(h.travellers, a.pack(slot))
		}
		home.Standing, home.Handover = Gone, wire.Append(nil, &h)
		a.changed(home.Behind())
	}
	a.result.Handover = home.Handover
	return nil
}

// everyDeviceOf lists the devices that a home has replaced, and then its present ones.
// All must travel, because each logs in at its home's shard, and may be enrolled there again.
func (s *State) everyDeviceOf(home *Home) (slots []grid.Slot) {
	position := s.homes[home.ID]
	for slot := range grid.Slot(len(s.Devices)) {
		if s.Devices[slot].home == position && !slices.Contains(home.Devices[:], slot) {
			slots = append(slots, slot)
		}
	}
	return slices.DeleteFunc(append(slots, home.Devices[:]...), func(slot grid.Slot) bool { return slot == NoDevice })
}

// pack takes a device out of the shard. One that is Gone already still has
// papers, without which a revoked password would work again on its return.
func (a *applier) pack(slot grid.Slot) traveller {
	t := traveller{device: a.Devices[slot]}
	if t.device.Standing != Gone {
		t.account = a.remove(slot)
	}
	return t
}

func (m *MoveIn) apply(a *applier) error {
	var h Handover
	if err := wire.Decode(m.Handover, &h); err != nil {
		return fmt.Errorf("handover of home %q: %w", m.Home.ID, err)
	}
	if err := a.checkReferences(&grid.Fleet{Homes: []grid.Home{m.Home}}); err != nil {
		return err
	}
	if home := a.FindHome(m.Home.ID); home != nil && home.Standing == Enrolled {
		return nil
	}
	a.putHome(m.Home)
	home := a.FindHome(m.Home.ID)
	for _, t := range h.travellers {
		slot := a.slotFor(t.device.ID)
		// Its positions were those of the other shard, and one that is Gone gets no account to put them right.
		t.device.home, t.device.Transformer, t.device.Account = a.homes[home.ID], home.Behind(), 0
		a.Devices[slot], home.Devices[placeOf(t.device.Kind)] = t.device, slot
		if t.device.Standing != Gone {
			a.open(slot, home.Behind(), t.account)
		}
		for _, plan := range t.account.Plans {
			a.adopt(slot, plan, plan.Version <= t.account.Held)
		}
	}
	return nil
}

// adopt counts a device that arrives with a plan as part of that plan's events.
func (a *applier) adopt(slot grid.Slot, plan *protocol.Plan, armed bool) {
	a.mention(plan.Events, func(e *Event) {
		e.Planned.add(slot)
		e.PlansEnd = max(e.PlansEnd, plan.End())
		if armed {
			e.Armed.add(slot)
		}
	})
}
