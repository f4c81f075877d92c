package device

import "northmere.example/rebound/protocol"

// A tank's floor run lasts until it holds this much more of its capacity.
const tankRisePct = 10

// TankSpec describes an electric water heater with a tank.
type TankSpec struct {
	Rated protocol.Watts
	// Capacity is the heat that it holds when full, above that of cold water.
	Capacity protocol.WattHours
	// Deadband is how far below full its thermostat calls. It then heats until full.
	Deadband protocol.WattHours
}

// Calls reports whether the tank's own thermostat calls for heat, given whether it did.
func (spec *TankSpec) Calls(did bool, stored protocol.WattHours) bool {
	return stored < spec.Capacity && (did || stored <= spec.Capacity-spec.Deadband)
}

// Water is what a tank senses.
type Water struct {
	// Stored is the heat that it holds, and Floor the least that its resident accepts.
	Stored, Floor protocol.WattHours
	// Hygiene says that it is in a cycle against legionella, which no cap may stop.
	Hygiene bool
}

// Tank is a water heater that follows plans.
type Tank struct {
	spec  TankSpec
	water Water
	// Calling is its own thermostat's call, which no plan changes. Set it to start in mid-cycle.
	Calling bool
	// topped means that it has been full under its present caps, and has not been held since. Otherwise it uses its next turn.
	topped bool
	forced bool
	Follower
}

// NewTank starts a water heater.
func NewTank(spec TankSpec, boot Boot) (Tank, error) {
	follower, err := newFollower(boot)
	return Tank{spec: spec, Follower: follower}, err
}

// Step reports whether to heat until the next call.
func (t *Tank) Step(timer protocol.Millis, water Water) bool {
	limit := t.govern(timer, t.spec.Rated)
	t.water, t.Calling = water, t.spec.Calls(t.Calling, water.Stored)
	if limit == unlimited {
		t.topped, t.forced = false, false
		return t.Calling || water.Hygiene
	}
	t.topped = water.Stored >= t.spec.Capacity || t.topped && limit >= t.spec.Rated
	floor := max(water.Floor, t.memory.Plan.Reserve)
	if t.forced {
		floor += t.spec.Capacity * tankRisePct / 100
	}
	if t.force(timer, &t.forced, water.Hygiene || water.Stored < min(floor, t.spec.Capacity)) {
		return true
	}
	on := limit >= t.spec.Rated && (t.Calling || !t.topped)
	if on {
		t.noteRestart(timer)
	}
	return on
}

// FillReport sets every field of r but the power and the energy drawn. r.Notes is valid until the next call on t.
func (t *Tank) FillReport(timer protocol.Millis, r *protocol.Report) {
	t.Follower.FillReport(timer, r)
	r.Stored, r.Reserve = max(0, t.water.Stored), t.water.Floor
}

// force begins, continues or ends a run that no cap stops, and returns must.
func (f *Follower) force(timer protocol.Millis, running *bool, must bool) bool {
	if must && !*running {
		f.note(timer, protocol.Note{Kind: protocol.NoteFloorRun})
		f.save()
	}
	if *running = must; must {
		f.mode = protocol.ModeFloor
	}
	return must
}
