package protect

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
)

const (
	// stickiness is the levels by which a unit that is running is preferred, which spares its compressor a start.
	stickiness = 0.15
	// loyalty is the like for a turn that it has in its present plan. Turns that stay need no second wave.
	// In a step that is given up, to be free is to have a turn.
	loyalty = 0.05
	// waste is the levels by which a unit that would not use its turn counts as warmer, where room is short.
	waste = 0.5
	// weakness is the levels by which a heater with nothing to spare counts as colder, since it cannot make up a lack.
	weakness = 0.25
	// A load that can wait counts as a home that lacks from waiting to desperate.
	waiting   = -0.2
	desperate = 2
	// Above needy a home gets turns that raise the street's peak, and above pressed batteries make room for it.
	needy   = 0.2
	pressed = 0.2
	// mayStart is the chance that a thermostat runs when it is left free after turns, though it is expected to rest.
	mayStart = 0.3
)

// decide gives each open unit its cap for step k, and advances it.
func (s *Street) decide(p *policy, k int, t *tally, o *Outcome) {
	s.rank(p, k)
	for _, i := range s.order {
		t.needed += s.Units[i].Drain[k]
	}
	t.needed += t.granted
	// Where the ledger has a turn that cannot be taken back, it lets nobody go past the limit.
	givenUp := p.givenUp.Has(k) && t.granted == 0
	if s.letGo(p, k, t, givenUp); givenUp {
		o.GivenUp.Add(k)
		s.giveUp(p, k, t)
	} else {
		s.takeTurns(p, k, t)
	}
}

// rank lists the open units, the neediest first.
func (s *Street) rank(p *policy, k int) {
	s.order = s.order[:0]
	for i := range s.Units {
		u, c := &s.Units[i], &s.courses[i]
		if !c.open {
			continue
		}
		s.order = append(s.order, i)
		if u.Supply != nil {
			c.urgency = 0 // it refills before homes that are warm, and after those that are not
			continue
		}
		if k < p.liftUntil && u.Boost > 0 {
			u.Lift, u.Ideal.LiftUntil = u.Boost, p.liftUntil
		}
		if c.urgency = s.need(u, k); u.Felt {
			c.urgency += u.Favour + weakness*max(0, 1-2*u.Surplus(k)/u.Full)
		}
		if u.On && c.held && !u.Satisfied {
			c.urgency += stickiness
		}
		if p.anyShort && u.Satisfied {
			c.urgency -= waste * (1 - s.uses(u, k, u.Turn)/u.Full)
		}
		if u.Following.Holds(k) && u.Following.Caps[k] > 0 || p.window.Has(k) && p.givenUp.Has(k) && u.Following.Caps != nil && !u.Following.Holds(k) {
			c.urgency += loyalty
		}
		if u.Felt && u.Lack > u.Deepest || u.On && u.Settles > 0 {
			c.urgency++
		}
	}
	// This is a fifth of a simulation if it is sorted through a function.
	s.keys = s.keys[:0]
	for _, i := range s.order {
		const perLevel = 1 << 20
		s.keys = append(s.keys, int64(-measure.Clamp(s.courses[i].urgency, -1000, 1000)*perLevel)<<32|int64(i))
	}
	slices.Sort(s.keys)
	for place, key := range s.keys {
		s.order[place] = int(uint32(key))
	}
}

// need returns what a home would lack after step k with no turn. A load that can wait counts as a warm home while
// it lacks nothing, and as a very cold one at its bound, where it would soon run unbooked.
func (s *Street) need(u *allocate.Unit, k int) float32 {
	lack := u.Coasted(u.Drain[k], s.Steps[k].Hours) - u.Lack + u.Debt(k)
	if !u.Waits {
		return lack
	}
	likely := lack + max(0, u.Unsure)/u.Mass/2
	if isCar(u) && lack > charged {
		return carNeed(u, k, likely)
	}
	used := measure.Clamp(likely/max(u.Bound(k), resource.LeastShare), 0, 1)
	return waiting + (desperate-waiting)*used*used
}

// room returns what is left for new turns in step k.
func (s *Street) room(p *policy, k int, t *tally) float32 {
	return min(s.Limit-s.Other[k]-s.Withheld[k]-s.high(k, &t.full, p.sigmas), s.Bookable[k]-t.booked, s.Ceiling-s.Other[k]-t.booked-t.catchUp)
}

