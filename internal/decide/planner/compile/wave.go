package compile

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A turn that begins within imminent of the origin cannot wait for a later wave.
const imminent protocol.Minute = 10

// fitter adapts wishes to what a ledger can take now.
//
// A device is charged for its old plan and its new one until it acknowledges,
// so a wish that fits once everyone has answered may not fit yet. The fitter
// grants what it can of it. What that gives up frees room for the next wave.
//
// Moving a restart slot needs room in every minute between the two slots, and a
// full ledger has none. So slots go first, and while one is waiting, nobody adds
// turns in its way unless they are about to begin. Each wave then frees more room.
type fitter struct {
	*ledger.Draft
	accounts    []ledger.Account
	now, origin protocol.Minute
	// The slots that are waiting to move need these minutes.
	keptFrom, keptUntil protocol.Minute
}

func newFitter(draft *ledger.Draft, l *ledger.Ledger, b *ledger.Booking, now protocol.Minute) fitter {
	draft.Open(l, l.ForecastOf(b), b.Normal, now, max(now+protocol.Horizon, min(now+ledger.Reach, l.End()))+ledger.LongestCatchUp)
	draft.SpendsReserve = b.SpendsReserve
	return fitter{Draft: draft, accounts: l.Accounts, now: now, origin: now + constraint.Lead, keptFrom: ledger.Never}
}

// attempt is a wish on its way into the ledger.
type attempt struct {
	Wish
	// next is the plan to grant. It is nil if the device can take none now.
	next, old *protocol.Plan
	// wished is the wish's caps, from now on.
	wished protocol.Schedule
	// whole means that next is all that was wished.
	whole bool
	// bare means that the device has no plan, or one that ends before its home has had a turn.
	bare bool
	// mayOwe is what it may go without beyond its wish's slack.
	mayOwe ledger.WattMinutes
}

// NextWave returns the grants that come closest to the wishes under the booking's forecast, and the wishes not fully met.
// A wave is safe if it turns out to be the last, and its answers make room for the next.
func NextWave(draft *ledger.Draft, l *ledger.Ledger, b *ledger.Booking, wishes []Wish, now protocol.Minute) (grants []ledger.Grant, left []Wish) {
	grants, left, kept := fit(draft, l, b, wishes, now, true)
	if kept && len(grants) == 0 {
		// No slot can move, so the room that was kept for them goes to turns.
		grants, left, _ = fit(draft, l, b, wishes, now, false)
	}
	if len(grants) == 0 && len(left) > 0 {
		// No answer will come to make room, so somebody has to go first.
		for i := range left {
			left[i].Stalled = protocol.MaxSteps
		}
		grants, left, _ = fit(draft, l, b, left, now, false)
	}
	return grants, left
}

