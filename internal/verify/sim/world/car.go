package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// leastCharging is the lowest power at which a car charges: 6 A.
const leastCharging protocol.Watts = 1400

// carTraits describes a car on a charger that can follow plans.
type carTraits struct {
	spec  device.ChargerSpec
	model *scenario.ManagedCars
	// It comes within window minutes of the local minute from, and leaves at the next local minute due.
	from, window, due int
	chance            chance.Stream
}

// drawCar returns nil for a home that has none. Homes with another kind of car, which are takenPct of all, are not asked.
func drawCar(model *scenario.ManagedCars, takenPct float64, s chance.Stream) *carTraits {
	if model == nil || !s.Percent(100*model.HomesPct/(100-takenPct)) {
		return nil
	}
	rated := max(watts(model.KW.Draw(&s)), 1)
	c := &carTraits{spec: device.ChargerSpec{Rated: rated, Least: min(leastCharging, rated)}, model: model, chance: s.Named("visits")}
	c.from, c.due = localMinute(model.PlugsInBetween[0]), localMinute(model.FullBy)
	c.window = modulo(localMinute(model.PlugsInBetween[1])-c.from, minutesPerDay)
	return c
}

// accepts returns the most that the car takes of an offer, whatever its charger's logic believes.
func (c *carTraits) accepts(offer protocol.Watts) protocol.Watts {
	if offer < c.spec.Least {
		return 0
	}
	return min(offer, c.spec.Rated)
}

// visit is a car's stay at its charger. The zero value is no car.
type visit struct {
	came, leaves int // local minutes
	needsWh      float64
}

// visitIn returns the stay that covers a minute. A car that has not left by the next day's window leaves then.
func (c *carTraits) visitIn(now *conditions) visit {
	opened := now.local - modulo(now.local-c.from, minutesPerDay)
	s := c.chance.For((opened - c.from) / minutesPerDay)
	comes := s.Percent(c.model.NightsPct.Or(100).Draw(&s))
	v := visit{came: opened + s.Below(c.window+1), needsWh: 1000 * c.model.KWh.Draw(&s)}
	v.leaves = min(v.came+1+modulo(c.due-v.came-1, minutesPerDay), opened+minutesPerDay)
	if !comes || now.local < v.came || now.local >= v.leaves {
		return visit{}
	}
	return v
}

// meanKW returns what the charger draws on average at this time of day, if every car needs the mean.
func (c *carTraits) meanKW(now *conditions) float64 {
	if c == nil {
		return 0
	}
	since, lasts := float64(modulo(now.local-c.from, minutesPerDay)), 60*c.model.KWh.Mean()/c.spec.Rated.KW()
	charging := max(min(since+1, float64(c.window+1))-max(since+1-lasts, 0), 0) / float64(c.window+1)
	return c.spec.Rated.KW() * charging * c.model.NightsPct.Or(100).Mean() / 100
}

// charging is a car's state.
type charging struct {
	visit
	givenWh float64
}

// startCharging has a car that is already there charge from when it came.
func (c *carTraits) startCharging(now *conditions) charging {
	if c == nil {
		return charging{}
	}
	v := c.visitIn(now)
	return charging{v, min(v.needsWh, float64(c.spec.Rated)*float64(max(now.local-v.came, 0))/60)}
}

func (c *charging) lacksWh() float64 { return c.needsWh - c.givenWh }

func (c *charging) full() bool { return c.lacksWh() < 1 }

func (c *charging) follow(p *physics) {
	if c.visit != p.visit {
		*c = charging{visit: p.visit}
	}
}

// take lets one step go by, and returns what the car draws of an offer.
func (c *charging) take(p *physics, offer protocol.Watts) protocol.Watts {
	if c.full() {
		return 0
	}
	hours := float64(p.length) / float64(protocol.Hour)
	draw := min(offer, protocol.Watts(math.Ceil(c.lacksWh()/hours)))
	c.givenWh += float64(draw) * hours
	return draw
}

// stepFree runs a charger that no plan governs.
func (c *carTraits) stepFree(p *physics, car *charging, powered bool) protocol.Watts {
	if c == nil {
		return 0
	}
	if car.follow(p); !powered {
		return 0
	}
	return car.take(p, c.spec.Rated)
}

// charger is an enrolled one.
type charger struct {
	device.Charger
	charging
	node     *node
	powered  tickSet
	breached bool
}

func (p *Partition) stepCharger(h *home, position int) protocol.Watts {
	c := h.charger
	if c.visit != h.visit && !c.full() && h.twins.car.full() {
		p.breach(c.node, new(bool), "the car left before it was full")
	}
	c.follow(&h.physics)
	var draw protocol.Watts
	if p.hasPower(c.node) {
		c.powered |= 1 << position
		offer := c.Step(p.timerOf(c.node), c.sense(&h.physics, protocol.Millis(position)*tick))
		draw = c.take(&h.physics, h.habits.car.accepts(offer))
		if p.now < h.overrideUntil && !c.full() && draw < h.habits.car.spec.Rated {
			p.breach(c.node, &c.breached, "the car was held back during an override")
		} else {
			c.breached = false
		}
	}
	p.draw(c.node, draw, draw)
	return draw
}

// sense returns what the charger knows, so far into the minute.
func (c *charger) sense(p *physics, past protocol.Millis) device.Car {
	if c.visit == (visit{}) {
		return device.Car{}
	}
	return device.Car{
		Plugged: true, Full: c.full(), Needs: protocol.WattHours(max(math.Ceil(c.lacksWh()), 0)), Power: c.node.power,
		DueIn: protocol.Millis(c.leaves-p.local)*protocol.OneMinute - past, HasDue: true,
		Stayed: protocol.Millis(p.local-c.came)*protocol.OneMinute + past, Given: protocol.WattHours(c.givenWh),
	}
}
