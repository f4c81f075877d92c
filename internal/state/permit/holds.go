package permit

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// What counts as a hold. The rules that replay old logs use these too, so a change of meaning needs a new function.

// Withholds reports whether a plan's caps keep heat or charge from a device, or it spends its charge, between two minutes.
func Withholds(account *ledger.Account, plan *protocol.Plan, from, until protocol.Minute) bool {
	for m := from; m < until; m = NextStep(plan, m) {
		if restrains(account, plan.Caps.At(m)) || plan.Discharge.At(m) > 0 {
			return true
		}
	}
	return false
}

// restrains reports whether a cap is less than a turn. A battery charges at any rate.
func restrains(account *ledger.Account, limit protocol.Watts) bool {
	return limit == 0 || !account.Nameplate.Kind.Supplies() && limit != protocol.Free && limit < account.Draws()
}

// NextStep returns the first minute after m in which either of a plan's schedules changes, or ledger.Never.
func NextStep(plan *protocol.Plan, m protocol.Minute) protocol.Minute {
	next := ledger.Never
	for _, s := range [...]protocol.Schedule{plan.Caps, plan.Discharge} {
		if i := s.Index(m) + 1; i < len(s) {
			next = min(next, s[i].From)
		}
	}
	return next
}

// CapsBetween reports whether a plan has any cap between two minutes.
func CapsBetween(plan *protocol.Plan, from, until protocol.Minute) bool {
	for m := from; m < until; m = NextStep(plan, m) {
		if plan.Caps.At(m) != protocol.Free {
			return true
		}
	}
	return false
}

// Untouched reports whether a plan has left its device free, and with nothing to catch up, until minute m.
func Untouched(account *ledger.Account, plan *protocol.Plan, m, now protocol.Minute) bool {
	before := max(m-1, now)
	return plan.Caps.At(before) == protocol.Free && plan.Discharge.At(before) <= 0 && account.Behind(plan, now, before) == 0
}

// KeepsWithin reports whether a plan withholds heat or spends charge only in minutes in which one that the device may hold does.
// Unless strictly, it may also take away their turns.
func KeepsWithin(account *ledger.Account, plan *protocol.Plan, strictly bool, from, until protocol.Minute) bool {
	for m := from; m < until; {
		capped, spends, next := false, false, NextStep(plan, m)
		for _, old := range account.Plans {
			limit := old.Caps.At(m)
			capped = capped || restrains(account, limit) || !strictly && limit != protocol.Free
			spends, next = spends || old.Discharge.At(m) > 0, min(next, NextStep(old, m))
		}
		if restrains(account, plan.Caps.At(m)) && !capped || plan.Discharge.At(m) > 0 && !spends {
			return false
		}
		m = next
	}
	return true
}

// NextHeld returns the first minute from now on in which any plan that a device may hold has a cap, or ledger.Never.
// A home that is let go for a while in its recovery has not been freed, so for that it is now.
func NextHeld(account *ledger.Account, now protocol.Minute) protocol.Minute {
	first := ledger.Never
	for _, plan := range account.Plans {
		m := now
		for recovering := plan.CutEnd <= now && now < plan.End(); !recovering && m < first && plan.Caps.At(m) == protocol.Free; {
			m = NextStep(plan, m)
		}
		first = min(first, m)
	}
	return first
}
