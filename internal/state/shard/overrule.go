package shard

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// ErrOverruled refuses an update from before or after the last time that the cluster went back in its history, as this shard knows it.
var ErrOverruled = errors.New("the shard and the control group have yet to agree, after a forced gate")

// Overrule ends every way of going back in history: a restore, a salvage and a forced gate. The shard starts a
// new generation and doubts every device. Where it has what the control group has lost, the control group prevails.
// What the shard has lost comes afterwards, in updates.
//
//wire:kind 160
type Overrule struct {
	// Generation is the control group's.
	Generation uint32 `wire:"1"`
	// Torn means that the log's end may never have been committed, so another owner may have given its versions to other plans.
	Torn bool `wire:"2"`
	// Verdicts are the control group's, for each of the shard's events that it has.
	Verdicts []Verdict `wire:"3"`
	// Moved are homes that the control group has in other shards, and Unknown those that it does not have.
	Moved   []string `wire:"4"`
	Unknown []string `wire:"5"`
	// Forced means that the cause is a forced gate.
	Forced bool `wire:"360"`
	// Undated are the events whose verdicts take back the whole cut, since it is not yet known how much of it has passed.
	Undated []protocol.EventID `wire:"550"`
	// Promises says that sections' promises follow the verdicts too. Earlier releases left them as they were.
	Promises bool `wire:"551,since8"`
}

func (o *Overrule) apply(a *applier) error {
	if o.Generation == a.Overruled {
		return nil
	}
	a.Overruled, a.DoubtUndated = o.Generation, true
	a.Lease.Holder = Holder{} // it may know of commands that were lost
	if !o.Forced {
		a.UnbarredFrom = 0
	} else if a.UnbarredFrom == 0 {
		a.UnbarredFrom = max(a.LostPlansEnd, 1)
	}
	_ = (&Restore{Generation: max(o.Generation, a.Generation+1)}).apply(a) // it cannot fail
	for i := range a.Devices {
		if d := &a.Devices[i]; o.Torn && d.Standing != Gone {
			// Only a plan that the device has acknowledged was surely sent.
			d.setKnown(min(d.Known(), a.Transformers[d.Transformer].Ledger.Accounts[d.Account].Held))
		}
	}
	a.lowerVersions(Version(o.Generation) << 32)
	verdicts := o.Verdicts
	for _, e := range a.Events {
		if slices.Contains(o.Undated, e.Event) {
			e.UndatedEnd = max(e.UndatedEnd, e.End)
		}
		if len(verdicts) > 0 && verdicts[0].Order.Event == e.Event {
			was := *e
			if a.overruleEvent(e, &verdicts[0]); o.Promises && was.Stage == Admitted && verdicts[0].Stage == Admitted {
				a.overrulePromises(e, &was.Order)
			}
			verdicts = verdicts[1:]
		} else {
			a.overruleEvent(e, &Verdict{Order: e.Order, Stage: Refused})
		}
	}
	for _, id := range o.Moved {
		if home := a.FindHome(id); home != nil && home.Standing != Gone {
			a.letGo(home, new(HomeUpdate))
		}
	}
	for _, id := range o.Unknown {
		_ = (&Unenrol{Home: id}).apply(a) // it cannot fail
	}
	return nil
}

// doubtReturned follows the return of a home with no handover, from a move that was given up. The plans that it took along are not known here.
func (a *applier) doubtReturned(home *Home) {
	for _, slot := range home.Devices {
		if d := &a.Devices[slot]; d.Standing != Gone && a.LostPlansEnd > a.now {
			d.UnsureUntil = a.LostPlansEnd
			d.setKnown(0)
		}
	}
}

// lowerVersions lets the control group's updates count, though a history that was given up had a later generation by a wrong clock.
func (a *applier) lowerVersions(to Version) {
	a.SettingsVersion = min(a.SettingsVersion, to)
	for i := range a.Weather {
		a.Weather[i].Version = min(a.Weather[i].Version, to)
	}
	for _, t := range a.Transformers {
		t.Version = min(t.Version, to)
	}
	for i := range a.Homes {
		home := &a.Homes[i]
		home.Version, home.Actions.Last = min(home.Version, to), min(home.Actions.Last, to)
	}
}

