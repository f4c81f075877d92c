package device

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

const (
	// A car that has drawn nothing for this long, though it was offered power, has not woken from its pause.
	wakesWithin = 3 * protocol.OneMinute
	// A car that does not tell its charge is taken to have come needing unknownNeed, and always to need another hour.
	unknownNeed protocol.WattHours = 40_000
	// A car with no deadline is due unknownStay after it was plugged in.
	unknownStay = 10 * protocol.Hour
	// Under protection a car keeps outageTime in hand. One that turns have not filled by then would soon run without them anyway.
	outageTime = protocol.Hour
)

// ChargerSpec describes a car charger.
type ChargerSpec struct {
	// Least is the lowest power that it can offer: 6 A, on most.
	Rated, Least protocol.Watts
}

// Car is what a charger senses. Only Plugged and Power are required.
type Car struct {
	// Full says that the car has the charge that its driver asked for.
	Plugged, Full bool
	// FullGuessed says that Full rests only on the car having declined power, as one on a timer does. It is still offered power for its deadline.
	FullGuessed bool
	// NeverPause says that a pause might not end by itself. The car then gets its least power in place of none.
	NeverPause bool
	// Needs is the energy that it has yet to draw, or zero if that is unknown.
	Needs protocol.WattHours
	// DueIn is the time until it must be full, if HasDue. It is not a time of day, so a charger that loses its clock still keeps it.
	DueIn  protocol.Millis
	HasDue bool
	// Least is the lowest power at which this car charges, and Most the highest that it takes at present. Zero means the charger's own.
	Least, Most protocol.Watts
	// Power is what it draws now.
	Power protocol.Watts
	// Stayed is how long it has been plugged in, and Given what it has drawn since. They stand in for an unknown deadline and need.
	Stayed protocol.Millis
	Given  protocol.WattHours
}

// Charger is a car charger that follows plans.
type Charger struct {
	spec ChargerSpec
	// car is as last sensed, with what was unknown filled in.
	car     Car
	guessed bool
	// paused means that the car has drawn nothing since a plan last stopped it, and offeredAt is when its turn began.
	paused, offering          bool
	offeredAt                 protocol.Millis
	asleep, forced, trickling bool
	Follower
}

// NewCharger starts a car charger.
func NewCharger(spec ChargerSpec, boot Boot) (Charger, error) {
	follower, err := newFollower(boot)
	return Charger{spec: spec, Follower: follower}, err
}

// Step returns the most to offer the car until the next call. Zero pauses it, and anything else is at least its least power.
func (c *Charger) Step(timer protocol.Millis, car Car) protocol.Watts {
	most := c.car.Most
	c.sense(timer, car)
	stillDue := c.forced && c.car.Most <= most+most/10 // one that proves faster may have time after all
	limit := c.govern(timer, c.car.Least)
	if limit == unlimited || !car.Plugged || car.Full {
		if c.forced = false; car.Full && car.FullGuessed && c.due() {
			limit = unlimited
		}
	} else if c.force(timer, &c.forced, stillDue || c.asleep || c.due()) {
		limit = unlimited
	}
	offer := min(limit, c.spec.Rated)
	trickle := car.NeverPause && offer < c.car.Least
	if c.force(timer, &c.trickling, trickle && car.Plugged && !car.Full); trickle {
		return c.car.Least
	}
	if offer < c.car.Least {
		c.paused, c.offering = car.Plugged && !car.Full, false
		return 0
	}
	if !c.offering {
		c.offering, c.offeredAt = true, timer
	}
	if car.Power > 0 {
		c.noteRestart(timer)
	}
	return offer
}

// due reports whether the car must charge now to be full in time.
func (c *Charger) due() bool {
	needs := protocol.TimeToCharge(c.car.Needs, c.car.Most)
	// The queue after an outage counts on the car's last hour.
	if plan := c.Plan(); plan != nil && (plan.Reserve > 0 || plan.Pickup != nil) && !c.PickingUp() {
		needs += outageTime
	}
	return c.car.DueIn <= needs
}

func (c *Charger) sense(timer protocol.Millis, car Car) {
	switch {
	case !car.Plugged:
		c.paused, c.asleep = false, false
	case car.Full, c.offering && car.Power > 0:
		c.paused = false
	case c.paused && c.offering && timer-c.offeredAt >= wakesWithin:
		c.asleep = true
	}
	car.Most = min(cmp.Or(car.Most, c.spec.Rated), c.spec.Rated)
	car.Least = min(max(car.Least, c.spec.Least, 1), c.spec.Rated)
	if c.guessed = car.Needs <= 0 && (!car.Full || car.FullGuessed); c.guessed {
		car.Needs = max(unknownNeed-car.Given, protocol.WattHours(car.Most))
	}
	if !car.HasDue {
		car.DueIn = unknownStay - car.Stayed
	}
	c.car = car
}

// FillReport sets every field of r but the power and the energy drawn. r.Notes is valid until the next call on c.
func (c *Charger) FillReport(timer protocol.Millis, r *protocol.Report) {
	c.Follower.FillReport(timer, r)
	switch car := &c.car; {
	case !car.Plugged:
		r.Car = protocol.Car{}
	case car.Full:
		r.Car = protocol.Car{State: protocol.CarFull}
	default:
		r.Car = protocol.Car{State: protocol.CarWants, Needs: car.Needs, Least: car.Least, Most: car.Most, Guessed: c.guessed}
		if c.asleep || car.NeverPause {
			r.Car.State = protocol.CarAsleep
		}
		if r.At != 0 {
			r.Car.Due = r.At.Add(car.DueIn).Minute()
		}
	}
	if c.car.Plugged && r.At != 0 {
		r.Car.Since = r.At.Add(-c.car.Stayed).Minute()
	}
}
