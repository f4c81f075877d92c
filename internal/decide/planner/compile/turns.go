package compile

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// maxReverts bounds the work spent on fitting one plan that serves no cut.
const maxReverts = 200

// RenderTurns is Render for a plan that serves no cut. Its turns change with the steps, and it ends at a minute of its own.
func RenderTurns(plan *protocol.Plan, t *constraint.Timeline, s *allocate.Site, u *allocate.Unit) {
	Render(plan, nil, t, s, u)
	plan.Caps = nil
	k := 1
	for ; k < len(t.Steps) && len(plan.Caps) < mostSteps; k++ {
		plan.Caps = plan.Caps.Then(t.Boundary(k, s.Phase), inWatts(u.Ideal.Caps[k]))
	}
	if plan.Caps = plan.Caps.Then(t.Boundary(k, s.Phase), protocol.Free); len(plan.Caps) > 0 {
		plan.Caps[len(plan.Caps)-1].From += protocol.Minute(u.Home % staggerMinutes)
	}
}

// NextTurns is NextWave for plans that serve no cut. They have no restart slot to move. And with no promise to keep,
// a device that has no room for a turn yet goes on as it would have, where NextWave would hold it off.
func NextTurns(draft *ledger.Draft, l *ledger.Ledger, b *ledger.Booking, wishes []Wish, now protocol.Minute) (grants []ledger.Grant, left []Wish) {
	f := newFitter(draft, l, b, now)
	for _, w := range wishes {
		a := f.begin(w)
		if a.next != nil {
			if a.whole = !f.KeepSupply(a.Account, a.next); w.Until == 0 {
				a.next.Events, a.next.Earlier, a.next.CutEnd, a.next.Restart = nil, nil, 0, 0
			}
			if len(a.next.Caps) == 0 {
				a.next.Restart = a.next.End()
			}
			if !f.fitWithoutSlot(&a, l.ForecastOf(b).From) || !f.finish(&a) {
				f.Undo(a.Account)
			} else {
				grants = append(grants, ledger.Grant{Account: a.Account, Plan: a.next})
			}
		}
		if a.next == nil || !a.whole || !slices.Equal(a.wished, a.next.Caps) {
			left = append(left, w)
		}
	}
	slices.SortFunc(grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	return grants, left
}

// fitWithoutSlot trims a plan until it fits and keeps its home warm, and reports whether it does.
func (f *fitter) fitWithoutSlot(a *attempt, blocksFrom protocol.Minute) bool {
	wished, old := *a.next, a.old
	fits := func(givenUp []grid.Span) bool {
		a.old = withoutTurns(old, givenUp, f.origin)
		// A withdrawal only lifts caps, so it leaves no home colder.
		return f.revertUntilFits(a, blocksFrom) && (f.SpendsReserve || f.keepWarm(a))
	}
	if fits(a.GivenUp) {
		return true
	}
	// Its own turn can be what keeps it from going free, so it must be without either for one wave. Any home can risk one step of that.
	first := slices.IndexFunc(a.GivenUp, func(s grid.Span) bool { return old != nil && s.Until > f.origin && old.Caps.At(s.Until-1) > 0 })
	if first < 0 {
		return false
	}
	a.next, a.mayOwe = &wished, ledger.WattMinutes(f.accounts[a.Account].Draws())*ledger.WattMinutes(ledger.Block)
	return fits(a.GivenUp[first : first+1])
}

// withoutTurns returns a plan, which may be nil, with no cap in place of its turns in some minutes. A device that fell back
// on one of those turns would keep all its neighbours from going free beside it, and they would get no heat at all.
func withoutTurns(old *protocol.Plan, spans []grid.Span, from protocol.Minute) *protocol.Plan {
	if old == nil || len(spans) == 0 {
		return old
	}
	plan := *old
	for _, span := range spans {
		plan.Caps = ledger.Map(plan.Caps, max(from, span.From), span.Until, func(limit protocol.Watts) protocol.Watts {
			if limit > 0 {
				return protocol.Free
			}
			return limit
		})
	}
	return &plan
}

// revertUntilFits gives a plan the old one's cap in each block that has no room for its own, and reports whether it then fits. Blocks are counted from a minute.
func (f *fitter) revertUntilFits(a *attempt, blocksFrom protocol.Minute) bool {
	var old protocol.Schedule
	if a.old != nil {
		old = a.old.Caps
	}
	for range maxReverts {
		full, fits := f.Try(a.Account, a.next)
		if fits {
			return true
		}
		from := full - (full-blocksFrom)%ledger.Block
		if full < f.origin || full >= f.now+protocol.Horizon-ledger.Block {
			break
		}
		free := a.next.Caps.At(full) == protocol.Free
		reverted := ledger.Rewrite(a.next.Caps, max(from, f.origin), from+ledger.Block, func(m protocol.Minute, wished protocol.Watts) protocol.Watts {
			switch was := old.At(m); {
			case wished == protocol.Free && free:
				return max(0, was) // it has no room to catch up
			case wished > 0 && was == protocol.Free && !free:
				return was
			case wished > 0 && was != protocol.Free:
				return min(wished, was)
			}
			return wished
		})
		if slices.Equal(reverted, a.next.Caps) || len(reverted) > protocol.MaxSteps {
			break
		}
		a.next.Caps = reverted
	}
	a.next = nil
	return false
}

// leadIn returns an event's plan, in which the minutes before its event needs the device are as a wish has them.
func (f *fitter) leadIn(wished, old *protocol.Plan, until protocol.Minute) protocol.Plan {
	plan := *old
	if plan.Version, plan.FloorBelow = 0, min(old.FloorBelow, wished.FloorBelow); old.BoostUntil <= until {
		plan.Boost, plan.BoostUntil = wished.Boost, min(wished.BoostUntil, until)
	}
	// Where both do not fit in one plan, the later turns wait for another.
	for ; ; until -= ledger.Block {
		from := max(until, f.origin)
		plan.Caps, plan.Discharge = f.splice(wished.Caps, old.Caps, from), f.splice(wished.Discharge, old.Discharge, from)
		if from == f.origin || max(len(plan.Caps), len(plan.Discharge)) <= (mostSteps+protocol.MaxSteps)/2 {
			return plan
		}
	}
}
