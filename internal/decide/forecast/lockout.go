package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
)

// A heat pump that is locked out heats by its strips, and what was known of its house was in terms of its compressor.
// A cold night does that to a whole feeder within an hour or two. So these homes are learned together.

// lockedOut is the class of those homes. Their strips are sized otherwise than baseboards, so they have a typical house of their own.
// It is kept under the kind that no device has.
const lockedOut grid.Kind = 0

// class returns which typical house a heater's is compared with.
func (d *device) class() grid.Kind {
	if d.plant.Kind != d.nameplate.Kind {
		return lockedOut
	}
	return d.plant.Kind
}

// stage is what has been learned of a house in terms of its compressor, or of its strips. It is never changed in place.
type stage struct {
	plant    thermal.Plant    `wire:"1"`
	house    thermal.House    `wire:"2"`
	evidence thermal.Evidence `wire:"3"`
	upkeep   upkeep           `wire:"4"`
}

// changeStage puts aside what is known of the stage that has stopped, since the next thaw or cold night will bring it back.
// It reports whether the stage of a kind has run before, and then takes up what was known of that.
func (d *device) changeStage(kind grid.Kind) bool {
	other := d.otherStage
	d.otherStage = &stage{d.plant, d.house, d.evidence, d.upkeep}
	if other == nil || other.plant.Kind != kind {
		return false
	}
	d.plant, d.house, d.evidence, d.upkeep = other.plant, other.house, other.evidence, other.upkeep
	d.lesson, d.foreseen = checkpoint{}, nil
	return true
}

// byCompressor returns a locked-out house as its compressor showed it, in terms of its strips, and whether that will do. It shows too little of walls.
func (d *device) byCompressor() (h thermal.House, known bool) {
	other := d.otherStage
	if d.class() != lockedOut || other == nil || other.evidence.Empty() || d.house.Exchange > 0 {
		return h, false
	}
	ratio := other.plant.Rated / d.plant.Rated
	return thermal.House{Warming: other.house.Warming / ratio, Loss: other.house.Loss * ratio}, true
}

// borrowFromCompressors takes houses to be as their compressors showed them, until their strips have been through a few cycles.
// A lockout is found as the strips come on, and one long run cannot tell a house that loses much from one that stores much.
// Only the compressors' efficiency was never known, and that is found for all the homes together.
func (s *section) borrowFromCompressors(z *zone, sum *kindSum) {
	const ownHours, furthest = 6, 2 // after which its own evidence counts for half; times
	var used, modelled float32
	s.eachHeater(z, func(d *device) {
		if h, known := d.byCompressor(); known {
			used, modelled = used+d.upkeep.heat, modelled+h.Loss*d.upkeep.lift+d.upkeep.rise/h.Warming
		}
	})
	if modelled <= 0 {
		return
	}
	efficiency := min(max(used/modelled, 1.0/furthest), furthest)
	var loss, warming mean
	s.eachHeater(z, func(d *device) {
		if h, known := d.byCompressor(); known {
			share := ownHours * ownHours / (ownHours*ownHours + d.upkeep.hours*d.upkeep.hours)
			d.house.Loss += share * (h.Loss*efficiency - d.house.Loss)
			d.house.Warming += share * (h.Warming/efficiency - d.house.Warming)
		}
		if d.class() == lockedOut {
			loss.add(d.house.Loss, unlimited)
			warming.add(d.house.Warming, unlimited)
		}
	})
	sum.loss.value, sum.warming.value = loss.value, warming.value
}

// scaleLockedOut makes the losses of a zone's locked-out homes add up to the heat that they have used since.
// An hour says little of one house, whose fit then leans low, but hundreds of them give their sum closely.
func (s *section) scaleLockedOut(z *zone, sum *kindSum) {
	const fewestHours, furthest = 10, 2 // of all the homes together, which halve the correction; times
	if sum.rated.count == 0 {
		return
	}
	s.borrowFromCompressors(z, sum)
	var heat, stored, modelled, hours float32
	s.eachHeater(z, func(d *device) {
		if u := &d.upkeep; d.class() == lockedOut {
			heat, stored, modelled, hours = heat+u.heat, stored+u.rise/d.house.Warming, modelled+d.house.Loss*u.lift, hours+u.hours
		}
	})
	if modelled <= 0 {
		return
	}
	// A lower loss makes houses seem to store more, and so their loss lower still.
	const mostStored = 0.6
	used := heat - min(stored, mostStored*heat)
	scale := 1 + (min(max(used/modelled, 1.0/furthest), furthest)-1)*hours/(hours+fewestHours)
	sum.loss.value *= scale
	s.eachHeater(z, func(d *device) {
		if d.class() == lockedOut {
			d.house.Loss *= scale
		}
	})
}

// mostForStrips returns the highest reading that is taken for strips alone. In a defrost they run beside a compressor that may be slow.
// But a run that began with them is no defrost, and then a device is allowed to overstate their watts.
func (d *device) mostForStrips() float32 {
	const overstated = 0.2
	n := d.nameplate
	if d.unit.fromRest || d.unit.stripsOnly {
		return n.Strips + max(n.Rated/6, min(overstated*n.Strips, n.Rated/2))
	}
	return n.Strips + n.Rated/6
}
