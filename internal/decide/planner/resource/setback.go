package resource

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// setpointStep is the degrees between the setpoints that thermostats on sale take.
const setpointStep = 0.5

// setBack describes a house that a hub holds by lowering its setpoint. Its thermostat goes on working around that setpoint.
type setBack struct {
	// BySetpoint means that it is such a house.
	BySetpoint bool
	// runsTo is the lack at which a run ends in a hold. crest is how far a unit that modulates overshoots, after its setpoint has jumped back up.
	runsTo, crest float32
}

// holdBySetpoint describes a house as its hub can drive it.
func (s *Store) holdBySetpoint(rated, strips float32, model *forecast.Heater, reading Reading) {
	own, loss := measure.Degrees(reading.Setpoint), measure.Degrees(protocol.SetBackLoss)
	above := loss
	if strips > 0 {
		above = measure.Degrees(protocol.StripsLoss)
		s.Floor -= above - loss // its compressor starts that much above the floor
	}
	held := setpointStep * float32(math.Ceil(float64(own-measure.Degrees(s.FloorBelow)+above-rounding)/setpointStep))
	depth, band := max(0, own-held)-model.Sag, min(measure.Degrees(model.Deadband)/2, loss)
	s.setBack = setBack{BySetpoint: true, runsTo: depth - band, crest: max(0, band-s.Band)}
	if reading.Held {
		s.Initial.overshoot = s.crest
	}
	runsStrips := reading.Abilities.Has(protocol.RunsStrips)
	if stripsOnly := s.Surge < strips; runsStrips || stripsOnly {
		s.Floor -= loss // an unbooked run lasts a whole swing, and with strips in it would overload its transformer
	}
	s.Floor = max(0, min(s.Floor, depth+band))
	s.Deepest = min(s.Deepest, s.Floor-min(floorClearance, (s.Floor+model.Sag)/4))
	s.Boost = 0 // a hub that died would leave it standing
	// A setpoint cannot limit its power, so the hub lets it run only under a cap that covers its nameplate.
	if s.Turn = max(s.Turn, rated); runsStrips {
		s.Turn, s.Passing = max(s.Turn, rated+strips), max(0, rated+strips-s.Turn)
	}
	s.Least, s.Grain = s.Turn, s.Turn
}

// runningOn returns the mean draw of a run that a hold finds below the top of its lowered swing.
func (s *Store) runningOn(drain, hours float32) float32 {
	need, mass := s.felt(drain, hours)
	return s.Full * min(1, (s.Lack-s.runsTo)*mass/max((s.Full-need)*hours, 1e-6))
}

// OnceCalling returns how much of a mean draw such a house would take in a turn. Its thermostat may first wait for the bottom of its swing.
func (s *Store) OnceCalling(draw, drain, hours float32) float32 {
	if s.Idle() {
		return min(draw, s.afterResting(drain, hours))
	}
	return draw
}

// PicksItsSpeed reports whether it is such a house whose heater modulates. No cap can slow it, so it is not Divisible.
func (s *Store) PicksItsSpeed() bool { return s.BySetpoint && s.Band == 0 }

// RunSettling advances such a house through part of a turn, in which it draws what would take it to its setpoint in the settling hours. It returns that draw.
func (s *Store) RunSettling(drain, settling, hours float32) float32 {
	need, mass := s.felt(drain, settling)
	draw := measure.Clamp(need+s.Lack*mass/settling, 0, s.Full)
	s.On = true
	s.fill(draw, drain, hours)
	return draw
}
