package protect

import (
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/state/ledger"
)

const (
	// foresightHours is how long a free thermostat's phase stays known.
	foresightHours = 2
	// lackError is the levels by which a home may be colder than it is simulated to be.
	lackError = 0.1
	// stripsMargin is the levels before its strips would join in at which a home that is sinking anyway is let go.
	stripsMargin = 0.5
	// sureShare is the part of a home's forecast load that its battery is counted on to cover.
	sureShare = 0.7
	// anyCold is a bar that stops no simulation.
	anyCold = 1
)

// course is a unit's part of the state of a simulation.
type course struct {
	// held means under a cap, and touched that it has been.
	held, touched bool
	// left means that its plan has ended, until the next window.
	left bool
	// freeFor is the hours since its phase was last known.
	freeFor float32
	// debt is what the ledger reckons that it owes.
	debt ledger.Debt

	// The rest is about the present step. Open means that its cap is still to be decided.
	open bool
	// limit is its cap, supply the most that it may give, and draw what it is expected to take.
	limit, supply, draw float32
	// credit is the room that its supply makes.
	credit  float32
	urgency float32
}

// tally is what the units that have been advanced take in one step.
type tally struct {
	// likely counts turns at the chance that they are used, and full as if all were.
	likely, full load
	// booked is as the ledger counts it, catchUp what that adds for free devices that owe heat, and granted the part in turns.
	booked, catchUp, granted float32
	// drawn is what the simulation itself expects, and running the same with each free thermostat that seems to be on counted in full.
	drawn, running float32
	// needed is what the units whose caps are to be decided would draw with no plan, plus the turns of the others.
	needed float32
}

// Follow returns what to expect under the plans now held.
func (s *Street) Follow() *Outcome {
	s.Simulating(len(s.Units))
	o := s.newOutcome()
	s.begin()
	s.run(nil, o, 0, anyCold)
	return o
}

// try gives movable units new turns by a policy, and writes them to their ideals. Its outcome is s.tried. It stops as run does.
func (s *Street) try(p *policy, bar float32) (chilled int) {
	s.Simulating(len(s.Units))
	s.begin()
	s.tried.Held, s.tried.GivenUp, p.windowEnd = allocate.Steps{}, allocate.Steps{}, 0
	for i := range s.Units {
		s.Units[i].Ideal.LiftUntil = 0
		clear(s.tried.Credit[i])
	}
	return s.run(p, s.tried, 0, bar)
}

// run takes a simulation on from a step. It stops after the first in which more than a share of homes are cold, and returns that.
// It returns zero once it has reached the end.
func (s *Street) run(p *policy, o *Outcome, from int, bar float32) (chilled int) {
	for k := from; k < len(s.Steps); k++ {
		var t tally
		if s.Charged != nil {
			t.booked, t.catchUp = s.Charged[k], s.Owing[k]
		}
		for i := range s.Units {
			s.open(p, i, k, &t)
		}
		if p != nil {
			s.decide(p, k, &t, o)
		}
		if s.closeStep(p, k, &t, o); k > 0 && o.Cold[k] > bar {
			return k
		}
	}
	return 0
}

func (s *Street) begin() {
	s.courses = append(s.courses[:0], make([]course, len(s.Units))...)
	for i := range s.Units {
		u := &s.Units[i]
		held := u.Following.Holds(0) && !u.Overriding
		u.State, s.courses[i] = u.Initial, course{debt: u.FirstDebt, held: held, touched: held || u.FirstDebt.Owed() > 0}
	}
}

// open advances a unit, unless its cap is to be decided.
func (s *Street) open(p *policy, i, k int, t *tally) {
	u, c := &s.Units[i], &s.courses[i]
	u.Begin(k)
	u.Lift, c.limit, c.supply, c.credit, c.draw = 0, allocate.Free, allocate.Free, 0, 0
	if p != nil && u.Movable && k >= max(1, u.KeptUntil) && !s.claimed(i, k) {
		c.left = c.left && !p.window.Has(k)
		if c.open = !c.left && s.mayHold(u, k) && !nearsStrips(u, k) && (c.held || c.touched && p.tail(k) || p.window.Has(k) && p.enlists(u)); c.open {
			return
		}
	} else if c.open = false; !u.Overriding && u.Following.Caps != nil {
		if c.limit, c.supply = u.Following.Caps[k], u.Following.Supply[k]; k < u.Following.LiftUntil {
			u.Lift = u.Following.Lift
		}
	}
	s.advance(i, k, t)
}

func (s *Street) claimed(i, k int) bool { return s.Claimed[i].From <= k && k < s.Claimed[i].Until }

// mayHold reports whether a unit's resident allows a cap in step k.
func (s *Street) mayHold(u *allocate.Unit, k int) bool {
	return u.FreeBy == 0 || s.Steps[k].Until+s.Phase <= u.FreeBy
}

// nearsStrips reports whether a heat pump will soon need its strips, which a turn keeps off. Its home would sink to its floor, where they run unbooked.
func nearsStrips(u *allocate.Unit, k int) bool {
	return u.Surge > 0 && u.Drain[k] >= (1-resource.LeastShare/4)*u.Full && u.Lack > u.SurgeFrom-stripsMargin
}

// Outgrown reports whether some plan that could be replaced no longer suits its home.
func (s *Street) Outgrown() bool {
	const soon = 4 // steps
	for i := range s.Units {
		u := &s.Units[i]
		if u.State = u.Initial; u.Movable && (u.Outgrown || nearsStrips(u, 1) && u.Following.Holds(1) && u.Following.Holds(soon)) {
			return true
		}
	}
	return false
}

