package shard

import (
	"cmp"
	"math/bits"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Order is what an event asks of a shard.
type Order struct {
	Event protocol.EventID `wire:"1"`
	// Revision is 1 for the call, and rises with each change.
	Revision int32 `wire:"2"`
	// A cancellation moves End to the present. At or before Start, no cut is left at all.
	Start protocol.Minute `wire:"3"`
	End   protocol.Minute `wire:"4"`
	// Feeders is the scope, sorted. Empty means all.
	Feeders []string `wire:"5"`
	// Shed, if not empty, narrows the scope to that transformer and asks for all it can give.
	Shed       string         `wire:"6"`
	AskPerHome protocol.Watts `wire:"7"`
	// CeilingPct bounds each feeder's recovery, against its no-event peak. Zero means 100.
	CeilingPct int32 `wire:"8"`
}

// Covers reports whether any of a section is in an order's scope.
func (s *State) Covers(order *Order, section int32) bool {
	if order.Shed != "" {
		t, ok := s.transformers[order.Shed]
		return ok && s.Transformers[t].Section == section
	}
	_, listed := slices.BinarySearch(order.Feeders, s.Sections[section].Feeder)
	return listed || len(order.Feeders) == 0
}

// Stage says how far an event's admission has come.
type Stage uint8

// The stages.
const (
	Reserving Stage = iota
	Released
	Aborted
)

// Event is one event's part in this shard.
type Event struct {
	Order `wire:"1"`
	Stage Stage `wire:"2"`
	// Shares holds what each section last promised.
	Shares []Share `wire:"3"`
	// PlansEnd is when the last plan released for it ends.
	PlansEnd protocol.Minute `wire:"4"`
	// Settled lists the sections whose final figures are in the record.
	Settled []int32 `wire:"5"`
	// These devices were given a plan for it, acknowledged one, and overrode one.
	Planned  SlotSet `wire:"6"`
	Armed    SlotSet `wire:"7"`
	Overrode SlotSet `wire:"8"`
	// FirstDay and LastDay bound its entries in the record.
	FirstDay record.Day `wire:"9"`
	LastDay  record.Day `wire:"10"`
}

// Share is what one section promised to an event.
type Share struct {
	Section int32 `wire:"1"`
	// Firm is promised until End, under the given revision of the order.
	Revision int32           `wire:"2"`
	End      protocol.Minute `wire:"3"`
	Firm     protocol.Watts  `wire:"4"`
	// Earlier is what was promised, minute by minute, before the last extension. It stands in place of Firm.
	Earlier protocol.Schedule `wire:"5,columns,delta"`
	// Limits is kept only until the decision, so that a new owner can repeat the offer.
	Limits []Limit `wire:"6"`
}

// Revised returns the share under a revision of its order, with nothing yet promised for any minutes that adds.
func (s *Share) Revised(order *Order) Share {
	revised := Share{Section: s.Section, Revision: order.Revision, End: order.End, Firm: s.Firm}
	kept := min(s.End, order.End)
	for _, step := range slices.Clone(s.Earlier).Then(max(s.Earlier.End(), order.Start), s.Firm) {
		if step.From < kept {
			revised.Earlier = append(revised.Earlier, step)
		}
	}
	revised.Earlier = revised.Earlier.Then(kept, protocol.Free)
	if order.End > s.End {
		revised.Firm = 0
	} else if n := len(revised.Earlier); n > 0 {
		revised.Firm = revised.Earlier[n-2].Watts
	}
	return revised
}

// Limit says why a transformer offers less than it was asked for.
type Limit struct {
	Transformer int32          `wire:"1"`
	Asked       protocol.Watts `wire:"2"`
	Firm        protocol.Watts `wire:"3"`
	Reason      string         `wire:"4"`
}

// Share returns a section's share, or nil if it has promised nothing.
func (e *Event) Share(section int32) *Share {
	for i := range e.Shares {
		if e.Shares[i].Section == section {
			return &e.Shares[i]
		}
	}
	return nil
}

// Event returns an event, or nil if the shard has not heard of it.
func (s *State) Event(id protocol.EventID) *Event {
	if i, ok := s.searchEvents(id); ok {
		return s.Events[i]
	}
	return nil
}

func (s *State) searchEvents(id protocol.EventID) (int, bool) {
	return slices.BinarySearchFunc(s.Events, id, func(e *Event, id protocol.EventID) int { return cmp.Compare(e.Event, id) })
}

// ReservedFor returns the undecided event that holds a reservation on a section, or zero.
func (s *State) ReservedFor(section int32) protocol.EventID {
	for _, e := range s.Events {
		if e.Stage == Reserving && e.Share(section) != nil {
			return e.Event
		}
	}
	return 0
}

// event returns the event of an order, adding it if it is new.
func (a *applier) event(order *Order) *Event {
	i, ok := a.searchEvents(order.Event)
	if !ok {
		a.Events = slices.Insert(a.Events, i, &Event{Order: *order})
		widen(&a.FirstDay, &a.LastDay, a.at)
		widen(&a.Events[i].FirstDay, &a.Events[i].LastDay, a.at)
	}
	return a.Events[i]
}

// mention notes that the record gains an entry for each of the events, and calls mark, if not nil, for each.
func (a *applier) mention(events []protocol.EventID, mark func(*Event)) {
	for _, id := range events {
		if e := a.Event(id); e != nil {
			e.LastDay = max(e.LastDay, record.DayOf(a.at))
			if mark != nil {
				mark(e)
			}
		}
	}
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
