package intake

import "northmere.example/rebound/protocol"

const (
	// No room is warmer than warmestRoom, and nobody sets a thermostat above warmestSetpoint.
	warmestRoom, warmestSetpoint protocol.CentiC = 4500, 4000
	// A setpoint above freezing is read as Fahrenheit. Up to 40 it could be either, and a frost setting is the one that no plan may cut.
	freezing protocol.CentiC = 3200
	nearRoom protocol.CentiC = 400
	// A room's air moves by no more than fastestRise degrees an hour, beyond largestLeap at once.
	fastestRise, largestLeap = 30, 1.5
	// coarseStep is the step from which a sensor hides much of a thermostat's swing.
	coarseStep protocol.CentiC = 20
	// movesToReturn is how many times a doubted reading must change as a room's does.
	movesToReturn = 2
)

// Thermometer checks the temperatures that a heating device reports.
type Thermometer struct {
	// Step is the least by which its reading has been seen to change, or zero.
	Step protocol.CentiC `wire:"1"`
	// Shown is its last reading that a room could have, in Celsius.
	Shown protocol.CentiC `wire:"2"`
	// fault holds until it has made owed more ordinary moves.
	fault      Reason `wire:"3"`
	owed       uint8  `wire:"4"`
	fahrenheit bool   `wire:"5"`
	foreign    bool   `wire:"760,since5"`

	setpoint protocol.CentiC `wire:"-"` // in the last report
}

// Read takes a report that was made some time after the last. It returns the setpoint, or zero
// if that is not to be believed, and how far Shown has moved. Shown counts only if it is not Blind.
func (t *Thermometer) Read(r *protocol.Report, during protocol.Millis) (setpoint, moved protocol.CentiC) {
	indoor, setpoint := r.Indoor, r.Setpoint
	if setpoint > freezing {
		setpoint = fromFahrenheit(setpoint)
	}
	if t.fahrenheit = r.Setpoint > freezing || indoor >= warmestRoom; t.fahrenheit && indoor > freezing {
		indoor = fromFahrenheit(indoor)
	}
	moved = t.readRoom(indoor, during)
	// Beside a room in Celsius, a high setpoint is in Fahrenheit only if that makes it about the room's. Otherwise it is the water's.
	if t.foreign = r.Setpoint > freezing && indoor == r.Indoor && !t.Blind() && max(setpoint-indoor, indoor-setpoint) > nearRoom; t.foreign {
		t.fahrenheit = false
		return 0, moved
	}
	// Where the rest is nonsense, a setpoint must be said twice.
	repeated := setpoint == t.setpoint
	if t.setpoint = setpoint; setpoint <= 0 || setpoint > warmestSetpoint || t.Blind() && !repeated {
		return 0, moved
	}
	return setpoint, moved
}

func fromFahrenheit(t protocol.CentiC) protocol.CentiC {
	return protocol.CentiC((int64(t) - 3200) * 5 / 9)
}

func (t *Thermometer) readRoom(indoor protocol.CentiC, during protocol.Millis) (moved protocol.CentiC) {
	if indoor <= 0 || indoor >= warmestRoom {
		t.fault, t.owed = DeviceNoTemperature, 1
		return 0
	}
	first := t.Shown == 0
	moved, t.Shown = indoor-t.Shown, indoor
	switch size := max(moved, -moved); {
	case first:
		t.fault, t.owed = Sound, 0
		return 0
	case float32(size.C()) > largestLeap+fastestRise*hours(during):
		t.fault, t.owed = DeviceNoTemperature, movesToReturn
		return 0
	case size > 0:
		if t.Step == 0 || size < t.Step {
			t.Step = size
		}
		if t.owed = max(t.owed, 1) - 1; t.owed == 0 {
			t.fault = Sound
		}
	}
	return moved
}

// Stuck takes word that the house has warmed or cooled by more than the reading's step, and that it has not moved.
func (t *Thermometer) Stuck() { t.fault, t.owed = DeviceStuckSensor, max(t.owed, 1) }

// Blind reports whether the room's temperature is unknown.
func (t *Thermometer) Blind() bool { return t.fault != Sound }

// Foreign reports whether its setpoint is of something other than the room.
func (t *Thermometer) Foreign() bool { return t.foreign }

// Coarse reports whether its steps are too large to ignore.
func (t *Thermometer) Coarse() bool { return t.Step >= coarseStep }

// Finding returns the worst that is wrong.
func (t *Thermometer) Finding() Finding {
	switch {
	case t.Blind():
		return Finding{Reason: t.fault, Seen: float32(t.Shown.C())}
	case t.fahrenheit:
		return Finding{Reason: DeviceFahrenheit}
	case t.Coarse():
		return Finding{Reason: DeviceCoarseSensor, Seen: float32(t.Step.C())}
	}
	return Finding{}
}
