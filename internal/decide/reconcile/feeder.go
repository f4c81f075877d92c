package reconcile

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// The no-event peak that a recovery keeps under is that of the hours around it.
const peakBefore, peakAfter protocol.Minute = 4 * 60, 8 * 60

// Feeder is what a section can still draw in each minute before it passes its ceiling: its peak on a night with no event,
// or in a cut that stands, its no-event load less what is promised. It serves for the minute in which it was made,
// and counts the turns that are given meanwhile.
type Feeder struct {
	allotment
	heaters map[grid.Slot]*forecast.Heater
	// served has the transformers that have had their part in this round of waves, and servedHeaters counts their heaters.
	served        map[string]bool
	servedHeaters int
}

// NewFeeder counts the plan that each device is expected to follow, since the ceiling guards no promise.
func NewFeeder(state *shard.State, section int32, outlook *forecast.Outlook, now protocol.Minute) *Feeder {
	f := &Feeder{allotment: allotment{from: now, left: make([]protocol.Watts, protocol.Horizon)}, heaters: map[grid.Slot]*forecast.Heater{}, served: map[string]bool{}}
	f.setCeiling(state, section, outlook)
	for i := range outlook.Transformers {
		t := &outlook.Transformers[i]
		for j := range t.Heaters {
			h := &t.Heaters[j]
			f.heaters[h.Slot] = h
			if plan := expected(state, h.Slot, now); plan != nil && !h.Disobeys {
				f.count(asUsed(state.Account(h.Slot), plan.Caps, h, now), h.NoEvent)
				f.countRelease(state.Account(h.Slot), plan.Caps, h)
			}
		}
		for j := range t.Batteries {
			if plan := expected(state, t.Batteries[j].Slot, now); plan != nil {
				f.count(plan.Caps, func(protocol.Minute) protocol.Watts { return 0 })
				f.countSupply(state, plan, &t.Batteries[j])
			}
		}
	}
	return f
}

// expected returns a device's newest plan, which is empty if it is overridden.
// It is nil if it has none, or is about to be let go before that plan has held it at all.
func expected(state *shard.State, slot grid.Slot, now protocol.Minute) *protocol.Plan {
	a := state.Account(slot)
	if a == nil || a.Newest() == nil {
		return nil
	}
	if state.Devices[slot].OverriddenUntil > now {
		return new(protocol.Plan)
	}
	plan := a.Newest()
	if plan.Start() > now && slices.ContainsFunc(state.Excesses(nil, slot, plan, now), func(e shard.Excess) bool { return e.From <= plan.Start() && e.Until == ledger.Never }) {
		return nil
	}
	return plan
}

func (f *Feeder) setCeiling(state *shard.State, section int32, outlook *forecast.Outlook) {
	var promised commitment.Profile
	var pct int32
	recovering := int32(math.MaxInt32) // the lowest ceiling of the cuts that have ended
	for _, e := range state.Events {
		if e.Stage == shard.Admitted && max(e.End, e.PlansEnd) > f.from && state.Covers(&e.Order, section) {
			promised, pct = promised.Plus(e.Promised(section)), max(pct, cmp.Or(e.CeilingPct, 100))
			if e.Shed == "" && e.Start < e.End && e.End <= f.from {
				recovering = min(recovering, cmp.Or(e.CeilingPct, 100))
			}
		}
	}
	// A ceiling under the no-event peak would make a second cut of a cancelled one.
	mean := meanLoad(outlook)
	peak := max(outlook.Peak(f.from-peakBefore, f.from+peakAfter), slices.Max(mean[:outlook.Block(f.from+peakAfter)+1])+coincidence(outlook, f.from))
	peak = protocol.Watts(int64(peak) * int64(max(min(pct, recovering), 100)) / 100)
	for i := range f.left {
		block := outlook.Block(f.from + protocol.Minute(i))
		f.left[i] = peak - max(outlook.Load[block], mean[block])
	}
	f.keepPromises(promised, outlook, &mean)
}

// meanLoad returns a section's load with no event, with each thermostat at its mean. A lull that they would have had together is no room for turns.
func meanLoad(outlook *forecast.Outlook) (mean forecast.Blocks) {
	for i := range outlook.Transformers {
		t := &outlook.Transformers[i]
		for block := range mean {
			mean[block] += t.Other[block]
			for j := range t.Heaters {
				mean[block] += t.Heaters[j].NoEvent(outlook.Start + protocol.Minute(block)*forecast.BlockMinutes)
			}
		}
	}
	return mean
}

