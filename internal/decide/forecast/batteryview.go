package forecast

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Panels give enough to store in these hours of the clock, on a day that needs heat.
const middayFrom, middayUntil = 8, 15

// battery describes a battery, once its transformer's heaters and appliances have been. What it usually draws to charge is added to its transformer's other load.
func (d *device) battery(slot grid.Slot, o *Outlook, view *Transformer, sectionSize float32) Battery {
	b := Battery{Slot: slot, Heard: d.heard, Power: d.lastPower(), SupplyLimit: d.use.allowed, section: o}
	b.Stored, b.Reserve, b.Resting = d.stored+protocol.WattHours(d.drift), d.reserve, max(d.resting, d.stored)
	if d.use.boosted || d.habit != nil {
		b.Resting = d.resting
	}
	b.Disobeys = d.disobeys() || d.use.exports
	b.household, b.Guessed = d.share()*d.household.or(1)/sectionSize, d.household.count == 0
	b.Filling = d.use.fills && float32(d.reserve-b.Resting) > d.margin()
	if d.habit == nil && !b.Filling {
		return b
	}
	b.supply, b.midday, b.sun = new(Blocks), new([BlockCount]bool), d.transformer.zone.sun
	if b.Filling {
		b.toReserve = new(Blocks)
	}
	var load [BlockCount]float32
	if b.Covers = d.covers(); d.use.follows || d.use.following {
		b.load = new(Blocks)
		for block := range load {
			load[block] = max(d.household.or(1)*float32(o.Other[block])/sectionSize, d.transformer.section.householdAt(middleOf(o.Start, block)))
			b.load[block] = protocol.Watts(d.share() * load[block])
		}
		d.addEnrolled(&load, view, o.Start)
	}
	const hours = float32(BlockMinutes) / 60
	charge := float32(d.resting)
	var wishes Blocks
	_, ahead := o.Start.Start().Time().In(cmp.Or(d.transformer.section.models.timeZone, time.UTC)).Zone()
	for block := range b.supply {
		wish := d.wish(middleOf(o.Start, block), d.share()*load[block])
		programme := protocol.Watts(max(wish, 0))
		hour := hourOf(middleOf(o.Start, block) + protocol.Minute(ahead/60))
		wishes[block], b.midday[block] = protocol.Watts(wish), hour >= middayFrom && hour < middayUntil
		if filling := d.filling(charge, hours); b.Filling && filling > 0 {
			wish = max(wish, filling)
		}
		usual := protocol.Watts(d.runUse(&charge, wish, hours))
		b.supply[block] = -usual
		if b.Filling {
			b.toReserve[block] = max(usual-programme, 0)
		}
		view.Other[block] += max(usual, 0)
		o.Load[block] += usual
	}
	if !b.Filling {
		b.accepts = chargingHours(&wishes, b.midday, protocol.Watts(leastUse*d.plant.Rated))
	}
	return b
}

// chargingHours returns the most that a programme would charge an emptier battery at: its usual rate, from when it
// begins to charge until it next supplies. At midday it may store the sun and draw from the grid as it does at night, both at once.
// It is nil for one that has not been seen to charge.
func chargingHours(wishes *Blocks, midday *[BlockCount]bool, little protocol.Watts) *Blocks {
	rate := slices.Max(wishes[:])
	if rate <= little {
		return nil
	}
	var nightly protocol.Watts
	for block, wish := range wishes {
		if !midday[block] {
			nightly = max(nightly, wish)
		}
	}
	accepts, now := new(Blocks), protocol.Watts(0)
	for range 2 { // the day begins as it ends
		for block, wish := range wishes {
			if wish > little {
				now = rate
			} else if wish < -little {
				now = 0
			}
			if accepts[block] = now; now > 0 && midday[block] {
				accepts[block] = max(now, nightly+wish)
			}
		}
	}
	return accepts
}

// Battery is the present state of one battery.
type Battery struct {
	Slot  grid.Slot
	Heard protocol.Instant // zero if never, and then its charge is unknown and given as zero
	Power protocol.Watts
	// Resting is the charge that it would have now with no event. Reserve is its resident's.
	// For a silent battery, Stored is carried forward to now by the plan that it holds.
	Stored, Resting, Reserve protocol.WattHours
	// SupplyLimit, if not zero, is the most that its owner lets it supply.
	SupplyLimit protocol.Watts
	// Disobeys means that a plan would not change its power.
	Disobeys bool
	// Covers means that whenever it supplies its home with no event, it supplies all that the home draws.
	Covers bool
	// Guessed means that its home's load has yet to be read, and is taken to be its feeder's mean.
	Guessed bool
	// Filling means that with no event it would be charging to its reserve. Other load includes that.
	Filling bool

	household float32 // as a share of the section's other load
	section   *Outlook
	supply    *Blocks // negative while it charges, and nil if it rests
	load      *Blocks // its HomeLoad, and nil unless it follows that
	toReserve *Blocks // the part of its charging that is only to reach its reserve, and nil unless Filling
	accepts   *Blocks // as chargingHours gives it
	midday    *[BlockCount]bool
	sun       sun
}

// Rests reports whether it has shown no programme of its own, and is not filling.
func (b *Battery) Rests() bool { return b.supply == nil }

// Supply returns what it gives its home in minute m with no event, for its owner's own ends.
func (b *Battery) Supply(m protocol.Minute) protocol.Watts {
	if b.supply == nil {
		return 0
	}
	return max(0, b.supply[b.section.Block(m)])
}

// NightCharge returns what it draws in minute m with no event, unless that may be sunshine. Other load includes it.
// Filling to its reserve is left out: one setting ends that in every home at once, so no cut may count on putting it off.
func (b *Battery) NightCharge(m protocol.Minute) protocol.Watts {
	if b.supply == nil || b.supply[b.section.Block(m)] >= 0 || b.sun.dark(hourOf(m)) < 1 {
		return 0
	}
	charge := -b.supply[b.section.Block(m)]
	if b.toReserve != nil {
		charge -= b.toReserve[b.section.Block(m)]
	}
	return charge
}

// Charge returns all that it draws in minute m with no event, and whether that is in the middle of the day. Other load includes it.
func (b *Battery) Charge(m protocol.Minute) (draw protocol.Watts, midday bool) {
	if b.supply == nil {
		return 0, false
	}
	block := b.section.Block(m)
	return max(0, -b.supply[block]), b.midday[block]
}

// Accepts returns the most that it would charge at in minute m, if an event had left it short. A cap only limits
// what its own programme wants. Known is false if it may charge at any time and at any power.
func (b *Battery) Accepts(m protocol.Minute) (most protocol.Watts, known bool) {
	if b.accepts == nil {
		return 0, false
	}
	return b.accepts[b.section.Block(m)], true
}

// HomeLoad returns its home's expected load in minute m, less the heating devices. Several batteries share it by their ratings.
func (b *Battery) HomeLoad(m protocol.Minute) protocol.Watts {
	if b.section == nil {
		return 0
	}
	if b.load != nil {
		return b.load[b.section.Block(m)]
	}
	return protocol.Watts(b.household * float32(b.section.Other[b.section.Block(m)]))
}
