package compile

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Trims fits small changes to standing plans into one ledger, under its committed forecast. Each fits whole, or is left out.
type Trims struct {
	fitter
	booking ledger.Booking
}

// OpenTrims begins them, in the memory of a draft.
func OpenTrims(draft *ledger.Draft, l *ledger.Ledger, now protocol.Minute) *Trims {
	t := new(Trims)
	t.fitter = newFitter(draft, l, &t.booking, now)
	return t
}

// Try grants an account a changed copy of the plan that it follows, and reports whether it could.
func (t *Trims) Try(account int, plan protocol.Plan, events []protocol.EventID) bool {
	plan.Caps, plan.Discharge = t.splice(plan.Caps, plan.Caps, t.origin), t.splice(plan.Discharge, plan.Discharge, t.origin)
	plan.Earlier = slices.Clone(plan.Earlier)
	a := &t.accounts[account]
	plan.Version, plan.AdoptBy = a.Issued+1, a.AdoptBy(&plan, t.now)
	if plan.AdoptBy < t.origin || plan.AdoptBy == ledger.Never || a.Admits(&plan, t.now) != nil {
		return false
	}
	plan.Version = 0
	_, fits := t.Draft.Try(account, &plan)
	if fits {
		t.booking.Grants = append(t.booking.Grants, ledger.Grant{Account: account, Plan: &plan, For: events})
	}
	return fits
}

// Booking returns those that have fitted.
func (t *Trims) Booking() ledger.Booking {
	slices.SortFunc(t.booking.Grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	return t.booking
}
