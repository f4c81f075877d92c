package shard

import (
	"bytes"
	"math"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// fenceWindow is how long a device has to adopt the plan that a Fence gives it.
const fenceWindow protocol.Minute = 5

// RemovalWindow is that of a thermostat with a timed hold, whose bridge needs the time for a write as well.
const RemovalWindow = fenceWindow + protocol.WriteTime

// Fence gives an empty plan of the new generation to devices that hold one that a restore lost. Once they
// acknowledge it, they can never act on the lost one. It also frees those that are Stranded. Only an owner makes a Fence.
//
//wire:kind 15
type Fence struct {
	// Slots are charged for catching up, even if their plan no longer restrains them: it may have only just ended.
	Slots []grid.Slot `wire:"1"`
	// Ahead has those that have seen a later generation than the shard's. They would ignore its versions, so theirs go on from there.
	Ahead []Seen `wire:"160"`
	// Removals has one for each of Slots that may have a timed hold. Such a one is also freed if it is HeldBesideOverride, as if it needed heat.
	Removals []Removal `wire:"890,since8"`
}

// Seen is the highest version that a device has named.
type Seen struct {
	Slot    grid.Slot        `wire:"1"`
	Version protocol.Version `wire:"2"`
}

func (f *Fence) apply(a *applier) error {
	for _, seen := range f.Ahead {
		if account := a.Account(seen.Slot); account != nil && a.Devices[seen.Slot].UnsureUntil != 0 && seen.Version.Generation() <= HighestGeneration {
			account.Issued = max(account.Issued, seen.Version)
		}
	}
	for _, slot := range f.Slots {
		account := a.Account(slot)
		beside := account != nil && findRemoval(f.Removals, slot) >= 0 && a.HeldBesideOverride(slot, a.now)
		if account == nil || a.Devices[slot].UnsureUntil == 0 && !beside && !a.Stranded(slot, a.now) {
			continue
		}
		if account.Abort(); a.Devices[slot].UnsureUntil != 0 {
			a.noteLost(slot, nil)
		}
		adoptBy := max(a.now+fenceWindow, a.Devices[slot].ReleasedUntil)
		if beside || a.HeldThoughExempt(slot, a.now) {
			adoptBy = max(adoptBy, a.now+RemovalWindow)
		}
		if t, needsHeat := a.Transformers[a.Devices[slot].Transformer], a.NeedsHeat(slot, a.now); beside || needsHeat {
			if adoptBy = max(adoptBy, a.heldUntil(slot)); needsHeat {
				t.UnbookedUntil = max(t.UnbookedUntil, adoptBy)
			} else {
				t.StrayedUntil = max(t.StrayedUntil, adoptBy)
			}
			a.changed(a.Devices[slot].Transformer)
		}
		var events []protocol.EventID
		if newest := account.Newest(); newest != nil && a.Devices[slot].UnsureUntil == 0 {
			events = newest.Events
		}
		a.lift(slot, events, adoptBy)
		chargeRemoval(f.Removals, account, a.now)
	}
	return nil
}

// SentBack is the events that a lost plan was made for, and when its last cut ended. It is empty if the device sent back only a version.
type SentBack struct {
	Events []protocol.EventID `wire:"1"`
	CutEnd protocol.Minute    `wire:"2"`
}

// noteLost keeps, for settlement, that a device had plans which the restore lost. The last of them is nil if it did not come back.
func (a *applier) noteLost(slot grid.Slot, last *protocol.Plan) {
	d := &a.Devices[slot]
	if a.Level.Has(wire.Format6) {
		d.Traces.Change(func(t *Traces) { t.LostUntil = a.now })
	}
	if a.Level.Has(wire.Format7) {
		d.Traces.Change(func(t *Traces) { t.SentBack = a.SentBackOf(last) })
	}
}

// SentBackOf reads a plan, which may be nil, that may be from before a restore.
func (s *State) SentBackOf(plan *protocol.Plan) SentBack {
	if plan == nil || max(plan.End(), plan.CutEnd) == 0 {
		return SentBack{}
	}
	return SentBack{without(plan.Events, func(id protocol.EventID) bool { return !s.knowsEventOf(plan, id) }), plan.CutEnd}
}

// Stranded reports whether a device may be held, and cannot wait for a booking: it needs heat, or it is excluded
// and has a timed hold, or is on a transformer where lost plans may take up the whole ledger.
func (s *State) Stranded(slot grid.Slot, now protocol.Minute) bool {
	if excluded, _ := s.unmetToReplicas(slot, now); !excluded {
		return s.anyPlan(slot, func(plan *protocol.Plan) bool { return s.passesFloor(slot, plan, now) })
	}
	return s.NeedsHeat(slot, now) || s.HeldThoughExempt(slot, now) || s.Unsure(s.Transformers[s.Devices[slot].Transformer], now)
}

// Lifting reports whether a plan with no caps is on its way to a device, and can still be adopted.
func (s *State) Lifting(slot grid.Slot, now protocol.Minute) bool {
	account := s.Account(slot)
	newest := account.Newest()
	return newest != nil && newest.Version > account.Held && newest.End() == 0 && newest.AdoptBy > now+Notice && newest.Version.Generation() >= s.Generation
}

// lostDebt returns what a device is taken to have to catch up, after a cut of which the ledger knows nothing.
func lostDebt(account *ledger.Account) ledger.WattMinutes {
	const minutes = 60
	return ledger.WattMinutes(account.Nameplate.Rated) * minutes
}

// HighestGeneration is the last that a device is believed to have seen. It leaves room for later ones.
const HighestGeneration = math.MaxUint32 - 1<<28

// underrated is how many times its nameplate a device may have been given in a turn, because it was seen to draw that.
const underrated = 3

// Recovers reports whether a plan that a device has sent back is one that a restore lost, and that the ledger can charge.
func (s *State) Recovers(slot grid.Slot, held protocol.Version, plan *protocol.Plan, now protocol.Minute) bool {
	d := &s.Devices[slot]
	return plan != nil && d.UnsureUntil != 0 && plan.Version == held && held > d.Known() && held.Generation() != s.Generation && held.Generation() <= HighestGeneration &&
		max(plan.End(), plan.AdoptBy, plan.Restart) <= now+ledger.Reach && plan.RestartLoad() <= underrated*(d.Rated+d.Strips)
}

// isIssued reports whether a plan that has come back is the very one that the ledger has under its version, so that only its acknowledgement was lost.
func isIssued(account *ledger.Account, plan *protocol.Plan) bool {
	known := account.Plan(plan.Version)
	return known != nil && bytes.Equal(protocol.AppendPlan(nil, known), protocol.AppendPlan(nil, plan))
}

// strangerTo reports whether a device cannot have been booked for a known event. A plan for the recovery
// from a lost event goes on naming that, though its id may since have been given to one on other transformers.
func (s *State) strangerTo(id protocol.EventID, slot grid.Slot) bool {
	e := s.Event(id)
	return s.Level.Has(wire.Format7) && !e.OnRoll(slot) && !s.InScope(&e.Order, s.Devices[slot].Transformer)
}

// recoverPlan enters a plan that a device has sent back. It is a fact, not a grant: it is charged, and at risk if it does not fit.
func (a *applier) recoverPlan(account *ledger.Account, s *Statement) {
	d, plan := &a.Devices[s.Slot], s.Plan
	// It may have been held by this plan, even one that has ended, or by an earlier one that was lost too.
	// Plans are often made afresh before their cut, and then a warm home shows that none has held it. Across a second restore, that is not trusted.
	var unknown ledger.WattMinutes
	unheld := s.Warm && plan.Start() > a.now && plan.Version.Generation() == d.Known().Generation()
	if plan.Version != d.Known()+1 && !unheld {
		unknown = lostDebt(account)
	}
	owed := max(account.Owes(a.now), account.OwesUnderLost(plan, unknown, a.now), unknown)
	// A device keeps only the version of a plan that has ended, and the record has the plan itself if it was issued here.
	sent := *account
	sent.Abort()
	served, ours := d.eventsOf(plan.Version)
	recorded := plan.End() == 0 && sent.Plan(plan.Version) != nil
	if !recorded {
		a.noteLost(s.Slot, plan)
	}
	if plan.End() > 0 && plan.Start() <= a.now {
		owed = max(owed, lostDebt(account))
	}
	if most, known := account.MostOwed(a.now); known && a.Level.Has(wire.Format6) {
		owed = min(owed, most)
	}
	later := slices.DeleteFunc(slices.Clone(account.Plans), func(p *protocol.Plan) bool { return p.Version <= plan.Version })
	account.Plans, account.Owed, account.OwedAt = append([]*protocol.Plan{plan}, later...), owed, a.now
	account.Held, account.Issued = plan.Version, max(account.Issued, plan.Version)
	if s.Declined.Generation() != a.Generation && s.Declined.Generation() <= max(a.Generation, plan.Version.Generation()) {
		account.Issued = max(account.Issued, s.Declined)
	}
	if l := &a.Transformers[d.Transformer].Ledger; ledger.OnlyProtects(plan) && a.Level.Has(wire.Format6) {
		l.SuppliedUntil = max(l.SuppliedUntil, plan.Discharge.End()) // turns that were lost with it may rest on its supply
	}
	a.reassure(s.Slot)
	if recorded && ours {
		a.mention(served, func(e *Event) { e.Armed.add(s.Slot) })
		a.record(d, record.Entry{Kind: record.Acknowledged, Events: served, Version: plan.Version})
	} else if !recorded && len(later) == 0 {
		// A lost plan served no event that has been called since, even if a clock that was ahead gave it the later generation.
		events := slices.DeleteFunc(slices.Clone(plan.Events), func(id protocol.EventID) bool {
			return !a.knowsEventOf(plan, id) || a.strangerTo(id, s.Slot) || a.Overruled != 0 && a.Event(id).Generation == a.Overruled
		})
		d.serve(plan.Version, events)
		a.mention(events, func(e *Event) {
			e.Planned.add(s.Slot)
			e.Armed.add(s.Slot)
			e.PlansEnd = max(e.PlansEnd, plan.End())
			a.noteWarming(account, plan, e)
		})
		a.record(d, record.Entry{Kind: record.Issued, Events: events, Plan: plan})
		a.record(d, record.Entry{Kind: record.Acknowledged, Events: events, Version: plan.Version})
	}
	a.doubtRebookings(account, plan)
	a.changed(d.Transformer)
}
