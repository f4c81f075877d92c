package shard

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/protocol"
)

// This file says what each device may be held for. The owner withdraws the rest, and every replica refuses to add to it.

// Notice is the time that a new plan is given to reach its device. What an old plan does within it is past changing.
const Notice protocol.Minute = 3

// Excess is the part of a plan that nothing justifies any more.
type Excess struct {
	// Until is ledger.Never unless a later cut stands.
	From, Until protocol.Minute
	// Excluded means that the home must not be held at all. Otherwise Event was cancelled or shortened.
	Excluded bool
	Event    protocol.EventID
}

// Recall says that a device's plans, up to a version, were made for minutes that an event has since given up.
// A plan that also serves a later cut shows that in no other way.
type Recall struct {
	Event   protocol.EventID `wire:"1"`
	Through protocol.Version `wire:"2"`
	From    protocol.Minute  `wire:"3"`
	Until   protocol.Minute  `wire:"4"`
}

// recall marks the plans of an event whose cut used to end later.
func (a *applier) recall(e *Event, formerEnd protocol.Minute) {
	for slot := range grid.Slot(len(a.Devices)) {
		d, account := &a.Devices[slot], a.Account(slot)
		if account == nil || !e.Planned.Has(slot) && (d.UnsureUntil <= a.now || !a.InScope(&e.Order, d.Transformer)) {
			continue
		}
		recall := Recall{Event: e.Event, Through: account.Issued, From: e.End, Until: formerEnd}
		if d.Recall.Until > a.now {
			recall.From, recall.Until = min(recall.From, d.Recall.From), max(recall.Until, d.Recall.Until)
		}
		d.Recall = recall
		a.result.Devices = append(a.result.Devices, slot)
	}
}

// Excluded reports whether a device must be left out of a plan that serves the given events, and applies between two minutes.
func (s *State) Excluded(slot grid.Slot, events []protocol.EventID, from, until protocol.Minute) bool {
	d := &s.Devices[slot]
	home := &s.Homes[d.home]
	if d.Standing != Enrolled || home.Medical || d.ReleasedUntil > from {
		return true
	}
	return len(home.OptOuts) > 0 && (home.OptOuts.Overlaps(from, until) || slices.ContainsFunc(events, func(id protocol.EventID) bool {
		e := s.Event(id)
		return e != nil && e.cuts() && e.End > from && home.OptOuts.Overlaps(e.Start, e.End)
	}))
}

// cuts reports whether an event has a cut, past or to come.
func (e *Event) cuts() bool { return e.Stage != Refused && e.Start < e.End }

// Excess returns the part of a plan, from Notice ahead, for which its device may not be held.
func (s *State) Excess(slot grid.Slot, plan *protocol.Plan, now protocol.Minute) (excess Excess, found bool) {
	d, soon := &s.Devices[slot], now+Notice
	switch {
	case plan.End() <= soon:
		return Excess{}, false
	case s.Excluded(slot, plan.Events, max(soon, plan.Start()), plan.End()):
		return Excess{Until: ledger.Never, Excluded: true}, d.withholds(plan, soon, ledger.Never)
	}
	if excess, until := s.pastItsCuts(d, plan, soon); d.withholds(plan, max(soon, excess.From), until) {
		return excess, true
	}
	if plan.Version == 0 || plan.Version > d.Recall.Through {
		return Excess{}, false
	}
	return s.recalled(d, plan, soon)
}

// pastItsCuts returns the part of a plan after its last cut that stands, and until when a hold in that part is unjustified.
// An event that the shard does not know was lost to a restore. Nobody has changed it, so its plans run their course.
func (s *State) pastItsCuts(d *Device, plan *protocol.Plan, soon protocol.Minute) (excess Excess, until protocol.Minute) {
	excess.Until = ledger.Never
	for _, id := range plan.Events {
		e := s.Event(id)
		if e == nil {
			return excess, 0
		}
		if e.cuts() {
			excess.From = max(excess.From, e.End)
		}
		excess.Event = id
	}
	if d.Recall.Until > soon {
		excess.Event = d.Recall.Event
	}
	switch {
	case len(plan.Events) == 0:
		return excess, 0
	case excess.From == 0:
		return excess, ledger.Never
	case plan.CutEnd <= max(excess.From, soon):
		return excess, 0
	}
	for _, e := range s.Events { // a plan has room to name only so many
		if e.cuts() && e.End == plan.CutEnd && len(plan.Events) == protocol.MaxEvents && s.InScope(&e.Order, d.Transformer) {
			return excess, 0
		}
	}
	return excess, plan.CutEnd
}