// advance runs a unit through step k under its limit, and counts it.
func (s *Street) advance(i, k int, t *tally) {
	u, c, hours := &s.Units[i], &s.courses[i], s.Steps[k].Hours
	if c.open = false; c.limit != allocate.Free {
		if !c.held {
			c.debt.Begin()
		}
		c.debt.Hold(measure.Watts(c.limit), measure.Watts(max(0, c.supply)), s.Steps[k].Until-s.Steps[k].From)
		c.held, c.touched, c.freeFor = true, true, 0
		c.draw = u.RunHeld(c.limit, u.Drain[k], hours)
		most := max(c.draw, u.Under(c.limit))
		// A thermostat that is expected to rest in its turn may not.
		likely := (c.draw + most) / 2
		t.likely.add(likely, likely*(most-likely), most)
		t.full.add(most, 0, most)
		t.running += c.draw
		t.booked, t.granted, t.drawn = t.booked+c.limit, t.granted+c.limit, t.drawn+c.draw
		return
	}
	if t.catchUp += s.catchUp(i, k, &c.debt); c.held {
		u.Release()
	}
	known := u.Foreseen()
	c.draw, c.held = u.RunFree(u.Drain[k], hours), false
	mean, variance := c.draw, u.Variance(u.Drain[k])
	if known && variance > 0 {
		if u.Owing {
			c.freeFor = 0
		}
		belief := 1 / (1 + (c.freeFor+hours)*(c.freeFor+hours)/(foresightHours*foresightHours))
		mean = belief*c.draw + (1-belief)*u.Drain[k]
		variance = max(0, mean*(u.Full-mean))
	}
	c.freeFor += hours
	t.running += max(mean, c.draw)
	t.likely.add(mean, variance, mostFree(u, k, c.draw))
	t.full.add(mean, variance, mostFree(u, k, c.draw))
	t.booked, t.drawn = t.booked+u.Allowance, t.drawn+mean
}

// catchUp takes a unit's debt through step k with no cap, and returns what the ledger charges for that beyond its allowance.
func (s *Street) catchUp(i, k int, debt *ledger.Debt) float32 {
	if s.courses[i].held {
		debt.Release()
	}
	return max(0, measure.KW(debt.Free(s.Steps[k].Until-s.Steps[k].From))-s.Units[i].Allowance)
}

// mayGoFree reports whether the ledger has room for a unit to be under no cap in step k.
func (s *Street) mayGoFree(i, k int, t *tally) bool {
	return s.Other[k]+t.booked+t.catchUp+s.Units[i].Allowance+s.catchUp(i, k, new(s.courses[i].debt)) <= s.Ceiling
}

// closeStep has batteries follow their homes, and notes what the step comes to.
func (s *Street) closeStep(p *policy, k int, t *tally, o *Outcome) {
	var cold, felt float32
	o.Uncharged[k], o.Late[k] = 0, 0
	for i := range s.Units {
		u, c := &s.Units[i], &s.courses[i]
		if c.held {
			o.Held.Add(k)
		}
		if p != nil {
			u.Ideal.Caps[k] = c.limit
		}
		if u.Felt {
			// No turns or lack of them can warm a home that an event holds.
			if felt++; c.touched && k >= u.KeptUntil && !s.claimed(i, k) && s.Steps[k].From >= s.ExcusedUntil {
				cold += chanceCold(u, u.Debt(k))
			}
		}
		if isCar(u) && c.held && u.Movable {
			o.Uncharged[k], o.Late[k] = o.Uncharged[k]+max(0, u.Lack), o.Late[k]+lateness(u, k)
		}
		if u.Supply != nil {
			s.closeSupply(p, i, k, t, o)
		}
	}
	o.Load[k], o.Cold[k] = s.Other[k]+t.drawn, cold/max(felt, 1)
	o.Over[k] = chanceBeyond(max(s.sigmasUnder(k, &t.likely, s.Limit), s.sigmasUnder(k, &t.full, s.Limit)))
}

func (s *Street) closeSupply(p *policy, i, k int, t *tally, o *Outcome) {
	u, c, hours := &s.Units[i], &s.courses[i], s.Steps[k].Hours
	limit, draw, turns := c.supply, u.Supply.HomeLoad[k], sureShare*u.Supply.HomeLoad[k]
	if limit == allocate.Free {
		limit = u.OwnSupply(k)
	}
	for j := range s.Units {
		if other := &s.Units[j]; other.Home == u.Home && other.Supply == nil {
			draw, turns = draw+s.courses[j].draw, turns+max(s.courses[j].limit, 0)
		}
	}
	given, sure := u.Supplying(limit, draw, hours), u.Supplying(limit, turns, hours)
	u.Give(given, k, hours)
	t.drawn -= given
	t.likely.add(-min(given, sure), 0, -sure)
	t.full.add(-sure, 0, -sure)
	if p == nil {
		return
	}
	if u.Ideal.Supply[k] = c.supply; c.credit > 0 {
		if o.Credit[i] == nil {
			o.Credit[i] = make([]float32, len(s.Steps))
		}
		o.Credit[i][k] = c.credit
	}
}

// chanceCold returns the chance that a home which lacks so much is a level colder than with no plan, where it could be anywhere in its swing.
func chanceCold(u *allocate.Unit, lack float32) float32 {
	spread := u.Band + lackError
	return measure.Clamp((lack-1+spread)/(2*spread), 0, 1)
}
