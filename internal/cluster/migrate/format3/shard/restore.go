package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	"northmere.example/rebound/protocol"
)

// Restore follows a restore from backup. The plans issued since the backup are
// lost to the ledger, but not to the devices, so each device is doubted until it
// has said what it holds, or until any such plan must have ended.
type Restore struct {
	Generation uint32 `wire:"1"`
	// SuspendFrom, unless zero, takes back the cut of each event that starts then or later. The control
	// group's verdict will say the same, but an owner must not send their plans in the meantime.
	SuspendFrom protocol.Minute `wire:"2"`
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
			d.Known = account.Issued
			if account.Reserved {
				d.Known--
			}
		}
		account.Abort()
		d.UnsureUntil = a.now + ledger.Reach
		a.result.Devices = append(a.result.Devices, grid.Slot(i))
	}
	for _, t := range a.Transformers {
		t.Basis++
	}
	for _, e := range a.Events {
		if formerEnd := e.End; r.SuspendFrom != 0 && e.Stage == Admitted && e.Start >= r.SuspendFrom && e.cuts() {
			e.End, a.live = e.Start, nil
			a.recall(e, formerEnd)
		}
	}
	return nil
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
	d.UnsureUntil, d.Known = a.LostPlansEnd, account.Held
	a.changed(d.Transformer)
}

// fenceWindow is how long a device has to adopt the plan that a Fence gives it.
const fenceWindow protocol.Minute = 5

// Fence gives an empty plan of the new generation to devices that hold one that a restore lost. Once they
// acknowledge it, they can never act on the lost one. It also frees those that are Stranded. Only an owner makes a Fence.
type Fence struct {
	// Slots are charged for catching up, even if their plan no longer restrains them: it may have only just ended.
	Slots []grid.Slot `wire:"1"`
}

func (f *Fence) apply(a *applier) error {
	for _, slot := range f.Slots {
		account := a.Account(slot)
		if account == nil || a.Devices[slot].UnsureUntil == 0 && !a.Stranded(slot, a.now) || account.Reserved {
			continue
		}
		a.lift(slot, nil, max(a.now+fenceWindow, a.Devices[slot].ReleasedUntil))
	}
	return nil
}

// Stranded reports whether a device must not be held at all, on a transformer where lost plans may take up the whole ledger.
func (s *State) Stranded(slot grid.Slot, now protocol.Minute) bool {
	excess, found := s.MayExceed(slot, now)
	return found && excess.Excluded && s.Unsure(s.Transformers[s.Devices[slot].Transformer], now)
}

// lostDebt returns what a device is taken to have to catch up, after a cut of which the ledger knows nothing.
func lostDebt(account *ledger.Account) ledger.WattMinutes {
	const minutes = 60
	return ledger.WattMinutes(account.Nameplate.Rated) * minutes
}

// Recovers reports whether a plan that a device has sent back is one that a restore lost, and that the ledger can charge.
func (s *State) Recovers(slot grid.Slot, held protocol.Version, plan *protocol.Plan, now protocol.Minute) bool {
	d := &s.Devices[slot]
	return plan != nil && d.UnsureUntil != 0 && plan.Version == held && held > d.Known && held.Generation() < s.Generation &&
		max(plan.End(), plan.AdoptBy, plan.Restart) <= now+ledger.Reach && plan.RestartLoad() <= d.Rated+d.Strips
}

// recoverPlan enters a plan that a device has sent back. It is a fact, not a grant: it is charged, and at risk if it does not fit.
func (a *applier) recoverPlan(account *ledger.Account, s *Statement) {
	d, plan := &a.Devices[s.Slot], s.Plan
	owed := account.Owes(a.now)
	if plan.Start() <= a.now && plan.End() > a.now {
		owed = max(owed, lostDebt(account))
	}
	later := slices.DeleteFunc(slices.Clone(account.Plans), func(p *protocol.Plan) bool { return p.Version <= plan.Version })
	account.Plans, account.Owed, account.OwedAt = append([]*protocol.Plan{plan}, later...), owed, a.now
	account.Held, account.Issued = plan.Version, max(account.Issued, plan.Version)
	if s.Declined.Generation() < a.Generation {
		account.Issued = max(account.Issued, s.Declined)
	}
	d.UnsureUntil, d.Known = 0, 0
	if len(later) == 0 {
		// The numbers of lost events will be given out again, so the plan is credited only to those that the backup knows.
		events := slices.DeleteFunc(slices.Clone(plan.Events), func(id protocol.EventID) bool { return a.Event(id) == nil })
		d.serve(plan.Version, events)
		a.mention(events, func(e *Event) {
			e.Planned.add(s.Slot)
			e.Armed.add(s.Slot)
			e.PlansEnd = max(e.PlansEnd, plan.End())
		})
		a.record(d, record.Entry{Kind: record.Issued, Events: events, Plan: plan})
		a.record(d, record.Entry{Kind: record.Acknowledged, Events: events, Version: plan.Version})
	}
	if d.Recall.Until > a.now {
		d.Recall.Through = max(d.Recall.Through, plan.Version)
	}
	a.changed(d.Transformer)
}

// Cautious fills in a copy of a transformer's ledger, under a booking's forecast if that has one.
// A device that may hold a lost plan is charged its rated power throughout.
func (s *State) Cautious(l *ledger.Ledger, t *Transformer, forecast *ledger.Booking, now protocol.Minute) {
	l.Headroom, l.Accounts = t.Ledger.Headroom, append(l.Accounts[:0], t.Ledger.Accounts...)
	if forecast.Normal != nil {
		l.Headroom = forecast.Headroom
	}
	for i := range l.Accounts {
		a := &l.Accounts[i]
		if i < len(forecast.Normal) {
			a.Owed, a.OwedAt, a.Normal = a.Owes(now), now, forecast.Normal[i]
		}
		if d := &s.Devices[a.Slot]; !a.Departed && d.UnsureUntil > now {
			caps := protocol.Schedule{{From: now, Watts: d.Rated}, {From: min(d.UnsureUntil, now+ledger.Reach), Watts: protocol.Free}}
			a.Plans, a.Reserved = []*protocol.Plan{{Version: a.Held, Caps: caps}}, false
		}
	}
}
