package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Commitment is what one section has promised to one event. It has a claim on the section's homes
// for all of commitment.Claim(Cut). Only the operator's shortening or cancelling takes any of it away.
type Commitment struct {
	Section int32 `wire:"1"`
	// Revision is that of the order which it answers, and Cut is as that revision has it.
	Revision int32           `wire:"2"`
	Cut      commitment.Span `wire:"3"`
	// Promised lies within Cut. It is empty where a section only measures homes that have moved in.
	Promised commitment.Profile `wire:"4"`
	// Capped means that the section must aim for no more than it promised, since the rest is promised to other events.
	Capped bool `wire:"5"`
	// Resources is what the promise rests on. If less is there later, that is why less can be given.
	Resources Resources `wire:"6"`
	// Limits is kept only until the decision, so that a new owner can repeat the offer.
	Limits []Limit `wire:"7"`
	// Whole means that the section promised all that the call asked of it, and so might give more.
	Whole bool `wire:"120"`
	// Away, unless zero, is how many homes were out of touch when the minutes from OpenFrom on were
	// answered for. The section answers for those again as the homes return.
	Away     int             `wire:"582"`
	OpenFrom protocol.Minute `wire:"583"`
	// Unneeded lists, in rising order, the devices in scope that it does not rest on. Their homes' limits are left to other events.
	Unneeded []grid.Slot `wire:"1200,since6"`
	// Drag is what the section takes from the others' promises in minutes for which it has made none, since its homes catch up from another cut.
	Drag commitment.Profile `wire:"1201,since6"`
	// FeederLimit is as State.FeederLimit gave it for the promise, or zero if that is not known.
	FeederLimit protocol.Watts `wire:"2700,since7"`
}

// Resources is what some transformers have to give a cut with.
type Resources struct {
	// Rated is the most by which the devices that may be held could change their draw, going by their nameplates.
	Rated commitment.Watts `wire:"1"`
	// Limit sums the transformers' limits.
	Limit commitment.Watts `wire:"2"`
}

// Limit says why a transformer offers less than it was asked for.
type Limit struct {
	Transformer int32          `wire:"1"`
	Asked       protocol.Watts `wire:"2"`
	Firm        protocol.Watts `wire:"3"`
	Reason      string         `wire:"4"`
}

// Capped reports whether a section must aim for no more than it has promised to an event. That lasts while it has promised anything to another.
func (s *State) Capped(e *Event, section int32) bool {
	c := e.Commitment(section)
	return c != nil && c.Capped && slices.ContainsFunc(s.Events, func(other *Event) bool {
		return other != e && commitment.Touch(other.Cut(), e.Cut()) && len(other.Promised(section)) > 0
	})
}

// Idle reports whether a section takes no part in an event, because others have all that it can give.
func (s *State) Idle(e *Event, section int32) bool {
	return s.Capped(e, section) && len(e.Commitment(section).Promised) == 0
}

// trimCommitments takes away at once what was promised for minutes that the event has given up.
// Another call may take them before the sections have answered, and an extension must then ask for them afresh.
func (e *Event) trimCommitments() {
	e.Copied = e.Copied.Within(e.Cut())
	for i := range e.Commitments {
		c := &e.Commitments[i]
		c.Cut.Until = min(c.Cut.Until, e.End)
		c.Promised, c.Drag = c.Promised.Within(c.Cut), c.Drag.Within(c.Cut)
	}
}

// Commitment returns a section's commitment, or nil if it has made none.
func (e *Event) Commitment(section int32) *Commitment {
	for i := range e.Commitments {
		if e.Commitments[i].Section == section {
			return &e.Commitments[i]
		}
	}
	return nil
}

// commitmentOf returns a section's commitment, adding an empty one if need be. It is valid until the next call.
func (e *Event) commitmentOf(section int32) *Commitment {
	if e.Commitment(section) == nil {
		e.Commitments = append(e.Commitments, Commitment{Section: section})
	}
	return e.Commitment(section)
}

// Promised returns what a section has promised to an event as it now stands.
func (e *Event) Promised(section int32) commitment.Profile {
	if c := e.Commitment(section); c != nil {
		return c.Promised.Within(e.Cut())
	}
	return nil
}

