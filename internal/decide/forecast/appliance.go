package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// An appliance is a load that can wait, such as a tank or a car. It neither warms its home nor supplies it, and
// whatever a plan withholds it takes later. Each kind has one file, and the rest of the package knows only this interface.
type appliance interface {
	// read takes a report as it arrives.
	read(d *device, r *protocol.Report)
	// follow takes what it has reported over a stretch of time.
	// It returns what it would have drawn meanwhile with no event, and its demand, in the terms of its routine.
	follow(d *device, now protocol.Instant, s stretch) (noEvent, demand float32)
	// noEvent returns what it would draw in a minute that nothing was heard of, or that is to come.
	noEvent(d *device, m protocol.Minute) float32
	// usualDraw returns its mean draw in an hour of any day.
	usualDraw(d *device, hour int) float32
	// behind returns the watt-hours that plans had withheld from it, when it was last heard.
	behind(d *device) float32
	// teach takes its hourly draw in a history, in place of what earlier ones taught.
	teach(d *device, p *past, power series)
	// describe completes its part of an outlook.
	describe(d *device, a *Appliance, now protocol.Minute)
}

// stretch is the time between two reports that are followed. If it is known, the device drew so many watt-hours in it.
type stretch struct {
	from, until protocol.Instant
	known       bool
	drawn       float32
	// limit is the cap that bound it at the end.
	limit protocol.Watts
}

func (s stretch) inTouch() bool { return s.known && s.until.Sub(s.from) <= SilentAfter }

// applianceMemory has the model of a device's kind, if it is an appliance.
type applianceMemory struct {
	routine routine `wire:"1"`
	tank    *tank   `wire:"2"`
	car     *car    `wire:"3"`
	// followed is when the last report that it has followed was made, and drawn its total then. A new owner goes on from these.
	followed protocol.Instant   `wire:"4"`
	drawn    protocol.WattHours `wire:"5"`
}

func newAppliance(kind grid.Kind) *applianceMemory {
	switch kind {
	case grid.WaterHeater:
		return &applianceMemory{tank: new(tank)}
	case grid.CarCharger:
		return &applianceMemory{car: new(car)}
	}
	return nil
}

func (a *applianceMemory) model() appliance {
	if a.car != nil {
		return a.car
	}
	return a.tank
}

// Appliance is the present state of a load that can wait, and what it would draw with no event.
type Appliance struct {
	Slot  grid.Slot
	Heard protocol.Instant // zero if never
	Power protocol.Watts
	// Least is the lowest cap that it can use, and Most what it draws with none.
	Least, Most protocol.Watts
	// Normal is its mean draw over the next 12 hours, if it is left alone from now on.
	Normal protocol.Watts
	// Behind is what plans have withheld from it so far, and Unsure how much more than is forecast it may well turn out to need.
	Behind, Unsure protocol.WattHours
	// Stored is what a tank holds, Reserve its resident's floor, and Room what it usually lacks of being full.
	Stored, Reserve, Room protocol.WattHours
	// Due is when a car must next be full. It is taken to be due at the same time each day.
	Due protocol.Minute
	// Disobeys means that a plan cannot be counted on to put off its draw, and to get it back afterwards.
	Disobeys bool

	start protocol.Minute
	draw  *Blocks
}

// NoEvent returns its expected draw in minute m with no event.
func (a *Appliance) NoEvent(m protocol.Minute) protocol.Watts { return a.draw[blockIndex(a.start, m)] }

// Mean returns its expected draw over some minutes with no event.
func (a *Appliance) Mean(from, until protocol.Minute) (mean protocol.Watts) {
	for m := from; m < until; {
		next := min(until, m-m%BlockMinutes+BlockMinutes)
		mean, m = mean+a.NoEvent(m)*protocol.Watts(next-m), next
	}
	return mean / protocol.Watts(max(until-from, 1))
}

// Variance returns that of its draw in minute m, in square watts.
func (a *Appliance) Variance(m protocol.Minute) float64 {
	mean := a.NoEvent(m)
	return float64(mean) * float64(max(0, a.Most-mean))
}

// describeAppliance adds what it would draw with no event to an outlook's load.
func (d *device) describeAppliance(slot grid.Slot, o *Outlook, now, later protocol.Minute) Appliance {
	const night = 12 * 60 / BlockMinutes
	model := d.appliance.model()
	a := Appliance{Slot: slot, Heard: d.heard, Power: d.lastPower(), Disobeys: d.disobeys(), start: o.Start, draw: new(Blocks)}
	if later == now {
		a.Behind = protocol.WattHours(d.behind())
	}
	model.describe(d, &a, later)
	var sum protocol.Watts
	for block, watts := range a.draw {
		if o.Load[block] += watts; block < int(night) {
			sum += watts
		}
	}
	a.Normal = (sum + protocol.Watts(a.Behind)*protocol.Watts(60/BlockMinutes)) / protocol.Watts(night)
	return a
}

// behind returns the watt-hours that plans have withheld from an appliance, carried through any silence.
func (d *device) behind() float32 { return max(d.appliance.model().behind(d)-d.drift, 0) }

// sweepAppliance returns what an appliance would have drawn since the last sweep with no event.
func (d *device) sweepAppliance(now protocol.Instant, plan *protocol.Plan) (noEvent float32) {
	a := d.appliance
	if !d.undisturbed(now) && d.Power > 0 && d.behind() > d.plant.Rated/4 {
		d.disturbed = now // it is still making up for a plan
	}
	if d.At == d.sweptAt || d.energy.Unmeasured() {
		d.use.own = d.use.own && !d.silent(now) && d.undisturbed(now)
		return a.model().noEvent(d, now.Minute()-1)
	}
	limit, power := d.binding(plan), float32(d.Power)
	d.conduct.judge(now.Minute(), limit != protocol.Free && power > float32(limit)+d.plant.Rated/10, limit == 0 && power < idleShare*d.plant.Rated && d.behind() > 0, power, float32(limit))
	s := stretch{from: a.followed, until: d.At, limit: limit}
	if s.known = a.followed != 0 && a.followed < d.At && intake.PossibleEnergy(d.Drawn-a.drawn, protocol.Watts(d.most()), d.At.Sub(a.followed)); s.known {
		s.drawn = float32(d.Drawn - a.drawn)
	}
	noEvent, demand := a.model().follow(d, now, s)
	a.followed, a.drawn = d.At, d.Drawn
	if d.drift, d.use.own = 0, d.undisturbed(now); s.inTouch() {
		a.routine.see(d.wall(now.Minute()-1), demand)
	}
	if d.use.own {
		return d.recentPower()
	}
	return noEvent
}

// coastAppliance carries a silent appliance forward, given what it probably drew.
func (d *device) coastAppliance(watts, hours float32) {
	d.drift = min(d.drift+(watts-d.shadowed)*hours, d.appliance.model().behind(d))
}

// fitAppliances gives each appliance of a section its usual day, from its own and from those of its kind.
func (s *section) fitAppliances() {
	if len(s.appliances) == 0 {
		return
	}
	var pools [grid.Kinds]routinePool
	for _, slot := range s.appliances {
		d := &s.models.devices[slot]
		pools[d.plant.Kind].add(&d.appliance.routine)
	}
	for _, slot := range s.appliances {
		d := &s.models.devices[slot]
		d.appliance.routine.fit(&pools[d.plant.Kind])
		if d.normal = d.appliance.routine.mean(); d.plant.Kind.Visits() {
			d.normal *= d.appliance.routine.size
		}
	}
}
