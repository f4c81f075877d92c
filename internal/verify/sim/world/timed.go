package world

import (
	"cmp"
	"math"
	"slices"
	"strconv"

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
	// entries are what the thermostat stores, stored the newest plan that it has done as told by, and target its setpoint in this tick.
	entries []device.Entry
	stored  protocol.Version
	target  protocol.CentiC
	// errand is in the cloud until landsAt. Freeing is the plan for which it takes a hold back, or zero.
	errand  device.Errand
	freeing protocol.Version
	landsAt protocol.Instant
	// Each of its changes waits for notice, which began at queuedAt.
	notice   protocol.Minute
	queuedAt protocol.Instant
	// toldSetpoint is the resident's, as its cloud last heard.
	toldSetpoint protocol.CentiC
	// If a real bridge speaks for it, plans are those sent, overheard has when, and landed when each entry came. Disowned says that the bridge has given a false answer.
	overheard, landed map[protocol.Version]protocol.Instant
	plans             []*protocol.Plan
	disowned          bool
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
		if p.bridged(n) {
			r.timed.overheard, r.timed.landed = map[protocol.Version]protocol.Instant{}, map[protocol.Version]protocol.Instant{}
		}
		wait := s.Named("wait")
		r.timed.notice = protocol.Minute(p.world.Devices.WriteWaitMin.Draw(&wait))
	} else {
		restart(&r.heater.Thermostat, boot.Timer)
	}
	t := r.timed
	if n.follower, t.errand = &t.logic.Follower, (device.Errand{}); p.bridged(n) {
		p.mirror(n, t)
		return nil
	}
	t.logic, err = device.NewTimed(n.home.habits.varies(), *boot)
	return err
}

// stepTimed is stepRoom for such a room, while it has power.
func (p *Partition) stepTimed(h *home, r *room, truth *judge.Truth) protocol.Watts {
	t, n, thermostat, timer := r.timed, r.node, &r.heater.Thermostat, p.timerOf(r.node)
	if p.runErrands(n, t) {
		p.reportNow(n)
	}
	t.logic.Step(timer)
	sensed, air, wasRunning := h.sense(&r.warmth, thermostat), r.air, thermostat.Running
	r.indoor = sensed.Indoor
	if !p.bridged(n) {
		p.takeReading(n, r)
	}
	if p.now >= h.overrideUntil {
		sensed.Setpoint -= t.offset(p.ownMinute(n))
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
	if p.bridged(n) {
		p.visitCloud(n, r, stages)
	}
	p.draw(n, draw, 0) // its caps bind nothing
	p.watchHeating(h, r, air, stages)
	n.countWear(truth, stages.Main && !wasRunning)
	return draw
}

// ownMinute returns the minute by a thermostat's own clock.
func (p *Partition) ownMinute(n *node) protocol.Minute {
	return p.now.Add(n.store.clockOffset).Minute()
}

// offset returns that of the first entry which runs in a minute.
func (t *timedRoom) offset(m protocol.Minute) protocol.CentiC {
	for _, e := range t.entries {
		if offset := e.Hold.At(m); offset != 0 {
			return offset
		}
	}
	return 0
}

// runErrands takes the bridge's errands into the cloud and out of it, one at a time. A write replaces the thermostat's hold, and is
// read back as it lands. It reports whether the bridge has news.
func (p *Partition) runErrands(n *node, t *timedRoom) (news bool) {
	if p.bridged(n) {
		return false
	}
	if len(t.entries) > 0 && t.entries[0].Hold.Until <= p.ownMinute(n) {
		t.entries = nil
	}
	landed := t.errand.Kind != 0 && p.now >= t.landsAt
	if landed {
		if t.entries = nil; t.errand.Kind == device.Write {
			t.entries = []device.Entry{t.errand.Entry}
			p.store(n, t, t.errand.Entry.Version)
		} else {
			p.store(n, t, t.freeing)
		}
		t.errand = device.Errand{}
	}
	if plan := t.logic.Writing(); plan != nil && t.errand.Kind != device.Write {
		p.storeIfKept(n, t, plan)
	}
	timer := p.timerOf(n)
	errand := t.logic.Next(timer)
	if landed || errand.Kind == device.Look || errand.Kind == device.LookFirst {
		news = p.look(n, t)
		errand = t.logic.Next(timer)
	}
	if errand.Kind != device.Write && errand.Kind != device.Remove || t.errand.Kind != 0 {
		t.queuedAt = 0
	} else if t.queuedAt = cmp.Or(t.queuedAt, p.now); p.now >= t.queuedAt.Add(protocol.Millis(t.notice)*protocol.OneMinute) && n.up && t.logic.Begin(timer, errand) {
		t.errand, t.landsAt = errand, p.now.Add(protocol.Millis(t.chance.Below(int(protocol.Millis(protocol.WriteTime)*protocol.OneMinute-2*tick))))
		if t.freeing = 0; errand.LandBy != 0 {
			t.freeing = t.logic.Writing().Version
		}
		t.errand.Entry.Ref = strconv.FormatUint(uint64(errand.Entry.Version), 10)
	}
	return news
}

func (p *Partition) look(n *node, t *timedRoom) (news bool) {
	timer := p.timerOf(n)
	return t.logic.See(timer, device.View{Asked: timer, Online: protocol.Hour, Entries: t.entries, Setpoint: t.toldSetpoint})
}

// store logs that a thermostat has taken a plan. Its bridge learns that later.
func (p *Partition) store(n *node, t *timedRoom, v protocol.Version) {
	if v > t.stored {
		t.stored = v
		p.note(n, judge.Entry{Kind: judge.Stored, Version: v})
	}
}

// storeIfKept does so for a plan that needs no write, as long as that may be adopted.
func (p *Partition) storeIfKept(n *node, t *timedRoom, plan *protocol.Plan) {
	now := p.now.Minute()
	kept := !slices.ContainsFunc(t.entries, func(e device.Entry) bool { return !e.Keeps(plan.Hold, now) })
	if len(t.entries) == 0 && plan.Hold.Any() { // it is over, or its resident has ended it
		kept = plan.Hold.Sets() == t.logic.Hold().Sets()
	}
	if kept && now < plan.AdoptBy {
		p.store(n, t, plan.Version)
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
	if t.waiting, t.toldSetpoint = t.waiting[:0], h.setpoint; p.look(n, t) {
		p.reportNow(n)
	}
}
