package judge

import "northmere.example/rebound/protocol"

// The judge's own reading of the rules for timed holds in docs/ledger.md.

// earlyMinutes is how long before a hold's end its restart counts.
const earlyMinutes = 5

// restartOf returns what a house may draw as a plan's hold ends, and for how many minutes. A degree of its air takes half a kilowatt-hour.
func restartOf(f *DeviceFigures, plan *protocol.Plan) (watts float64, minutes protocol.Minute) {
	watts, degrees := float64(max(f.Rated, f.Running)), plan.Hold.Offset.C()
	if degrees > 0.905 && f.Running < f.Strips {
		watts = max(watts, float64(f.Rated+f.Strips))
	}
	booked := max(watts, float64(plan.Caps.Peak()))
	gains := max(booked-houseOf(f).normal, booked/8)
	return watts, protocol.Minute(min(max(degrees*500*60/gains-1e-6, 15), 65))
}

// checkHold counts a new hold whose end is booked at less than its restart, and one that could let its room pass the floor.
func (d *deviceLog) checkHold(at protocol.Instant, f *DeviceFigures, plan *protocol.Plan, tally *Tally) {
	hold := plan.Hold
	if !hold.Any() {
		return
	}
	var sameEnd, noLonger bool
	for _, old := range d.earlier {
		if was := old.Hold; was.From == hold.From && was.Offset == hold.Offset {
			sameEnd, noLonger = sameEnd || was.Until == hold.Until && old.Caps.Peak() <= plan.Caps.Peak() && old.End() <= plan.End(), noLonger || was.Until >= hold.Until
		}
	}
	watts, minutes := restartOf(f, plan)
	for m := hold.Until - earlyMinutes; m < hold.Until+minutes && !sameEnd; m++ {
		if float64(plan.Caps.At(m)) < watts {
			tally.violate(&tally.Violations.OverbookedMinutes, at, "%s: plan %d books less than the %.0f W of its restart at %s", d.id, plan.Version, watts, stamp(m.Start()))
			break
		}
	}
	falls := hold.Offset.C() + 0.5
	if f.Strips > 0 {
		falls++
	}
	if falls > plan.FloorBelow.C()+1e-6 && !noLonger {
		tally.violate(&tally.Violations.ComfortBreaches, at, "%s: plan %d lets the room fall %.1f °C, past its floor", d.id, plan.Version, falls)
	}
}

// underHold returns what a house is granted in minute m of a plan with a hold, and what it may draw in all. A lower setpoint frees nothing.
func (h *house) underHold(plan *protocol.Plan, m protocol.Minute) (turn, load float64) {
	turn, load = float64(max(plan.Caps.At(m), 0)), h.normal
	if m >= plan.End() && m < plan.Hold.WarmBy {
		load = max(load, float64(plan.Hold.Warming))
	}
	return turn, max(turn, load)
}
