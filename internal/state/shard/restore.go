package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Restore starts a generation, as part of an Overrule or to overtake one that devices have seen. Plans may have been
// lost to the ledger, but not to the devices, so each device is doubted until it
// has said what it holds, or until any such plan must have ended.
//
//wire:kind 9
type Restore struct {
	Generation uint32   `wire:"1"`
	_          struct{} `wire:"2"`
}

func (r *Restore) apply(a *applier) error {
	if r.Generation <= a.Generation {
		return nil
	}
	a.Generation, a.LostPlansEnd = r.Generation, a.now+ledger.Reach
	for i := range a.Devices {
		account, d := a.Account(grid.Slot(i)), &a.Devices[i]
		if account == nil {
			continue
		}
		if d.UnsureUntil == 0 {
			// A reserved plan may since have been released, so it is not among the known.
			d.setKnown(account.Issued)
			if account.Reserved {
				d.setKnown(d.Known() - 1)
			}
			account.Doubt()
		}
		account.Abort()
		d.UnsureUntil = a.now + ledger.Reach
		a.result.Devices = append(a.result.Devices, grid.Slot(i))
	}
	for _, e := range a.Events {
		if a.Level.Has(wire.Format7) && len(e.Settled) == 0 {
			e.Restored = slices.Clone(e.Planned)
		}
	}
	for _, t := range a.Transformers {
		t.Basis++
	}
	return nil
}

// knowsEventOf reports whether the event that has an id now is the one that a plan means by it. Lost events' ids are given out again.
func (s *State) knowsEventOf(plan *protocol.Plan, id protocol.EventID) bool {
	e := s.Event(id)
	return e != nil && (plan.Version == 0 || e.Generation <= plan.Version.Generation())
}

// EventsToKeep returns the events that a withdrawal of a plan may name. That is none if one of their ids now means another event.
func (s *State) EventsToKeep(plan *protocol.Plan) []protocol.EventID {
	if slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return s.Event(id) != nil && !s.knowsEventOf(plan, id) }) {
		return nil
	}
	return plan.Events
}

// doubtNewcomer doubts a device that has just been given an account, unless it has had a plan since the last restore.
// The lost cluster may have known it, and given it one.
func (a *applier) doubtNewcomer(slot grid.Slot) {
	d, account := &a.Devices[slot], a.Account(slot)
	if a.LostPlansEnd > a.now && d.UnsureUntil == 0 && account.Issued.Generation() < a.Generation && d.SureIn < a.Generation {
		d.UnsureUntil = a.LostPlansEnd
		d.setKnown(account.Issued)
	}
}

// reassure ends the doubt about a device. Its former transformers are left with the plans that it is now known to have.
func (a *applier) reassure(slot grid.Slot) {
	d := &a.Devices[slot]
	d.UnsureUntil, d.SureIn = 0, a.Generation
	d.setKnown(0)
	a.Account(slot).Sure = nil
	for _, t := range a.Homes[d.home].Transformers {
		accounts := a.Transformers[t].Ledger.Accounts
		for i := range accounts {
			if left := &accounts[i]; left.Departed && left.Slot == slot && left.UnsureUntil != 0 {
				a.inherit(t, left, a.Account(slot).Plans)
			}
		}
	}
}

// inherit charges a doubted account that a device has left for those of its plans that are from before the restore.
func (a *applier) inherit(transformer int32, left *ledger.Account, plans []*protocol.Plan) {
	left.UnsureUntil = 0
	for _, plan := range plans {
		if plan.Version > left.Issued && plan.Version.Generation() < a.Generation {
			left.Plans, left.Issued = append(slices.Clip(left.Plans), plan), plan.Version
		}
	}
	a.changed(transformer)
}

// UnsureUntil returns until when an account's device may hold a plan that a restore lost, and that was made for the account's transformer.
func (s *State) UnsureUntil(a *ledger.Account) protocol.Minute {
	if a.Departed {
		return a.UnsureUntil
	}
	return s.Devices[a.Slot].UnsureUntil
}

// strayed reports whether a device that was cleared of doubt holds a lost plan after all, which was still on its way to it.
func (s *State) strayed(slot grid.Slot, held protocol.Version) bool {
	account := s.Account(slot)
	if s.LostPlansEnd == 0 || held.Generation() >= s.Generation || held <= account.Held {
		return false
	}
	return held > account.Issued || account.Issued.Generation() == s.Generation && account.Plan(held) == nil
}

// doubtAgain puts a device that has strayed back in doubt. Once no lost plan can be in force, no report is believed to show one.
func (a *applier) doubtAgain(account *ledger.Account) {
	if a.LostPlansEnd <= a.now {
		a.LostPlansEnd = 0
		return
	}
	d := &a.Devices[account.Slot]
	d.UnsureUntil = a.LostPlansEnd
	d.setKnown(account.Held)
	account.Doubt()
	a.changed(d.Transformer)
}

// Cautious fills in a copy of a transformer's ledger, under a booking's forecast if that has one.
// A device that may hold a lost plan is charged its rated power throughout.
func (s *State) Cautious(l *ledger.Ledger, t *Transformer, forecast *ledger.Booking, now protocol.Minute) {
	l.Headroom, l.Begun, l.Accounts = t.Ledger.Headroom, t.Ledger.Begun, append(l.Accounts[:0], t.Ledger.Accounts...)
	if l.SuppliedUntil = t.Ledger.SuppliedUntil; forecast.Normal != nil {
		l.Headroom = forecast.Headroom
	}
	copy(l.Accounts, l.Drawing(forecast.Running, now).Accounts)
	for i := range l.Accounts {
		a := &l.Accounts[i]
		if i < len(forecast.Normal) {
			a.Owed, a.OwedAt, a.Normal = a.Owes(now), now, forecast.Normal[i]
		}
		if until := s.UnsureUntil(a); until > now {
			caps := protocol.Schedule{{From: now, Watts: a.Draws()}, {From: min(until, now+ledger.Reach), Watts: protocol.Free}}
			a.Plans, a.Reserved = []*protocol.Plan{{Version: a.Held, Caps: caps}}, false
		}
	}
}
