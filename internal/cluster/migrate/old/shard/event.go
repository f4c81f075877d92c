package shard

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/protocol"
)

// Order is what an event asks of a shard.
type Order struct {
	Event protocol.EventID
	// Revision is 1 for the call, and rises with each change.
	Revision int32
	// A cancellation moves End to the present. At or before Start, no cut is left at all.
	Start, End protocol.Minute
	// Feeders is the scope, sorted. Empty means all.
	Feeders []string
	// Shed, if not empty, narrows the scope to that transformer and asks for all it can give.
	Shed       string
	AskPerHome protocol.Watts
	// CeilingPct bounds each feeder's recovery, against its no-event peak. Zero means 100.
	CeilingPct int32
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
	Order
	Stage Stage
	// Shares holds what each section last promised.
	Shares []Share
	// PlansEnd is when the last plan released for it ends.
	PlansEnd protocol.Minute
	// Settled lists the sections whose final figures are in the record.
	Settled []int32
	// These devices were given a plan for it, acknowledged one, and overrode one.
	Planned, Armed, Overrode SlotSet
	// FirstDay and LastDay bound its entries in the record.
	FirstDay, LastDay record.Day
}

// Share is what one section promised to an event.
type Share struct {
	Section int32
	// Firm is promised until End, under the given revision of the order.
	Revision int32
	End      protocol.Minute
	Firm     protocol.Watts
	// Earlier is what was promised, minute by minute, before the last extension. It stands in place of Firm.
	Earlier protocol.Schedule
	// Limits is kept only until the decision, so that a new owner can repeat the offer.
	Limits []Limit
}

// Limit says why a transformer offers less than it was asked for.
type Limit struct {
	Transformer int32
	Asked, Firm protocol.Watts
	Reason      string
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

func (s *SlotSet) add(slot grid.Slot) {
	for int(slot/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/64] |= 1 << (slot % 64)
}

// Code implements codec.Coder.
func (o *Order) Code(c *codec.Codec) {
	codec.Int(c, &o.Event)
	codec.Int(c, &o.Revision)
	codec.Int(c, &o.Start)
	codec.Int(c, &o.End)
	codec.Slice(c, &o.Feeders, codec.String)
	codec.String(c, &o.Shed)
	codec.Int(c, &o.AskPerHome)
	codec.Int(c, &o.CeilingPct)
}

// Code implements codec.Coder.
func (e *Event) Code(c *codec.Codec) {
	e.Order.Code(c)
	codec.Int(c, &e.Stage)
	codec.Structs(c, &e.Shares)
	codec.Int(c, &e.PlansEnd)
	codec.Slice(c, &e.Settled, codec.Int)
	codec.Slice(c, &e.Planned, codec.Int)
	codec.Slice(c, &e.Armed, codec.Int)
	codec.Slice(c, &e.Overrode, codec.Int)
	codec.Int(c, &e.FirstDay)
	codec.Int(c, &e.LastDay)
}

// Code implements codec.Coder.
func (s *Share) Code(c *codec.Codec) {
	codec.Int(c, &s.Section)
	codec.Int(c, &s.Revision)
	codec.Int(c, &s.End)
	codec.Int(c, &s.Firm)
	codec.Slice(c, &s.Earlier, func(c *codec.Codec, step *protocol.Step) {
		codec.Int(c, &step.From)
		codec.Int(c, &step.Watts)
	})
	codec.Slice(c, &s.Limits, func(c *codec.Codec, l *Limit) {
		codec.Int(c, &l.Transformer)
		codec.Int(c, &l.Asked)
		codec.Int(c, &l.Firm)
		codec.String(c, &l.Reason)
	})
}
