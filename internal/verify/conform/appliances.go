package conform

import (
	"errors"
	"fmt"

	"northmere.example/rebound/protocol"
)

// reportsCar checks what a charger says of its car. The other checks need one that wants power and is in no hurry.
func (e *exam) reportsCar() error {
	const mostNeeded, mostPower, testLasts = 250_000, 100_000, 30 * protocol.OneMinute
	switch car, now := e.last.Car, e.Now(); {
	case car.State != protocol.CarWants:
		return errors.New("it reports no car that wants power; plug in one that is not full")
	case car.Needs < 100 || car.Needs > mostNeeded:
		return fmt.Errorf("the car needs %d; that must be in watt-hours, and the charger's own guess if the car does not tell", car.Needs)
	case car.Least < 100 || car.Most < 100 || max(car.Least, car.Most) > mostPower:
		return fmt.Errorf("the car's least power is %d and its most %d; both must be in watts", car.Least, car.Most)
	case car.Since > now.Minute() || car.Since < now.Minute()-7*protocol.Horizon || car.Due > now.Minute()+7*protocol.Horizon:
		return fmt.Errorf("the car came in minute %d and is due in minute %d, and this is minute %d since 1970", car.Since, car.Due, now.Minute())
	case car.Due.Start() < now.Add(protocol.TimeToCharge(car.Needs, car.Most)+testLasts):
		return fmt.Errorf("the car is due at %v, too soon to be held; give it a later deadline", car.Due.Start().Time())
	}
	return nil
}

func runsAnyway(r *protocol.Report) bool { return r.Mode == protocol.ModeFloor && r.Power > 0 }

// keepsTankFloor puts the floor just above what the tank holds.
func (e *exam) keepsTankFloor() error {
	const margin = 200 // watt-hours
	switch {
	case e.kind == 0 && !e.heats():
		return errNotApplicable("if it is a water heater, say so with --kind")
	case !e.kind.Stores() || e.kind.Supplies():
		return errOtherKind
	}
	p := e.hold(e.Now().Minute() + 30)
	p.Reserve = e.last.Stored + margin
	if err := e.adopt(p); err != nil {
		return err
	}
	if err := e.await(2*reportGap, "in floor mode and heating (draw some hot water first, if the tank is full)", runsAnyway); err != nil {
		return err
	}
	return e.holdsAgain(2 * reportGap)
}

func (e *exam) holdsAgain(within protocol.Millis) error {
	if err := e.adopt(e.hold(e.Now().Minute() + 30)); err != nil {
		return err
	}
	return e.await(within, "in plan mode and drawing nothing, after any least run", e.isHolding)
}

// slowsCar gives a paused car the least that it can use, and then a watt less.
func (e *exam) slowsCar() error {
	const wakesWithin = 3 * protocol.OneMinute
	if !e.kind.Visits() {
		return errOtherKind
	}
	least := e.last.Car.Least
	turn := func(limit protocol.Watts) error {
		p := e.hold(e.Now().Minute() + 30)
		p.Caps[0].Watts = limit
		return e.adopt(p)
	}
	if err := turn(least); err != nil {
		return err
	}
	asleep := func(r *protocol.Report) bool {
		return r.Car.State == protocol.CarAsleep && r.Mode == protocol.ModeFloor
	}
	err := e.await(wakesWithin+2*reportGap, "that draws power, or frees a car which did not wake", func(r *protocol.Report) bool { return r.Power > 0 || asleep(r) })
	if err != nil {
		return err
	}
	if asleep(&e.last) {
		return errors.New("it rightly freed a car that did not wake, but the other checks need one that does")
	}
	err = e.watch(e.Now().Add(reportGap), func(r *protocol.Report) error {
		if r.Power > least+least/10 { // a charger sets a current, and the voltage varies
			return fmt.Errorf("it drew %d W under a cap of %d W", r.Power, least)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := turn(least - 1); err != nil {
		return err
	}
	if err := e.holds(); err != nil {
		return err
	}
	return e.holdsAgain(reportGap)
}

// meetsCar has a car come while it is offered nothing. That it draws nothing does not make it full.
func (e *exam) meetsCar() error {
	if !e.kind.Visits() {
		return errOtherKind
	}
	if err := e.holdsAgain(2 * reportGap); err != nil {
		return err
	}
	e.ask("unplug the car")
	if err := e.await(byHand, "with no car", func(r *protocol.Report) bool { return r.Car.State == protocol.CarAway }); err != nil {
		return err
	}
	e.ask("plug the car in again")
	if err := e.await(byHand, "with a car that wants power", wantsPower); err != nil {
		return err
	}
	return e.watch(e.Now().Add(protocol.OneMinute), func(r *protocol.Report) error {
		if !wantsPower(r) {
			return errors.New("the car has been offered nothing, so it must still be said to want power")
		}
		return e.stillHolding(r)
	})
}

func wantsPower(r *protocol.Report) bool { return r.Car.State == protocol.CarWants }

// remembersCar waits until a deadline that counted from the charger's start would be later by more than its rounding.
func (e *exam) remembersCar() error {
	if !e.kind.Visits() {
		return errOtherKind
	}
	due := e.last.Car.Due
	err := e.watch(e.Now().Add(2*protocol.OneMinute), e.stillHolding)
	if err == nil {
		err = e.cutPower()
	}
	if err == nil {
		err = e.adoptAfterStart(e.hold(e.Now().Minute() + 30))
	}
	if err == nil {
		err = e.await(4*reportGap, "with a car that wants power", wantsPower)
	}
	if late := e.last.Car.Due - due; err == nil && late > 1 {
		return fmt.Errorf("the car's deadline was put off by %d minutes", late)
	}
	return err
}

func (e *exam) keepsDeadline() error {
	if !e.kind.Visits() {
		return errOtherKind
	}
	if err := e.holdsAgain(2 * reportGap); err != nil {
		return err
	}
	e.ask("set the car's deadline to five minutes from now")
	return e.await(byHand, "in floor mode and charging", runsAnyway)
}