// recalled returns the part of a plan that lies in its device's recall, and in no cut that stands.
func (s *State) recalled(d *Device, plan *protocol.Plan, soon protocol.Minute) (Excess, bool) {
	if d.Recall.Until <= soon {
		return Excess{}, false
	}
	excess := Excess{From: max(d.Recall.From, soon), Until: ledger.Never, Event: d.Recall.Event}
	var cuts []*Event
	for _, id := range plan.Events {
		if e := s.Event(id); e != nil && e.cuts() {
			cuts = append(cuts, e)
		}
	}
	slices.SortFunc(cuts, func(a, b *Event) int { return int(a.Start - b.Start) })
	for _, e := range cuts {
		if e.Start > excess.From {
			excess.Until = e.Start
			break
		}
		excess.From = max(excess.From, e.End)
	}
	return excess, d.withholds(plan, excess.From, min(excess.Until, d.Recall.Until))
}

// MayExceed reports whether any plan that a device may hold has an excess, counting one that a restore has lost.
func (s *State) MayExceed(slot grid.Slot, now protocol.Minute) (Excess, bool) {
	d, account := &s.Devices[slot], s.Account(slot)
	if account == nil {
		return Excess{}, false
	}
	for _, plan := range account.Plans {
		if excess, found := s.Excess(slot, plan, now); found && account.Plan(plan.Version) != nil {
			return excess, true
		}
	}
	switch {
	case d.UnsureUntil <= now:
		return Excess{}, false
	case s.Excluded(slot, nil, now, now+protocol.Horizon):
		return Excess{Until: ledger.Never, Excluded: true}, true
	}
	return Excess{From: d.Recall.From, Until: ledger.Never, Event: d.Recall.Event}, d.Recall.Until > now
}

// Forbids says why a device must not be given a plan, whatever room there is.
// A withdrawal, and any plan that has an excess, must start no new cut. For an excluded home, or in a freeze, it must end no later too.
func (s *State) Forbids(account *ledger.Account, plan *protocol.Plan, withdrawal bool, now protocol.Minute) error {
	d := &s.Devices[account.Slot]
	excess, exceeds := s.Excess(account.Slot, plan, now)
	excluded := excess.Excluded || d.Standing != Enrolled || s.Homes[d.home].Medical
	if !withdrawal && !exceeds && !excluded {
		return nil
	}
	held := *account
	held.Abort()
	var cutEnd protocol.Minute
	for _, old := range held.Plans {
		cutEnd = max(cutEnd, old.CutEnd)
	}
	until := plan.End()
	if until > max(held.End(), now) {
		if !withdrawal || excluded || exceeds || s.Frozen {
			return errors.New("plan would hold a home for longer than it is held already, which a restriction or a freeze forbids")
		}
		until = now // its neighbour's catching up has put it off, and it only makes the same recovery longer
	}
	if plan.CutEnd > cutEnd || !d.keepsWithin(plan, held.Plans, excluded, now, until) {
		return errors.New("plan would start a new cut, which a restriction or a freeze forbids")
	}
	return nil
}

// keepsWithin reports whether a plan withholds heat or spends charge only in minutes in which some older one does.
// Unless strictly, it may also take away their turns.
func (d *Device) keepsWithin(plan *protocol.Plan, older []*protocol.Plan, strictly bool, from, until protocol.Minute) bool {
	for m := from; m < until; {
		capped, spends, next := false, false, nextStep(plan, m)
		for _, old := range older {
			limit := old.Caps.At(m)
			capped = capped || d.restrains(limit) || !strictly && limit != protocol.Free
			spends, next = spends || old.Discharge.At(m) > 0, min(next, nextStep(old, m))
		}
		if d.restrains(plan.Caps.At(m)) && !capped || plan.Discharge.At(m) > 0 && !spends {
			return false
		}
		m = next
	}
	return true
}

// withholds reports whether a plan keeps heat or charge from a device, or spends its charge, between two minutes.
func (d *Device) withholds(plan *protocol.Plan, from, until protocol.Minute) bool {
	for m := from; m < until; m = nextStep(plan, m) {
		if d.restrains(plan.Caps.At(m)) || plan.Discharge.At(m) > 0 {
			return true
		}
	}
	return false
}

// restrains reports whether a cap is less than a turn. A battery charges at any rate.
func (d *Device) restrains(limit protocol.Watts) bool {
	return limit == 0 || d.Kind != grid.Battery && limit != protocol.Free && limit < d.Rated
}

// nextStep returns the first minute after m in which either of a plan's schedules changes, or ledger.Never.
func nextStep(plan *protocol.Plan, m protocol.Minute) protocol.Minute {
	next := ledger.Never
	for _, s := range [...]protocol.Schedule{plan.Caps, plan.Discharge} {
		if i := s.Index(m) + 1; i < len(s) {
			next = min(next, s[i].From)
		}
	}
	return next
}

// issueReserved lets a reserved plan be served, unless a restriction has overtaken it.
func (a *applier) issueReserved(account *ledger.Account) {
	if !account.Reserved {
		return
	}
	if _, exceeds := a.Excess(account.Slot, account.Plans[len(account.Plans)-1], a.now); exceeds {
		account.Abort()
		return
	}
	a.issue(account.Slot, account.Issue())
}
