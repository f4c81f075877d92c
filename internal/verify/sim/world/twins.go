package world

import "northmere.example/rebound/protocol"

const twinCount = 5

// twins are a home as it would be with no events. The first has the home's own
// phase. They suffer the same power cuts and reboots, and are stepped a minute at a time.
type twins struct {
	rooms  []twinRoom
	stored [twinCount]charge
	water  [twinCount]water
	car    charging // which has no phase
}

type twinRoom struct {
	phases             [twinCount]plainRoom
	stopped, keepsCall bool
}

// twinLoads holds each twin's load in each tick of a minute.
type twinLoads [ticksPerMinute][twinCount]protocol.Watts

func newTwins(t *traits, c *conditions) twins {
	all := twins{rooms: make([]twinRoom, t.rooms), car: t.car.startCharging(c)}
	for phase := range twinCount {
		all.stored[phase], all.water[phase] = charge(t.battery.resting), t.tank.startWater(phase, c)
		for room := range all.rooms {
			all.rooms[room].phases[phase] = t.startRoom(room, phase, c)
		}
	}
	return all
}

// air returns the first twin's temperature.
func (t *twins) air() (mean float64) {
	for i := range t.rooms {
		mean += t.rooms[i].phases[0].air / float64(len(t.rooms))
	}
	return mean
}

// stepMinute adds each twin's heating to loads. The thermostat works only in the powered ticks.
func (r *twinRoom) stepMinute(p *physics, timer timer, elapsed protocol.Millis, mains, powered tickSet, loads *twinLoads) {
	for position := range ticksPerMinute {
		now := timer.at(elapsed + protocol.Millis(position)*tick)
		for i := range r.phases {
			phase := &r.phases[i]
			if !powered.has(position) {
				p.idle(&phase.warmth, mains.has(position))
				continue
			}
			if r.stopped {
				calling := r.keepsCall && phase.thermostat.Calling
				restart(&phase.thermostat, now)
				phase.thermostat.Calling = calling
			}
			_, draw := phase.step(p, now)
			loads[position][i] += draw
		}
		r.stopped = !powered.has(position)
	}
}

// stepTankAndCar adds each twin's to loads. Each works only in its powered ticks.
func (t *twins) stepTankAndCar(p *physics, traits *traits, tank, charger tickSet, loads *twinLoads) {
	if traits.tank == nil && traits.car == nil {
		return
	}
	for position := range loads {
		car := traits.car.stepFree(p, &t.car, charger.has(position))
		for i := range t.water {
			loads[position][i] += car + traits.tank.stepFree(p, &t.water[i], tank.has(position))
		}
	}
}

// endMinute adds the twins' other load and batteries to their heating, and the sum to wattTicks.
func (t *twins) endMinute(p *physics, b *batteryTraits, mains, powered tickSet, loads *twinLoads, wattTicks *[twinCount]int64) {
	for position := range loads {
		for i, load := range loads[position] {
			if mains.has(position) {
				load += p.other
			}
			if powered.has(position) {
				load += b.stepFree(p, &t.stored[i], load)
			}
			wattTicks[i] += int64(load)
		}
	}
}

// followHome takes an enrolled home's twins through the minute that it has just lived.
func (t *twins) followHome(h *home, elapsed protocol.Millis, mains tickSet, wattTicks *[twinCount]int64) {
	var loads twinLoads
	for i := range h.rooms {
		timer, powered := timer{}, mains
		if r := &h.rooms[i]; r.node != nil {
			timer, powered, t.rooms[i].keepsCall = r.node.timer, r.powered, r.node.keepsCall
		}
		t.rooms[i].stepMinute(&h.physics, timer, elapsed, mains, powered, &loads)
	}
	var tank, charger tickSet
	if h.tank != nil {
		tank = h.tank.powered
	}
	if h.charger != nil {
		charger = h.charger.powered
	}
	t.stepTankAndCar(&h.physics, h.habits.traits, tank, charger, &loads)
	if b := h.battery; b != nil {
		t.endMinute(&h.physics, &b.batteryTraits, mains, b.powered, &loads, wattTicks)
	} else {
		t.endMinute(&h.physics, nil, mains, 0, &loads, wattTicks)
	}
}

// plainHome is a home that no plan touches: a neighbour, or an enrolled home in the past.
type plainHome struct {
	physics
	habits
	plainRooms []plainRoom
	stored     charge
	water      water
	charging   charging
}

func (w *World) newPlainHome(t *traits, phase int, step protocol.Millis, c *conditions) plainHome {
	h := plainHome{physics: t.newPhysics(step), habits: w.newHabits(t), stored: charge(t.battery.resting)}
	h.water, h.charging = t.tank.startWater(phase, c), t.car.startCharging(c)
	for room := range t.rooms {
		h.plainRooms = append(h.plainRooms, t.startRoom(room, phase, c))
	}
	return h
}

// neighbor is a home that is not enrolled, and so is its own first twin.
type neighbor struct {
	plainHome
	twins twins
}

func (n *neighbor) stepTick(timer protocol.Millis, mains bool) protocol.Watts {
	load := n.other + n.tank.stepFree(&n.physics, &n.water, mains) + n.car.stepFree(&n.physics, &n.charging, mains)
	for i := range n.plainRooms {
		if r := &n.plainRooms[i]; mains {
			_, draw := r.step(&n.physics, timer)
			load += draw
		} else {
			restart(&r.thermostat, timer+tick)
			n.idle(&r.warmth, false)
		}
	}
	if !mains {
		return 0
	}
	return load + n.battery.stepFree(&n.physics, &n.stored, load)
}

func (t *twins) followNeighbor(n *neighbor, elapsed protocol.Millis, mains tickSet, wattTicks *[twinCount]int64) {
	var loads twinLoads
	for i := range t.rooms {
		t.rooms[i].stepMinute(&n.physics, timer{}, elapsed, mains, mains, &loads)
	}
	t.stepTankAndCar(&n.physics, n.traits, mains, mains, &loads)
	t.endMinute(&n.physics, &n.battery, mains, mains, &loads, wattTicks)
}
