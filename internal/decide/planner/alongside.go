package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Protection and events share a device by the minute. Protection has it until an event needs it, and again when the event's plan ends.
// Where that plan's recovery would pass the limit, protection takes it over as the cut ends.

const (
	// rescueTime is how long after a cut that may take.
	rescueTime protocol.Minute = 20
	// rescuedRecovery is how long those homes have to be warm again, before the limit is given up for them.
	rescuedRecovery protocol.Minute = 4 * 60
)

// Claim returns the first minute in which a plan's events may hold its device, and the start of their first cut. Both are zero if it is not known.
func Claim(orders []Order, plan *protocol.Plan) (from, start protocol.Minute) {
	if plan == nil || len(plan.Events) == 0 {
		return 0, 0
	}
	from, start = ledger.Never, ledger.Never
	for _, id := range plan.Events {
		i := slices.IndexFunc(orders, func(o Order) bool { return o.Event == id && o.Start < o.End })
		if i < 0 {
			return 0, 0
		}
		from, start = min(from, orders[i].Held().From), min(start, orders[i].Start)
	}
	return from, start
}

// claimedFrom returns the minute from which a plan is its events' own, or zero.
func (r *round) claimedFrom(plan *protocol.Plan) protocol.Minute {
	from, start := Claim(r.events, plan)
	for from < start && plan.Caps.At(from) == protocol.Free {
		from++
	}
	return from
}

// claimedStep returns the step in which that falls, or any minute that a cancel has freed in which no hold may be added.
func (st *protectedSite) claimedStep(u *allocate.Unit, d *Device, plan *protocol.Plan) (k int) {
	from := st.claimedFrom(plan)
	for _, freed := range d.Permit.GivenUp {
		if freed.Until > st.now.Minute() && !d.Permit.Has(permit.Protection) {
			from = min(from, freed.From)
		}
	}
	for u.Movable && k < len(st.round.Steps) && st.Boundary(k+1, st.Phase) <= from {
		k++
	}
	return k
}

// nextCutEnd returns when the next cut ends that any of a site's plans serve, or zero.
func (st *protectedSite) nextCutEnd() (end protocol.Minute) {
	for _, m := range st.site.members {
		if m.plan != nil && m.plan.CutEnd > st.now.Minute() && (end == 0 || m.plan.CutEnd < end) {
			end = m.plan.CutEnd
		}
	}
	return end
}

// rescue makes the recovering units movable, if the limit would be passed while events' plans hold them. It returns when their cut ended, or zero.
func (st *protectedSite) rescue(following *protect.Outcome) (cutEnd protocol.Minute) {
	passed := 1
	for passed < len(following.Over) && (following.Over[passed] <= 0.5 || !st.Ordered.Has(passed)) {
		passed++
	}
	if !slices.ContainsFunc(st.recovering, func(i int) bool { return passed < st.Units[i].KeptUntil }) {
		return 0
	}
	for _, i := range st.recovering {
		st.Units[i].Movable, st.Units[i].KeptUntil, cutEnd = true, 0, max(cutEnd, st.site.members[i].plan.CutEnd)
	}
	return cutEnd
}

// nextCutStart returns the start of the first of a plan's cuts that is not over. It is ledger.Never if all are, and now if that is not known.
func nextCutStart(orders []Order, plan *protocol.Plan, now protocol.Minute) protocol.Minute {
	start := ledger.Never
	if plan == nil || plan.CutEnd <= now {
		return start
	}
	for i := range orders {
		if o := &orders[i]; max(o.Start, now) < o.End && slices.Contains(plan.Events, o.Event) {
			start = min(start, o.Start)
		}
	}
	if start == ledger.Never {
		return now
	}
	return start
}

// standsByBeside returns the minute from which no outage may start a schedule beside a plan's next cut. Its caps hold the device by then,
// and a flicker would otherwise leave no time to take over before the cut.
func standsByBeside(orders []Order, plan *protocol.Plan, now protocol.Minute) protocol.Minute {
	return max(now, nextCutStart(orders, plan, now)-commitment.Preheat)
}