// overruleEvent takes a verdict whatever revision the shard has, since the control group will give the lost ones out again.
// An event that was admitted only in the history that is given up is cancelled, for nobody could see or cancel it.
func (a *applier) overruleEvent(e *Event, v *Verdict) {
	if e.Stage != Admitted {
		_ = v.apply(a) // it cannot fail
		return
	}
	order, formerEnd := v.Order, e.End
	if v.Stage != Admitted {
		// The shard's last time has passed, whatever the command's is worth.
		order, e.UndatedEnd = e.Order, max(e.UndatedEnd, e.End)
		order.End, order.Undated, order.Lost = min(e.End, max(e.Start, min(a.now, a.Clock.Minute()))), false, true
	}
	if e.Order, a.live = order, nil; e.End < formerEnd {
		a.giveUp(e, formerEnd)
	}
	a.rebase(&e.Order)
}

// overrulePromises brings an event's promises into line with an order that has taken the place of another, which may be earlier or later.
func (a *applier) overrulePromises(e *Event, was *Order) {
	if e.UndatedEnd == 0 { // or some of what it has given up may prove to have passed
		e.trimCommitments()
	}
	lost := was.Target != nil && (e.Target == nil || e.Target.Revision < was.Target.Revision)
	for i := range e.Commitments {
		c := &e.Commitments[i]
		c.Revision = min(c.Revision, e.Revision)
		if lost { // what the target replaced is gone, so the promise goes on as it was just before
			rest := commitment.Span{From: was.Target.From, Until: c.Cut.Until}
			c.Promised = c.Promised.Within(commitment.Span{From: e.Start, Until: rest.From}).Plus(commitment.Flat(rest, c.Promised.At(rest.From-1)))
		}
	}
	a.retarget(e, was.Revision)
}

// DateDoubt follows an Overrule, at the first time that can be trusted. A restore may have been made long
// before the servers started, and its machine, or the servers just after a forced gate, may have had a wrong clock.
//
//wire:kind 161
type DateDoubt struct {
	// Suspended are the control group's verdicts on the events that a restore has suspended, with the minutes that had passed.
	Suspended []Verdict `wire:"550"`
}

func (d *DateDoubt) apply(a *applier) error {
	if !a.DoubtUndated {
		return nil
	}
	a.dateCuts(d.Suspended)
	a.DoubtUndated, a.LostPlansEnd = false, a.now+ledger.Reach
	for i := range a.Devices {
		if d := &a.Devices[i]; d.UnsureUntil != 0 {
			d.UnsureUntil = a.LostPlansEnd
		}
	}
	for at, t := range a.Transformers {
		a.changed(int32(at))
		for i := range t.Ledger.Accounts {
			if left := &t.Ledger.Accounts[i]; left.UnsureUntil != 0 {
				left.UnsureUntil = a.LostPlansEnd
			}
		}
	}
	return nil
}

// CutsUndated reports whether some cut may have lasted longer than the shard has it, so that nothing can be measured yet.
func (s *State) CutsUndated() bool {
	return s.DoubtUndated && slices.ContainsFunc(s.Events, func(e *Event) bool { return e.UndatedEnd != 0 })
}

// dateCuts gives each cut that an Overrule took back the minutes that have passed, in which homes followed their plans.
func (a *applier) dateCuts(suspended []Verdict) {
	for i := range suspended {
		v := &suspended[i]
		_ = v.apply(a) // it cannot fail
		if e := a.Event(v.Order.Event); e != nil {
			if e.Revision == v.Order.Revision {
				e.End = v.Order.End
			}
			a.dateCut(e)
		}
	}
	for _, e := range a.Events {
		if e.UndatedEnd != 0 { // the control group has lost it
			e.End = min(e.UndatedEnd, max(e.Start, a.now))
			a.dateCut(e)
		}
	}
}

// dateCut follows the dating of a cut that an Overrule took back.
func (a *applier) dateCut(e *Event) {
	e.UndatedEnd, a.live = 0, nil
	a.rebase(&e.Order)
	a.reviewGivenUp(e)
}
