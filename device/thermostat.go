package device

import "northmere.example/rebound/protocol"

// HeaterSpec describes heating equipment by its nameplate.
type HeaterSpec struct {
	Rated  protocol.Watts // compressor, heater or blower
	Strips protocol.Watts // backup heat, on top of Rated
	// Deadband is the whole band, centred on the setpoint.
	Deadband protocol.CentiC
	// StripsBelow is how far below the setpoint the strips join in.
	StripsBelow     protocol.CentiC
	MinRun, MinRest protocol.Millis
}

// Unit is how the equipment differs from its nameplate at present. The zero value is on or off at Rated.
type Unit struct {
	// Least is the lowest power at which the main stage runs: its draw in this weather, or that of its lowest speed.
	Least protocol.Watts
	// StripsOnly says that the compressor is locked out, or that the resident has picked emergency heat.
	StripsOnly bool
}

// Room is what a thermostat senses.
type Room struct{ Indoor, Setpoint protocol.CentiC }

// Stages says what to run.
type Stages struct{ Main, Strips bool }

// Draw returns the power that s takes.
func (spec *HeaterSpec) Draw(s Stages) protocol.Watts {
	var draw protocol.Watts
	if s.Main {
		draw += spec.Rated
	}
	if s.Strips {
		draw += spec.Strips
	}
	return draw
}

// Thermostat is ordinary heating control, which knows nothing of plans.
type Thermostat struct {
	Spec HeaterSpec
	// Unit may be changed between steps.
	Unit Unit
	// Running is whether the main stage is on. Set it, with Calling, to start in mid-cycle.
	Running bool
	// Calling is set at the bottom of the deadband, and cleared at the top.
	Calling bool
	settles protocol.Millis // the timer when the present minimum run or rest ends
	// onStrips is Unit.StripsOnly as of the last step, and rested the timer when the compressor will have had its rest meanwhile.
	onStrips bool
	rested   protocol.Millis
}

// Step returns what to run until the next call.
func (t *Thermostat) Step(timer protocol.Millis, room Room) Stages {
	t.followUnit(timer)
	t.sense(room.Indoor, room.Setpoint)
	if timer >= t.settles {
		t.run(timer, t.Calling)
	}
	return t.stages(t.Running && t.wantsStrips(room))
}

// followUnit treats a change to strips only as the compressor's stop, and the change back as a start like any other.
func (t *Thermostat) followUnit(timer protocol.Millis) {
	if t.onStrips == t.Unit.StripsOnly {
		return
	}
	switch t.onStrips = t.Unit.StripsOnly; {
	case !t.onStrips:
		t.Running, t.settles = false, t.rested
	case t.Running:
		t.rested = timer + t.Spec.MinRest
	default:
		t.rested = t.settles
	}
}

func (t *Thermostat) stages(strips bool) Stages {
	if t.Unit.StripsOnly {
		return Stages{Strips: t.Running}
	}
	return Stages{Main: t.Running, Strips: strips}
}

// Needs returns the lowest cap under which the equipment can heat.
func (t *Thermostat) Needs() protocol.Watts {
	switch {
	case t.Unit.StripsOnly:
		return max(t.Spec.Strips, 1)
	case t.Unit.Least > 0:
		return t.Unit.Least
	}
	return t.Spec.Rated
}

func (t *Thermostat) sense(indoor, setpoint protocol.CentiC) {
	t.Calling = t.Spec.calls(t.Calling, indoor, setpoint)
}

// calls reports whether a thermostat calls for heat, given whether it did.
func (spec *HeaterSpec) calls(did bool, indoor, setpoint protocol.CentiC) bool {
	twice := 2 * (indoor - setpoint)
	return twice <= -spec.Deadband || did && twice < spec.Deadband
}

func (t *Thermostat) wantsStrips(room Room) bool {
	return t.Spec.Strips > 0 && room.Indoor <= room.Setpoint-t.Spec.StripsBelow
}

func (t *Thermostat) run(timer protocol.Millis, on bool) {
	if on == t.Running {
		return
	}
	t.Running, t.settles = on, timer+t.Spec.MinRest
	if on {
		t.settles = timer + t.Spec.MinRun
	}
}
