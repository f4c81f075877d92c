package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

const ticksPerHour = int64(protocol.Hour / tick)

// home is an enrolled home, whose devices run the product's own device code.
type home struct {
	physics
	warmth
	indoor   protocol.CentiC // as sensed at the start of the tick
	homeLoad protocol.Watts  // all but the battery
	powered  tickSet         // the ticks of this minute in which the thermostat worked
	// The nodes are nil for devices that the home does not have.
	heating, storage *node
	overrideUntil    protocol.Instant
	comfort          comfort
	heater           device.Heater
	battery          *battery

	twins  *twins
	habits habits
	number int
}

type battery struct {
	device.Battery
	batteryTraits
	stored   float64 // watt-hours
	breached bool
}

func (p *Partition) startHome(h *home, number int, t *traits, s *site, c *conditions) {
	*h = home{physics: t.newPhysics(tick), twins: newTwins(t, c), habits: p.world.newHabits(t), number: number}
	first := &h.twins.houses[0]
	h.warmth, h.comfort.floor = first.warmth, (t.setpoint - t.floorBelow).C()
	for _, d := range t.devices(number) {
		n := &p.nodes[p.ports[d]]
		if d.IsBattery() {
			h.storage, h.battery = n, &battery{batteryTraits: t.battery, stored: float64(t.battery.resting)}
		} else {
			h.heating = n
		}
		p.startNode(n, d, h, s)
	}
	h.heater.Thermostat = first.thermostat
}

// nodes yields the home's devices.
func (h *home) nodes(yield func(*node) bool) {
	if h.heating != nil && !yield(h.heating) {
		return
	}
	if h.storage != nil {
		yield(h.storage)
	}
}

// stepHome runs a home through the tick that begins now, and returns its load.
func (p *Partition) stepHome(h *home, position int, mains bool) protocol.Watts {
	var stages device.Stages
	h.indoor, h.homeLoad = centiC(h.air), 0
	if mains {
		h.homeLoad = h.other
	}
	if n := h.heating; n != nil {
		if p.hasPower(n) {
			stages = h.heater.Step(p.timerOf(n), device.Room{Indoor: h.indoor, Setpoint: h.setpoint})
			h.powered |= 1 << position
		}
		p.draw(n, h.heater.Thermostat.Spec.Draw(stages))
		p.watchHeating(h, stages)
		h.homeLoad += n.power
	}
	h.step(&h.warmth, stages, mains)
	if h.storage == nil {
		return h.homeLoad
	}
	return h.homeLoad + p.stepBattery(h)
}

func (p *Partition) stepBattery(h *home) protocol.Watts {
	n, b := h.storage, h.battery
	var power protocol.Watts
	if p.hasPower(n) {
		power = b.Step(p.timerOf(n), device.Charge{Stored: b.charge(), Resting: b.resting, Reserve: b.reserve, HomeLoad: h.homeLoad})
	}
	p.draw(n, power)
	if power > 0 {
		b.stored += float64(power) * b.roundTrip / float64(ticksPerHour)
	} else if power < 0 {
		b.stored += float64(power) / float64(ticksPerHour)
	}
	p.watchBattery(h, power)
	return power
}

func (b *battery) charge() protocol.WattHours { return protocol.WattHours(b.stored + 0.5) }

// measurements adds to a report what a device's sensors say.
func (p *Partition) measurements(n *node, r *protocol.Report) {
	// The totals already hold the whole of the present tick.
	ahead := int64(n.power) * int64(p.nextTick.Sub(p.now))
	r.Power = n.power
	r.Drawn = protocol.WattHours((n.drawn - max(ahead, 0)) / int64(protocol.Hour))
	r.Supplied = protocol.WattHours((n.supplied - max(-ahead, 0)) / int64(protocol.Hour))
	if h := n.home; n.id.IsBattery() {
		r.Stored, r.Reserve, r.HomeLoad = h.battery.charge(), h.battery.reserve, h.homeLoad
	} else {
		r.Indoor, r.Setpoint = h.indoor, h.setpoint
	}
}

func (h *home) addDebts(truth *judge.Truth) {
	truth.HeatDebt += centiC(h.twins.houses[0].air - h.air)
	if b := h.battery; b != nil {
		truth.BatteryDebt += protocol.WattHours(math.Round(float64(b.resting) - b.stored))
		truth.BatteryCapacity += b.capacity
	}
}
