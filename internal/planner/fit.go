package planner

import (
	"slices"

	"northmere.example/rebound/internal/ledger"
	"northmere.example/rebound/protocol"
)

// maxTrims bounds the work spent on fitting one plan.
const maxTrims = 100

// fitter adapts wishes to what a ledger can take now.
//
// A device is charged for its old plan and its new one until it acknowledges,
// so a wish that fits once everyone has answered may not fit yet. The fitter
// grants what it can of it. What that gives up frees room for the next wave.
type fitter struct {
	*ledger.Draft
	accounts    []ledger.Account
	now, origin protocol.Minute
}

// fit returns the grants that come closest to the wishes under the booking's forecast, and the wishes not fully met.
func fit(draft *ledger.Draft, l *ledger.Ledger, b *ledger.Booking, wishes []wish, now protocol.Minute) (grants []ledger.Grant, left []wish) {
	draft.Open(l, b.Headroom, b.Normal, now, min(now+ledger.Reach, max(b.Headroom.Until(), l.End()+1)))
	f := fitter{Draft: draft, accounts: l.Accounts, now: now, origin: now + lead}
	met := make([]bool, len(wishes))
	for i, w := range wishes {
		met[i] = f.fitTurns(w)
	}
	// Naming a later slot changes nothing that a device does, so it takes the room that is left.
	for i, w := range wishes {
		if !f.nameSlot(w.account) || !met[i] {
			left = append(left, w)
		}
		if plan := f.Tried(w.account); plan != nil && f.finish(w.account, plan) {
			grants = append(grants, ledger.Grant{Account: w.account, Plan: plan})
		}
	}
	slices.SortFunc(grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	return grants, left
}

// fitTurns tries as much of a wish as fits, and reports whether that was all of it.
func (f *fitter) fitTurns(w wish) bool {
	account := &f.accounts[w.account]
	old := expectedPlan(account, f.now)
	plan := *w.plan
	if old == nil {
		plan.Caps, plan.Discharge = f.splice(nil, plan.Caps), f.splice(nil, plan.Discharge)
	} else {
		plan.Caps, plan.Discharge = f.splice(old.Caps, plan.Caps), f.splice(old.Discharge, plan.Discharge)
		// A cut that was shortened still lasts until this plan can take over.
		plan.CutEnd = max(plan.CutEnd, min(old.CutEnd, f.origin))
		if len(plan.Events) == 0 {
			plan.Events = old.Events
		}
	}
	if account.AdoptBy(&plan, f.now) < f.origin {
		return false // plans that it may hold already differ, and only a report can settle which it has
	}
	whole := f.chooseSlot(w.account, &plan, old)
	for range maxTrims {
		full, fits := f.Try(w.account, &plan)
		if fits {
			return whole
		}
		trimmed := trim(plan.Caps, old, full)
		if slices.Equal(trimmed, plan.Caps) || len(trimmed) > protocol.MaxSteps {
			break
		}
		plan.Caps, whole = trimmed, false
	}
	return false
}

// splice returns a schedule that is old from now until the origin, and next from then on.
func (f *fitter) splice(old, next protocol.Schedule) protocol.Schedule {
	if old.End() <= f.now && (len(next) == 0 || next[0].From >= f.origin) {
		return next
	}
	result := make(protocol.Schedule, 0, len(next)+int(lead))
	for m := f.now; m < f.origin; m++ {
		result = result.Then(m, old.At(m))
	}
	result = result.Then(f.origin, next.At(f.origin))
	return append(result, next[next.Index(f.origin)+1:]...)
}

// chooseSlot names the earliest restart slot that the plan needs and the ledger
// allows, and removes any turn before it. It reports whether there was none.
func (f *fitter) chooseSlot(account int, plan, old *protocol.Plan) bool {
	wanted := firstTurn(plan, plan.CutEnd)
	if plan.Restart = wanted; old == nil {
		return true
	}
	// Moving a slot is charged from the earlier through the later. A probe with the old caps asks about that alone.
	probe := protocol.Plan{Caps: old.Caps, Restart: wanted}
	for probe.Restart < old.Restart {
		full, fits := f.Try(account, &probe)
		if fits {
			f.Undo(account)
			break
		}
		probe.Restart = firstTurn(plan, max(full+1, probe.Restart+fineStep))
	}
	if plan.Restart = min(probe.Restart, old.Restart); plan.Restart <= wanted {
		return true
	}
	plan.Caps = rewrite(plan.Caps, wanted, plan.Restart, func(protocol.Minute, protocol.Watts) protocol.Watts { return 0 })
	return false
}

// firstTurn returns the first minute, from the given one on, in which a plan lets its device draw.
func firstTurn(plan *protocol.Plan, from protocol.Minute) protocol.Minute {
	if plan.Caps.At(from) > 0 || from >= plan.Caps.End() {
		return from
	}
	for _, step := range plan.Caps[plan.Caps.Index(from)+1:] {
		if step.Watts > 0 {
			return step.From
		}
	}
	return plan.Caps.End()
}

// nameSlot moves the slot of the plan tried for an account up to its first turn, and reports whether it is there.
func (f *fitter) nameSlot(account int) bool {
	plan := f.Tried(account)
	if plan == nil {
		return true
	}
	slot := firstTurn(plan, plan.CutEnd)
	restarted := plan.Restart >= plan.CutEnd && plan.Restart < f.origin
	if slot == plan.Restart || restarted || len(plan.Caps) == 0 {
		return true
	}
	moved := *plan
	moved.Restart = slot
	_, fits := f.Try(account, &moved)
	return fits
}

// finish sets a plan's adopt-by time, and reports whether it is valid and worth sending.
func (f *fitter) finish(index int, plan *protocol.Plan) bool {
	account := &f.accounts[index]
	plan.AdoptBy = account.AdoptBy(plan, f.now)
	if plan.AdoptBy == ledger.Never {
		old := account.Newest()
		if old == nil || old.Restart == plan.Restart && old.CutEnd == plan.CutEnd && slices.Equal(old.Events, plan.Events) {
			return false
		}
		plan.AdoptBy = f.origin
	}
	check := *plan
	check.Version = account.Issued + 1
	return account.Admits(&check, f.now) == nil
}

// trim gives up what caps add to an old plan, which may be nil, in the quarter of an hour around a minute that is full.
func trim(caps protocol.Schedule, old *protocol.Plan, full protocol.Minute) protocol.Schedule {
	from, until := full, (full/ledger.Block+1)*ledger.Block
	if i := caps.Index(full); i >= 0 && i+1 < len(caps) {
		// What is left of a turn must be long enough to use.
		if full-caps[i].From < 2*phases {
			from = caps[i].From
		}
		if caps[i+1].From < until+2*phases {
			until = caps[i+1].From
		}
	}
	return rewrite(caps, from, until, func(m protocol.Minute, wanted protocol.Watts) protocol.Watts {
		held := protocol.Free
		if old != nil {
			held = old.Caps.At(m)
		}
		switch {
		case wanted > 0:
			return max(0, min(wanted, held))
		case wanted == protocol.Free && held == 0:
			return 0
		}
		return wanted
	})
}

// rewrite returns a copy of a schedule, with each minute in a range passed through change.
func rewrite(s protocol.Schedule, from, until protocol.Minute, change func(protocol.Minute, protocol.Watts) protocol.Watts) protocol.Schedule {
	result := append(make(protocol.Schedule, 0, len(s)+2), s[:s.Index(from-1)+1]...)
	for m := from; m < until; m++ {
		result = result.Then(m, change(m, s.At(m)))
	}
	result = result.Then(until, s.At(until))
	return append(result, s[s.Index(until)+1:]...)
}