// Owed returns what a section must give of that. The rest is offered to no other call, since it may be needed again.
func (e *Event) Owed(section int32) commitment.Profile {
	promised := e.Promised(section)
	owed := promised
	for i := 1; i < len(e.Eased); i++ {
		step := e.Eased[i-1]
		owed = owed.Over(promised.Within(commitment.Span{From: step.From, Until: e.Eased[i].From}).Share(step.Watts, WholeStep))
	}
	return owed
}

// Resources returns what some transformers have now, of the homes that have opted out of no part of a span.
func (s *State) Resources(cut commitment.Span, transformers ...int32) (sum Resources) {
	for _, i := range transformers {
		t := s.Transformers[i]
		sum.Limit += commitment.Watts(t.Limit)
		for j := range t.Ledger.Accounts {
			account := &t.Ledger.Accounts[j]
			if !account.Departed {
				sum.Rated += s.ratedFor(cut, account.Slot)
			}
		}
	}
	return sum
}

// FeederLimit returns the lowest limit in a span on the whole load of a section's feeder, or of any feeders that it is one of. It is budget.Ample if there is none.
func (s *State) FeederLimit(section int32, span commitment.Span) protocol.Watts {
	lowest := budget.Ample
	for _, b := range s.Budgets {
		if !slices.ContainsFunc(b.Shares, func(share budget.Share) bool { return share.Feeder == s.Sections[section].Feeder }) {
			continue
		}
		for _, step := range b.Limit {
			if limit := b.Limit.At(max(step.From, span.From)); step.From < span.Until && limit != protocol.Free {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}

// ratedFor returns one device's part of Resources.Rated.
func (s *State) ratedFor(cut commitment.Span, slot grid.Slot) commitment.Watts {
	d := &s.Devices[slot]
	if home := &s.Homes[d.home]; d.Standing != Enrolled || home.Medical || home.OptOuts.Overlaps(cut.From, cut.Until) {
		return 0
	}
	if d.Kind.Supplies() {
		return commitment.Watts(2*d.Rated + d.Strips) // from charging to discharging
	}
	return commitment.Watts(d.Rated + d.Strips)
}

// carryCommitments keeps a transformer in its events as it leaves one section for another, as when its feeder is
// renamed. It takes its part of each promise along, or the new section would promise the same homes again.
// It must still be listed in the old section.
func (a *applier) carryCommitments(transformer, from, to int32) {
	for _, e := range a.Events {
		planned := func(account ledger.Account) bool { return !account.Departed && e.OnRoll(account.Slot) }
		if e.Unsettled(from) && !a.InScope(&e.Order, transformer) && slices.ContainsFunc(a.Transformers[transformer].Ledger.Accounts, planned) {
			e.host(to) // it has homes that moved out of the scope
		}
		if e.Stage == Refused || e.End+protocol.Horizon <= a.now && !e.Unsettled(from) || !a.InScope(&e.Order, transformer) {
			continue
		}
		if at, listed := slices.BinarySearch(e.Carried, transformer); !listed {
			e.Carried = slices.Insert(e.Carried, at, transformer)
		}
		if e.Commitment(from) == nil || !e.measuring(a.now) {
			if e.Unsettled(from) {
				e.host(to)
			}
			continue
		}
		sharers := 0
		for _, t := range a.Sections[from].Transformers {
			if a.InScope(&e.Order, t) {
				sharers++
			}
		}
		taker := e.commitmentOf(to)
		e.Commitment(from).give(taker, sharers, a.Resources(commitment.Held(e.Cut()), transformer))
	}
}

// give moves one of n equal parts of a promise to another section's commitment.
func (c *Commitment) give(to *Commitment, n int, with Resources) {
	part := c.Promised.Part(n)
	c.Promised, to.Promised = c.Promised.Over(part), to.Promised.Plus(part)
	c.Resources = Resources{c.Resources.Rated - with.Rated, c.Resources.Limit - with.Limit}
	to.Resources = Resources{to.Resources.Rated + with.Rated, to.Resources.Limit + with.Limit}
	if c.Away > to.Away {
		to.Away, to.OpenFrom = c.Away, c.OpenFrom
	}
	if to.Capped, to.Whole = to.Capped || c.Capped, to.Whole || c.Whole; c.Revision > to.Revision {
		to.Revision, to.Cut = c.Revision, c.Cut
	}
}
