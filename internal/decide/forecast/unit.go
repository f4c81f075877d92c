package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// Two readings a minute apart are one level of power if they are within sameLevel of each other. Others caught it changing.
	sameLevel = 0.05
	// A unit modulates if it has run at under modulatingRange of its own highest power. No
	// single-speed compressor draws under leastShare of its nameplate, even at -25 °C.
	modulatingRange, leastShare = 0.75, 0.6
	// topShare is the part of its nameplate that an inverter draws flat out, until it has been seen to.
	topShare = 0.9
	// flatOutSag is the degrees under its setpoint from which an inverter holds nothing back.
	flatOutSag = 1
	// holdingMinutes is longer than a unit that is on or off can run without leaving its setpoint.
	holdingMinutes = 60
	// fewestMinutes of steady running show what a unit draws.
	fewestMinutes = 3
	// rerateAt is the share by which the running draw must move before the model follows it.
	rerateAt = 0.03
	// wrongestNameplate is how many times its nameplate a heater can be believed to draw.
	wrongestNameplate = 4
	// lockoutMargin is the degrees by which the weather must pass a lockout's temperature to end it.
	lockoutMargin = 1
)

// unit is what a heater's reports have shown of its equipment. Its watts are as the device reports them.
type unit struct {
	// running is the main stage's draw, and least and most its range over the last day or so.
	running mean    `wire:"1"`
	least   float32 `wire:"2"`
	most    float32 `wire:"3"`
	// flatOut says that most is all that it has.
	flatOut bool `wire:"4"`
	// switches says that it has gone straight between off and running, and holds that it has sat at part power instead.
	switches bool `wire:"5"`
	holds    bool `wire:"6"`
	// stripsOnly is a lockout or emergency heat. If locksOut, it was lockoutAt outdoors when one began.
	stripsOnly bool    `wire:"7"`
	locksOut   bool    `wire:"8"`
	lockoutAt  float32 `wire:"9"`
	// refused is the highest cap under which it left a turn unused.
	refused float32 `wire:"10"`

	last       float32 `wire:"-"` // at the last sweep
	ran        float32 `wire:"-"` // at the last one in which it ran
	holdingFor uint8   `wire:"-"`
	// fromRest says that its compressor has not run alone since it was last off.
	fromRest bool `wire:"-"`
	// corrected says that a very different rating has been given since its house was last fitted.
	corrected bool `wire:"-"`
}

// off reports whether a draw is no more than controls, a crankcase heater or a fan take.
func (d *device) off(watts float32) bool {
	const mostIdle = 400
	return watts <= min(idleShare*d.nameplate.Rated, mostIdle)
}

// watchUnit learns from the minute's draw which stages the heater has, and what they take.
func (d *device) watchUnit(now protocol.Instant) {
	u, n := &d.unit, d.nameplate
	power, last := float32(d.Power), u.last
	if u.last = power; !d.off(power) {
		u.ran = power
	}
	main := u.running.or(n.Rated)
	u.fromRest = d.off(power) || u.fromRest && power > (main+n.Strips)/2
	if d.off(power) != d.off(last) && d.sweptAt != 0 && d.undisturbed(now) {
		u.switches = true
	}
	if d.off(power) || power > wrongestNameplate*n.Most() || max(power-last, last-power) > sameLevel*power {
		u.holdingFor = 0
		return
	}
	switch stripsShow := n.Strips > (1+4*sameLevel)*max(main, n.Rated); {
	case stripsShow && power > (main+n.Strips)/2 && power < d.mostForStrips():
		if !u.stripsOnly && u.running.count > 0 {
			u.locksOut, u.lockoutAt = true, d.transformer.zone.outdoorNow
		}
		u.stripsOnly = true
	case n.Strips > 0 && power > max(main, n.Rated)+n.Strips/2:
		u.stripsOnly = false
	default:
		d.watchMainStage(power, now)
	}
	d.rerate()
}