// fit is NextWave, with or without room kept for slots that are waiting to move. It also reports whether any is waiting.
func fit(draft *ledger.Draft, l *ledger.Ledger, b *ledger.Booking, wishes []Wish, now protocol.Minute, keepRoom bool) (grants []ledger.Grant, left []Wish, kept bool) {
	f := newFitter(draft, l, b, now)
	attempts := make([]attempt, len(wishes))
	for i, w := range wishes {
		if attempts[i] = f.begin(w); attempts[i].next != nil {
			f.chooseSlots(&attempts[i])
		}
	}
	if kept = f.keptFrom < f.keptUntil; !keepRoom {
		f.keptUntil = 0
	}
	// Fitting changes what goesFirst says, and a plan must not be fitted twice: the draft keeps the one that it has tried.
	later := make([]*attempt, 0, len(attempts))
	for i := range attempts {
		if a := &attempts[i]; a.next != nil && f.goesFirst(a) {
			f.fitTurns(a)
		} else if a.next != nil {
			later = append(later, a)
		}
	}
	for _, a := range later {
		f.fitTurns(a)
	}
	grants = make([]ledger.Grant, 0, len(wishes))
	for i := range attempts {
		a := &attempts[i]
		if a.next != nil && f.finish(a) {
			grants = append(grants, ledger.Grant{Account: a.Account, Plan: a.next, For: a.For})
		}
		if !a.whole {
			a.Again, a.Stalled = a.Again && a.next == nil, a.Stalled+1
			left = append(left, a.Wish)
		}
	}
	slices.SortFunc(grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	return grants, left, kept
}

// goesFirst reports whether a device has no old turns to fall back on, or gives up turns in a cut, which keep its neighbours from being freed of it.
func (f *fitter) goesFirst(a *attempt) bool {
	return a.bare || !f.SpendsReserve && a.next.End() <= f.origin && ledger.FirstTurn(a.old, f.origin) < a.old.CutEnd
}

// begin joins a wish to the plan that its device follows until the origin.
func (f *fitter) begin(w Wish) attempt {
	account := &f.accounts[w.Account]
	plan, old := *w.Plan, Expected(account, f.now)
	if old != nil && f.now < old.Start() && old.Start() < f.origin && plan.Caps.At(f.origin) == protocol.Free {
		return attempt{Wish: w} // it would be held for a minute or two to no purpose, and a withdrawal can still spare it that
	}
	if old == nil {
		plan.Caps, plan.Discharge = f.splice(nil, plan.Caps, f.origin), f.splice(nil, plan.Discharge, f.origin)
	} else {
		from := max(f.origin, w.From)
		plan.Caps, plan.Discharge = f.splice(old.Caps, plan.Caps, from), f.splice(old.Discharge, plan.Discharge, from)
		plan.Caps = f.keepFree(plan.Caps, old, w.Settled)
		if from > f.origin && old.BoostUntil > f.now && (plan.Boost == 0 || old.BoostUntil < plan.BoostUntil) {
			plan.Boost, plan.BoostUntil = old.Boost, old.BoostUntil
		}
		// A cut that was shortened still lasts until this plan can take over.
		plan.CutEnd = max(plan.CutEnd, min(old.CutEnd, f.origin))
		if len(plan.Events) == 0 {
			plan.Events = old.Events
		}
	}
	if held := account.Newest(); w.StandsBy != 0 && held != nil && max(min(w.StandsBy, held.Standby()), account.PickupEndUnder(held)) > f.now {
		plan.Pickup = ledger.StandingBy(held.Pickup, max(w.StandsBy, f.now))
	}
	switch {
	case w.Until == 0:
		f.keepEpisodes(&plan, account)
	case old == nil:
		return attempt{Wish: w}
	default:
		plan = f.leadIn(&plan, old, w.Until)
	}
	if account.AdoptBy(&plan, f.now) < f.origin {
		return attempt{Wish: w} // plans that it may hold already differ, and only a report can settle which it has
	}
	return attempt{Wish: w, next: &plan, old: old, wished: plan.Caps, whole: true, bare: old == nil || ledger.FirstTurn(old, old.CutEnd) >= old.End()}
}

// moveSlot moves one of a plan's restart slots as near to its first turn after a cut as the ledger allows, and removes any turn before it.
func (f *fitter) moveSlot(a *attempt, restart *protocol.Minute, cutEnd, wanted protocol.Minute) {
	plan, was := a.next, *restart
	if plan.Caps.Peak() == 0 {
		return
	}
	// A probe with the old caps asks about the move alone, and holds its place.
	for *restart = wanted; *restart != was; {
		slot, probe := *restart, protocol.Plan{CutEnd: plan.CutEnd, Restart: plan.Restart, Earlier: slices.Clone(plan.Earlier)}
		probe.Caps = ledger.Rewrite(a.old.Caps, slot, slot+1, func(protocol.Minute, protocol.Watts) protocol.Watts { return plan.RestartLoad() })
		full, fits := f.Try(a.Account, &probe)
		if fits {
			break
		}
		switch {
		case slot < was:
			*restart = min(was, ledger.FirstTurn(plan, max(full+1, slot+constraint.FineStep)))
		case slot > cutEnd:
			*restart = cutEnd
		default:
			*restart = was
		}
	}
	if *restart > wanted {
		plan.Caps = ledger.Rewrite(plan.Caps, wanted, *restart, func(_ protocol.Minute, limit protocol.Watts) protocol.Watts { return min(limit, 0) })
		if f.accounts[a.Account].Nameplate.Kind.Warms() { // no home waits for heat so that a battery can charge sooner
			f.keptFrom, f.keptUntil = min(f.keptFrom, wanted), max(f.keptUntil, *restart+1)
		}
	}
	if *restart < cutEnd {
		f.keptFrom, f.keptUntil = min(f.keptFrom, *restart), max(f.keptUntil, cutEnd+1)
	}
	a.whole = a.whole && cutEnd <= *restart && *restart <= wanted
}

// slotWithNoTurn returns the restart slot of a plan that has no turn. A battery is free once its caps end, even if its discharge goes on.
func slotWithNoTurn(plan, old *protocol.Plan) protocol.Minute {
	return min(old.Restart, plan.End(), ledger.FirstTurn(plan, plan.CutEnd))
}

// fitTurns tries as many of a plan's turns as fit.
func (f *fitter) fitTurns(a *attempt) {
	plan := a.next
	if from := max(f.keptFrom, f.origin+imminent); from < f.keptUntil && a.old != nil {
		until := f.keptUntil
		if plan.Restart < a.old.Restart {
			from = max(from, a.old.Restart) // it has paid for the minutes before
		}
		if from < until {
			kept := ledger.WithoutAdditions(plan.Caps, a.old, from, until)
			plan.Caps, a.whole = kept, a.whole && slices.Equal(kept, plan.Caps)
		}
	}
	if plan.End() <= f.now {
		plan.Restart = min(plan.Restart, f.now)
	} else if a.old != nil && plan.Caps.Peak() == 0 {
		plan.Restart = slotWithNoTurn(plan, a.old)
		if _, fits := f.Try(a.Account, plan); !fits && plan.Restart < a.old.Restart {
			plan.Caps, a.whole = ledger.KeepingSlot(a.old, plan.Caps, f.now), false
			plan.Restart = slotWithNoTurn(plan, a.old)
		}
		f.Undo(a.Account)
	}
	wished := plan.Caps
	fits := f.Fit(a.Account, plan, a.old, f.origin)
	if fits && !slices.Equal(a.wished, plan.Caps) {
		f.dropRemnants(a)
	}
	if !fits || f.deepens(a) || !f.tradeTurns(a) || !f.keepWarm(a) {
		f.Undo(a.Account)
		a.next = nil
	} else {
		f.keepLastTurns(a)
	}
	a.whole = a.whole && a.next != nil && slices.Equal(wished, plan.Caps)
}

// dropRemnants removes the turns that trimming has left shorter than a compressor's shortest run. They would take room, and give no heat.
func (f *fitter) dropRemnants(a *attempt) {
	shortest, caps, kept := f.accounts[a.Account].Nameplate.ShortestTurn(), a.next.Caps, *a.next
	for i := 1; i+1 < len(caps) && shortest > constraint.FineStep; i++ {
		from, until := caps[i].From, caps[i+1].From
		if from >= f.origin && until-from < shortest && caps[i].Watts > 0 && caps[i-1].Watts == 0 && caps[i+1].Watts == 0 {
			kept.Caps = ledger.Map(kept.Caps, from, until, func(protocol.Watts) protocol.Watts { return 0 })
		}
	}
	if len(kept.Caps) == len(caps) {
		return
	}
	if _, fits := f.Try(a.Account, &kept); fits {
		*a.next = kept
	}
}

// splice returns a schedule that is old from now until a minute, and next from then on.
func (f *fitter) splice(old, next protocol.Schedule, from protocol.Minute) protocol.Schedule {
	if old.End() <= f.now && (len(next) == 0 || next[0].From >= from) {
		return next
	}
	result := make(protocol.Schedule, 0, len(next)+int(constraint.Lead)).Then(f.now, old.At(f.now))
	result = append(result, old[old.Index(f.now)+1:old.Index(from-1)+1]...)
	result = result.Then(from, next.At(from))
	return append(result, next[next.Index(from)+1:]...)
}

// finish completes a plan that fits, and reports whether it is valid and worth sending.
func (f *fitter) finish(a *attempt) bool {
	account := &f.accounts[a.Account]
	a.next.AdoptBy = account.AdoptBy(a.next, f.now)
	if a.next.AdoptBy == ledger.Never {
		if a.old == nil || !a.Again && a.old.Restart == a.next.Restart && a.old.CutEnd == a.next.CutEnd && a.old.FloorBelow <= a.next.FloorBelow && slices.Equal(a.old.Events, a.next.Events) {
			return false
		}
		a.next.AdoptBy = f.origin
	}
	// The slot follows a first turn that has become later, if there is room to spare.
	restarted := a.next.CutEnd <= a.next.Restart && a.next.Restart < f.origin || a.next.CutEnd < f.origin && a.old != nil && a.old.Restart < f.origin
	if slot := ledger.FirstTurn(a.next, a.next.CutEnd); slot > a.next.Restart && !restarted && (a.Near || a.next.CutEnd <= a.next.Restart) && a.next.End() >= slot {
		moved := *a.next
		moved.Restart = slot
		if _, fits := f.Try(a.Account, &moved); fits {
			a.next = &moved
		}
	}
	ledger.AlignEpisodes(a.next)
	check := *a.next
	check.Version = account.Issued + 1
	return account.Admits(&check, f.now) == nil
}
