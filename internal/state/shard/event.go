package shard

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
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
	// Transformers, sorted, are in the scope too. With any, no Feeders means none.
	Transformers []string `wire:"980,needs5"`
	// Shed, if not empty, narrows the scope to that transformer and asks for all it can give.
	Shed       string         `wire:"6"`
	AskPerHome protocol.Watts `wire:"7"`
	// CeilingPct bounds each feeder's recovery, against its no-event peak. Zero means 100.
	CeilingPct int32 `wire:"8"`
	// MakeUp is asked on top, of each home where there is room, while the cut falls short elsewhere. It is not promised.
	MakeUp protocol.Watts `wire:"9"`
	// Raises counts the changes to AskPerHome, MakeUp and Eased.
	Raises int32 `wire:"10"`
	// OwnAsk is the operator's ask of each home, if AskPerHome was raised above it to make up for some sections.
	OwnAsk protocol.Watts `wire:"120"`
	// SparedPct is how much of what those sections lacked is not wanted of them any more, since others have promised it.
	SparedPct int32 `wire:"121"`
	// Generation is the one in which it was called. A plan of an earlier one that names its id served another event.
	Generation uint32 `wire:"160"`
	// Totalled means that the shards' offers have been added up, and Lacking is how much of the operator's ask they left.
	Totalled bool             `wire:"570"`
	Lacking  commitment.Watts `wire:"571"`
	// Undated means that End is by clocks for which no device has spoken, and may yet move later into minutes that have passed.
	Undated bool `wire:"630"`
	// Lost means that the control group has lost it, so that no minute of its cut may lie ahead. Only an Overrule sets it.
	Lost bool `wire:"631"`
	// Homes is the number in its scope, in all shards, when it was called. It is zero if that is not known.
	Homes int `wire:"910,since5"`

	// Shape, unless empty, is the ask by minute, in which WholeStep stands for AskPerHome.
	Shape commitment.Profile `wire:"950,needs5"`
	// Peers are the undecided peaks of its series that bear on it. Those that spend the same heat must be left their share.
	Peers []Order `wire:"951,needs5"`
	// Replaces is the event that is cancelled if this one is admitted.
	Replaces protocol.EventID `wire:"952,needs5"`
	// Continues is the event that a restore suspended, and of which this is the rest. The two count as one towards a programme's limits.
	Continues protocol.EventID `wire:"1200,since6"`
	// KeepsPct is how much it keeps of what it would give up for its peers.
	KeepsPct int32 `wire:"1201,since6"`
	// Denied says that a restore found its cut over, and that an operator then cancelled it. It counts only if some plan shows that it was made.
	Denied bool `wire:"1762,since6"`
	// Eased is the share of each section's promise that it need not give, by minute, in which WholeStep stands for all of it.
	Eased commitment.Profile `wire:"1860,since6"`
	// Shown is what sections must promise for the minutes of its latest extension, if an operator confirmed that on a figure.
	Shown []Shown `wire:"2700,since7"`
	// Target is nil unless an operator has moved its ask.
	Target *Target `wire:"3200,since7"`
	// Seed is that of its holdout, or zero if it has none.
	Seed uint64 `wire:"3300,since7"`
}

// Shown is what one section offered in the trial of an extension.
type Shown struct {
	// Transformer is the section's first, which names it in any shard.
	Transformer string `wire:"1"`
	// The rest is as in a Commitment, for the added minutes alone.
	Promised commitment.Profile `wire:"2"`
	Drag     commitment.Profile `wire:"3"`
	Capped   bool               `wire:"4"`
}

// WholeStep is the value of an order's Shape in its deepest step.
const WholeStep commitment.Watts = 1 << 20

// Shaped returns what is asked in each minute if so much is in the deepest step, or nil if the order has no shape.
func (o *Order) Shaped(deepest protocol.Watts) commitment.Profile {
	return o.Shape.Share(commitment.Watts(deepest), WholeStep).Within(o.Cut())
}

// Cut returns the minutes of the cut.
func (o *Order) Cut() commitment.Span { return commitment.Span{From: o.Start, Until: o.End} }

// Asked returns what the operator asked of each home.
func (o *Order) Asked() protocol.Watts { return cmp.Or(o.OwnAsk, o.AskPerHome) }

// Lists reports whether an order's scope names a feeder, or is the whole fleet.
func (o *Order) Lists(feeder string) bool {
	_, listed := slices.BinarySearch(o.Feeders, feeder)
	return o.Shed == "" && (listed || len(o.Feeders)+len(o.Transformers) == 0)
}

// Names reports whether an order's scope names a transformer itself.
func (o *Order) Names(transformer string) bool {
	_, named := slices.BinarySearch(o.Transformers, transformer)
	return named || o.Shed == transformer
}

