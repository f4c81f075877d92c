package resource

import (
	"northmere.example/rebound/internal/decide/planner/measure"
)

// afterResting returns the mean draw of a run that starts at the bottom of its swing.
func (s *Store) afterResting(drain, hours float32) float32 {
	need, mass := s.felt(drain, hours)
	draw := s.Full * measure.Clamp(1-(s.Band-s.Lift-s.Lack)*mass/(max(need, 0)*hours+1e-6), 0, 1)
	if s.LightAir {
		return min(draw, s.UntilFull(drain, hours))
	}
	return draw
}

// CallsSoon reports whether a satisfied thermostat in light air would call again in the first half of a step.
func (s *Store) CallsSoon(drain, hours float32) bool {
	return s.LightAir && !s.BySetpoint && s.afterResting(drain, hours/2) > 0
}

// RunHeld advances it under a cap, and returns its mean draw.
func (s *Store) RunHeld(limit, drain, hours float32) float32 {
	turn, draw := limit > 0 && limit >= s.Least*wornTurn, s.AtFloor(drain, hours)
	if s.BySetpoint && turn {
		s.Satisfied = s.Idle() // the low setpoint ended its call
	}
	switch {
	case turn && s.Satisfied:
		draw = s.afterResting(drain, hours)
	case turn:
		accepted, _ := s.Accepts()
		draw = max(draw, min(s.UntilFull(drain, hours), s.Under(limit), accepted))
		s.Unsure -= max(0, min(limit, accepted)-draw) * hours
	}
	if turn != s.On {
		if s.On, s.Settles = turn, s.MinRest; turn {
			s.Settles = s.shortestTurn()
		}
	}
	s.Settles -= hours
	s.Satisfied = turn && s.Band > 0 && (draw == 0 || !s.Satisfied && draw < s.Full)
	if s.switches = 0; !turn {
		s.overshoot = s.crest
	} else if draw < s.Full {
		s.overshoot = 0
	}
	s.fill(draw, drain, hours)
	s.rests = s.Lack < s.Band && (s.rests || s.Satisfied || s.Lack <= -s.Band)
	return draw
}

// shortestTurn returns the hours of the shortest turn that it can use. A device starts late and stops early, so one of just MinRun goes unused.
func (s *Store) shortestTurn() float32 { return s.MinRun + 1.0/60 }

// Outlasts reports whether a turn that began now would have to go on after so many hours.
func (s *Store) Outlasts(hours float32) bool { return s.shortestTurn() > hours }

// wornTurn is the share of its least cap under which an older plan's turn is still taken to be used: what a device needs is learned, and drifts.
const wornTurn = 0.9

// rounding is the kW by which a cap may fall short of what was meant, once it is in whole watts.
const rounding = 0.002

// Idle reports whether it would stay off if its cap ended now. A thermostat that has been held back goes on to the top of its swing, unless it resumes its own call.
func (s *Store) Idle() bool {
	return s.Satisfied || s.Resumes && s.rests || s.BySetpoint && s.Band > 0 && !s.On && s.Lack < s.Band
}

// Release ends a cap.
func (s *Store) Release() {
	s.Satisfied = s.Idle()
	s.On, s.switches, s.Lift = !s.Satisfied, 0, 0
}

// StartReleased has simulations find it as a cap has just ended.
func (s *Store) StartReleased() {
	s.State = s.Initial
	s.Release()
	s.Initial = s.State
}

// RunFree advances it under no cap, and returns its mean draw.
func (s *Store) RunFree(drain, hours float32) float32 {
	s.Lift, s.overshoot, s.Owing = 0, 0, s.On && (s.Owing || s.Lack > s.Band)
	var draw, surge float32
	switch {
	case drain >= s.Unbounded:
		// It runs flat out either way, so only its surge or the leak can make up a lack.
		if draw = drain; s.Lack > s.Band+stray {
			surge = min(s.surge(hours), s.Unbounded+s.Surge-drain)
		}
	case s.Band == 0:
		_, accepted := s.Accepts()
		draw, surge = min(s.UntilFull(drain, hours), s.Unbounded, accepted), s.surge(hours)
		s.On = draw == s.Unbounded
	case !s.Foreseen() && (!s.InStep || s.switches >= echoSwitches):
		// Its timing is now lost for good. Taken up again after a later cut, all such would seem to start together.
		s.switches = max(s.switches, echoSwitches)
		need, mass := s.felt(drain, hours)
		draw = measure.Clamp(need+s.Lack*mass/max(hours, settleHours), 0, s.Full)
	default:
		if draw = s.afterResting(drain, hours); s.On {
			draw, surge = min(s.UntilFull(drain, hours), s.Full), s.surge(hours)
		}
		if s.On && draw < s.Full || !s.On && draw > 0 {
			s.On = !s.On
			s.switches++
		}
		s.Satisfied, s.rests = !s.On, !s.On
	}
	s.fill(draw+surge*SurgeEfficiency, drain, hours)
	return draw + surge
}

func (s *Store) surge(hours float32) float32 {
	if past := s.Lack + s.sagged - s.SurgeFrom; past > 0 && s.Surge > 0 {
		return min(past*s.air/hours/SurgeEfficiency, s.Surge)
	}
	return 0
}

func (s *Store) fill(draw, drain, hours float32) {
	need, mass := s.felt(drain, hours)
	fall := (need - s.worth(draw, drain) - s.Leak*s.Mass*s.Lack) * hours / mass
	if s.exchange > 0 {
		s.wallLack += (s.Lack + lateInStep*fall - s.wallLack) * s.wallRate * hours * s.keptGap(hours)
	}
	if s.Lack += fall; s.Supply != nil {
		s.Stock += draw * hours * s.Supply.efficiency
	}
}

// Coasted returns its lack after so many hours in which it gets the given kW less than its drain.
func (s *Store) Coasted(short, hours float32) float32 {
	if s.exchange > 0 {
		return s.coastedWithWalls(short, hours)
	}
	leaked := s.Leak * hours
	if leaked > 1 {
		leaked = 1
	}
	return s.Lack + (short/s.Mass-s.Leak*s.Lack)*hours*(1-leaked/2)
}