func (d *device) watchMainStage(power float32, now protocol.Instant) {
	const memory, forgets = 30, 1.0 / (24 * 60) // minutes of running; of the range, in each
	u, offset := &d.unit, celsius(d.indoor-d.setpoint)
	if u.running.count == 0 {
		u.least, u.most = power, power
	}
	if u.stripsOnly = false; u.locksOut && d.transformer.zone.outdoorNow < u.lockoutAt-lockoutMargin {
		u.locksOut = false // so it was the resident's choice
	}
	u.running.add(power, memory)
	u.least, u.most = min(power, u.least+forgets*(power-u.least)), max(power, u.most+forgets*(power-u.most))
	u.flatOut = u.flatOut || offset < -flatOutSag && d.Mode != protocol.ModePlan && d.Mode != protocol.ModeFallback
	const near = 0.15 // degrees
	if u.holdingFor++; max(offset, -offset) > near || power > topShare*d.nameplate.Rated || !d.undisturbed(now) {
		u.holdingFor = 0
	}
	u.holds = u.holds || u.holdingFor >= holdingMinutes
}

// modulates reports whether the main stage runs at part power, under a cap too.
func (d *device) modulates() bool {
	u := &d.unit
	inverter := d.nameplate.Kind == grid.HeatPump && (u.holds || u.least < leastShare*d.nameplate.Rated && !u.flatOut)
	return u.running.count > 0 && !u.stripsOnly && (inverter || u.least < modulatingRange*u.most)
}

// relay reports whether the watts that it reports are only its nameplate.
func (d *device) relay() bool {
	return d.unit.running.count == 0 || d.unit.least == d.nameplate.Rated && d.unit.most == d.nameplate.Rated
}

// learnedPlant returns the equipment as it now runs.
func (d *device) learnedPlant() thermal.Plant {
	u, p := &d.unit, d.nameplate
	if d.modulates() && p.Kind == grid.HeatPump {
		p.Bend = d.bend()
	}
	// A nameplate is in true watts, and a plant in those that the device reports.
	plate := p.Rated / max(1, d.scale())
	switch {
	case u.stripsOnly:
		return thermal.Plant{Kind: grid.Resistance, Rated: p.Strips}
	case d.timed != nil && d.abilities.Has(protocol.Varies) && p.Kind == grid.HeatPump:
		p.Rated, p.Bend, p.Thaw, p.Watts = topShare*p.Rated, thermal.UsualBend, usualDefrost*p.Strips, thermal.Supposed
	case d.timed != nil && p.Kind == grid.HeatPump:
		p.Watts = thermal.RunTime
	case u.running.count < fewestMinutes:
	case d.modulates() && u.flatOut:
		p.Rated = u.most
	case d.modulates():
		p.Rated = max(u.most, topShare*plate)
	case u.switches || u.flatOut || u.running.value > p.Rated:
		p.Rated = u.running.value
	default:
		p.Rated = max(u.running.value, plate)
	}
	return p
}

// bend returns the part-load curve of a heat pump that modulates: the usual one, as its zone's cuts have corrected it.
// Strips take as much for its defrosts at any speed, and give less for it than the compressor, so they flatten the curve.
func (d *device) bend() float32 {
	if d.mirror == nil {
		return thermal.UsualBend
	}
	const perThaw, matters = 2, 0.04
	z := d.transformer.zone
	thaw := d.frost(false).thaw.value * d.nameplate.Strips / d.nameplate.Rated
	bend := max(thermal.UsualBend+z.mirrors.crowd.Bend()-perThaw*thaw*(1-z.now.PerCOP), 0)
	if d.plant.Bend > 0 && max(bend-d.plant.Bend, d.plant.Bend-bend) < matters {
		return d.plant.Bend
	}
	return bend
}

