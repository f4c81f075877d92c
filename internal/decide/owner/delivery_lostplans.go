package owner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// liftGap is the time between lifts of lost plans on one transformer. Its meter shows the last before the next.
const liftGap = 3 * protocol.OneMinute

// A medical home's withdrawal has medicalPatience to be booked and answered. Such homes are then lifted medicalLiftGap apart on a transformer.
const medicalPatience, medicalLiftGap = 30 * protocol.Second, protocol.OneMinute

// A device that is unrestrained has answerWait to send its plan back, and more if its reports come late. It is asked every earlyAskGap meanwhile.
const answerWait, longestAnswerWait, earlyAskGap = 30 * protocol.Second, 6 * protocol.OneMinute, 10 * protocol.Second

// withinSwing is how far below its setpoint a room falls with no plan: half of a thermostat's swing, or one step of a sensor in Fahrenheit.
const withinSwing protocol.CentiC = 60

// pursueLostPlan deals with a device that holds a plan which a restore lost, and reports whether to ask it for that plan.
//
// A plan that comes back is charged and withdrawn like any other. A device that does not answer is left to follow its plan,
// and fenced off from it as soon as it is unrestrained. If it must not be held, its plan is lifted sooner. No ledger can
// book that, so such homes go one at a time, each when the transformer has room for it.
func (o *Owner) pursueLostPlan(slot grid.Slot, c *contact, r *protocol.Report) (ask bool) {
	seen := max(r.Held, r.Declined)
	if seen.Generation() > shard.HighestGeneration {
		return false
	}
	if seen.Generation() > o.state.Generation {
		o.overtake(slot, seen.Generation())
	}
	if o.state.Recovers(slot, r.Held, r.Plan, o.now.Minute()) {
		s := o.statement(slot, c, r)
		s.Held, s.Declined, s.Plan = r.Held, r.Declined, r.Plan
		s.Warm = o.state.Devices[slot].Kind.Warms() && r.Mode == protocol.ModeNormal && r.Setpoint != 0 && r.Setpoint-r.Indoor <= withinSwing
		return false
	}
	fencing := c.offered != nil && c.offered.Version.Generation() >= o.state.Generation && seen < c.offered.Version
	if fencing || o.suspect {
		return false
	}
	wait := answerWait
	if r.At != 0 {
		wait = min(wait+3*max(0, o.now.Sub(r.At)), longestAnswerWait)
	}
	due, waited := o.elapsed(c.askedAt, protocol.OneMinute), c.firstAskedAt != 0 && o.elapsed(c.firstAskedAt, wait)
	switch {
	// Its plan may have a cut that is still to come, which stands if the plan comes back.
	case r.Mode == protocol.ModeNormal && (waited || o.state.Unmet(slot, o.now.Minute()).Excluded):
		if o.elapsed(c.issuedAt, protocol.OneMinute) {
			c.issuedAt, o.mail.fence.Slots = o.now, append(o.mail.fence.Slots, slot)
			o.fenceAbove(slot, seen)
		}
		return false
	case r.Mode == protocol.ModeNormal:
		due = o.elapsed(c.askedAt, earlyAskGap)
	case due && c.askedAt != 0 && o.mayLift(slot, r.Power):
		o.lift(slot, c)
		o.fenceAbove(slot, seen)
	}
	if due {
		c.askedAt, c.firstAskedAt = o.now, cmp.Or(c.firstAskedAt, o.now)
	}
	return due
}

// fenceAbove lets a fence reach a device that has seen a later generation than the shard's.
func (o *Owner) fenceAbove(slot grid.Slot, seen protocol.Version) {
	if seen.Generation() > o.state.Generation {
		o.mail.fence.Ahead = append(o.mail.fence.Ahead, shard.Seen{Slot: slot, Version: seen})
	}
}

// liftStranded lifts the plan of one excluded home on a transformer, if its withdrawal could not be booked or did not arrive in time.
// One that must be freed goes whatever room there is, and its neighbours then make some. Any other goes only from a timed hold, or from beside lost plans.
func (o *Owner) liftStranded(index int32) {
	t, now := &o.transformers[index], o.commandTime().Minute()
	if o.timeInDoubt() {
		o.marksOf(index) // no withdrawal does it meanwhile
	}
	if !o.elapsed(t.liftedAt, medicalLiftGap) || !slices.ContainsFunc(t.marks, mark.pressing) {
		return
	}
	marks := o.marksOf(index)
	for _, silent := range [...]bool{false, true} {
		for _, m := range marks {
			if !m.pressing() || o.silent(m.Slot) != silent || !silent && !o.elapsed(m.since, medicalPatience) || o.state.Lifting(m.Slot, now) || !o.stranded(m.Slot, now) {
				continue
			}
			lost := !silent && o.state.Devices[m.Slot].UnsureUntil == 0 && o.elapsed(m.since, protocol.OneMinute)
			// A lift names no minutes, so a medical home waits for a doubted clock only as long as that usually takes.
			must := reconcile.MustFree(o.state, m.Slot, now)
			if must && (lost || !o.suspect) || lost && !o.timeInDoubt() && o.hasRoomToLift(index, m.Slot, now) {
				// Homes that have overridden do not queue, since each is promised a quarter of an hour.
				if o.lift(m.Slot, &o.contacts[m.Slot]); !must || o.state.NeedsHeat(m.Slot, now) {
					return
				}
			}
		}
	}
	t.crampedIn = now
}

