package device

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// A thermostat that pulses its heater is in one floor run until it has drawn nothing for pulseGap.
const pulseGap = 2 * protocol.OneMinute

// Scale is the setpoints that a thermostat takes: Origin plus whole steps, in degrees Celsius, from Least to Most.
// A zero Step or Most is no limit.
type Scale struct {
	Origin, Step float64
	Least, Most  protocol.CentiC
	// Lacks lists the steps that it has turned out not to have.
	Lacks []protocol.CentiC
	// Converted says that it may really keep half degrees Celsius, which are only shown on this scale.
	Converted bool
}

// Up returns the nearest setpoint that is not below t, if there is one.
func (s Scale) Up(t protocol.CentiC) protocol.CentiC { return s.round(t, math.Ceil, -1) }

// Down returns the nearest setpoint that is not above t, if there is one.
func (s Scale) Down(t protocol.CentiC) protocol.CentiC { return s.round(t, math.Floor, 1) }

// round forgives a hundredth, since steps of Fahrenheit are not whole hundredths.
func (s Scale) round(t protocol.CentiC, whole func(float64) float64, forgiven float64) protocol.CentiC {
	if s.Step > 0 {
		steps := whole((t.C() + forgiven/200 - s.Origin) / s.Step)
		for t = s.at(steps); slices.Contains(s.Lacks, t); t = s.at(steps) {
			steps -= forgiven
		}
	}
	if s.Most != 0 {
		t = min(t, s.Most)
	}
	return max(t, s.Least)
}

func (s Scale) at(steps float64) protocol.CentiC {
	return protocol.CentiC(math.Round(100 * (s.Origin + s.Step*steps)))
}

// below returns the lowest setpoint that is surely no more than depth under own.
func (s Scale) below(own, depth protocol.CentiC) protocol.CentiC {
	lowest := own - depth
	if s.Converted {
		// Own may stand for a half degree a little above it, and an order falls to the nearest.
		halves := Scale{Step: 0.5}
		lowest = max(lowest, halves.Up(halves.Down(own+protocol.CentiC(50*s.Step)+1)-depth)-24)
	}
	return min(own, s.Up(lowest))
}

// SetpointSlack covers a setpoint that comes back rounded to another scale. One that is so near the present one is not sent.
const SetpointSlack = 30

// For stripsLinger after the strips stop, a room may lose stripsFall between two orders.
const (
	stripsLinger                 = 2 * protocol.OneMinute
	stripsFall   protocol.CentiC = 40
)

// SetBack follows plans for a thermostat that runs its own equipment, and takes only a setpoint.
// Such a thermostat has no timer, so each setpoint must be safe if it is the last: none lets the room fall below
// the comfort floor, and none is above the resident's own. It therefore ignores a plan's boost.
type SetBack struct {
	Heater
	limit        protocol.Watts
	watching     bool
	floorRunEnds protocol.Millis // the timer, or zero
	// Until coolsUntil, air that the strips have warmed falls back fast.
	coolsUntil protocol.Millis
}

// NewSetBack starts one. The thermostat's own call for heat is out of reach, so it does not declare Resumes.
func NewSetBack(spec HeaterSpec, boot Boot) (SetBack, error) {
	boot.Without |= protocol.Resumes
	heater, err := NewHeater(spec, boot)
	return SetBack{Heater: heater}, err
}

// CountStrips says that the strips may join any run, whatever the setpoint. From now on a turn must cover them.
func (s *SetBack) CountStrips() {
	t := &s.Thermostat
	t.Unit.Least = t.Spec.Rated + t.Spec.Strips
	s.abilities, s.leastTurn = s.abilities|protocol.RunsStrips, t.Unit.Least
}

// starves reports whether a plan would hold a device that is now free, with turns that it cannot use.
func (f *Follower) starves(plan *protocol.Plan) bool {
	return f.leastTurn > 0 && f.Plan() == nil && slices.ContainsFunc(plan.Caps, func(step protocol.Step) bool { return 0 < step.Watts && step.Watts < f.leastTurn })
}

