package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

// home is an enrolled home, whose devices run the product's own device code.
type home struct {
	physics
	rooms         []room
	homeLoad      protocol.Watts // all but the battery
	overrideUntil protocol.Instant
	battery       *battery // nil if it has none
	tank          *tank    // likewise
	charger       *charger

	twins  twins
	habits habits
	number int
}

// room is a part of a home with a thermostat of its own. Most homes have one.
type room struct {
	warmth
	indoor   protocol.CentiC // as sensed at the start of the tick
	powered  tickSet         // the ticks of this minute in which the thermostat worked
	node     *node           // nil if the home has no heating device
	flaws    *flaws
	comfort  comfort
	heater   device.Heater
	setbacks map[protocol.Version]Setback // by the plan that each goes with
	// unruly runs the heat in place of heater, in a device that ignores plans.
	unruly *device.Thermostat
	hub    *hub       // nil unless one drives its thermostat
	timed  *timedRoom // nil unless its thermostat takes timed holds
}

func (p *Partition) startHome(h *home, number int, t *traits, s *site, c *conditions) {
	h.physics, h.twins, h.habits, h.number = t.newPhysics(tick), newTwins(t, c), p.world.newHabits(t), number
	h.setpoint = t.setpointIn(c)
	for _, d := range t.devices(number) {
		n := &p.nodes[p.ports[d]]
		switch d {
		case batteryOf(number):
			h.battery = &battery{batteryTraits: t.battery, node: n, stored: charge(t.battery.resting)}
		case tankOf(number):
			h.tank = &tank{water: h.twins.water[0], node: n}
		case chargerOf(number):
			h.charger = &charger{charging: h.twins.car, node: n}
		default:
			h.rooms[d.room()].node = n
		}
		p.startNode(n, d, h, s)
	}
	if h.tank != nil {
		h.tank.Calling = h.tank.calling
	}
	for i := range h.rooms {
		r, first := &h.rooms[i], &h.twins.rooms[i].phases[0]
		r.warmth, r.heater.Thermostat, r.flaws = first.warmth, first.thermostat, p.world.flawsOf(t, i, s.feeder.climate)
		if r.flaws != nil && r.flaws.ignoresPlans {
			r.unruly = new(first.thermostat)
		}
	}
}

// nodes yields the home's devices.
func (h *home) nodes(yield func(*node) bool) {
	for i := range h.rooms {
		if n := h.rooms[i].node; n != nil && !yield(n) {
			return
		}
	}
	if h.tank != nil && !yield(h.tank.node) || h.charger != nil && !yield(h.charger.node) {
		return
	}
	if h.battery != nil {
		yield(h.battery.node)
	}
}

// air returns the home's temperature.
func (h *home) air() (mean float64) {
	for i := range h.rooms {
		mean += h.rooms[i].air / float64(len(h.rooms))
	}
	return mean
}

// stepHome runs a home through the tick that begins now, and returns its load.
func (p *Partition) stepHome(h *home, s *site, position int, mains bool) protocol.Watts {
	h.homeLoad = 0
	if mains {
		h.homeLoad = h.other
	}
	for i := range h.rooms {
		h.homeLoad += p.stepRoom(h, &h.rooms[i], s.truth, position, mains)
	}
	if h.tank != nil {
		h.homeLoad += p.stepTank(h, position)
	}
	if h.charger != nil {
		h.homeLoad += p.stepCharger(h, position)
	}
	if h.battery == nil {
		return h.homeLoad
	}
	return h.homeLoad + p.stepBattery(h, position)
}