// coincidence returns how far a small section passes the peak of its mean load with no event, from thermostats that happen to be on together.
func coincidence(outlook *forecast.Outlook, now protocol.Minute) protocol.Watts {
	const sigmas = 2
	var heaters, variance float64
	for i := range outlook.Transformers {
		for j := range outlook.Transformers[i].Heaters {
			h := &outlook.Transformers[i].Heaters[j]
			heaters, variance = heaters+1, variance+float64(h.Normal(now))*float64(max(0, h.Running(now)-h.Normal(now)))
		}
	}
	return protocol.Watts(sigmas * math.Sqrt(variance) * max(0, 1-heaters/constraint.SmallFeeder))
}

// asUsed returns a heater's caps with none in the part of each turn by which its house is warm. It then draws as it would with no plan.
func asUsed(a *ledger.Account, caps protocol.Schedule, h *forecast.Heater, now protocol.Minute) protocol.Schedule {
	used := caps
	for i, step := range caps {
		if step.Watts >= h.Cap(now) && !h.Blind && h.Heard != 0 && caps[i+1].From > now {
			used = fill(used, spellOf(a, h, caps, now, max(step.From, now)).runsUntil, caps[i+1].From, protocol.Free)
		}
	}
	return used
}

// count puts some caps in place of what their device would draw with no event.
func (f *Feeder) count(caps protocol.Schedule, noEvent func(protocol.Minute) protocol.Watts) {
	for i, step := range caps {
		for m := max(step.From, f.from); step.Watts != protocol.Free && m < caps[i+1].From; {
			until := min(caps[i+1].From, (m/forecast.BlockMinutes+1)*forecast.BlockMinutes)
			f.take(m, until, step.Watts-noEvent(m))
			m = until
		}
	}
}

// countRelease puts a thermostat's next run and rest in place of its mean draw, from when it is first free.
func (f *Feeder) countRelease(a *ledger.Account, caps protocol.Schedule, h *forecast.Heater) {
	from, until := firstFree(caps, f.from)
	s := spellOf(a, h, caps, f.from, from)
	f.take(from, min(s.runsUntil, until), s.draw-h.NoEvent(from))
	f.take(s.runsUntil, min(s.restsUntil, until), -h.NoEvent(from))
}

// firstFree returns the first run of minutes with no cap, from the given one on.
func firstFree(caps protocol.Schedule, m protocol.Minute) (from, until protocol.Minute) {
	for _, step := range caps[caps.Index(m)+1:] {
		if caps.At(m) == protocol.Free {
			return m, step.From
		}
		m = step.From
	}
	return m, ledger.Never
}

// spell is what a thermostat does once it is free: it runs to the top of its swing, and rests until the bottom.
type spell struct {
	runsUntil, restsUntil protocol.Minute
	draw                  protocol.Watts
}

// energies returns the watt-minutes in a thermostat's whole swing, and from where its house is now to the top of that. They err on the high side.
func energies(h *forecast.Heater, now protocol.Minute) (swing, lack float32) {
	const centi, leastDeadband = 100, 100
	degree := 60 * h.Capacity(now) * (1 + h.CapacityError/2) / centi
	deadband := max(h.Deadband, leastDeadband)
	return float32(deadband) * degree, float32(h.Setpoint+deadband/2-h.Indoor) * degree
}

// spellOf returns the spell that begins in minute m, if a heater follows some caps from now until then.
func spellOf(a *ledger.Account, h *forecast.Heater, caps protocol.Schedule, now, m protocol.Minute) spell {
	swing, lack := energies(h, now)
	normal, draw := max(1, float32(h.Normal(now))), h.Running(now)
	for from := now; from < m; {
		until := m
		if i := caps.Index(from) + 1; i < len(caps) {
			until = min(m, caps[i].From)
		}
		limit := caps.At(from)
		if limit == protocol.Free {
			limit = draw
		}
		lack = max(min(lack, 0), lack+(normal-float32(min(limit, draw)))*float32(until-from))
		from = until
	}
	minutes := func(energy, power float32) protocol.Minute {
		return protocol.Minute(min(max(0, energy/power), float32(ledger.LongestCatchUp)))
	}
	// One that has only just been freed may have yet to start.
	if resting := m == now && h.Power == 0 && (a.Owes(now) == 0 || lack < swing/4); resting || lack <= 0 {
		return spell{m, m + minutes(swing-lack, normal), draw}
	}
	runsUntil := m + minutes(lack, max(1, float32(draw)-normal))
	return spell{runsUntil, runsUntil + minutes(swing, normal), draw}
}

