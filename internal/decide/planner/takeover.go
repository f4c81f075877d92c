package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Plans take over from pickups in two steps. The first names the power cut, and unless the device's caps fit beside its
// neighbours' pickups, it repeats the pickup's turns by the clock. That needs no room. From there, turns change in waves as any do.

const (
	// pickupTime is how long cold homes keep to their schedules before plans take over. Plans would let them fill
	// their transformers, and the feeder has yet to get over the homes that nobody controls.
	pickupTime protocol.Minute = 60
	// warmingTime is how long they have to be warm again, before the limit is given up for them.
	warmingTime = ledger.WarmingTime
	// With up to shortNotice, first plans must keep a promise by themselves, and a device in a pickup can be given none.
	shortNotice protocol.Minute = 2 * 60
	// Plans take over once quorumPct of a transformer's devices are back in touch, since the rest are charged for more than they draw.
	quorumPct = 80
)

// pickingUp reports whether a device will still be following its schedule when a new plan could begin.
func (d *Device) pickingUp(account *ledger.Account, now protocol.Minute) bool {
	return account.Pickup != nil && account.PickupEnd() > now+constraint.Lead &&
		(!account.Pickup.Presumed() || d.Silent || d.Mode == protocol.ModeFallback || d.Mode == protocol.ModeFloor)
}

// followsCaps reports whether a device would go by the caps of a new plan.
func (d *Device) followsCaps(account *ledger.Account, now protocol.Minute) bool {
	return !d.pickingUp(account, now) && (d.Mode != protocol.ModeFallback || account.PickupEnd() >= now)
}

// freeOfPickup returns the step from which a device that is in a pickup today will follow plans, if that is in time for the cut that is being sized.
func (r *round) freeOfPickup(d *Device, account *ledger.Account) (step int, inTime bool) {
	now, end := r.now.Minute(), account.PickupEnd()
	// A round for a later day still has the mode of today's report.
	if !r.wary || end == 0 || end < d.Heard.Minute() || d.followsCaps(account, now) || end > now && !outOfPickupFor(r.SizedFrom, account, now) {
		return 0, false
	}
	step = slices.IndexFunc(r.Steps, func(s constraint.Step) bool { return s.From >= end })
	return step, step >= 0 && end+constraint.FineStep <= r.SizedFrom
}

// outOfPickupFor reports whether a cut can count on a device that is still in its pickup.
// That goes by the schedule's own end, since a takeover needs an order that may be ended. Homes that are still warming up give less than they seem to offer.
func outOfPickupFor(start protocol.Minute, account *ledger.Account, now protocol.Minute) bool {
	return start > now+shortNotice && max(account.PickupEnd()+constraint.FineStep, account.Pickup.Recovered()) <= start
}

// awaitsPickups reports whether over a tenth of an order's devices can be given no plan now, but will be out of their pickups in time.
func (p *Problem) awaitsPickups(order *Order) bool {
	var all, awaited int
	var t Transformer
	for position, now := 0, p.Now.Minute(); p.Protective && position < p.Section.Len(); position++ {
		if !order.covers(position) {
			continue
		}
		p.Section.Read(position, &t)
		for _, d := range t.devices {
			all++
			if account := &t.Ledger.Accounts[d.Account]; d.pickingUp(account, now) && d.bookable(account, now) && outOfPickupFor(order.Start, account, now) {
				awaited++
			}
		}
	}
	return 10*awaited > all
}

// needsTakeOver reports whether a device can be taken over, and should be even with no order: its plan has a cut to make, or the power cut was harmless.
func (d *Device) needsTakeOver(account *ledger.Account, harmless bool, now protocol.Minute) bool {
	plan := account.Newest()
	return d.pickingUp(account, now) && !account.Pickup.Presumed() && (harmless || !Protective(plan) && plan.CutEnd > now) &&
		!d.Fixed && !d.Silent && !d.Outdated && !d.overriding(now) && account.Pending() == 0
}

// owesTakeOver reports whether plans should now take over from schedules, even if no order protects the transformer.
func (t *Transformer) owesTakeOver(now protocol.Minute) bool {
	cut := t.powerCut(now)
	harmless := cut.harmless(t)
	for _, d := range t.devices {
		if d.needsTakeOver(&t.Ledger.Accounts[d.Account], harmless, now) {
			return !t.Closed && !cut.waits(now)
		}
	}
	return false
}

