package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Rebooking is what a device's bookings have been for since an event gave up some of its cut. Only a booking writes one.
// Without it, all that the device may hold was made for the whole cut.
type Rebooking struct {
	Event protocol.EventID `wire:"1"`
	// CutEnd is where the cut ended at the last such booking. A shortening to before that outdates every plan again.
	CutEnd protocol.Minute `wire:"2"`
	// From is the first plan since then. A full ledger takes a cut away in waves, so that may still have some of it.
	From protocol.Version `wire:"3"`
	// The rest is as in permit.GivenUp. Borne is kept because the plan that shows it is forgotten once the next is acknowledged.
	MetFrom   protocol.Version `wire:"4"`
	Replanned bool             `wire:"5"`
	Borne     permit.Purpose   `wire:"6"`
}

// rebooking returns a device's for an event, or else the zero one.
func (d *Device) rebooking(event protocol.EventID) Rebooking {
	if i := slices.IndexFunc(d.Rebookings.Get(), func(r Rebooking) bool { return r.Event == event }); i >= 0 {
		return d.Rebookings.Get()[i]
	}
	return Rebooking{}
}

// givenUp returns the minutes that an event has taken from a device's cut, and whether there are any that still matter.
func (s *State) givenUp(e *Event, slot grid.Slot, booked bool, now protocol.Minute) (g permit.GivenUp, some bool) {
	d := &s.Devices[slot]
	g = permit.GivenUp{Span: e.givenUpMinutes(), Event: e.Event, Cancelled: !e.cuts()}
	r, recalled := s.recalled(&g, slot, now)
	if !stillCounts(g.Span, now) {
		return g, false
	}
	if !recalled {
		r = d.rebooking(e.Event)
	}
	if !booked && r.Event == 0 && !s.mayHaveLost(e, slot, now) {
		return g, false
	}
	if r.CutEnd > g.From {
		r, recalled = Rebooking{}, false
	}
	g.MetFrom, g.Replanned, g.Borne = r.MetFrom, r.Replanned, r.Borne
	if account := s.Account(slot); g.Borne == permit.None && !recalled && account.Held != 0 && (r.From == 0 || account.Held < r.From) {
		g.Borne = s.bears(&g, e, account, now)
	}
	g.Amended = slices.ContainsFunc(s.Events, func(other *Event) bool { return other.Replaces == e.Event && other.Stage == Admitted })
	return g, true
}

// bears returns what has been done to a home for minutes that were given up, if its device still follows a plan from before that.
func (s *State) bears(g *permit.GivenUp, e *Event, account *ledger.Account, now protocol.Minute) permit.Purpose {
	if from := s.WarmedFrom(account, e); g.Cancelled && from != 0 && from <= now {
		return permit.Preheat
	}
	if now >= g.From+ledger.Block {
		return permit.Cut
	}
	return permit.None
}

// giveUp follows a cancel or a shortening of an event whose cut used to end later. No plan changes yet.
func (a *applier) giveUp(e *Event, formerEnd protocol.Minute) {
	if !a.Level.Has(wire.Format7) {
		a.recall(e, formerEnd)
		return
	}
	e.FormerEnd = max(e.FormerEnd, formerEnd)
	a.reviewGivenUp(e)
}

// reviewGivenUp names to the owner the devices from whose cuts an event has taken minutes, or has taken fewer than it seemed to.
func (a *applier) reviewGivenUp(e *Event) {
	if !a.Level.Has(wire.Format7) {
		a.moveRecalls(e)
		return
	}
	for slot := range grid.Slot(len(a.Devices)) {
		if account := a.Account(slot); account != nil && e.FormerEnd != 0 && (e.Planned.Has(slot) || names(account, e.Event) || a.mayHaveLost(e, slot, a.now)) {
			a.result.Devices = append(a.result.Devices, slot)
		}
	}
}

// mayHaveLost reports whether a device may have a plan for an event that only a lost history knew of.
func (s *State) mayHaveLost(e *Event, slot grid.Slot, now protocol.Minute) bool {
	d := &s.Devices[slot]
	return d.UnsureUntil > now && s.InScope(&e.Order, d.Transformer)
}

// mayHaveGivenUp is false only if givenUp would find nothing for a device in any event. It costs far less than a permit.
func (s *State) mayHaveGivenUp(d *Device, now protocol.Minute) bool {
	return len(d.Recalls()) > 0 || slices.ContainsFunc(s.Events, func(e *Event) bool { return stillCounts(e.givenUpMinutes(), now) })
}

func (e *Event) givenUpMinutes() commitment.Span {
	return commitment.Span{From: max(e.Start, e.End), Until: e.FormerEnd}
}

// stillCounts reports whether minutes that were given up may yet bear on a plan.
func stillCounts(givenUp commitment.Span, now protocol.Minute) bool {
	return !givenUp.Empty() && now < givenUp.Until+protocol.Horizon
}

// rebook notes what a plan that has just been booked is for, if any of its device's cuts have been given up.
func (a *applier) rebook(account *ledger.Account, plan *protocol.Plan, purpose permit.Purpose, withdrawal bool) {
	if !a.Level.Has(wire.Format7) {
		a.answerRecalls(account, plan, withdrawal, purpose != permit.Withdrawal)
		return
	}
	if a.Account(account.Slot) == nil {
		return
	}
	var p permit.Permit
	d := &a.Devices[account.Slot]
	if a.mayHaveGivenUp(d, a.now) {
		p = a.permitIn(a.spanRoom(), nil, account.Slot, a.now)
	}
	var rebookings []Rebooking
	for i := range p.GivenUp {
		g := &p.GivenUp[i]
		r := Rebooking{Event: g.Event, CutEnd: g.From, From: plan.Version, MetFrom: g.MetFrom, Replanned: g.Replanned || purpose.Replans(), Borne: g.Borne}
		if old := d.rebooking(g.Event); old.From != 0 && old.CutEnd <= g.From {
			r.From = old.From
		}
		if r.MetFrom == 0 && p.Meets(g, account, plan, purpose, a.now) {
			r.MetFrom = plan.Version
		}
		rebookings = append(rebookings, r)
	}
	d.Rebookings.Set(orNil(rebookings))
}

// doubtRebookings follows a plan that a device has sent back after a restore. Nothing says what that was made for.
func (a *applier) doubtRebookings(account *ledger.Account, plan *protocol.Plan) {
	a.recallAgain(account, plan)
	d := &a.Devices[account.Slot]
	d.Rebookings.Set(slices.Clone(d.Rebookings.Get()))
	for i := range d.Rebookings.Get() {
		r := &d.Rebookings.Get()[i]
		if r.From <= plan.Version {
			r.From = 0
		}
		if r.MetFrom <= plan.Version {
			r.MetFrom = 0
		}
	}
}

// arriveGivenUp learns from a device that has moved in what an event has given up, of which this shard may have heard only the outcome.
func (a *applier) arriveGivenUp(slot grid.Slot, e *Event, part *Participation) {
	changed := e.End < part.Order.End && e.Revision > part.Order.Revision && a.Account(slot) != nil // while it was on its way
	switch {
	case !a.Level.Has(wire.Format7) && changed:
		a.recallFrom(slot, e, part.Order.End, a.sharePct(e, a.Transformers[a.Devices[slot].Transformer].Section, part.Order.End))
	case changed:
		e.FormerEnd = max(e.FormerEnd, part.FormerEnd, part.Order.End)
	default:
		e.FormerEnd = max(e.FormerEnd, part.FormerEnd)
	}
}
