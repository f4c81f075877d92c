package owner

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// keepUnprovenMinutes puts before a new plan the steps of its device's last that only an unproven time has ended.
// If the clocks are ahead those minutes are still to come, and every device whose plan left them out would be free at once.
func (o *Owner) keepUnprovenMinutes(account ledger.Account, plan *protocol.Plan) {
	account.Abort()
	old, from, now := account.Newest(), o.now.Add(-o.unproven).Minute(), o.now.Minute()
	if from == now || old == nil || old.End() <= from || old.Start() >= now || o.state.Excluded(account.Slot, nil, now, now+1) {
		return
	}
	if plan.End() == 0 {
		plan.CutEnd, plan.FloorBelow, plan.Reserve = min(old.CutEnd, now), old.FloorBelow, old.Reserve
		if floor := o.state.Floor(account.Slot); floor > 0 {
			plan.FloorBelow = min(plan.FloorBelow, floor)
		}
	}
	caps := old.Caps
	if cutEnd, restart := max(plan.CutEnd, old.Start()), min(plan.Restart, old.End()); cutEnd < restart { // no valid plan has a turn between them
		caps = ledger.Rewrite(caps, cutEnd, restart, func(_ protocol.Minute, was protocol.Watts) protocol.Watts { return min(was, 0) })
	}
	plan.Caps, plan.Discharge = splice(caps, plan.Caps, from, now), splice(old.Discharge, plan.Discharge, from, now)
	ledger.AlignEpisodes(plan) // a turn in those minutes may be the first after an earlier cut
}

// splice returns one schedule between two minutes, and another from then on. If that takes too many steps,
// the first is zero from where they run out, and if the second leaves it none, it is left out.
func splice(past, next protocol.Schedule, from, now protocol.Minute) protocol.Schedule {
	rest := next[next.Index(now)+1:]
	room := protocol.MaxSteps - len(rest) - 1
	if room < 1 {
		return next
	}
	spliced := protocol.Schedule(nil).Then(from, past.At(from))
	for _, step := range past[past.Index(from)+1 : past.Index(now-1)+1] {
		spliced = spliced.Then(step.From, step.Watts)
	}
	if len(spliced) > room {
		spliced = spliced[:room].Then(spliced[room-1].From, 0)
	}
	return slices.Concat(spliced.Then(now, next.At(now)), rest)
}
