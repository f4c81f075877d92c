package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/protocol"
)

const (
	// A thermostat takes a reading every readingEvery, and its cloud passes on readingsAtOnce together.
	readingEvery   = 5 * protocol.OneMinute
	readingsAtOnce = 3
	// shownStepC is a tenth of a degree Fahrenheit.
	shownStepC = 1.0 / 18
)

// timedRoom runs the product's logic of a bridge for a room whose thermostat takes one timed hold, through its maker's cloud.
// The thermostat knows no caps and no floor, and ends its hold by its own clock. Its node's link is the whole route to it.
type timedRoom struct {
	logic  device.Timed
	chance chance.Stream
	// hold is what the thermostat has stored, and target its setpoint in this tick.
	hold   protocol.Hold
	target protocol.CentiC
	// writing is the plan whose hold is in the cloud until landsAt, or nil.
	writing *protocol.Plan
	landsAt protocol.Instant
	// overrodeAt is when its resident ended the hold, until a reading has told of that.
	overrodeAt protocol.Instant

	run     protocol.RunTime
	readAt  protocol.Instant // when the next reading is due
	waiting []device.Reading
	unsent  int // the readings that remain until those go
}

func (w *World) onTimedHold(home int) bool {
	s := w.homeChance(home).Named("timed")
	return !w.Version1 && !w.behindHub(home) && s.Percent(w.Devices.TimedPct)
}

// varies reports whether the home's heat pump has several speeds.
func (t *traits) varies() bool {
	return t.heatPump != nil && len(t.heatPump.curves) > 0 && len(t.heatPump.curves[0]) > 1
}

// timed returns nil unless the device is such a thermostat.
func (n *node) timed() *timedRoom {
	if !n.takesHolds {
		return nil
	}
	return n.home.rooms[n.id.room()].timed
}

// bootTimed starts a thermostat, and its part of the bridge. A write that was on its way is lost.
func (p *Partition) bootTimed(n *node, boot *device.Boot) (err error) {
	r := &n.home.rooms[n.id.room()]
	if r.timed == nil {
		s := p.world.deviceChance(n.id).Named("cloud")
		r.timed = &timedRoom{readAt: p.now.Add(tick * protocol.Millis(s.Below(int(readingEvery/tick)))), unsent: 1 + s.Below(readingsAtOnce), chance: s}
	} else {
		restart(&r.heater.Thermostat, boot.Timer)
	}
	t := r.timed
	t.logic, err = device.NewTimed(n.home.habits.varies(), *boot)
	if n.follower, t.writing = &t.logic.Follower, nil; t.logic.Writing() != nil {
		t.logic.ReadBack(boot.Timer, false)
	}
	return err
}

// stepTimed is stepRoom for such a room, while it has power.
func (p *Partition) stepTimed(h *home, r *room, truth *judge.Truth) protocol.Watts {
	t, n, thermostat, timer := r.timed, r.node, &r.heater.Thermostat, p.timerOf(r.node)
	p.passOnWrite(n, t)
	t.logic.Step(timer)
	sensed, air, wasRunning := h.sense(&r.warmth, thermostat), r.air, thermostat.Running
	r.indoor = sensed.Indoor
	p.takeReading(n, r)
	if p.now >= h.overrideUntil {
		sensed.Setpoint -= t.hold.At(p.now.Add(n.store.clockOffset).Minute())
	}
	stages, demand := thermostat.Step(timer, sensed), h.unplanned()
	demand.Target, t.target = sensed.Setpoint, sensed.Setpoint
	draw := h.heat(&r.warmth, stages, demand)
	if stages.Main {
		t.run.Main += tick
	}
	if stages.Strips {
		t.run.Strips += tick
	}
	p.draw(n, draw, 0) // its caps bind nothing
	p.watchHeating(h, r, air, stages)
	n.countWear(truth, stages.Main && !wasRunning)
	return draw
}

// passOnWrite takes an open write into the cloud, or out of it. The bridge reads it back as it lands.
func (p *Partition) passOnWrite(n *node, t *timedRoom) {
	if t.writing == nil {
		if t.writing = t.logic.Writing(); t.writing != nil {
			t.landsAt = p.now.Add(protocol.Millis(t.chance.Below(int(protocol.Millis(protocol.WriteTime)*protocol.OneMinute - 2*tick))))
		}
		return
	}
	if p.now >= t.landsAt {
		if t.hold, t.writing = t.writing.Hold, nil; t.logic.ReadBack(p.timerOf(n), true) {
			p.reportNow(n)
		}
	}
}

// takeReading takes one if it is due, and passes on those that wait if they are enough and can be reached.
func (p *Partition) takeReading(n *node, r *room) {
	t, h := r.timed, n.home
	if p.now < t.readAt {
		return
	}
	t.readAt, t.run.At = p.now.Add(readingEvery), p.now
	shown := centiC(math.Round(r.flaws.temperature(r.indoor).C()/shownStepC) * shownStepC)
	t.waiting = append(t.waiting[max(0, len(t.waiting)+1-readingsAtOnce):], device.Reading{RunTime: t.run, Room: device.Room{Indoor: shown, Setpoint: h.setpoint}})
	if t.unsent--; t.unsent > 0 {
		return
	}
	if t.unsent = readingsAtOnce; !n.up {
		return
	}
	if t.overrodeAt != 0 {
		t.logic.Overridden(p.timerOf(n), p.now.Sub(t.overrodeAt), h.overrideUntil.Minute())
		t.overrodeAt = 0
	}
	for _, reading := range t.waiting {
		t.logic.Read(reading)
		p.reportNow(n)
	}
	t.waiting = t.waiting[:0]
}
