package steward

import (
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// Visit is a car's stay, which is stored so that a restart does not put its deadline off.
type Visit struct {
	// Since is when it was plugged in, or zero if that is unknown, and Drawn the charger's total then.
	Since protocol.Instant `json:"since"`
	Drawn float64          `json:"drawn_wh"`
}

// charger is given its plan as a schedule, which it keeps on its own clock.
type charger struct {
	spec    Spec
	charger device.Charger
	keeper  *keeper
	courier courier

	pluggedAt protocol.Millis
	// paused says that the car has drawn nothing since it was offered nothing.
	plugged, paused, full bool
	offer                 protocol.Watts
	sent                  protocol.Schedule
}

func newCharger(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	follower, err := device.NewCharger(device.ChargerSpec{Rated: spec.Rated, Least: spec.Least}, boot)
	c := &charger{spec: spec, charger: follower, keeper: k, courier: courier{keeper: k}, offer: spec.Rated}
	return c, &c.charger.Follower, err
}

func (c *charger) observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	c.courier.see(r)
	running := c.offer
	if running == 0 || c.courier.waiting() {
		running = c.spec.Rated
	}
	power = drawOf(r, running, r.Car == driver.Charging)
	switch {
	case r.Car == driver.NoCar:
		c.plugged, c.paused, c.full, c.keeper.Visit = false, false, false, Visit{}
		return power, false
	case power > c.spec.Rated/standbyShare:
		c.paused, c.full = false, false
	case r.Car == driver.Declining && !c.paused, r.Car == driver.Parked:
		// One that declines after a pause may have fallen asleep, which package device finds out.
		c.full = true
	default:
		c.paused, c.full = c.paused || c.offer == 0, c.full && r.Car != driver.Charging && c.offer == 0
	}
	if !c.plugged {
		c.plugged, c.pluggedAt = true, timer
	}
	return power, false
}

func (c *charger) step(timer protocol.Millis, _ *driver.Reading, power protocol.Watts) protocol.Watts {
	car, k := device.Car{Plugged: c.plugged, Full: c.full, Power: power}, c.keeper
	if car.Stayed = timer - c.pluggedAt; c.plugged {
		if k.Visit == (Visit{}) {
			k.Visit.Drawn = k.Drawn.Total
		}
		if now := k.now(timer); now != 0 && k.Visit.Since == 0 {
			k.Visit.Since = now.Add(-car.Stayed)
			k.save()
		} else if now != 0 {
			car.Stayed = now.Sub(k.Visit.Since)
		}
		car.DueIn, car.HasDue = c.dueIn(k.now(timer))
		car.Given = protocol.WattHours(k.Drawn.Total - k.Visit.Drawn)
	}
	c.offer = c.charger.Step(timer, car)
	return c.offer
}

// TimeOfDay is the layout of Spec.ReadyBy.
const TimeOfDay = "15:04"

// dueIn returns the time until the first ReadyBy of the car's stay.
func (c *charger) dueIn(now protocol.Instant) (protocol.Millis, bool) {
	clock, err := time.Parse(TimeOfDay, c.spec.ReadyBy)
	if err != nil || now == 0 {
		return 0, false
	}
	since := c.keeper.Visit.Since.Time().Local()
	due := time.Date(since.Year(), since.Month(), since.Day(), clock.Hour(), clock.Minute(), 0, 0, time.Local)
	if due.Before(since) {
		due = due.AddDate(0, 0, 1)
	}
	return protocol.InstantOf(due).Sub(now), true
}

func (c *charger) order(timer protocol.Millis, leaving bool) (driver.Order, bool) {
	offers, now, dated := c.charger.Ahead(timer, c.offer)
	if leaving {
		offers = nil
	}
	_, changed := offers.FirstDifference(c.sent, now.Minute())
	serial, send := c.courier.send(timer, changed, len(offers) > 0)
	if send {
		c.sent = offers
	}
	return driver.Order{Serial: serial, Offers: offers, Now: now, Dated: dated}, send
}

func (c *charger) waiting() bool { return c.courier.waiting() }

func (c *charger) fill(timer protocol.Millis, _ *driver.Reading, report *protocol.Report) {
	c.charger.FillReport(timer, report)
}
