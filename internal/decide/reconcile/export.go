package reconcile

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// exporter is a battery that may be told to send power to the grid.
type exporter struct {
	*ledger.Account
	index int
	// plan is the one to lower, or nil if it can be sent no other now.
	plan   *protocol.Plan
	silent bool
}

// lowerExports adds to the wave what it takes to keep the batteries' exports within the limit. That needs no room.
// A silent one is asked only once, and the others give way as if it would never answer.
func (r *Reconciler) lowerExports() {
	if !r.State.Squeezed(r.Transformer, r.Now) {
		return
	}
	exporters := r.exporters()
	shares := r.exportShares(exporters)
	for _, e := range exporters {
		if e.plan == nil || e.silent && e.Pending() > 0 {
			continue
		}
		discharge, from := e.plan.Discharge, r.originFor(e.Account)
		for i, step := range e.plan.Discharge {
			if step.Watts <= 0 {
				continue
			}
			start, until := max(step.From, from), e.plan.Discharge[i+1].From
			if start >= until {
				continue
			}
			if share := slices.Min(shares[start-r.origin() : until-r.origin()]); share < min(step.Watts, e.Nameplate.Rated) {
				discharge = fill(discharge, start, until, share)
			}
		}
		if !slices.Equal(discharge, e.plan.Discharge) {
			plan := *cmp.Or(r.draft.Tried(e.index), r.successor(e.index, e.plan, e.plan.Caps))
			plan.Discharge = fill(discharge, 0, r.Now, protocol.Free)
			r.try(e.index, &plan)
		}
	}
}

// exporters leaves out a battery whose resident has ended its plans.
func (r *Reconciler) exporters() (exporters []exporter) {
	for i := range r.ledger.Accounts {
		a := &r.ledger.Accounts[i]
		if a.Nameplate.Exports && (a.Departed || r.State.Devices[a.Slot].FreedUntil() < a.End()) {
			exporters = append(exporters, exporter{a, i, cmp.Or(r.draft.Tried(i), r.changeable(i)), !a.Departed && r.Silent(a.Slot)})
		}
	}
	return exporters
}

// exportShares returns the most that any one battery may supply in each minute from the origin on. Those that supply most give way first.
func (r *Reconciler) exportShares(exporters []exporter) (shares []protocol.Watts) {
	var wanted []protocol.Watts
	for m, end := r.origin(), r.ledger.End(); m < end && len(exporters) > 0; m++ {
		left, share := r.ledger.Headroom.ExportRoom(m), protocol.Watts(math.MaxInt32)
		wanted = wanted[:0]
		for _, e := range exporters {
			if e.plan == nil || e.silent {
				left -= e.Export(m)
			} else {
				wanted = append(wanted, min(max(0, e.plan.Discharge.At(m)), e.Nameplate.Rated))
			}
		}
		slices.Sort(wanted)
		for i, w := range wanted {
			if even := left / protocol.Watts(len(wanted)-i); w > even {
				share = max(0, even)
				break
			}
			left -= w
		}
		if len(wanted) == 0 && left < 0 {
			share = 0
		}
		shares = append(shares, share)
	}
	return shares
}

// overExporting lists the accounts that may export in a minute that has too little room, and is far enough ahead to be changed.
func (r *Reconciler) overExporting() (accounts []int) {
	exporters := r.exporters()
	for m, end := r.origin(), r.ledger.End(); m < end && len(accounts) < len(exporters); m++ {
		left := r.ledger.Headroom.ExportRoom(m)
		for _, e := range exporters {
			left -= e.Export(m)
		}
		for _, e := range exporters {
			if left < 0 && e.Export(m) > 0 && !slices.Contains(accounts, e.index) {
				accounts = append(accounts, e.index)
			}
		}
	}
	return accounts
}
