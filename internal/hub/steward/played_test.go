package steward

import (
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

func play(d *day) played {
	switch metered := d.IntN(2) == 0; d.spec.Kind {
	case driver.Thermostat:
		return &playedRoom{resident: resident{own: 2100, shown: 2100}, metered: metered, indoor: 21, control: device.Thermostat{Spec: device.HeaterSpec{Deadband: 100}}}
	case driver.Tank:
		return &playedTank{resident: resident{own: 1, shown: 1}, metered: metered, water: 60}
	case driver.Charger:
		c := &playedCar{metered: metered, comes: d.now.Add(protocol.Millis(d.IntN(300)) * minute), needs: float64(5000 + d.IntN(35_000))}
		c.due = (c.comes.Minute() + protocol.Minute(120+d.IntN(400))).Start()
		d.spec.ReadyBy = c.due.Time().Local().Format(TimeOfDay)
		return c
	}
	return &playedBattery{limits: ownLimits}
}

// duty is what a heater says of its activity, while its sensor works.
func (d *day) duty() driver.Maybe[float64] {
	return driver.Maybe[float64]{Value: float64(d.power / d.spec.Rated), Known: d.now >= d.unsensed}
}

// resident is at the dial or the switch.
type resident struct {
	own, shown int32
	// seen says that the hub has had the chance to store that the device shows this. Until then, to undo an order is to lose it.
	seen bool
	// doubts counts what a hub whose card has failed cannot tell from their doing.
	doubts int
	// changes counts theirs. The last override lasts until freeUntil, and has been watched for so many beats of that.
	changes, watched int
	freeUntil        protocol.Minute
	owed             bool
}

func (r *resident) choose(d *day, value int32) {
	if value == r.shown || !r.seen || d.orderLost && value == r.own || d.steward != nil && d.now.Sub(d.orderedAt) <= settling+beat {
		return
	}
	if now := d.now.Minute(); r.shown != r.own && d.plan.Caps.At(now) != protocol.Free {
		r.freeUntil, r.watched = d.plan.OverrideEnd(now), 0
	}
	r.own, r.shown, r.changes, r.seen = value, value, r.changes+1, false
	d.say("the resident chooses %d", value)
}

func (r *resident) isRead(d *day) {
	if r.seen = r.seen || d.now >= d.unstored && d.savesLeft <= 0; d.now.Minute() < r.freeUntil && d.now >= d.unstored {
		r.watched++
		r.owed = r.owed || r.watched > 30
	}
}

func (r *resident) take(d *day, value int32) {
	if d.say("the hub orders %d", value); d.now.Minute() < r.freeUntil && value != r.own {
		d.fail("an override is undone")
	}
	if d.now < d.unstored && value == r.own {
		r.doubts++
	}
	r.shown, r.seen = value, r.seen && value == r.shown
}

func (r *resident) finish(d *day) {
	if r.shown != r.own {
		d.fail("the resident chose %d, and is left with %d", r.own, r.shown)
	}
	if d.overrides > r.changes+r.doubts || r.owed && d.overrides == 0 {
		d.fail("%d overrides are recorded for %d changes", d.overrides, r.changes)
	}
}

type playedRoom struct {
	resident
	metered bool
	indoor  float64
	control device.Thermostat
}

func (r *playedRoom) live(d *day) (power protocol.Watts) {
	if d.once(8*protocol.Hour) || d.steward == nil && d.once(protocol.Hour) {
		r.choose(d, 2100+50*d.Int32N(3))
	}
	if r.control.Step(0, device.Room{Indoor: protocol.CentiC(100 * r.indoor), Setpoint: protocol.CentiC(r.shown)}).Main {
		power = d.spec.Rated
	}
	r.indoor += energy(float64(power-3000), beat) / 2000
	undisturbed := r.changes == 0 && d.stopping == 0 && max(d.unstored, d.unsensed, d.unreached) == 0 && d.down == d.dark.Add(beat)
	if since := d.now.Sub(d.dark); undisturbed && 10*minute < since && since < 19*minute && r.shown == r.own {
		d.fail("it does not wait for its turn after a power cut")
	}
	return power
}

func (r *playedRoom) read(d *day) driver.Reading {
	r.isRead(d)
	return driver.Reading{
		Temperature: driver.Maybe[protocol.CentiC]{Value: protocol.CentiC(100 * r.indoor), Known: d.now >= d.unsensed}, Setpoint: celsius(protocol.CentiC(r.shown)),
		Power: driver.Maybe[protocol.Watts]{Value: d.power, Known: r.metered}, Duty: d.duty(), Scale: halves, Polled: !r.metered,
	}
}

func (r *playedRoom) obey(d *day, order driver.Order) {
	if r.take(d, int32(order.Setpoint)); r.shown > r.own || r.shown < r.own-200 {
		d.fail("that is not between the floor and %d", r.own)
	}
}

// playedTank has a switch, which turns itself on at 45 °C.
type playedTank struct {
	resident
	metered, calling bool
	water            float64
}

func (t *playedTank) live(d *day) (power protocol.Watts) {
	if t.water > 52 && (d.once(4*protocol.Hour) || d.steward == nil && d.once(protocol.Hour)) {
		t.choose(d, 1)
	}
	if t.water <= 45 && t.shown == 0 {
		t.shown = 1
		d.say("the switch turns itself on")
	}
	if t.calling = t.water < 60 && (t.calling || t.water <= 55); t.calling && t.shown == 1 {
		power = d.spec.Rated
	}
	t.water += energy(float64(power-1800), beat) / 200
	return power
}

func (t *playedTank) read(d *day) driver.Reading {
	t.isRead(d)
	r := driver.Reading{On: driver.Just(t.shown == 1), Power: driver.Maybe[protocol.Watts]{Value: d.power, Known: t.metered}, Duty: d.duty()}
	if d.now >= d.unsensed {
		r.Temperature = celsius(protocol.CentiC(100 * t.water))
	}
	return r
}

func (t *playedTank) obey(d *day, order driver.Order) { t.take(d, map[bool]int32{true: 1}[order.On]) }

// playedCar is at a charger that keeps a schedule on its own clock.
type playedCar struct {
	metered    bool
	comes, due protocol.Instant
	// could is what it would have had by now with no hub.
	needs, has, could float64
	offers            protocol.Schedule
	behind            protocol.Millis
}

func (c *playedCar) live(d *day) (power protocol.Watts) {
	if d.now < c.comes || d.now >= c.due {
		if d.now >= c.due && c.has < min(c.needs, c.could-2500) && d.dark < c.comes {
			d.fail("a car that came at %v leaves with %.0f Wh of %.0f, and could have had %.0f", c.comes.Time().UTC(), c.has, c.needs, c.could)
		}
		return 0
	}
	if power = c.offers.At(d.now.Add(-c.behind).Minute()); power == protocol.Free {
		power = d.spec.Rated
	}
	if c.has >= c.needs {
		power = 0
	}
	c.has, c.could = c.has+energy(float64(power), beat), c.could+energy(float64(d.spec.Rated), beat)
	return power
}

func (c *playedCar) read(d *day) driver.Reading {
	r := driver.Reading{Car: driver.Waiting, Taken: d.taken, Power: driver.Just(d.power)}
	switch {
	case d.now < c.comes || d.now >= c.due:
		r.Car = driver.NoCar
	case d.power > 0:
		if r.Car = driver.Charging; !c.metered || d.now < d.unsensed {
			r.Power = driver.Maybe[protocol.Watts]{}
		}
	case c.has >= c.needs:
		r.Car = driver.Declining
	}
	return r
}

func (c *playedCar) obey(d *day, order driver.Order) {
	c.offers, c.behind = order.Offers, d.now.Sub(order.Now)
	d.say("the hub offers %d W, and has limits for %d minutes", order.Offers.At(order.Now.Minute()), max(order.Offers.End()-order.Now.Minute(), 0))
}

func (c *playedCar) finish(d *day) {
	if c.offers.End() > d.now.Add(-c.behind).Minute() || d.overrides > 0 {
		d.fail("the charger is left with %v, and %d overrides", c.offers, d.overrides)
	}
}

var ownLimits, hubsLimits, lapsedLimits = driver.Limits{1}, driver.Limits{2}, driver.Limits{3}

// playedBattery would charge at 2 kW, in a home that draws 1.5.
type playedBattery struct {
	limits driver.Limits
	within driver.Range
}

func (b *playedBattery) live(d *day) protocol.Watts {
	if b.limits == hubsLimits && d.now.Sub(d.orderedAt) > driver.Lease {
		b.limits, b.within = lapsedLimits, driver.Range{}
	}
	if b.within.Most.Value < -1500 {
		d.fail("it exports")
	}
	if b.within.Most.Known {
		return min(b.within.Most.Value, 2000)
	}
	return 2000
}

func (b *playedBattery) read(d *day) driver.Reading {
	r := driver.Reading{Power: driver.Just(d.power), HomeLoad: 1500, Charged: 0.6, Limits: driver.Just(b.limits)}
	if b.limits != lapsedLimits {
		r.Taken = d.taken
	}
	return r
}

func (b *playedBattery) obey(_ *day, order driver.Order) {
	if b.limits, b.within = hubsLimits, order.Range; order.Range == (driver.Range{}) {
		b.limits = order.Own.Value
	}
}

func (b *playedBattery) finish(d *day) {
	if b.limits != ownLimits || d.overrides > 0 {
		d.fail("the battery is left with %v, and %d overrides", b.limits, d.overrides)
	}
}
