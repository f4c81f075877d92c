package world

import (
	"fmt"
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

const (
	// claimedClockError is the least that a device allows for the error of its real-time clock.
	claimedClockError = 30 * protocol.Second
	// A crystal's data sheet allows this many times its true drift.
	driftMargin = 1.2
)

// node is the hardware around one device's logic: its supply, timer, flash memory and link.
type node struct {
	follower *device.Follower
	home     *home
	timer    timer
	id       Device
	port     Port

	// What it draws in this tick, and why.
	power, asked    protocol.Watts
	mode            protocol.Mode
	off, tethered   bool
	takesHolds      bool
	keepsCall       bool // through a power cut
	version         protocol.Version
	drawn, supplied int64 // in watt-milliseconds

	link
	store *flash
}

// timer is a crystal that runs a little fast or slow.
type timer struct {
	drift  float64
	origin protocol.Millis // when it last began from zero
}

func (t timer) at(elapsed protocol.Millis) protocol.Millis {
	return elapsed + protocol.Millis(float64(elapsed)*t.drift) - t.origin
}

func (p *Partition) timerOf(n *node) protocol.Millis { return n.timer.at(p.now.Sub(p.world.Start)) }

// flash is what a device keeps without power. It logs what the device stores.
type flash struct {
	device.RAMStore
	partition *Partition
	node      *node
	name      string

	clockOffset, clockError protocol.Millis
	clockLost               bool
	bootAt, mainsLost       protocol.Instant
	overridePending         bool // the resident overrode while the device was off
}

// Save implements device.Store.
func (f *flash) Save(m *device.Memory) error {
	p, old := f.partition, &f.Memory
	if t := f.node.timed(); t != nil {
		p.store(f.node, t, m.Held)
	} else if m.Held != old.Held {
		p.note(f.node, judge.Entry{Kind: judge.Stored, Version: m.Held})
	}
	if m.Declined != old.Declined {
		p.note(f.node, judge.Entry{Kind: judge.Declined, Version: m.Declined})
	}
	for _, note := range m.Notes {
		if note.Number > old.LastNote {
			p.note(f.node, judge.Entry{Kind: judge.Noted, Note: note})
		}
	}
	return f.RAMStore.Save(m)
}

func (w *World) deviceChance(d Device) chance.Stream { return w.chance.Named("device").For(int(d)) }

func (p *Partition) startNode(n *node, d Device, h *home, s *site) {
	clocks, stream := &p.world.Clocks, p.world.deviceChance(d).Named("clock")
	offset := scenario.Seconds(clocks.OffsetS.Draw(&stream))
	*n = node{home: h, id: d, port: p.ports[d], timer: timer{drift: clocks.DriftPPM.Draw(&stream) / 1e6}}
	n.tethered = d.IsHeater() && p.world.behindHub(h.number)
	n.takesHolds = d.IsHeater() && p.world.onTimedHold(h.number)
	call := p.world.deviceChance(d).Named("call")
	n.keepsCall = !n.tethered && !n.takesHolds && call.Percent(p.world.Devices.KeepCallPct)
	n.store = &flash{partition: p, node: n, name: d.ID(), clockOffset: offset, clockError: max(offset, -offset, claimedClockError)}
	// An outlier does not know that it is one, so its claimed error stays as it was.
	if outliers := clocks.Outliers; outliers != nil && stream.Percent(outliers.DevicesPct) {
		n.store.clockOffset = scenario.Seconds(outliers.OffsetS.Draw(&stream))
	}
	p.boot(n)
	p.startLink(n, s)
}

// boot starts a device's logic afresh from what it stored.
func (p *Partition) boot(n *node) {
	f, h := n.store, n.home
	boot := device.Boot{Timer: p.timerOf(n), Tick: tick, Store: f, Memory: f.Memory, PowerLost: f.mainsLost}
	boot.DriftPPM = int(math.Ceil(math.Abs(n.timer.drift) * 1e6 * driftMargin))
	if firmware := p.world.deviceChance(n.id).Named("firmware"); p.world.Version1 || (n.id.IsHeater() || n.id.IsBattery()) && firmware.Percent(p.world.Devices.Version1Pct) {
		boot.Without = protocol.AllAbilities
	}
	if !f.clockLost {
		boot.Clock, boot.ClockError = p.world.Start.Add(boot.Timer+f.clockOffset), f.clockError
	}
	var err error
	switch n.id {
	case tankOf(h.number):
		h.tank.Tank, err = device.NewTank(h.habits.tank.spec, boot)
		n.follower = &h.tank.Follower
	case chargerOf(h.number):
		h.charger.Charger, err = device.NewCharger(h.habits.car.spec, boot)
		n.follower = &h.charger.Follower
	case batteryOf(h.number):
		h.battery.Battery, err = device.NewBattery(h.battery.spec, boot)
		n.follower = &h.battery.Follower
	default:
		if n.tethered {
			err = p.bootHub(n, &boot)
			break
		}
		if n.takesHolds {
			err = p.bootTimed(n, &boot)
			break
		}
		r := &h.rooms[n.id.room()]
		calling := n.keepsCall && r.heater.Thermostat.Calling
		r.heater, err = device.NewHeater(h.habits.heater, boot)
		r.heater.Thermostat.Calling = calling
		if n.follower = &r.heater.Follower; r.unruly != nil {
			restart(r.unruly, boot.Timer)
		}
	}
	if err != nil {
		panic(fmt.Sprintf("world: %s cannot start: %v", f.name, err)) // its store cannot fail
	}
	if f.overridePending && p.now < h.overrideUntil {
		n.follower.Override(boot.Timer, h.overrideUntil.Minute())
	}
	n.off, f.clockLost, f.mainsLost, f.overridePending = false, false, 0, false
}

// switchOff stops a device until the given moment, and for at least one tick.
func (p *Partition) switchOff(n *node, until protocol.Instant, loseClock bool) {
	n.off = true
	n.store.bootAt = max(n.store.bootAt, until, p.nextTick+1)
	n.store.clockLost = n.store.clockLost || loseClock
	p.updateLink(n, FallSilent)
}

// hasPower reports whether a device works in this tick, and boots it if its time has come.
func (p *Partition) hasPower(n *node) bool {
	if n.off && p.now >= n.store.bootAt {
		p.boot(n)
		p.schedule(p.now, n, (*Partition).recheckLink)
	}
	return !n.off
}

// draw sets the power that a device measures in the tick, and logs any change under a plan in what its logic asked for.
func (p *Partition) draw(n *node, power, asked protocol.Watts) {
	mode, version := n.follower.Mode(), protocol.Version(0)
	if n.off {
		mode = protocol.ModeNormal
	}
	if mode == protocol.ModePlan {
		version = n.follower.Held()
	}
	if version != n.version || version != 0 && max(asked, 0) != n.asked {
		p.note(n, judge.Entry{Kind: judge.Drew, Watts: max(asked, 0), Mode: mode, Version: n.follower.Held()})
	}
	n.power, n.asked, n.mode, n.version = power, max(asked, 0), mode, version
	n.drawn += int64(max(power, 0)) * int64(tick)
	n.supplied += int64(max(-power, 0)) * int64(tick)
}
