package device

import (
	"math"

	"northmere.example/rebound/protocol"
)

// A thermostat that pulses its heater is in one floor run until it has drawn nothing for pulseGap.
const pulseGap = 2 * protocol.OneMinute

// Scale is the setpoints that a thermostat takes: Origin plus whole steps, in degrees Celsius, from Least to Most.
// A zero Step or Most is no limit.
type Scale struct {
	Origin, Step float64
	Least, Most  protocol.CentiC
}

// Up returns the nearest setpoint that is not below t, if there is one.
func (s Scale) Up(t protocol.CentiC) protocol.CentiC { return s.round(t, math.Ceil, -1) }

// Down returns the nearest setpoint that is not above t, if there is one.
func (s Scale) Down(t protocol.CentiC) protocol.CentiC { return s.round(t, math.Floor, 1) }

// round forgives a hundredth, since steps of Fahrenheit are not whole hundredths.
func (s Scale) round(t protocol.CentiC, whole func(float64) float64, forgiven float64) protocol.CentiC {
	if s.Step > 0 {
		t = protocol.CentiC(math.Round(100 * (s.Origin + s.Step*whole((t.C()+forgiven/200-s.Origin)/s.Step))))
	}
	if s.Most != 0 {
		t = min(t, s.Most)
	}
	return max(t, s.Least)
}

// SetBack follows plans for a thermostat that runs its own equipment, and takes only a setpoint.
// No setpoint that it gives lets the room fall below the comfort floor, so each is safe if it is the last.
type SetBack struct {
	Heater
	limit        protocol.Watts
	idle         bool
	floorRunEnds protocol.Millis // the timer, or zero
}

// NewSetBack starts one. The thermostat's own call for heat is out of reach, so it does not declare Resumes.
func NewSetBack(spec HeaterSpec, boot Boot) (SetBack, error) {
	boot.Without |= protocol.Resumes
	heater, err := NewHeater(spec, boot)
	return SetBack{Heater: heater}, err
}

// Aim takes the place of Step, and returns the setpoint to give the thermostat. The room's setpoint is the resident's own,
// and power is what the equipment draws, or zero if that is only standby.
func (s *SetBack) Aim(timer protocol.Millis, room Room, scale Scale, power protocol.Watts) protocol.CentiC {
	if s.Step(timer, room); power == 0 {
		s.run, s.idle = lockedRun{}, true
	} else if s.idle {
		s.run, s.idle = lockedRun{until: timer + s.Thermostat.Spec.MinRun, needs: s.Thermostat.Needs()}, false
	}
	t, own, floor := &s.Thermostat, room.Setpoint, s.floorOf(room)
	held := min(own, scale.Up(floor+t.Spec.Deadband/2))
	switch s.limit = s.demand.Limit; {
	case s.mode == protocol.ModeOverride:
		return own
	case s.mode == protocol.ModeFloor:
		// It should have started by itself, so its deadband may be wider than its nameplate says.
		s.floorRunEnds = timer + pulseGap
		return min(own, max(held, scale.Up(floor+t.Spec.Deadband)))
	case s.limit < t.Needs():
		top := held + t.Spec.Deadband/2
		if power < t.Spec.Rated/2 {
			top += t.Spec.Deadband // a proportional thermostat begins gently, well above its setpoint
		}
		s.watchFloor(timer, power > 0 && room.Indoor <= scale.Up(top)) // it may show the room on that scale too
		return held
	case power == 0 && !s.runFits(timer):
		return held
	}
	aim := own
	if s.demand.Target > own {
		aim = max(own, scale.Down(s.demand.Target))
	}
	if t.Spec.Strips > 0 && s.limit < t.Needs()+t.Spec.Strips {
		// A setpoint that leads the room by little starts no strips.
		aim = min(aim, max(held, scale.Down(room.Indoor+t.Spec.StripsBelow-floorSlip)))
	}
	return aim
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
	s.mode, s.limit, s.floorRunEnds = protocol.ModeFloor, unlimited, timer+pulseGap
}

// lockedRun is a minimum run that no cap can end, since the thermostat keeps it. It lasts until the timer reads until.
type lockedRun struct {
	until protocol.Millis
	needs protocol.Watts
}

// cutsRun reports whether a plan could not be obeyed for a locked run that the present one allows.
func (f *Follower) cutsRun(timer protocol.Millis, plan *protocol.Plan) bool {
	earliest, latest := f.clock.bounds(timer)
	cuts := func(p *protocol.Plan) bool {
		return p != nil && new(cursor).lowest(p, earliest, latest.Add(f.run.until-timer)) < f.run.needs
	}
	return timer < f.run.until && cuts(plan) && !cuts(f.Plan())
}
