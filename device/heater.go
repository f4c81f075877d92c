package device

import "northmere.example/rebound/protocol"

const (
	// A floor run lasts until the house is this far above the floor.
	floorRise protocol.CentiC = 30
	// Strips join a floor run once the house has cooled this much with the compressor on.
	floorSlip protocol.CentiC = 10
	// Under a boost, a minimum run does not take a house further than this above its resident's setpoint.
	boostCeiling protocol.CentiC = 150
)

// Heater is a thermostat that follows plans.
type Heater struct {
	Thermostat Thermostat
	floor      floorRun
	own        ownCall
	demand     Demand
	Follower
}

// Demand is what a unit with several speeds needs to know to choose one.
type Demand struct {
	// Target is the setpoint, with any boost.
	Target protocol.CentiC
	// Limit is the most that all stages together may draw. It is huge when no cap applies.
	Limit protocol.Watts
}

// Demand returns the terms of the last Step.
func (h *Heater) Demand() Demand { return h.demand }

type floorRun struct {
	active, strips bool
	warmest        protocol.CentiC // since the compressor started
}

// ownCall is the thermostat's call for heat as the room alone has set it, kept while a cap applies.
type ownCall struct{ kept, calling bool }

// NewHeater starts a heating device. Unless it is surely new it rests first, as it may just have been running.
func NewHeater(spec HeaterSpec, boot Boot) (Heater, error) {
	follower, err := newFollower(boot)
	thermostat := Thermostat{Spec: spec, settles: boot.Timer}
	if boot.Memory.Boots > 0 || boot.PowerLost != 0 || follower.Fault() != 0 {
		thermostat.settles += spec.MinRest
	}
	follower.abilities |= protocol.Resumes &^ boot.Without
	if spec.MinRun > 0 {
		follower.runNeeds = spec.MinRest + spec.MinRun + protocol.OneMinute
	}
	return Heater{Thermostat: thermostat, Follower: follower}, err
}

// Step returns what to run until the next call.
func (h *Heater) Step(timer protocol.Millis, room Room) Stages {
	t := &h.Thermostat
	t.followUnit(timer)
	h.after.sense(room, t.Spec.Deadband)
	limit := h.govern(timer, max(t.Spec.Rated, t.Unit.Least))
	h.demand = Demand{Target: room.Setpoint, Limit: limit}
	if h.abilities.Has(protocol.Resumes) {
		h.keepOwnCall(room, limit != unlimited)
	}
	if limit == unlimited {
		h.floor = floorRun{}
		if !t.Running && !h.runFits(timer) {
			t.sense(room.Indoor, room.Setpoint)
			return Stages{} // the cut is about to begin
		}
		t.Calling = t.Calling || h.lastChance(timer)
		return t.Step(timer, room)
	}
	if limit < t.Needs() {
		t.Calling = true // so that the next turn is used, unless the house is fully warm
	}
	h.demand.Target += h.boost(timer)
	t.sense(room.Indoor, h.demand.Target)
	if stages, atFloor := h.keepFloor(timer, room, limit); atFloor {
		return stages
	}
	switch {
	case limit < t.Needs():
		// The cap outranks the minimum run, which only a plan that arrives in mid-run can cut short.
		t.run(timer, false)
	case !t.Calling && h.demand.Target > room.Setpoint && room.Indoor >= room.Setpoint+boostCeiling:
		// So does the ceiling: in a light or sunny house, a run that starts near the top of the band would pass it.
		t.run(timer, false)
	case timer >= t.settles:
		t.run(timer, t.Calling && (t.Running || h.runFits(timer)))
	}
	if t.Running {
		h.noteRestart(timer)
	}
	return t.stages(t.Running && h.mayUseStrips(room, limit))
}

// keepOwnCall gives the thermostat its own call back when the caps end. Holds and boosts leave every thermostat
// calling, so homes that were freed together would all start at once, and run in step for hours.
func (h *Heater) keepOwnCall(room Room, capped bool) {
	t := &h.Thermostat
	switch {
	case capped:
		if !h.own.kept {
			h.own = ownCall{kept: true, calling: t.Calling}
		}
		h.own.calling = t.Spec.calls(h.own.calling, room.Indoor, room.Setpoint)
	case h.mode == protocol.ModeOverride:
		h.own = ownCall{} // a resident who overrides expects heat
	case h.own.kept:
		t.Calling, h.own = h.own.calling, ownCall{}
	}
}

// runFits reports whether a minimum run that starts now stays within the caps.
func (h *Heater) runFits(timer protocol.Millis) bool {
	t := &h.Thermostat
	switch run := max(t.Spec.MinRun, h.tick); {
	case h.PickingUp():
		return h.pickupHeatsFor(timer, run)
	case h.Plan() == nil:
		return true
	case !h.clock.known:
		return h.mode != protocol.ModeFallback || h.fallbackHeatsFor(run)
	case h.mode == protocol.ModeOverride:
		return h.capAfterOverride(timer, run) >= t.Needs()
	default:
		return h.capFor(timer, run) >= t.Needs()
	}
}

// lastChance reports whether a newer plan is about to take over from an override. A run that starts now still
// fits, and spares the resident a wait for heat while the override lasts.
func (h *Heater) lastChance(timer protocol.Millis) bool {
	t := &h.Thermostat
	return h.mode == protocol.ModeOverride && !t.Running && t.Spec.MinRun > 0 && h.Plan() != nil && h.clock.known &&
		h.capAfterOverride(timer, t.Spec.MinRun+protocol.OneMinute) < t.Needs()
}

func (h *Heater) mayUseStrips(room Room, limit protocol.Watts) bool {
	t := &h.Thermostat
	return t.wantsStrips(room) && limit >= t.Needs()+t.Spec.Strips
}

// floorOf returns the comfort floor. Under the lowest floor it heats as its thermostat would, which may be set lower still.
func (h *Heater) floorOf(room Room) protocol.CentiC {
	return max(room.Setpoint-h.terms.floorBelow, min(protocol.LowestFloor, room.Setpoint-h.Thermostat.Spec.Deadband/2))
}

// keepFloor heats, whatever the cap, from the comfort floor until a little above it.
func (h *Heater) keepFloor(timer protocol.Millis, room Room, limit protocol.Watts) (Stages, bool) {
	t, run := &h.Thermostat, &h.floor
	floor := h.floorOf(room)
	unfinished := room.Indoor < min(protocol.LowestFloor, room.Setpoint+t.Spec.Deadband/2)
	switch {
	case !run.active && (room.Indoor <= floor || t.Running && unfinished):
		*run = floorRun{active: true, warmest: room.Indoor}
		h.note(timer, protocol.Note{Kind: protocol.NoteFloorRun})
		h.save()
	case run.active && room.Indoor >= floor+floorRise && !unfinished && timer >= t.settles:
		*run = floorRun{}
	}
	if !run.active {
		return Stages{}, false
	}
	h.mode, h.demand.Limit = protocol.ModeFloor, unlimited
	if !t.Running || room.Indoor > run.warmest {
		run.warmest = room.Indoor
	}
	if timer >= t.settles {
		t.run(timer, true)
	}
	// Strips only hold the floor; the compressor does the rest.
	run.strips = t.Spec.Strips > 0 && room.Indoor < floor+floorRise && (run.strips || room.Indoor <= run.warmest-floorSlip)
	return t.stages(t.Running && (run.strips || h.mayUseStrips(room, limit))), true
}
