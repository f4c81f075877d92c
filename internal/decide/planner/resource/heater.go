package resource

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// stripsLack is about the degrees below the setpoint at which thermostats call for backup strips. A colder
	// house would triple its draw if its resident overrode.
	stripsLack = 1.5
	// noticedLack is about the degrees at which residents notice the cold, and override more often.
	noticedLack = 1.95
	// floorClearance is the degrees that plans keep off the comfort floor, whose runs are not booked.
	floorClearance = 0.5
	// LowestFloor is the temperature below which no plan withholds heat.
	LowestFloor protocol.CentiC = 1200
	// leastMargin is the degrees between setpoint and LowestFloor that make a home worth a plan.
	leastMargin = 1.5
	// preheat is the degrees by which a setpoint is raised ahead of a cut. With the swing, a home stays within highestPeak of it.
	preheat     = 0.9
	highestPeak = 1.4
)

// Heater describes a heating device and its house, and adds what it draws with no event to baseline.
// Its lack is counted from where the house would be with no event, which is below the setpoint if the heater cannot keep up.
func Heater(nameplate *grid.Device, floorBelow protocol.CentiC, model *forecast.Heater, reading Reading, times *Times, baseline []float32) Store {
	after := times.Middles[times.After]
	s := Store{
		Turn: measure.KW(model.Cap(after)), Full: measure.KW(model.Running(after)),
		Surge: measure.KW(nameplate.Strips), SurgeFrom: stripsLack - model.Sag,
		MinRun: float32(nameplate.MinRun) / float32(protocol.Hour), MinRest: float32(nameplate.MinRest) / float32(protocol.Hour),
		Mass: model.Capacity(after) / 1000, Leak: model.Leak(), Band: measure.Degrees(model.Deadband) / 2,
		Felt: true, Stopped: model.Stopped, Lottery: 1, Blind: model.Blind, Error: model.NormalError, Drain: times.Series(), noEvent: times.Series(),
	}
	s.Unbounded, s.Least, s.Grain = s.Full, s.Turn, s.Turn
	s.Bend = model.Bend(after)
	s.Mass /= s.partGain(measure.KW(model.Normal(after)))
	s.walls = walls{air: s.Mass * (1 - model.Walls.Share), exchange: model.Walls.Exchange, wallRate: model.Walls.WallRate}
	s.LightAir = s.exchange > 0
	s.Boost = measure.Clamp(highestPeak-max(s.Band, model.Crest), 0, preheat)
	if least := measure.KW(model.Least(after)); least > 0 && least < s.Turn {
		s.Least, s.Grain, s.Band = least, (s.Turn-least)/(Parts-1), 0
	}
	if model.StripsOnly(after) {
		s.Surge = 0
	}
	if nameplate.Kind == grid.Furnace {
		s.Reluctance, s.Boost = 1, 0 // much cold for little power, and a boost would burn gas
	}
	s.thaw = measure.KW(model.Thaw())
	s.Unbounded += s.thaw
	sag := model.Sag
	for k, m := range times.Middles {
		// Strips join in only once the house has sagged, which can take all night. A steady home's forecast has that already.
		if s.Drain[k] = measure.KW(model.Normal(m)); s.Surge > 0 && !model.Steady() && s.Drain[k] > s.Full && sag < stripsLack {
			sag += ((s.Drain[k]-s.Full)*SurgeEfficiency/s.Mass + s.Leak*(stripsLack-sag)) * times.Hours[k]
			s.Drain[k] = s.Full
		} else if s.Surges(k) {
			sag = max(sag, stripsLack)
		}
		if s.sagging == nil && sag > model.Sag {
			s.sagging = times.Series()
		}
		if s.sagging != nil {
			s.sagging[k] = min(sag, stripsLack) - min(model.Sag, stripsLack)
		}
		switch {
		case model.Cooling: // it has no model for that, so it counts as running all the time
			s.Drain[k], s.noEvent[k] = s.Full, s.Full
		case !model.Steady():
			s.noEvent[k] = measure.KW(model.NoEvent(m))
		case k < times.After: // a cut is measured against this swing, but no room for recovery is counted on from it
			s.noEvent[k] = s.Drain[k] * model.Trailing(m)
		default:
			s.noEvent[k] = s.Drain[k]
		}
		baseline[k] += s.noEvent[k]
	}

	if !reading.Fresh || model.Blind {
		reading.Indoor, reading.Setpoint, reading.Power = model.Indoor, model.Setpoint, model.Power
	}
	if s.Stopped {
		reading.Indoor = max(reading.Indoor, reading.Setpoint) // no room is kept for heat that it will not take
	}
	s.start(model, reading)
	s.bound(floorBelow, s.followSchedule(model, reading, times), model.Sag)
	if reading.Abilities.Has(protocol.Tethered) {
		s.holdBySetpoint(measure.KW(nameplate.Rated), measure.KW(nameplate.Strips), model, reading)
	}
	switch {
	case model.Cooling || s.Drain[times.After] == 0 && s.Drain[0] == 0:
		s.Unfit = NotHeating
	case model.Blind || model.Disobeys:
		s.Unfit = Doubted
	}
	return s
}

