package compile

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// keepEpisodes leaves a plan those of its earlier episodes that still matter: it applies in them, or they keep an old plan's slot apart from its own.
func (f *fitter) keepEpisodes(plan *protocol.Plan, account *ledger.Account) {
	plan.Earlier = slices.DeleteFunc(slices.Clone(plan.Earlier), func(e protocol.Episode) bool {
		serves := func(p *protocol.Plan) bool { return p.End() > f.now && p.CutEnd <= e.End }
		return e.End >= plan.CutEnd || (e.End <= f.now || plan.Start() >= e.End) && !slices.ContainsFunc(account.Plans, serves)
	})
	plan.Earlier = plan.Earlier[max(0, len(plan.Earlier)-protocol.MaxEarlier):]
}

// chooseSlots names the restart slot of each of a plan's episodes. One that the old plan lacks has no slot to move.
func (f *fitter) chooseSlots(a *attempt) {
	plan := a.next
	wanted := ledger.FirstTurn(plan, plan.CutEnd)
	if plan.Caps.Peak() > 0 {
		wanted = min(wanted, plan.End()) // its last cut may not need it
	}
	if plan.Restart = wanted; a.old == nil || ledger.Slotless(a.old) {
		return
	}
	if slot, rivals := ledger.Rival(a.old, plan, plan.CutEnd); rivals {
		plan.Restart = slot
	}
	var inherited []int
	for i := range plan.Earlier {
		if slot, rivals := ledger.Rival(a.old, plan, plan.Earlier[i].CutEnd); rivals {
			plan.Earlier[i].Restart, inherited = min(slot, plan.Earlier[i].End), append(inherited, i)
		}
	}
	if a.old.Restart != plan.Restart {
		a.old = new(*a.old)
		a.old.Restart = plan.Restart // as the rest of the fitting must see it
	}
	for _, i := range inherited {
		e := &plan.Earlier[i]
		if wanted := ledger.FirstTurn(plan, max(e.CutEnd, f.now)); wanted < e.Restart {
			f.moveSlot(a, &e.Restart, e.CutEnd, wanted)
		}
	}
	// A slot that is early does no harm, unless an extension has left it inside the cut.
	if wanted < plan.Restart || plan.Restart < min(plan.CutEnd, wanted) && plan.CutEnd > f.origin && a.Near {
		f.moveSlot(a, &plan.Restart, min(plan.CutEnd, wanted), wanted)
	}
	if plan.Caps.Peak() > 0 && plan.Restart > plan.End() {
		plan.Caps, a.whole = ledger.KeepingSlot(a.old, plan.Caps, f.now), false
	}
}
