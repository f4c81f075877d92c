package settle

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// expectation is what a device probably did in one minute of a gap, in watts.
type expectation struct {
	minute       protocol.Minute
	part         float32 // of the minute that is in the gap
	baseline     float32
	draw, supply float32
	// asked is the most that its plan had it supply.
	asked float32
	// loose means that the device was not in a cut, where its plan says just what it drew.
	loose bool
}

// expectations yields each minute of the gap, going by the device's plan and its notes.
func (g *gap) expectations(yield func(expectation) bool) {
	owed, swing, calling := g.owed()+g.chill, g.sample.Swing, g.house.Heating || !g.house.Known
	loss := float32(1)
	if b := g.build; b != nil {
		owed, swing, loss = b.capacity*owed, b.capacity*swing, b.loss
	}
	// A thermostat feels only the air. What the walls have given up is made good over hours, and not in one run.
	var walls float32
	if s := g.sample; s.Exchange > 0 {
		walls = inWalls(s, g.withheld())
		if !g.house.Known {
			owed -= walls
		}
	}
	var freeFor protocol.Minute // since its plan last held or boosted it
	for m, baseline := range g.baselines {
		e := expectation{minute: m, part: g.part(m), baseline: baseline}
		if g.sample.Abilities.Has(protocol.Timed) { // its caps bind nothing
			if e.draw, e.loose = max(baseline-g.sample.NoEvent.Withheld(m), 0), true; !yield(e) {
				return
			}
			continue
		}
		if g.untended(m) {
			if e.draw, e.supply, e.loose = max(baseline, 0), max(-baseline, 0), true; !yield(e) {
				return
			}
			continue
		}
		freed, plan := g.freed(m), g.own.at(m)
		// A heater that is held calls for heat, so as to use its next turn.
		held := !freed && g.held(plan, m)
		calling = owed > swing || (calling && (g.sample.KeepsCall || !g.powerCut(m)) || held) && owed > -swing
		e.loose = freed || plan == nil || m >= plan.CutEnd || plan.Caps.At(m) == protocol.Free || g.reachedFloor(m)
		e.draw, e.supply = g.expected(m, baseline, freed, calling)
		switch {
		case g.sample.Waits:
			e.draw = g.waited(m, baseline+owed, freed)
		case freed || g.sample.Battery || g.powerCut(m) || g.lostClock(m):
			freeFor = 0
		case g.build != nil:
			if plan == nil || plan.Caps.At(m) == protocol.Free {
				e.draw, _ = g.expected(m, baseline, true, calling)
			}
		case plan == nil || plan.Caps.At(m) == protocol.Free:
			if freeFor++; freeFor >= forecast.SettleMinutes {
				owed = 0
			}
		case m < plan.BoostUntil:
			freeFor = 0
		case plan.Caps.At(m) < g.sample.Rated:
			// A unit that can use a part cap takes no more of it than its house needs, and none while that is warm.
			if freeFor, e.draw = 0, min(e.draw, max(baseline, 0)+max(owed, 0)); g.house.Known && !calling {
				e.draw = 0
			}
		case freeFor >= forecast.SettleMinutes:
			// Left alone for so long, it has caught up and may be anywhere in its cycle. A cap that lets it run changes nothing.
			e.draw = min(max(baseline, 0), g.sample.Running)
		}
		if plan != nil && !freed {
			e.asked = float32(g.sample.Allowed(g.discharge(plan, m, baseline)))
		}
		if g.cycles != nil {
			e.draw = g.cycles[m-g.first()]
		}
		flow := (g.sample.Exchange*owed - g.sample.WallRate*walls) / 60
		walls += flow * e.part
		if owed += (loss*baseline - e.draw + e.supply - flow) * e.part; !yield(e) {
			return
		}
	}
}

// inWalls returns the part of some withheld energy that a house's walls have given up, as if over an hour.
func inWalls(s *forecast.Sample, withheld float32) float32 {
	return withheld * s.Exchange / (s.Exchange + s.WallRate + 2)
}

// miss returns the watt-minutes by which the expectations differ from what was measured.
func (g *gap) miss(drawn, supplied float32) float32 {
	for e := range g.expectations {
		drawn, supplied = drawn-e.draw*e.part, supplied-e.supply*e.part
	}
	return max(drawn, -drawn) + max(supplied, -supplied)
}

// fit leaves a guess at whichever of the values best explains what was measured, or at the first of several that do.
func fit[T any](g *gap, guess *T, values []T, drawn, supplied float32) {
	best, leastMiss := values[0], float32(math.Inf(1))
	for _, *guess = range values {
		if miss := g.miss(drawn, supplied); miss < leastMiss {
			best, leastMiss = *guess, miss
		}
	}
	*guess = best
}

// fitTaken finds how many of the plans sent to a silent device reached it. A link may fail in one direction only.
func (g *gap) fitTaken(drawn, supplied float32) {
	if len(g.sent) == 0 {
		return
	}
	var histories [][]*protocol.Plan
	for count := range len(g.sent) + 1 {
		histories = append(histories, g.sent[:count])
	}
	fit(g, &g.own.taken, histories, drawn, supplied)
}

// fitChill finds where in its deadband an overridden house began, from how much it drew in catching up.
func (g *gap) fitChill(drawn float32) {
	swing := g.sample.Swing
	if g.house.Known {
		swing /= 4 // only its model is in doubt
	}
	fit(g, &g.chill, []float32{0, -swing / 2, swing / 2, -swing, swing, 1.5 * swing}, drawn, 0)
}

// owed returns the house's debt when the gap began, in watt-minutes, or failing that what its plan had withheld.
func (g *gap) owed() float32 {
	if g.house.Known {
		return g.house.Debt
	}
	return g.withheld()
}