// start sets the state in which a simulation finds a house.
func (s *Store) start(model *forecast.Heater, reading Reading) {
	lack := measure.Degrees(reading.Setpoint-reading.Indoor) - model.Sag
	s.Initial = State{Lack: lack, wallLack: measure.Degrees(reading.Setpoint-model.Walls.Temperature) - model.Sag, On: reading.Power > 0}
	if model.Blind {
		// A home whose temperature is unknown is taken to lack at least all that was withheld.
		lack = max(lack, reading.Withheld/s.Mass)
		s.Initial.Lack, s.Initial.wallLack = lack, lack
	}
	s.Initial.Satisfied = s.Band > 0 && reading.Power == 0 && lack < s.Band && (!reading.Held || reading.InTurn && lack < 0)
	s.Resumes, s.Initial.rests = s.Band > 0 && !model.Blind && reading.Abilities.Has(protocol.Resumes), s.Initial.Satisfied || reading.Held && model.Satisfied
	s.Initial.Owing = reading.Overriding && s.Initial.On && lack > 0
	if (!reading.Fresh || model.Blind) && !reading.Overriding {
		s.Initial.switches = lostSwitches
	}
}

// followSchedule sets the changes that residents will make to the setpoint, and returns the lowest that it will be.
func (s *Store) followSchedule(model *forecast.Heater, reading Reading, times *Times) (lowest float32) {
	lowest = measure.Degrees(reading.Setpoint)
	// A thermostat that was turned down for the cut is turned up again as it ends.
	back := measure.Degrees(model.Wanted - reading.Setpoint)
	if model.Steady() && back <= 0 {
		return lowest
	}
	s.Raised, s.Excused = times.Series(), times.Series()
	last, excused := model.SetpointAt(0), s.Initial.Lack
	if reading.Held {
		excused = max(0, excused-s.Band-reading.Withheld/s.Mass) // its plans cannot have caused more than they withheld
	}
	for k, m := range times.Middles {
		setpoint := model.SetpointAt(m)
		if k >= times.After && back > 0 && setpoint == model.SetpointAt(0) {
			setpoint, s.Returning = setpoint+back, back*s.Mass*s.Lead()
		}
		s.Raised[k], last, lowest = setpoint-last, setpoint, min(lowest, setpoint)
		if s.exchange > 0 {
			continue
		}
		excused += s.Raised[k]
		s.Excused[k] = excused
		excused -= s.Leak * excused * times.Hours[k]
		excused -= measure.Clamp(excused, -s.Drain[k]*times.Hours[k]/s.Mass, max(0, s.Full-s.Drain[k])*times.Hours[k]/s.Mass)
	}
	if s.exchange > 0 {
		s.excuseWithWalls(excused, times)
	}
	return lowest
}

// bound sets how cold a house may be, given its resident's floor and the lowest setpoint that they will choose.
func (s *Store) bound(floorBelow protocol.CentiC, setpoint, sag float32) {
	margin := setpoint - measure.Degrees(LowestFloor)
	floor := measure.Clamp(margin, 0, measure.Degrees(floorBelow))
	s.FloorBelow, s.Floor = protocol.CentiC(floor*100+0.5), floor-sag
	s.Deepest = min(noticedLack, floor-min(floorClearance, floor/4))
	if s.Divisible() && s.NeedsSurge(0) {
		s.Deepest = min(s.Deepest, stripsLack)
	} else if s.Surge > 0 {
		s.Deepest = min(s.Deepest, sag+(stripsLack-sag)*s.Lead()) // its compressor takes over from them within minutes, in light air
	}
	if s.Deepest -= sag; margin < leastMargin {
		s.Unfit = NoMargin
	}
}
