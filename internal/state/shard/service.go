package shard

import (
	"math/bits"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// release records a plan that may now be sent. No plan leaves a server without passing here.
func (a *applier) release(slot grid.Slot, plan *protocol.Plan) {
	d := &a.Devices[slot]
	d.serve(plan.Version, plan.Events)
	a.mention(plan.Events, func(e *Event) {
		e.Planned.add(slot)
		e.PlansEnd = max(e.PlansEnd, plan.End())
	})
	a.record(d, record.Entry{Kind: record.Released, Events: plan.Events, Plan: plan})
	a.result.Devices = append(a.result.Devices, slot)
}

// SlotSet is a set of devices. The zero value is empty.
type SlotSet []uint64

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot grid.Slot) bool {
	return int(slot/64) < len(s) && s[slot/64]&(1<<(slot%64)) != 0
}

// Len returns the number of devices in the set.
func (s SlotSet) Len() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s *SlotSet) add(slot grid.Slot) {
	for int(slot/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/64] |= 1 << (slot % 64)
}

// EventsOf returns the events that one of a device's recent plans served.
func (s *State) EventsOf(slot grid.Slot, plan protocol.Version) []protocol.EventID {
	events, _ := s.Devices[slot].eventsOf(plan)
	return events
}