// giveUp grants no turn in step k. The neediest homes are left free, up to the load that the street would have reached anyway.
func (s *Street) giveUp(p *policy, k int, t *tally) {
	var starting float32
	switch {
	case !p.window.Has(k): // homes are on their way to being left alone
	case s.Unmetered:
		starting = 1 // nothing would show that they had
	default:
		starting = mayStart
	}
	fits := func(i int, peak float32) bool {
		peak -= starting * max(0, t.full.most-t.running)
		return s.Other[k]+t.running+s.Units[i].FreeDraw() <= peak && s.mayGoFree(i, k, t)
	}
	var charging float32
	for _, i := range s.order {
		u, c := &s.Units[i], &s.courses[i]
		var late float32
		if isCar(u) && lateness(u, k) > charged {
			late = u.FreeDraw()
		}
		switch {
		case u.Supply != nil && c.held:
			continue
		case u.Supply == nil && !fits(i, s.givenUpTo(p, k, charging+late)):
			c.limit = 0
		default:
			charging += late
		}
		s.advance(i, k, t)
	}
	// What the homes leave under the peak of the mean refills batteries, which can then save a later step.
	for _, i := range s.order {
		if u, c := &s.Units[i], &s.courses[i]; c.open {
			if u.Lack <= 0 || !fits(i, p.meanPeak) {
				c.limit = 0
			}
			s.advance(i, k, t)
		}
	}
}

// givenUpTo returns the load up to which homes are left free in step k. To make up in a few steps what turns withhold pays only
// where those turns are known to be needed. With no meter the limit may be a little higher or lower than it seems, so the load is kept level.
// What late cars are charging comes on top: their part of the baseline has passed, so a level load would never have room for one.
func (s *Street) givenUpTo(p *policy, k int, charging float32) float32 {
	if s.Unmetered {
		return min(p.usualPeak, s.Baseline[k]+s.MeanTurn()+charging)
	}
	return p.usualPeak
}

// takeTurns gives turns to as many as fit under the limit. A turn that its thermostat does not need costs nothing, and covers for an error in its model.
func (s *Street) takeTurns(p *policy, k int, t *tally) {
	room := s.room(p, k, t) + s.fixedSupply(k)
	// Turns that cannot be taken back come first.
	for t.granted > 0 && room < 0 && s.engage(k, nil, &room) {
	}
	for _, i := range s.order {
		u, c := &s.Units[i], &s.courses[i]
		if u.Supply != nil {
			if c.supply == allocate.Free && c.held && !p.short.Has(k) {
				c.limit = largestCap(u, min(s.within(p, room, k, t), p.meanPeak-s.Other[k]-t.drawn), u.Turn)
				room -= c.limit
			}
			continue
		}
		lack, want := s.need(u, k), wanted(u, k)
		if c.limit = 0; s.pinned(p, i, k) || lack < needy && s.Other[k]+t.drawn+s.uses(u, k, want) > p.meanPeak {
			s.advance(i, k, t)
			continue
		}
		for p.batteries && lack > pressed && s.within(p, room, k, t)+s.cover(i, k) < want && s.engage(k, u, &room) {
		}
		c.limit = largestCap(u, s.within(p, room, k, t)+s.cover(i, k), want)
		room += s.covered(i, k, c.limit)
		s.advance(i, k, t)
		room -= max(c.limit, c.draw) // one at its floor runs with no turn
	}
	room -= s.spare(p, k, t, room)
	// What is too little for a turn can still charge a battery, which makes room for a later one.
	for _, i := range s.order {
		if u, c := &s.Units[i], &s.courses[i]; c.open {
			if c.held && c.limit == allocate.Free && c.supply == allocate.Free && u.Lack > 0 {
				c.limit = largestCap(u, s.within(p, room, k, t), u.Turn)
				room -= c.limit
			}
			if c.held || c.supply != allocate.Free {
				c.limit = max(0, c.limit)
			}
			s.advance(i, k, t)
		}
	}
}

// uses returns what a unit is expected to draw under a cap in step k.
func (s *Street) uses(u *allocate.Unit, k int, limit float32) float32 {
	state := u.State
	defer func() { u.State = state }()
	return u.RunHeld(limit, u.Drain[k], s.Steps[k].Hours)
}

// wanted returns the cap that a unit asks for. One that modulates takes what it needs, and some more to make up a lack.
func wanted(u *allocate.Unit, k int) float32 {
	if !u.Divisible() || u.Waits && u.Lack > 0 {
		return u.Turn
	}
	need := u.Drain[k]*(1+u.Error) + max(0, u.Lack+u.Lift)*u.Mass
	return min(u.Turn, u.Least+u.Grain*float32(int(max(0, need-u.Least)/u.Grain+1)))
}

