package world

import (
	"slices"
	"strconv"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

// hub runs the product's steward for a room whose thermostat knows nothing of plans, and takes setpoints in half degrees.
// Its node is the hub's computer, so the thermostat goes on at its last setpoint while that is down.
type hub struct {
	steward *steward.Steward
	kept    steward.Kept
	// dial is the thermostat's setpoint, and own what its resident last set.
	dial, own protocol.CentiC
	// heatedTo is the dial at which it took its last step. A hub can take that back within the tick.
	heatedTo protocol.CentiC
	power    protocol.Watts
	// dark says that the thermostat has had no power since its last step.
	dark bool
}

func (w *World) behindHub(home int) bool {
	s := w.homeChance(home).Named("hub")
	return s.Percent(w.Devices.HubPct)
}

// hub returns nil for a device that follows its plans itself.
func (n *node) hub() *hub {
	if !n.tethered {
		return nil
	}
	return n.home.rooms[n.id.room()].hub
}

// bootHub starts a hub's process. If its clock was lost, its computer has started too.
func (p *Partition) bootHub(n *node, boot *device.Boot) (err error) {
	r, heater := &n.home.rooms[n.id.room()], &n.home.habits.heater
	start := steward.Start{Memory: boot.Memory, Store: boot.Store}
	if r.hub == nil {
		r.hub, start.Clock, start.ClockError = new(hub), boot.Clock, boot.ClockError
	} else if boot.Clock == 0 {
		n.timer.origin += boot.Timer
	}
	b := r.hub
	start.Boot, start.Timer, start.Kept = strconv.Itoa(int(n.timer.origin)), p.timerOf(n), b.kept
	start.Keep = func(k *steward.Kept) error {
		b.kept, b.kept.Dial.Given = *k, slices.Clone(k.Dial.Given)
		return nil
	}
	spec := steward.Spec{Kind: driver.Thermostat, Rated: heater.Rated, Strips: heater.Strips, Deadband: heater.Deadband, MinRun: heater.MinRun}
	if b.steward, err = steward.New(spec, start); err == nil {
		n.follower = b.steward.Follower()
	}
	return err
}

// exchange has the hub read its thermostat, and give it any order.
func (p *Partition) exchange(r *room) {
	b, n := r.hub, r.node
	reading := driver.Reading{
		Power: driver.Just(r.flaws.power(b.power)), Temperature: driver.Just(r.flaws.temperature(r.indoor)),
		Setpoint: driver.Just(b.dial), Scale: device.Scale{Step: 0.5},
	}
	if order, due := b.steward.Observe(p.timerOf(n), reading); due {
		b.dial = order.Setpoint
	}
}

// stepBehindHub is stepRoom for such a room. A hub reads several times in a tick, so it sees what its order has done.
func (p *Partition) stepBehindHub(h *home, r *room, truth *judge.Truth, position int, mains bool) protocol.Watts {
	b, n, thermostat, timer := r.hub, r.node, &r.heater.Thermostat, p.now.Sub(p.world.Start)
	turned := b.own != h.setpoint
	if turned || n.store.overridePending { // with the hub down, a resident has only the dial
		b.own, b.dial = h.setpoint, h.setpoint
	}
	if !mains {
		b.dark, b.power = true, 0
		p.draw(n, 0, 0)
		r.comfort.rest(p.now)
		h.idle(&r.warmth, false)
		return 0
	}
	if b.dark {
		b.dark = false
		restart(thermostat, timer)
	}
	r.powered |= 1 << position
	sensed, alive, air := h.sense(&r.warmth, thermostat), p.hasPower(n), r.air
	if r.indoor = sensed.Indoor; alive {
		p.exchange(r)
	}
	sensed.Setpoint, b.heatedTo = b.dial, b.dial
	wasRunning := thermostat.Running
	stages, demand := thermostat.Step(timer, sensed), h.unplanned()
	demand.Target = b.dial
	draw := h.heat(&r.warmth, stages, demand)
	if b.power = h.known(stages, draw); alive {
		p.exchange(r)
	}
	if turned {
		p.draw(n, b.power, 0) // its resident asked for that, and the hub has until the next tick to say so
	} else {
		p.draw(n, b.power, b.power)
	}
	if p.watchHeating(h, r, air, stages); alive {
		n.countWear(truth, stages.Main && !wasRunning)
	}
	return draw
}

// target returns the highest setpoint that a room has had in this tick.
func (r *room) target() protocol.CentiC {
	if r.hub != nil {
		return max(r.hub.heatedTo, r.hub.dial)
	}
	if r.timed != nil {
		return r.timed.target
	}
	return r.heater.Demand().Target
}

// fillHeaterReport writes what a heater's logic says.
func (p *Partition) fillHeaterReport(n *node, r *protocol.Report) {
	if b := n.hub(); b != nil {
		if made := b.steward.Report(p.timerOf(n)); made != nil {
			*r = *made
			return
		}
	}
	n.follower.FillReport(p.timerOf(n), r)
}

// handOver gives a downlink to a device's logic, and reports whether it answers at once.
func (p *Partition) handOver(n *node, d *protocol.Downlink) bool {
	if b := n.hub(); b != nil {
		b.steward.Receive(p.timerOf(n), *d)
		return b.steward.HasNews()
	}
	if t := n.timed(); t != nil {
		news := t.logic.Receive(p.timerOf(n), d)
		return p.runErrands(n, t) || news
	}
	return n.follower.Receive(p.timerOf(n), d)
}