func (p *Partition) stepRoom(h *home, r *room, truth *judge.Truth, position int, mains bool) protocol.Watts {
	if r.hub != nil {
		return p.stepBehindHub(h, r, truth, position, mains)
	}
	n := r.node
	if n == nil || !p.hasPower(n) {
		if n != nil {
			p.draw(n, 0, 0)
			r.comfort.rest(p.now)
		}
		h.idle(&r.warmth, mains)
		return 0
	}
	if r.powered |= 1 << position; r.timed != nil {
		return p.stepTimed(h, r, truth)
	}
	sensed, wasRunning := h.sense(&r.warmth, &r.heater.Thermostat), r.heater.Thermostat.Running
	if setback := r.setbacks[n.version]; setback != nil && p.now >= h.overrideUntil {
		lowest := max(h.setpoint-h.habits.floorBelow, protocol.LowestFloor) + h.spec.Deadband // so that no swing reaches the floor
		sensed.Setpoint = max(h.setpoint-centiC(setback(p.now.Minute())), min(lowest, h.setpoint))
	}
	stages := r.heater.Step(p.timerOf(n), sensed)
	r.indoor = sensed.Indoor
	if r.unruly != nil {
		stages = r.unruly.Step(p.timerOf(n), h.sense(&r.warmth, r.unruly))
		draw := h.heat(&r.warmth, stages, h.unplanned())
		p.draw(n, h.known(stages, draw), 0) // its logic believes that the plan is kept
		return draw
	}
	air := r.air
	draw := h.heat(&r.warmth, stages, r.heater.Demand())
	p.draw(n, h.known(stages, draw), h.known(stages, draw))
	p.watchHeating(h, r, air, stages)
	n.countWear(truth, stages.Main && !wasRunning)
	return draw
}

// countWear counts a tick that a heat pump spends under a plan, and whether its compressor started in it.
func (n *node) countWear(truth *judge.Truth, started bool) {
	if n.mode != protocol.ModeNormal && n.mode != protocol.ModeOverride && n.home.habits.heating == grid.HeatPump {
		truth.CompressorTime += tick
		if started {
			truth.CompressorStarts++
		}
	}
}

// fillReport writes what a device's logic and its sensors say.
func (p *Partition) fillReport(n *node, r *protocol.Report) {
	if t := n.timed(); t != nil {
		t.logic.FillReport(p.timerOf(n), r)
		r.Leeway.Notice = t.notice
		return
	}
	var flaws *flaws
	var heater bool
	switch h := n.home; n.id {
	case batteryOf(h.number):
		n.follower.FillReport(p.timerOf(n), r)
		r.Stored, r.Reserve, r.HomeLoad = h.battery.stored.rounded(), h.battery.reserve, h.homeLoad
	case tankOf(h.number):
		h.tank.FillReport(p.timerOf(n), r)
	case chargerOf(h.number):
		h.charger.FillReport(p.timerOf(n), r)
	default:
		p.fillHeaterReport(n, r)
		room := &h.rooms[n.id.room()]
		flaws, heater = room.flaws, true
		r.Indoor, r.Setpoint = flaws.temperature(room.indoor), h.setpoint
	}
	// The totals already hold the whole of the present tick.
	ahead := int64(n.power) * int64(p.nextTick.Sub(p.now))
	r.Power, r.Drawn, r.Supplied = flaws.power(n.power), flaws.energy(n.drawn-max(ahead, 0)), flaws.energy(n.supplied-max(-ahead, 0))
	if f := n.frozen; f != nil && p.now < f.until && heater {
		f.repeat(r)
	}
}

// frozenFigures is what a bridge goes on reporting of a heater that it has lost touch with.
type frozenFigures struct {
	until  protocol.Instant
	taken  bool
	power  protocol.Watts
	drawn  protocol.WattHours
	indoor protocol.CentiC
}

func (f *frozenFigures) repeat(r *protocol.Report) {
	if !f.taken {
		f.taken, f.power, f.drawn, f.indoor = true, r.Power, r.Drawn, r.Indoor
	}
	r.Power, r.Drawn, r.Indoor = f.power, f.drawn, f.indoor
}

func (h *home) addDebts(truth *judge.Truth) {
	truth.HeatDebt += centiC(h.twins.air() - h.air())
	if b := h.battery; b != nil {
		truth.BatteryDebt += protocol.WattHours(math.Round(float64(h.twins.stored[0] - b.stored)))
		truth.BatteryCapacity += b.capacity
	}
}

// addHardship counts what the minute that has just passed has cost the residents.
func (h *home) addHardship(truth *judge.Truth) {
	usualLow := h.setpoint.C() - h.spec.Deadband.C()/2
	truth.ChillMinutes += max(usualLow-h.air(), 0) - max(usualLow-h.twins.air(), 0)
	for n := range h.nodes {
		if n.mode != protocol.ModeNormal && n.mode != protocol.ModeOverride {
			truth.PlanMinutes++
			break
		}
	}
}