// rerate puts the house's model in terms of the equipment as it now runs.
func (d *device) rerate() {
	p, was := d.learnedPlant(), d.plant
	if p.Kind == was.Kind && p.Bend == was.Bend && p.Watts == was.Watts && max(p.Rated-was.Rated, was.Rated-p.Rated) < rerateAt*was.Rated {
		return
	}
	if p.Kind != was.Kind && d.changeStage(p.Kind) {
		d.rerate() // the stage may run a little otherwise than it did
		return
	}
	ratio := was.Rated / p.Rated
	if u := &d.upkeep; u.hours > 0 && was.Kind == grid.HeatPump {
		usual := u.heat / u.hours * d.transformer.zone.now.PerCOP // share of full power
		ratio *= p.PartGain(usual*ratio) / was.PartGain(usual)
	}
	if a := d.transformer.zone.now; p.Kind == was.Kind && p.Watts != was.Watts && a.COP > 0 {
		ratio *= p.Output(a) / was.Output(a)
	} else if p.Kind == was.Kind && p.Watts == thermal.Measured {
		p.Thaw = min(was.Thaw, p.Strips)
	}
	d.plant, d.foreseen = p, nil
	d.evidence.Rescale(float64(ratio))
	d.upkeep.heat *= ratio
	d.house.Warming, d.house.Loss = d.house.Warming/ratio, d.house.Loss*ratio
	// Hours of strips alone cannot tell the house from that day's sun, so a week of run time is kept.
	if p.Kind != was.Kind && was.Watts != thermal.RunTime {
		// The compressor's efficiency was only a typical one, and a history does not say which stage its hours were.
		d.evidence, d.lesson, d.upkeep = thermal.Evidence{}, checkpoint{}, upkeep{used: d.upkeep.used}
	}
}

// fullCap returns the least cap under which the heater is sure to run flat out.
func (d *device) fullCap(stripsOnly bool) float32 {
	n, u := d.nameplate, &d.unit
	needs := n.Rated
	if stripsOnly {
		needs = n.Strips
	} else if draws := d.plant.Rated * d.scale(); draws > (1+2*sameLevel)*n.Rated && !u.stripsOnly {
		needs = draws // its nameplate is wrong
	}
	// A device runs only under a cap that covers all of its draw, however little that is over its nameplate.
	// But where meters show that it only says so, its nameplate is tried first.
	onlySays := u.refused == 0 && u.most > (1+sameLevel)*n.Rated && u.most*d.scale() < (1+rerateAt)*n.Rated
	if !stripsOnly && !u.stripsOnly && u.most > needs && !onlySays {
		needs = roundCap(u.most)
	}
	// It goes by its own figures, which may be any of these.
	for _, next := range [...]float32{n.Rated, (1 + sameLevel) * u.most, n.Strips, n.Most()} {
		if whole(needs) <= u.refused {
			needs = max(needs, next)
		}
	}
	if whole(needs) > u.refused {
		return needs
	}
	// Only a guess is left. Each costs a cold house a turn, so the steps grow.
	return min(roundCap(u.refused+max(u.refused/4, u.refused-d.highestStage())), d.highestGuess())
}

// whole returns a cap as a plan has it.
func whole(watts float32) float32 { return float32(protocol.Watts(watts)) }

// roundCap rounds a cap up, so that it does not follow every reading.
func roundCap(watts float32) float32 {
	const grain = 50
	return grain * float32(math.Ceil(float64(watts)/grain))
}

// highestStage returns the highest cap that its nameplate or its readings give a reason for.
func (d *device) highestStage() float32 {
	return whole(max(d.nameplate.Most(), (1+sameLevel)*d.unit.most))
}

// highestGuess returns the highest cap that is tried. A heater that leaves even that unused has stopped.
// Guesses take room from neighbours, so there are none for a heater that has shown what it draws.
func (d *device) highestGuess() float32 {
	if d.unit.running.count >= fewestMinutes {
		return d.highestStage()
	}
	return roundCap(max(2*d.nameplate.Rated, 1.5*d.highestStage()))
}

// leastCap returns the least cap under which a modulating unit is sure to heat, and else zero.
func (d *device) leastCap() float32 {
	least := (1 + sameLevel) * d.unit.least
	if !d.modulates() || least <= d.unit.refused {
		return 0
	}
	return min(least, d.fullCap(false))
}