// stranded reports whether a Fence would free a device. Below level 8 it carries no removals.
func (o *Owner) stranded(slot grid.Slot, now protocol.Minute) bool {
	return o.state.Stranded(slot, now) || o.state.Level.Has(wire.Format8) && o.state.HeldBesideOverride(slot, now)
}

// hasRoomToLift reports whether a transformer can bear a stranded device that must wait for that.
func (o *Owner) hasRoomToLift(index int32, slot grid.Slot, now protocol.Minute) bool {
	if o.state.Unsure(o.state.Transformers[index], now) {
		return o.mayLift(slot, o.models.Latest(slot).Power)
	}
	// Room changes slowly, and this is asked every second.
	return o.transformers[index].crampedIn != now && o.reconciler.MayRemove(o.street(index), slot)
}

func (o *Owner) lift(slot grid.Slot, c *contact) {
	o.transformers[o.state.Devices[slot].Transformer].liftedAt = o.now
	c.issuedAt, o.mail.fence.Slots = o.now, append(o.mail.fence.Slots, slot)
	if removal, found := o.state.RemovalOf(o.state.Account(slot), o.commandTime().Minute()); found {
		o.mail.fence.Removals = append(o.mail.fence.Removals, removal)
	}
}

// mayLift reports whether a device's plan must go, and it is its turn. An excluded home cannot wait for
// lost plans to end, so it needs room only in the present load. Any other needs room in the worst case too.
func (o *Owner) mayLift(slot grid.Slot, power protocol.Watts) bool {
	d := &o.state.Devices[slot]
	unmet := o.state.Unmet(slot, o.now.Minute())
	if !unmet.Any() || !o.elapsed(o.transformers[d.Transformer].liftedAt, liftGap) {
		return false
	}
	view := o.views.Transformer(d.Transformer)
	return view.LoadKW+(d.Rated-power).KW() <= view.LimitKW && (unmet.Excluded || o.bearsLifts(o.state.Transformers[d.Transformer]))
}

// bearsLifts reports whether a transformer in doubt stays within its limit, or its no-event peak, with every device
// at rated power that has a plan, may have one, or is catching up. The present load does not show that: a lifted home
// runs flat out for hours, and its neighbours' turns, which were fitted beside its being off, may begin at any time.
func (o *Owner) bearsLifts(t *shard.Transformer) bool {
	now := o.now.Minute()
	if o.state.LostPlansEnd <= now || !o.state.Unsure(t, now) {
		return false
	}
	outlook := o.sections[t.Section].survey()
	expected := expectedOf(outlook, t)
	if expected == nil {
		return false
	}
	var flatOut protocol.Watts
	disturbed := map[grid.Slot]bool{}
	for i := range t.Ledger.Accounts {
		if a := &t.Ledger.Accounts[i]; !a.Departed && (o.state.Devices[a.Slot].UnsureUntil > now || a.End() > now || a.Owes(now) > 0) {
			flatOut, disturbed[a.Slot] = flatOut+a.Draws(), true
		}
	}
	worst, allowed := flatOut, t.Limit
	for m := now; m < now+ledger.LongestCatchUp; m += forecast.BlockMinutes {
		noEvent := expected.Other[outlook.Block(m)]
		load := noEvent + flatOut
		for i := range expected.Heaters {
			h := &expected.Heaters[i]
			if noEvent += h.NoEvent(m); !disturbed[h.Slot] {
				load += h.NoEvent(m)
			}
		}
		for _, a := range expected.Appliances {
			if noEvent += a.NoEvent(m); !disturbed[a.Slot] {
				load += a.NoEvent(m)
			}
		}
		worst, allowed = max(worst, load), max(allowed, noEvent)
	}
	return worst <= allowed
}

// overtake raises the generation past one that devices have seen. Generations are counted by the clock of whoever
// restores, so an earlier restore on a clock that was ahead leaves devices that would refuse every plan of this one.
// It takes several devices that agree, and only while a restore has left them in doubt, so no one faulty device can do it.
// Fewer than that are each given versions of their own.
func (o *Owner) overtake(slot grid.Slot, seen uint32) {
	const witnesses = 3
	if _, counted := o.ahead.seen[slot]; counted || o.suspect {
		return
	}
	if o.ahead.seen == nil {
		o.ahead = generationsAhead{map[grid.Slot]struct{}{}, map[uint32]int{}}
	}
	o.ahead.seen[slot] = struct{}{}
	if o.ahead.devices[seen]++; o.ahead.devices[seen] == min(witnesses, len(o.contacts)) {
		o.propose(&shard.Restore{Generation: seen + 1}, func(*shard.Result) { o.ahead = generationsAhead{} })
	}
}

// generationsAhead counts the devices that have named each generation beyond the shard's, once each.
type generationsAhead struct {
	seen    map[grid.Slot]struct{}
	devices map[uint32]int
}