// powerCut is what a transformer's devices have told of the last.
type powerCut struct {
	// armed counts those with a schedule, picking those of them that follow it and can be taken over, and absent those that follow it and cannot.
	armed, picking, absent int
	// back is when the power returned, if most of them were without it, and otherwise zero. Brief means that it was soon back.
	back  protocol.Minute
	brief bool
}

func (t *Transformer) powerCut(now protocol.Minute) (c powerCut) {
	var cut int
	for _, d := range t.devices {
		account := &t.Ledger.Accounts[d.Account]
		if plan := account.Acknowledged(); plan == nil || plan.Pickup == nil {
			continue
		}
		switch c.armed++; {
		case !d.pickingUp(account, now):
		case d.Silent || account.Pending() > 0 || account.Pickup.Presumed():
			c.absent++
		case !d.overriding(now):
			c.picking++
		}
		if p := account.Pickup; p != nil {
			if cut++; p.Back > c.back {
				c.back, c.brief = p.Back, p.Brief() && (!p.Undated || !t.cold())
			}
		}
	}
	if 2*cut <= c.armed {
		c.back = 0
	}
	return c
}

// harmless reports whether the transformer's homes may be freed together.
func (c powerCut) harmless(t *Transformer) bool { return c.brief && !t.cold() }

// scheduledUntil returns the minute before which no plan takes over, or zero.
func (c powerCut) scheduledUntil() protocol.Minute {
	if c.brief {
		return 0
	}
	return c.back + pickupTime
}

// waits reports whether the transformer is to be left to its schedules for now.
func (c powerCut) waits(now protocol.Minute) bool {
	return c.picking+c.absent > 0 && now < c.scheduledUntil() || c.absent > 1 && 100*(c.armed-c.absent) < quorumPct*c.armed
}

// fit tries a plan on a draft, and reports whether it fits. If it takes over and its own caps have no room, it gets the pickup's turns, except in its cut.
// Spare has what the limit leaves beside all the plans that devices may hold, by minute of the draft. Those turns must fit in it, and are taken from it.
func (s *standby) fit(draft *ledger.Draft, spare []protocol.Watts, index int, account *ledger.Account, plan *protocol.Plan, cutStart protocol.Minute) bool {
	if _, fits := draft.Try(index, plan); fits || plan.Pickup == nil || plan.Pickup.TakesOver <= draft.From {
		return fits
	}
	old, turns := plan.Caps, account.Following(account.Newest(), draft.From).Caps
	end := min(account.PickupEnd(), draft.Until())
	added := func(caps protocol.Schedule, m protocol.Minute) protocol.Watts {
		return max(0, caps.At(m)-max(0, old.At(m)))
	}
	plan.Caps = ledger.Rewrite(plan.Caps, plan.Pickup.TakesOver, end, func(m protocol.Minute, _ protocol.Watts) protocol.Watts {
		if cutStart <= m && m < max(plan.CutEnd, plan.Restart) && old.At(m) != protocol.Free || plan.CutEnd <= m && m < plan.Restart {
			return old.At(m)
		}
		if added(turns, m) > max(0, spare[m-draft.From]) {
			return max(0, old.At(m))
		}
		return turns.At(m)
	})
	plan.Fallback, s.repeating = cmp.Or(plan.Fallback, account.Pickup.Turns), true
	compile.DropIdleBoost(plan, account.Nameplate.Rated, draft.From)
	_, fits := draft.Try(index, plan)
	if !fits && !Protective(plan) { // its home is colder than its recovery was planned for, so that must end later
		fits = draft.Fit(index, plan, new(*plan), plan.Pickup.TakesOver)
	}
	for m := draft.From; fits && m < end; m++ {
		spare[m-draft.From] -= added(plan.Caps, m)
	}
	return fits
}

// allowForPickups keeps turns clear of what devices in a pickup are charged beyond its own turns.
func (st *protectedSite) allowForPickups() {
	l, now := st.site.view.Ledger, st.now.Minute()
	following := l.Following(now)
	if following == l {
		return
	}
	var likely ledger.Draft
	charged, f := &st.draft, &st.forecast
	charged.Open(l, f.Headroom, f.Normal, now, st.End())
	likely.Open(following, f.Headroom, f.Normal, now, st.End())
	st.Charged, st.Owing = st.Series(), st.Series()
	for k := range st.Charged {
		i := st.round.Steps[k].Middle() - now
		st.Charged[k] = measure.KW(likely.Room[i] - charged.Room[i])
		st.Owing[k] = measure.KW(likely.Spare[i]-charged.Spare[i]) - st.Charged[k]
	}
}
