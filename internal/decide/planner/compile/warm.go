package compile

import (
	"slices"
	"sort"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A plan that lacks room for some of its new turns may find too few old ones to trade for them.
// There may be no next wave, so it keeps as many more of the old as hold its home off the floor.
// One that has too few to keep ends before its home is that cold.

// maxKept bounds the work spent on that.
const maxKept = 24

// Course is an amount of energy over time. It is straight between its points, and zero after the last.
type Course []Point

// Point is a Course's value as a minute begins.
type Point struct {
	At     protocol.Minute
	Energy ledger.WattMinutes
}

func (c Course) at(m protocol.Minute) ledger.WattMinutes {
	i := sort.Search(len(c), func(i int) bool { return c[i].At >= m })
	switch {
	case i == len(c):
		return 0
	case c[i].At == m || i == 0:
		return c[i].Energy
	}
	from, to := c[i-1], c[i]
	return from.Energy + (to.Energy-from.Energy)*ledger.WattMinutes(m-from.At)/ledger.WattMinutes(to.At-from.At)
}

// allowance returns the most that a device may owe as a minute begins.
type allowance func(protocol.Minute) ledger.WattMinutes

// keepWarm mends a trimmed plan until it owes no more than its wish may. It reports whether the plan is then safe to send.
func (f *fitter) keepWarm(a *attempt) bool {
	if f.accounts[a.Account].Nameplate.Kind.Supplies() || slices.Equal(a.wished, a.next.Caps) {
		return true
	}
	var old Course
	if a.old != nil {
		old = f.debts(a.Account, a.old.Caps)
	}
	wished, slack := f.debts(a.Account, a.wished), a.slack()
	most := func(m protocol.Minute) ledger.WattMinutes { return max(wished.at(m)+slack.at(m), old.at(m)) + a.mayOwe }
	return a.old != nil && f.keepOldTurns(a, most) || f.endSooner(a, most)
}

// endSooner ends a plan as late as leaves it owing no more than so much, and as the ledger has room for its catching up.
// It reports whether there is such an end, later than that of the old plan. The device's answer then frees room for a longer one.
func (f *fitter) endSooner(a *attempt, most allowance) bool {
	cold, owes := f.firstOwing(a.Account, a.next.Caps, most)
	if !owes {
		return true
	}
	earliest := max(f.origin, a.next.Start()) + constraint.FineStep
	if a.old != nil {
		earliest = max(earliest, a.old.End()+constraint.FineStep)
	}
	if a.First {
		earliest = max(earliest, a.next.CutEnd) // the promise rests on it
	}
	for end := cold; end >= earliest; end -= constraint.FineStep {
		short := *a.next
		short.Caps = slices.Clone(short.Caps[:short.Caps.Index(end-1)+1]).Then(end, protocol.Free)
		short.Restart = min(short.Restart, short.End())
		if _, owes := f.firstOwing(a.Account, short.Caps, most); owes {
			continue
		}
		if _, fits := f.Try(a.Account, &short); fits {
			*a.next = short
			return true
		}
	}
	return false
}

// keepOldTurns gives a plan back turns of the old one until it owes no more than so much, and reports whether that was enough.
func (f *fitter) keepOldTurns(a *attempt, most allowance) bool {
	account, plan := a.Account, a.next
	for range maxKept {
		cold, owes := f.firstOwing(account, plan.Caps, most)
		if !owes {
			return true
		}
		kept := *plan
		if kept.Caps = f.withOldTurn(plan, a.old, cold); slices.Equal(kept.Caps, plan.Caps) || len(kept.Caps) > protocol.MaxSteps {
			return false
		}
		if _, fits := f.Try(a.Account, &kept); !fits {
			return false
		}
		*plan = kept
	}
	return false
}

// withOldTurn returns a plan's caps with the last of an old plan's turns, before a minute, that they lack and may have.
func (f *fitter) withOldTurn(plan, old *protocol.Plan, before protocol.Minute) protocol.Schedule {
	lacks := func(m protocol.Minute) bool {
		// Where a limit is given up, a protected home gets its heat under no cap.
		heats := old.Caps.At(m) > 0 || old.Caps.At(m) == protocol.Free && ledger.Slotless(plan)
		return heats && plan.Caps.At(m) == 0 && (m < plan.CutEnd || m >= plan.Restart)
	}
	for m := min(before, old.Caps.End()) - 1; m >= f.origin; m-- {
		if own, was := plan.Caps.Index(m), old.Caps.Index(m); own >= 0 && plan.Caps[own].Watts != 0 {
			m = plan.Caps[own].From // no minute of that step is lacking
		} else if was >= 0 && old.Caps[was].Watts == 0 {
			m = old.Caps[was].From
		} else if lacks(m) {
			from, until := m+1-constraint.FineStep, m+1
			if old.Caps.At(m) > 0 {
				from, until = old.Caps[was].From, old.Caps[was+1].From
			}
			return ledger.Rewrite(plan.Caps, max(f.origin, from), until, func(m protocol.Minute, limit protocol.Watts) protocol.Watts {
				if lacks(m) {
					return old.Caps.At(m)
				}
				return limit
			})
		}
	}
	return plan.Caps
}

// debts returns what a device would owe under some caps.
func (f *fitter) debts(account int, caps protocol.Schedule) Course {
	debts := append(make(Course, 0, len(caps)+4), Point{f.now, f.accounts[account].Owes(f.now)})
	for m, owed := range f.accounts[account].Debts(caps, f.Normal(account), f.now) {
		debts = append(debts, Point{m, owed})
	}
	return debts
}

// firstOwing returns the end of the first hold after which a device would owe more than it may, if there is one.
func (f *fitter) firstOwing(account int, caps protocol.Schedule, most allowance) (protocol.Minute, bool) {
	rest := caps
	for m, owed := range f.accounts[account].Debts(caps, f.Normal(account), f.now) {
		if rest = rest[max(0, rest.Index(m-1)):]; rest.At(m-1) == 0 && owed > most(m) {
			return m, true
		}
	}
	return 0, false
}