// deepest returns how far below its setpoint a home falls after a given minute, if it follows some caps from now on.
func deepest(h *forecast.Heater, caps protocol.Schedule, now, after protocol.Minute) protocol.CentiC {
	below, top := float64(h.Setpoint-h.Indoor), -float64(h.Deadband)/2
	worst, leak := top, max(float64(h.Leak())/60, 1e-6)
	for m := now; m < caps.End(); {
		until, limit := caps[caps.Index(m)+1].From, caps.At(m)
		if limit == protocol.Free {
			below = min(below, -top)
		} else {
			// It tends to where the heat that it gets makes up for what it loses.
			settles := float64(h.Normal(m)-min(limit, h.Running(m))) * 100 / (60 * float64(h.Capacity(m))) / leak
			below = max(min(below, top), settles+(below-settles)*math.Exp(-leak*float64(until-m)))
		}
		if m = until; m > after {
			worst = max(worst, below)
		}
	}
	return protocol.CentiC(worst)
}

// RunsUntil returns when a heater that follows no plan will have reached the top of its swing.
func RunsUntil(a *ledger.Account, h *forecast.Heater, now protocol.Minute) protocol.Minute {
	// The ledger goes by the plan that it no longer follows, and so has it owing when it is warm and at rest.
	if swing, lack := energies(h, now); h.Power == 0 && !h.Blind && lack < swing {
		return now
	}
	return spellOf(a, h, nil, now, now).runsUntil
}

// warm reports whether a device's home is known to be within its thermostat's swing, or above it.
func (f *Feeder) warm(slot grid.Slot) bool {
	h := f.heaters[slot]
	return f.knows(slot) && h.Indoor >= h.Setpoint-h.Deadband/2
}

// knows reports whether a device is a heater whose home's temperature is known.
func (f *Feeder) knows(slot grid.Slot) bool {
	h := f.heaters[slot]
	return h != nil && !h.Blind && h.Heard != 0
}

// lend moves a transformer's part of the room into an allotment, or one turn if that is more and there is any.
// The room is shared with those that have yet to have theirs, so that the last of a round gets as much as the first.
func (f *Feeder) lend(to *allotment, transformer string, heaters int, turn protocol.Watts) {
	if f.served[transformer] {
		clear(f.served)
		f.servedHeaters = 0
	}
	sharing := max(1, heaters, len(f.heaters)-f.servedHeaters)
	f.served[transformer], f.servedHeaters = true, f.servedHeaters+heaters
	to.from, to.left = f.from, to.left[:0]
	for i, left := range f.left {
		part := min(left, max(turn, protocol.Watts(int64(left)*int64(heaters)/int64(sharing))))
		to.left, f.left[i] = append(to.left, part), left-part
	}
}

func (f *Feeder) takeBack(from *allotment) {
	for i, left := range from.left {
		f.left[i] += left
	}
	from.left = from.left[:0]
}

// allotment is the watts that can be added in each minute. One with no minutes bounds nothing.
type allotment struct {
	from protocol.Minute
	left []protocol.Watts
}

func (a *allotment) span(from, until protocol.Minute) []protocol.Watts {
	within := func(m protocol.Minute) int { return min(max(0, int(m-a.from)), len(a.left)) }
	return a.left[within(from):within(max(from, until))]
}

// lacks reports whether any minute of a range is overdrawn.
func (a *allotment) lacks(from, until protocol.Minute) bool {
	return slices.ContainsFunc(a.span(from, until), func(left protocol.Watts) bool { return left < 0 })
}

func (a *allotment) take(from, until protocol.Minute, w protocol.Watts) {
	left := a.span(from, until)
	for i := range left {
		left[i] -= w
	}
}

// fits reports whether the minutes that caps hold off can be given a turn.
func (a *allotment) fits(caps protocol.Schedule, from, until protocol.Minute, turn protocol.Watts) bool {
	for i, left := range a.span(from, until) {
		if left < turn && caps.At(from+protocol.Minute(i)) == 0 {
			return false
		}
	}
	return true
}

// give counts a turn in the minutes that caps hold off.
func (a *allotment) give(caps protocol.Schedule, from, until protocol.Minute, turn protocol.Watts) {
	for m := from; m < until; m++ {
		if caps.At(m) == 0 {
			a.take(m, m+1, turn)
		}
	}
}