// InScope reports whether a transformer is in an order's scope. One that was stays so, whatever its feeder is called later.
func (s *State) InScope(order *Order, transformer int32) bool {
	t := s.Transformers[transformer]
	if order.Lists(t.Feeder) || order.Names(t.ID) {
		return true
	}
	_, carried := slices.BinarySearch(s.carried(order), transformer)
	return carried
}

// Covers reports whether any of a section is in an order's scope.
func (s *State) Covers(order *Order, section int32) bool {
	if order.Shed != "" {
		t, ok := s.transformers[order.Shed]
		return ok && s.Transformers[t].Section == section
	}
	named := func(t int32) bool { return order.Names(s.Transformers[t].ID) }
	return order.Lists(s.Sections[section].Feeder) || len(order.Transformers) > 0 && slices.ContainsFunc(s.Sections[section].Transformers, named) ||
		slices.ContainsFunc(s.carried(order), func(t int32) bool { return s.Transformers[t].Section == section })
}

func (s *State) carried(order *Order) []int32 {
	if e := s.Event(order.Event); e != nil {
		return e.Carried
	}
	return nil
}

// Stage says how far an event's admission has come.
type Stage uint8

// The stages.
const (
	Reserving Stage = iota
	Admitted
	Refused
)

// Event is one event's part in this shard.
type Event struct {
	Order `wire:"1"`
	Stage Stage `wire:"2"`
	// Commitments holds what each section has promised.
	Commitments []Commitment `wire:"3"`
	// PlansEnd is when the last plan issued for it ends.
	PlansEnd protocol.Minute `wire:"4"`
	// Settled lists the sections whose final figures are in the record.
	Settled []int32 `wire:"5"`
	// These are its roll, which State.Line reads. Planned has the devices that are Booked.
	Planned   SlotSet `wire:"6"`
	Inherited SlotSet `wire:"720,since7"`
	Armed     SlotSet `wire:"7"`
	Overrode  SlotSet `wire:"8"`
	// Restored is what Planned was at the last restore. The promise was made on those devices, and says nothing of any that joined after the backup.
	Restored SlotSet `wire:"721,since7"`
	// FirstDay and LastDay bound its entries in the record.
	FirstDay record.Day `wire:"9"`
	LastDay  record.Day `wire:"10"`
	// Carried lists, in rising order, the transformers that have changed feeder while in its scope.
	Carried []int32 `wire:"11"`
	// Hosts lists the sections that measure it for homes that moved in, whether or not they have made a commitment.
	Hosts []int32 `wire:"200"`
	// Tally counts those who took part, and are no longer in the sets.
	Tally Tally `wire:"201"`
	// UndatedEnd, unless zero, is the End that an Overrule has taken back. It lasts until a DateDoubt says how much of the cut had passed.
	UndatedEnd protocol.Minute `wire:"550"`
	// HomesAtCall is how many of State.Homes there were when the shard heard of it.
	HomesAtCall int `wire:"570"`
	// Copied is what homes have brought here of promises that their old sections have kept. The sum of all shards' promises has it twice.
	Copied commitment.Profile `wire:"581"`
	// WarmedFrom, unless zero, is the earliest start of the plans that have been issued to preheat homes for it.
	WarmedFrom protocol.Minute `wire:"1590,since6"`
	// FormerEnd, unless zero, is the latest End that a cancel or a shortening has taken back.
	FormerEnd protocol.Minute `wire:"2100,since7"`
	// Draws has its sections' parts of its holdout. LeftOut lists their homes, and those that have come from other shards' parts. It is sorted, and never changed in place.
	Draws   []Draw   `wire:"3300,since7"`
	LeftOut []string `wire:"3301,since7"`
	// ActsFrom, unless zero, is the first minute in which a plan that has been issued can act for it.
	ActsFrom protocol.Minute `wire:"3302,since7"`
}

// Void reports whether its cut has been denied, and no plan shows that it was made.
func (e *Event) Void() bool { return e.Denied && e.PlansEnd <= e.Start }

// measuring reports whether a section can still begin to measure the event.
func (e *Event) measuring(now protocol.Minute) bool {
	return e.Start < e.End && now < e.End+commitment.Rebound && len(e.Settled) == 0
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
		if e.Stage == Reserving && e.Commitment(section) != nil {
			return e.Event
		}
	}
	return 0
}

// event returns the event of an order, adding it if it is new.
func (a *applier) event(order *Order) *Event {
	i, ok := a.searchEvents(order.Event)
	if !ok {
		a.Events = slices.Insert(a.Events, i, &Event{Order: *order, HomesAtCall: len(a.Homes)})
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
