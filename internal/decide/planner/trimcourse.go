package planner

import (
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// A round's steps give only the mean of a turn. But a device draws flat out until it has had enough, and turns begin together,
// so a section's load rises and falls within each step. Steering therefore follows the same stores minute by minute.

const (
	minuteHours = 1.0 / 60
	// settlingHours is how fast a heater that modulates goes for its setpoint.
	settlingHours = 0.25
	// lateStart is the share of a turn's first minute that goes unused.
	lateStart = 0.5
)

var noPlan protocol.Plan

// follow returns what a home gives under its plans, if the unit that is changed has another. It adds what they claim of the transformer, unless that is nil.
func (t *trimmer) follow(s *site, home *trimmedHome, changed int, next *protocol.Plan, claimed *minutes) (given minutes) {
	var drawn, usual minutes
	now := t.now.Minute()
	for _, j := range home.units {
		u, m, plan := &s.Units[j], &s.members[j], s.members[j].plan
		if j == changed {
			plan = next
		} else if plan == nil || u.Overriding {
			plan = &noPlan
		}
		m.start(u, plan.Caps.At(now-1), plan.Caps.At(now))
		covered := m.covered(t, u, plan, &usual)
		for i, held := 0, u.Capped && !u.Overriding; i < course; i++ {
			minute, k := now+protocol.Minute(i), t.step[i]
			if i == 0 || k != t.step[i-1] {
				u.Begin(k)
			}
			var draw, claim float32
			noEvent := u.NoEvent(k)
			switch limit := plan.Caps.At(minute); {
			case u.Supply != nil:
				own := u.OwnSupply(k)
				if covered[i] >= 0 {
					own, noEvent = u.Supply.Most, noEvent+own-covered[i]
				}
				draw, claim = -supplyIn(u, plan.Discharge.At(minute), own, k, drawn[i]), measure.KW(max(0, limit))
			case limit != protocol.Free:
				draw, held = drawIn(u, plan, minute, k), true
				claim = max(draw, u.Under(measure.KW(limit)))
			case held:
				draw, claim = min(u.UntilFull(u.Drain[k], settlingHours), u.Full), u.FreeDraw()
			default:
				// Its swings are the same with or without a trim, and the report shows them sooner than they could be foreseen.
				draw, claim = noEvent, max(noEvent, m.drawing)
				// But where it has got to in its swing decides what it draws in a first turn.
				if u.Felt && u.Band > 0 && plan.Caps.At(now+protocol.Minute(course-1)) != protocol.Free {
					u.RunFree(u.Drain[k], minuteHours)
				}
			}
			drawn[i], usual[i], given[i] = drawn[i]+draw, usual[i]+noEvent, given[i]+noEvent-draw
			if claimed != nil {
				claimed[i] += claim
			}
		}
		u.State = u.Initial
	}
	return given
}

// start puts a unit in the state that its latest report shows. One that draws nothing has had enough, unless its last two caps have held it.
func (m *member) start(u *allocate.Unit, before, limit protocol.Watts) {
	if u.State = u.Initial; m.shortOfFull >= 0 {
		u.Lack = m.shortOfFull / u.Mass
	}
	if before != 0 && limit != 0 && m.drawing == 0 {
		if u.Satisfied = u.Band > 0 && u.Lack < u.Band; u.Waits && limit > 0 {
			u.Lack = min(u.Lack, 0)
		}
	}
}

// covered returns what a battery would supply with no event, to a home whose other devices would draw so much, in the minutes in which its own programme
// covers that home. It is negative in the rest. Such batteries run out within a step, and one that is left alone must then be found to give nothing.
func (m *member) covered(t *trimmer, u *allocate.Unit, plan *protocol.Plan, usual *minutes) (supply minutes) {
	if u.Supply == nil {
		return supply
	}
	stock := u.Supply.OwnStock
	begun := u.Covering(0) || u.Supply.Covers() && m.drawing < 0 && plan.Discharge.At(t.now.Minute()) == protocol.Free
	for i, k := range t.step {
		if supply[i] = -1; begun || u.Covering(k) {
			supply[i] = max(0, min(u.Supply.Most, u.Supply.HomeLoad[k]+usual[i], stock/minuteHours))
			stock -= supply[i] * minuteHours
		}
	}
	return supply
}

// drawIn advances a held unit through a minute of step k, and returns its draw.
func drawIn(u *allocate.Unit, plan *protocol.Plan, minute protocol.Minute, k int) float32 {
	if u.Lift = 0; minute < plan.BoostUntil {
		u.Lift = u.Following.Lift
	}
	limit, used := measure.KW(plan.Caps.At(minute)), float32(1)
	if limit > 0 && u.Felt && u.Divisible() {
		limit = min(limit, max(u.Least, u.UntilFull(u.Drain[k], settlingHours)))
	}
	if limit > 0 && plan.Caps.At(minute-1) == 0 {
		used -= lateStart
		u.RunHeld(0, u.Drain[k], lateStart*minuteHours)
	}
	if u.PicksItsSpeed() && u.Under(limit) == u.Full {
		return used * u.RunSettling(u.Drain[k], settlingHours, used*minuteHours)
	}
	return used * u.RunHeld(limit, u.Drain[k], used*minuteHours)
}

// supplyIn advances a battery through a minute of step k, in which its home's other devices draw so much. Most is its own programme's limit. It returns what it supplies.
func supplyIn(u *allocate.Unit, limit protocol.Watts, most float32, k int, drawn float32) float32 {
	if limit != protocol.Free {
		most = measure.KW(limit)
	}
	supply := u.Supplying(most, u.Supply.HomeLoad[k]+drawn, minuteHours)
	u.Give(supply, k, minuteHours)
	return supply
}
