package device

import (
	"math"

	"northmere.example/rebound/protocol"
)

// unlimited is the cap of a device that no plan restrains.
const unlimited protocol.Watts = math.MaxInt32

// Under a plan the time is saved every passedEvery, so a clock that has stopped for longer is found out.
const passedEvery protocol.Minute = 15

// govern sets the mode for the coming tick, and returns the most that the device may draw in it.
// fallbackDraw is what it may draw in the on part of a no-clock duty cycle.
func (f *Follower) govern(timer protocol.Millis, fallbackDraw protocol.Watts) protocol.Watts {
	f.mendStorage(timer)
	m := &f.memory
	f.mode = protocol.ModeNormal
	if f.Plan() == nil && !f.overridden() && !f.PickingUp() {
		return unlimited
	}
	if f.clock.known {
		f.passTime(timer)
	}
	switch {
	case f.overridden():
		f.mode, f.pickup = protocol.ModeOverride, pickup{}
		return unlimited
	case f.followPickup(timer):
		return f.pickupCap(timer, fallbackDraw)
	case f.Plan() == nil:
		return unlimited
	case !f.clock.known:
		return f.fallbackCap(timer, fallbackDraw)
	}
	limit := f.capFor(timer, f.tick)
	if limit != unlimited {
		f.mode = protocol.ModePlan
		if !m.Engaged || f.terms.began > m.EngagedIn {
			m.Engaged, m.EngagedIn = true, f.terms.began
			f.note(timer, protocol.Note{Kind: protocol.NoteHeld})
			f.save()
		}
	}
	return limit
}

// passTime notes what has surely ended, so that losing the clock later cannot bring it back.
// A clock that is put back can, since then it had not ended at all.
func (f *Follower) passTime(timer protocol.Millis) {
	m := &f.memory
	earliest, _ := f.clock.bounds(timer)
	before, planned, overridden := m.Passed, f.Plan() != nil, f.overridden()
	m.Passed = earliest.Add(-protocol.ClockTolerance).Minute()
	if m.Passed < f.terms.began || before < f.terms.episodeEnd && f.terms.episodeEnd <= m.Passed {
		f.terms = f.termsOf(m.Plan)
	}
	stale := planned && m.Passed/passedEvery != before/passedEvery || m.Passed < before-1
	if stale || planned != (f.Plan() != nil) || overridden != f.overridden() || m.Clockless != 0 {
		m.Clockless, m.AfterPickup = 0, protocol.Fallback{}
		f.save()
	}
}

// capFor returns the lowest cap in any minute that the next d could touch,
// given the clock's error and that of the server which set it. That makes the device start late and stop early.
func (f *Follower) capFor(timer, d protocol.Millis) protocol.Watts {
	earliest, latest := f.clock.bounds(timer)
	return f.caps.lowest(f.memory.Plan, earliest.Add(-protocol.ClockTolerance), latest.Add(protocol.ClockTolerance+d))
}

// capAfterOverride is capFor, for the part of d that comes after the override has ended.
func (f *Follower) capAfterOverride(timer, d protocol.Millis) protocol.Watts {
	_, latest := f.clock.bounds(timer)
	from, through := f.memory.OverrideUntil.Start(), latest.Add(protocol.ClockTolerance+d)
	if through < from {
		return unlimited
	}
	return f.caps.lowest(f.memory.Plan, from, through)
}

// fallbackHeatsFor reports whether the no-clock rule allows heat for all of the next d.
func (f *Follower) fallbackHeatsFor(d protocol.Millis) bool {
	m, rule := &f.memory, f.noClockRule()
	// Each tick goes by the time at the one before, so the last need not fit.
	return heatsThrough(rule, protocol.Minute(m.Clockless/protocol.OneMinute), protocol.Minute((m.Clockless+d-f.tick-1)/protocol.OneMinute))
}

// fallbackCap applies the plan's no-clock rule, by the time that has passed with no clock.
func (f *Follower) fallbackCap(timer protocol.Millis, draw protocol.Watts) protocol.Watts {
	m, rule := &f.memory, f.noClockRule()
	before := m.Clockless
	elapsed := protocol.Minute(before / protocol.OneMinute)
	if elapsed >= rule.Until {
		return unlimited
	}
	f.mode = protocol.ModeFallback
	m.Clockless += max(timer-f.fallback, 1)
	f.fallback = timer
	if before == 0 {
		f.note(timer, protocol.Note{Kind: protocol.NoteFallback})
	}
	if before == 0 || before/protocol.OneMinute != m.Clockless/protocol.OneMinute {
		f.save()
	}
	if !rule.Heats(elapsed) {
		return 0
	}
	return draw
}

// noteRestart records the first draw after each cut.
func (f *Follower) noteRestart(timer protocol.Millis) {
	m := &f.memory
	if f.mode != protocol.ModePlan || m.RestartedAfter == f.terms.cutEnd || f.clock.now(timer).Minute() < f.terms.cutEnd {
		return
	}
	m.RestartedAfter = f.terms.cutEnd
	f.note(timer, protocol.Note{Kind: protocol.NoteRestart})
	f.save()
}

// terms are the parts of the plan that every tick reads. Keeping them beside the
// rest of the device spares a simulator of many devices a cache miss for each.
type terms struct {
	end, cutEnd, dischargeEnd, boostUntil protocol.Minute
	boost, floorBelow                     protocol.CentiC
	// began and episodeEnd bound the episode that cutEnd is of.
	began, episodeEnd protocol.Minute
}

func (f *Follower) termsOf(p *protocol.Plan) terms {
	if p == nil {
		return terms{}
	}
	episode, began := protocol.Episode{CutEnd: p.CutEnd}, protocol.Minute(0)
	if f.abilities.Has(protocol.Episodes) {
		episode, began = p.EpisodeAt(f.memory.Passed)
	}
	return terms{p.End(), episode.CutEnd, p.Discharge.End(), p.BoostUntil, p.Boost, p.FloorBelow, began, episode.End}
}

// cursor remembers the step of the caps that was last in force, as most ticks fall within it.
type cursor struct {
	from, until protocol.Instant
	limit       protocol.Watts
}

func (c *cursor) lowest(plan *protocol.Plan, from, through protocol.Instant) protocol.Watts {
	if c.from <= from && through < c.until {
		return c.limit
	}
	caps := plan.Caps
	i := caps.Index(from.Minute())
	*c = cursor{until: math.MaxInt64, limit: unlimited}
	if i >= 0 {
		c.from, c.limit = caps[i].From.Start(), limitOf(caps[i])
	}
	if i+1 < len(caps) {
		c.until = caps[i+1].From.Start()
	}
	lowest := c.limit
	for _, step := range caps[i+1:] {
		if step.From.Start() > through {
			break
		}
		lowest = min(lowest, limitOf(step))
	}
	return lowest
}

func limitOf(step protocol.Step) protocol.Watts {
	if step.Watts == protocol.Free {
		return unlimited
	}
	return step.Watts
}

// boost returns that of the plan, while it lasts.
func (f *Follower) boost(timer protocol.Millis) protocol.CentiC {
	if f.terms.boost > 0 && !f.PickingUp() && f.clock.known && f.clock.now(timer).Minute() < f.terms.boostUntil {
		return f.terms.boost
	}
	return 0
}