// Aim takes the place of Step, and returns the setpoint to give the thermostat. The room's setpoint is the resident's own,
// and power is what the equipment draws, or zero if that is only standby.
func (s *SetBack) Aim(timer protocol.Millis, room Room, scale Scale, power protocol.Watts) protocol.CentiC {
	if s.Step(timer, room); power == 0 {
		s.run = lockedRun{}
	} else if s.run.needs == 0 {
		s.run = lockedRun{until: timer + s.Thermostat.Spec.MinRun, needs: s.Thermostat.Needs(), found: !s.watching || !s.clock.known || s.mode == protocol.ModeOverride}
	}
	s.watching = true
	t, own, floor := &s.Thermostat, room.Setpoint, s.floorOf(room)
	held := scale.below(own, own-floor-t.Spec.fallsBy())
	if t.Spec.Strips > 0 && power-t.Spec.Strips/2 > t.Spec.Rated {
		s.coolsUntil = timer + stripsLinger
	}
	switch s.limit = s.demand.Limit; {
	case s.mode == protocol.ModeOverride:
		return own
	case s.mode == protocol.ModeFloor:
		if s.floorRunEnds, s.run.floor = timer+pulseGap, power > 0; s.floor.strips {
			return own // the room is cooling all the same, and the held setpoint is too near to start the strips
		}
		if power >= t.Spec.Rated/2 {
			return held
		}
		// It should have started by itself, so its deadband may be wider than its nameplate says.
		return min(own, max(held, s.withoutStrips(scale.Up(floor+t.Spec.Deadband), room, scale)))
	case s.limit < t.Needs():
		top := held + t.Spec.Deadband/2
		if power < t.Spec.Rated/2 {
			top += t.Spec.Deadband // a proportional thermostat begins gently, well above its setpoint
		}
		locked := timer < s.run.until
		top = max(scale.Up(top), top+SetpointSlack) // it may round the room to that scale too, or to another
		s.watchFloor(timer, power > 0 && room.Indoor <= top || locked && s.run.floor)
		if locked && s.run.found && s.mode == protocol.ModePlan {
			s.mode = protocol.ModeNormal // it is not held yet
		}
		return held
	case power == 0 && (!s.runFits(timer) || !s.fitsTakeOver(timer)):
		return held
	case s.limit != unlimited:
		// Where the compressor cannot keep up, the held setpoint starts the strips in a turn too.
		s.watchFloor(timer, t.Spec.Strips > 0 && power-t.Spec.Strips/2 > s.limit && room.Indoor <= held-t.Spec.StripsBelow+floorSlip)
		if timer < s.coolsUntil && s.limit < t.Spec.Rated+t.Spec.Strips {
			room.Indoor -= stripsFall // or it would start them again before the next order
		}
		// Room for strips in a turn is for its defrosts. They give far less heat for each watt.
		return max(held, s.withoutStrips(own, room, scale))
	}
	return own
}

// fallsBy returns how far the room can fall below a setpoint before all of its heating has started.
func (spec *HeaterSpec) fallsBy() protocol.CentiC {
	if spec.Strips > 0 {
		return max(spec.Deadband/2, spec.StripsBelow)
	}
	return spec.Deadband / 2
}

// withoutStrips lowers a setpoint until it leads the room by too little to start any strips.
func (s *SetBack) withoutStrips(aim protocol.CentiC, room Room, scale Scale) protocol.CentiC {
	spec := &s.Thermostat.Spec
	if most := scale.Down(room.Indoor + spec.StripsBelow - floorSlip); spec.Strips > 0 && most < aim {
		return min(most, scale.Down(room.Setpoint-SetpointSlack-1))
	}
	return aim
}

// fitsTakeOver reports whether a minimum run that starts now in a pickup is allowed by the plan that takes over.
func (s *SetBack) fitsTakeOver(timer protocol.Millis) bool {
	t := &s.Thermostat
	return !s.PickingUp() || !s.cuts(timer, s.memory.Plan, lockedRun{until: timer + t.Spec.MinRun + s.tick, needs: t.Needs()})
}

// Limit returns the most that the equipment should draw, as of the last Aim. It is huge when no cap applies.
func (s *SetBack) Limit() protocol.Watts { return s.limit }

// watchFloor takes heating at the held setpoint for what it is, a floor run.
func (s *SetBack) watchFloor(timer protocol.Millis, heats bool) {
	if !heats {
		return
	}
	if timer >= s.floorRunEnds {
		s.note(timer, protocol.Note{Kind: protocol.NoteFloorRun})
		s.save()
	}
	s.mode, s.limit, s.floorRunEnds, s.run.floor = protocol.ModeFloor, unlimited, timer+pulseGap, true
}

// lockedRun is a minimum run that no cap can end, since the thermostat keeps it. It lasts until the timer reads until.
type lockedRun struct {
	until protocol.Millis
	needs protocol.Watts
	// One that was found began before the device was watched or the time known, or in an override, so no cap had a say. Floor says that the floor called for it.
	found, floor bool
}

// cutsRun reports whether a plan could not be obeyed for a locked run that the present one allows.
func (f *Follower) cutsRun(timer protocol.Millis, plan *protocol.Plan) bool {
	return timer < f.run.until && f.cuts(timer, plan, f.run) && !f.cuts(timer, f.Plan(), f.run)
}

// cuts reports whether a plan's caps would end a run. In a pickup they count from when the plan takes over.
func (f *Follower) cuts(timer protocol.Millis, p *protocol.Plan, run lockedRun) bool {
	if p == nil || !f.clock.known {
		return false
	}
	from, latest := f.clock.bounds(timer)
	if f.PickingUp() && p.Pickup != nil && f.sincePower(run.until) < f.pickup.turns.Until {
		if !p.Pickup.Answers(f.pickup.lost) {
			return false
		}
		from = max(from, p.Pickup.TakesOver.Start())
	}
	through := latest.Add(run.until - timer)
	return from <= through && new(cursor).lowest(p, from, through) < run.needs
}