func (g *gap) withheld() (owed float32) {
	plan := cmp.Or(g.own.earlier, g.own.last)
	for _, r := range g.rows {
		if plan != nil && slices.Contains(plan.Events, r.event) {
			owed += r.baseline - r.actual - r.rebound
		}
	}
	return owed
}

// expected returns one minute's draw and supply. Calling says that the device would draw all it could, if it were free.
func (g *gap) expected(m protocol.Minute, baseline float32, freed, calling bool) (draw, supply float32) {
	s, plan := g.sample, g.own.at(m)
	limit, discharge := protocol.Free, protocol.Watts(0)
	if plan != nil {
		limit, discharge = plan.Caps.At(m), g.discharge(plan, m, baseline)
	}
	switch {
	case g.powerCut(m), g.rests(m):
		return 0, 0
	case freed && calling:
		return s.Running, 0
	case freed && !s.Battery:
		return 0, 0
	case freed, limit == protocol.Free && discharge <= 0:
		return max(baseline, 0), max(-baseline, 0)
	case g.lostClock(m) && !s.Battery && !g.held(plan, m) && (calling || !g.house.Known):
		return s.Running, 0
	case g.lostClock(m):
		return 0, 0
	case s.Battery:
		// A home that exports needs no supply.
		needed := max(float32(s.HomeLoad)*s.NoEvent.LoadShare(m)+g.heaterDraw(m), 0)
		if plan.Discharge.At(m) == protocol.Free && baseline < 0 {
			limit = 0 // it has no wish to charge
		}
		return float32(min(max(limit, 0), s.Rated)), min(float32(s.Allowed(max(discharge, 0))), needed)
	case limit >= s.Rated && g.house.Known && !calling && m >= plan.BoostUntil:
		return 0, 0
	case limit >= s.Rated:
		return s.Running, 0
	case g.reachedFloor(m), s.Mode == protocol.ModeFallback && m >= plan.CutEnd:
		return baseline, 0
	}
	return float32(limit), 0 // a part cap is given only to a unit that can use it
}

// discharge returns the most that a battery supplies in minute m of a plan. A cap limits only its charging, so where the plan names no discharge its own goes on.
func (g *gap) discharge(plan *protocol.Plan, m protocol.Minute, baseline float32) protocol.Watts {
	switch named := plan.Discharge.At(m); {
	case named != protocol.Free || plan.Caps.At(m) == protocol.Free || baseline >= 0:
		return named
	case g.sample.Covers:
		return g.sample.Rated
	}
	return protocol.Watts(-baseline)
}

// freed reports whether its resident had overridden the device in minute m. The newest report is the only witness until a note is committed.
func (g *gap) freed(m protocol.Minute) bool {
	if slices.ContainsFunc(g.episodes, func(p grid.Episode) bool { return p.Kind == grid.Overridden && p.Until > g.at.Minute() }) {
		return g.during(grid.Overridden, m)
	}
	return g.since(m, g.sample.OverrodeAt, protocol.ModeOverride)
}

func (g *gap) reachedFloor(m protocol.Minute) bool {
	return g.since(m, g.sample.FloorRunAt, protocol.ModeFloor) || g.began(grid.AtFloor, m)
}

// began reports whether an episode of some kind began within the gap, by minute m.
func (g *gap) began(kind grid.EpisodeKind, m protocol.Minute) bool {
	return slices.ContainsFunc(g.episodes, func(p grid.Episode) bool { return p.Kind == kind && g.at.Minute() <= p.From && p.From <= m })
}

// since reports whether a note explains minute m: it does if it fell within the gap, or if the device is still in that mode.
func (g *gap) since(m, noted protocol.Minute, mode protocol.Mode) bool {
	return m >= noted && (noted >= g.at.Minute() || g.sample.Mode == mode)
}

// lostClock reports whether the device had no clock, as it has none from a power cut until its link is back.
func (g *gap) lostClock(m protocol.Minute) bool {
	s := g.sample
	return s.PowerBackAt > g.at.Minute() && m >= s.PowerBackAt && m < s.ClockBackAt
}

// rests reports whether a compressor had yet to start again after a power cut.
func (g *gap) rests(m protocol.Minute) bool {
	s := g.sample
	return s.PowerBackAt > g.at.Minute() && m >= s.PowerBackAt && m < s.PowerBackAt+s.Rest
}

// held reports whether a plan kept a device off in minute m, by its caps or by its rule for having no clock.
func (g *gap) held(plan *protocol.Plan, m protocol.Minute) bool {
	switch {
	case plan == nil || g.powerCut(m):
		return false
	case g.lostClock(m):
		return !plan.Fallback.Heats(m - g.sample.PowerBackAt)
	}
	return plan.Caps.At(m) == 0
}

// heaterDraw returns what the heater in a battery's home probably drew in minute m.
func (g *gap) heaterDraw(m protocol.Minute) float32 {
	heater, plan := &g.sample.Heater, g.heater.at(m)
	switch {
	case plan == nil || plan.Caps.At(m) == protocol.Free:
		return heater.Normal
	case m-forecast.SettleMinutes > g.at.Minute() && !keepsOff(plan, m-forecast.SettleMinutes, m+1):
		// It owes nothing, and may be anywhere in its cycle. But it was given the turn because it was expected to be on.
		return (heater.Normal + float32(heater.Rated)) / 2
	case plan.Caps.At(m) > 0:
		return float32(heater.Rated)
	}
	return 0
}

// overriddenDraw is the mean draw of devices overridden at unknown times. Most heaters are still catching up.
func (g *gap) overriddenDraw(baseline float32) float32 {
	if g.sample.Battery || g.sample.Waits {
		return baseline
	}
	return (baseline + 3*g.sample.Running) / 4
}