// largestCap returns the largest cap, up to the one wanted, that a unit can use and that fits some room. It may be zero.
func largestCap(u *allocate.Unit, room, want float32) float32 {
	switch {
	case room >= want:
		return want
	case room < u.Least:
		return 0
	}
	return u.Least + u.Grain*float32(min(int((room-u.Least)/u.Grain), resource.Parts-1))
}

// A battery makes room by covering its home: the sure part of its other load, and whatever turn its heater has.

// fixedSupply returns the room that batteries make whose plans cannot be changed.
func (s *Street) fixedSupply(k int) (room float32) {
	for i := range s.Units {
		if u, c := &s.Units[i], &s.courses[i]; u.Supply != nil && c.supply > 0 {
			c.credit = u.Supplying(c.supply, s.sureLoad(u, k), s.Steps[k].Hours)
			room += c.credit
		}
	}
	return room
}

// sureLoad returns what a battery's home draws in step k for certain, or is charged for in turns so far.
func (s *Street) sureLoad(battery *allocate.Unit, k int) float32 {
	sure := sureShare * battery.Supply.HomeLoad[k]
	for j := range s.Units {
		switch u, c := &s.Units[j], &s.courses[j]; {
		case u.Home != battery.Home:
		case u.Supply == nil && !c.open:
			sure += max(0, c.limit)
		case u.Supply != nil && u != battery:
			sure -= c.credit
		}
	}
	return max(0, sure)
}

// power returns the most that a battery can give throughout step k.
func (s *Street) power(i, k int) float32 {
	u, c := &s.Units[i], &s.courses[i]
	most := measure.Clamp((u.Stock-u.Unsure/2)/s.Steps[k].Hours, 0, u.Supply.Most)
	if !c.open {
		return min(most, max(0, c.supply))
	}
	return most
}

// engage starts the battery that makes most room, for the sake of a heater unless that is nil, and reports whether there was one.
func (s *Street) engage(k int, heater *allocate.Unit, room *float32) bool {
	best, bestGain := -1, float32(0)
	for _, i := range s.order {
		u, c := &s.Units[i], &s.courses[i]
		if u.Supply == nil || c.supply != allocate.Free || c.limit > 0 {
			continue
		}
		gain := s.sureLoad(u, k)
		if heater != nil && u.Home == heater.Home {
			gain += heater.Turn
		}
		if gain = min(gain, s.power(i, k)); gain > bestGain {
			best, bestGain = i, gain
		}
	}
	if best < 0 || heater != nil && bestGain < resource.LeastShare*heater.Turn {
		return false
	}
	c := &s.courses[best]
	c.credit = min(s.sureLoad(&s.Units[best], k), s.power(best, k))
	c.supply, *room = c.credit, *room+c.credit
	return true
}

// cover returns how much of a turn the batteries that are at work in a unit's home could cover.
func (s *Street) cover(heater, k int) (spare float32) {
	for i := len(s.Units) - 1; i >= 0 && s.Units[i].Supply != nil; i-- {
		if c := &s.courses[i]; s.Units[i].Home == s.Units[heater].Home && c.supply != allocate.Free {
			spare += max(0, s.power(i, k)-c.credit)
		}
	}
	return spare
}

// covered has those batteries cover a turn, and returns how much of it they do.
func (s *Street) covered(heater, k int, turn float32) (covered float32) {
	for i := len(s.Units) - 1; i >= 0 && s.Units[i].Supply != nil; i-- {
		if c := &s.courses[i]; s.Units[i].Home == s.Units[heater].Home && c.supply != allocate.Free {
			more := measure.Clamp(s.power(i, k)-c.credit, 0, turn-covered)
			c.credit, covered = c.credit+more, covered+more
			c.supply = max(c.supply, c.credit)
		}
	}
	return covered
}

// spare takes back the supply that has bought no turn, and returns the room that it made. Turns are whole, so some is nearly always left over.
func (s *Street) spare(p *policy, k int, t *tally, room float32) (spared float32) {
	left := min(room, s.within(p, math.MaxFloat32, k, t)-s.MeanTurn()/2)
	for {
		// The least goes first, since a battery that stops can charge instead.
		var least *course
		for i := len(s.Units) - 1; i >= 0 && s.Units[i].Supply != nil; i-- {
			if c := &s.courses[i]; c.open && c.supply != allocate.Free && (least == nil || c.credit < least.credit) {
				least = c
			}
		}
		switch {
		case least == nil || left <= spared:
			return spared
		case least.credit > left-spared:
			least.credit -= left - spared
			least.supply = least.credit
			return left
		}
		spared, least.credit, least.supply = spared+least.credit, 0, allocate.Free
	}
}
