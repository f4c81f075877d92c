package shard

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/ledger"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// MoveOut is the first half of moving a home to another shard. This shard gives
// it no more plans, and goes on charging for those it may hold until they end.
// The result carries a handover for MoveIn, and a repeat gives it again.
type MoveOut struct{ Home string }

// MoveIn is the second half.
type MoveIn struct {
	// Home is the home's row, with its new transformer.
	Home     grid.Home
	Handover []byte
}

// Handover is all that a shard knows of a home's devices: above all their
// version counters, and every plan they may hold.
type Handover struct {
	Format     int
	Travellers []traveller
}

type traveller struct {
	Device  Device
	Account ledger.Account
}

func (m *MoveOut) apply(a *applier) error {
	home := a.FindHome(m.Home)
	if home == nil {
		return schema.Errorf(schema.NotFound, "home %q is not in this shard", m.Home)
	}
	if home.Standing != Gone {
		h := Handover{Format: a.Format}
		for _, slot := range a.everyDeviceOf(home) {
			h.Travellers = append(h.Travellers, a.pack(slot))
		}
		home.Standing, home.Handover = Gone, codec.Append(nil, &h)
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
	t := traveller{Device: a.Devices[slot]}
	if t.Device.Standing != Gone {
		t.Account = a.remove(slot)
	}
	return t
}

func (m *MoveIn) apply(a *applier) error {
	var h Handover
	if err := codec.Decode(m.Handover, &h); err != nil {
		return fmt.Errorf("handover of home %q: %w", m.Home.ID, err)
	}
	if err := a.checkReferences(&grid.Fleet{Homes: []grid.Home{m.Home}}); err != nil {
		return err
	}
	if home := a.FindHome(m.Home.ID); home != nil && home.Standing == Enrolled {
		return nil
	}
	a.upgrade(h.Format) // the other shard has found that every server can apply it
	a.putHome(m.Home)
	home := a.FindHome(m.Home.ID)
	for _, t := range h.Travellers {
		slot := a.slotFor(t.Device.ID)
		// Its positions were those of the other shard, and one that is Gone gets no account to put them right.
		t.Device.home, t.Device.Transformer, t.Device.Account = a.homes[home.ID], home.Behind(), 0
		a.Devices[slot], home.Devices[placeOf(t.Device.Kind)] = t.Device, slot
		if t.Device.Standing != Gone {
			a.open(slot, home.Behind(), t.Account)
		}
		if h.Format < formatNoteMarks && a.Format >= formatNoteMarks {
			a.assumeNoteMarksOf(slot)
		}
		for _, plan := range t.Account.Plans {
			a.adopt(slot, plan, plan.Version <= t.Account.Held)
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

func (h *Handover) Code(c *codec.Codec) {
	codec.Format(c, &h.Format, Format)
	codec.Slice(c, &h.Travellers, func(c *codec.Codec, t *traveller) {
		t.Device.Code(c)
		t.Account.Code(c)
	})
}

// Code implements codec.Coder.
func (m *MoveOut) Code(c *codec.Codec) { codec.String(c, &m.Home) }

// Code implements codec.Coder.
func (m *MoveIn) Code(c *codec.Codec) {
	m.Home.Code(c)
	codec.Bytes(c, &m.Handover)
}
