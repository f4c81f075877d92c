package planner

const (
	// stripsDroop is about where thermostats call for backup strips. A colder
	// house would triple its draw if its resident overrode.
	stripsDroop = 1.5
	// noticedDroop is about where residents notice the cold, and override more often.
	noticedDroop = 1.95
	// floorClearance keeps plans off the comfort floor, whose runs are not booked.
	floorClearance = 0.5
	// stripsEfficiency is the heat from a watt of strips, against a watt of compressor.
	stripsEfficiency = 0.4
	// lostSwitches is the number of changes after which a free thermostat can no longer be foreseen.
	lostSwitches = 2
	// settleHours is how fast a thermostat whose phase can no longer be foreseen is taken to settle.
	settleHours = 1.5
)

// heater is a heating device and its house.
type heater struct {
	member
	rated, strips   float32
	minRun, minRest float32
	capacity        float32 // kWh that a long cut takes out of the house for each degree
	walls
	leak    float32   // share of a debt that is forgiven each hour
	band    float32   // half the thermostat's swing
	floor   float32   // droop at which it heats whatever the cap
	deepest float32   // droop that no plan aims beyond
	favour  float32   // degrees added to its claim, for what it has borne before
	battery *battery  // in the same home, if any
	normal  []float32 // mean draw that holds its setpoint, by step
	raised  []float32 // degrees by which that setpoint rises as each step begins; nil if it never does

	initial heaterState
	heaterState
}

// heaterState is what a simulation changes.
type heaterState struct {
	droop     float32 // degrees below the setpoint
	wallDroop float32 // the same, of its walls
	allowed   float32 // the most droop wanted at the end of the cut; zero if it is not to take part
	held      bool    // under a cap
	on        bool    // drawing, or free to
	owing     bool    // under no cap, in a run that began below its thermostat's swing
	// satisfied means that its thermostat has stopped calling for heat. It calls again at the
	// bottom of its swing, or once it has been held, so a turn that only goes on is wasted.
	satisfied bool
	settles   float32 // hours left of a minimum run or rest
	// switches counts a free thermostat's changes. After lostSwitches, its phase is anyone's guess.
	switches int8
	// The rest describe the chance that its resident has overridden since the simulation began.
	overridden float32
	owed       float32 // expected kWh that it then takes back at full power
}

// followSchedule moves the setpoint, as step k begins.
func (h *heater) followSchedule(k int) {
	if h.raised != nil && h.raised[k] != 0 {
		h.droop, h.wallDroop = h.droop+h.raised[k], h.wallDroop+h.raised[k]
		h.satisfied, h.switches = h.raised[k] < 0, 0
	}
}

// runFree advances a thermostat that is under no cap, and returns its mean draw.
func (h *heater) runFree(normal, hours float32) float32 {
	h.held = false
	if normal >= h.rated {
		return normal // flat out, with strips if it has them
	}
	if h.switches >= lostSwitches {
		need, mass := h.felt(normal, hours)
		draw := clamp(need+h.droop*mass/most(hours, settleHours), 0, h.rated)
		h.warm(draw, normal, hours)
		return draw
	}
	var draw, strips float32
	if h.on {
		draw = h.untilWarm(normal, hours)
		strips = clamp((h.droop-stripsDroop)*h.air/hours/stripsEfficiency, 0, h.strips)
	} else {
		draw = h.afterCooling(normal, hours)
	}
	if h.on && draw < h.rated || !h.on && draw > 0 {
		h.on = !h.on
		h.switches++
	}
	h.satisfied = !h.on
	h.warm(draw+strips*stripsEfficiency, normal, hours)
	return draw + strips
}

// untilWarm returns the mean draw of a run that stops at the top of the swing.
func (h *heater) untilWarm(normal, hours float32) float32 {
	need, mass := h.felt(normal, hours)
	return clamp(need+(h.droop+h.band)*mass/hours, 0, h.rated)
}

// afterCooling returns the mean draw of a thermostat that starts at the bottom of its swing.
func (h *heater) afterCooling(normal, hours float32) float32 {
	need, mass := h.felt(normal, hours)
	return h.rated * clamp(1-(h.band-h.droop)*mass/(most(need, 0)*hours+1e-6), 0, 1)
}

// atFloor returns the mean draw that the comfort floor forces on a house with no turn.
func (h *heater) atFloor(normal, hours float32) float32 {
	need, mass := h.felt(normal, hours)
	return clamp(need-(h.floor-h.droop)*mass/hours, 0, h.rated)
}

// runHeld advances a house under a cap, with or without a turn, and returns its mean draw.
func (h *heater) runHeld(turn bool, normal, hours float32) (draw float32) {
	switch {
	case !turn:
		draw = h.atFloor(normal, hours)
	case h.satisfied:
		draw = h.afterCooling(normal, hours)
	default:
		draw = h.untilWarm(normal, hours)
	}
	if turn != h.on {
		h.on, h.settles = turn, h.minRest
		if turn {
			h.settles = h.minRun
		}
	}
	h.settles -= hours
	h.satisfied = turn && (draw == 0 || !h.satisfied && draw < h.rated)
	h.held, h.switches = true, 0
	h.warm(draw, normal, hours)
	return draw
}

// release ends a plan. A thermostat that has been held back goes on to the top of its swing.
func (h *heater) release() {
	if h.held {
		h.debt.Release()
	}
	h.held, h.on, h.switches = false, !h.satisfied, 0
}

func (h *heater) warm(draw, normal, hours float32) {
	need, mass := h.felt(normal, hours)
	cooling := (need - draw - h.leak*h.capacity*h.droop) * hours / mass
	if h.exchange > 0 {
		h.wallDroop += (h.droop + lateInStep*cooling - h.wallDroop) * h.wallRate * hours * h.keptGap(hours)
	}
	h.droop += cooling
}

// overrides advances the chance of an override, at the given rate an hour, and
// returns the expected draw of that possibility. Any other draw counts for 1 - h.overridden.
func (h *heater) overrides(rate, normal, hours float32) float32 {
	fresh := (1 - h.overridden) * rate * hours
	h.overridden += fresh
	h.owed += fresh * most(0, h.droop+h.band) * h.capacity
	// Those who override in this step do so half way through, on average.
	repaid := least(h.owed, (h.overridden-fresh/2)*most(0, h.rated-normal)*hours)
	h.owed -= repaid
	return h.overridden*normal + repaid/hours
}

// variance returns that of its draw with no event, at a moment chosen at random.
func (h *heater) variance(normal float32) float32 { return normal * most(0, h.rated-normal) }

// coasted returns the droop after the given hours with no heat.
func (h *heater) coasted(normal, hours float32) float32 {
	if h.exchange > 0 {
		return h.coastedWithWalls(normal, hours)
	}
	return h.droop + (normal/h.capacity-h.leak*h.droop)*hours*(1-h.leak*hours/2)
}
