package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// build is how a house stores heat, as far as that is known.
type build struct {
	thermal.House
	// wallHours is the time in which its walls close most of their gap to the air, and walls their temperature.
	wallHours, walls float32
}

// taught returns what lessons have made of a house.
func (d *device) taught() build {
	return build{d.house, d.transformer.zone.walls.hours(), d.wallTemperature()}
}

// build returns what plans take the house to be. It goes by the house's tracker where it can, and for a unit that modulates, by the audit otherwise.
// Lessons cannot study such a unit, and learn the walls only in a cut.
func (d *device) build() build {
	z := d.transformer.zone
	a := thermal.NewAir(0, 0) // any will do
	var c thermal.Control
	var walls float32
	switch {
	case d.mirrored() && d.tracked() && z.mirrors.crowd.Glimpsed:
		c = d.trackedControl(a)
		_, walls = d.mirror.tracker.Temperatures()
	case d.mirrored() && !d.tracked() && d.audited() && d.steers() && d.thermometer.Step != 0: // a reading that has never moved has shown nothing
		c, walls = d.control(a), d.wallTemperature()
		c.COP = a.COP
	default:
		return d.taught()
	}
	h := thermal.House{Warming: c.RiseAt(d.plant.Rated) / d.plant.Output(a), Loss: d.house.Loss, Exchange: c.Exchange}
	if !h.Heavy() {
		h.Exchange = 0
	}
	return build{h, 1 / c.WallRate, walls}
}

// deep is the house without walls that a long cut would cool as far.
func (b build) deep() thermal.House {
	if b.Exchange == 0 {
		return b.House
	}
	return thermal.House{Warming: b.Warming / b.Heft(b.wallHours), Loss: b.Loss}
}

// Walls describes the heavy part of a house. The zero value is a house that warms and cools as one.
type Walls struct {
	// Share is the part of the heater's Capacity that the walls give. The rest is the air's.
	Share float32
	// Exchange is the share of the gap between them by which the air moves in an hour, and WallRate that by which the walls do.
	Exchange, WallRate float32
	Temperature        protocol.CentiC
}

func (b build) describeWalls() Walls {
	if b.Exchange == 0 {
		return Walls{}
	}
	return Walls{Share: 1 - 1/b.Heft(b.wallHours), Exchange: b.Exchange, WallRate: 1 / b.wallHours, Temperature: protocol.CentiC(100 * b.walls)}
}

// stripsAhead returns a heat pump's draw in each block, if it will fall behind and its strips will have to help. Otherwise it is nil.
// They join in only once the house has sagged, and its walls then go on giving up their heat. That can take all night.
func (d *device) stripsAhead(b build, c *climate) *[BlockCount]float32 {
	p, setpoint := d.plant, celsius(d.setpoint)
	if p.Strips == 0 || p.Duty(b.House, setpoint, c.air[c.coldest]) <= 1 {
		return nil
	}
	air, walls := d.noEventTemperatures(c)
	const hours = float32(BlockMinutes) / 60
	draws, following := new([BlockCount]float32), hours/(hours+b.wallHours)
	for block, a := range c.air {
		// The heat that would leave the air at a temperature as the block ends.
		exchange := b.Exchange * (1 - following)
		heatFor := func(next float32) float32 {
			return b.Loss*(next-a.Balance) + ((next-air)/hours+exchange*(next-walls))/b.Warming
		}
		flatOut, lowest := p.Heat(p.Rated+p.Thaw, a), setpoint-thermal.StripsSag
		next := lowest + (flatOut-heatFor(lowest))/(b.Loss+(1/hours+exchange)/b.Warming)
		next = min(max(next, lowest), setpoint)
		draws[block] = p.Drawing(heatFor(next), a)
		air = next
		walls += (air - walls) * following
	}
	return draws
}

// noEventTemperatures returns how warm the air and walls of a house that may be falling behind would be with no event, as a forecast begins. Its swing does not count.
func (d *device) noEventTemperatures(c *climate) (air, walls float32) {
	setpoint := celsius(d.setpoint)
	switch {
	case c.start > d.transformer.section.sweptAt.Minute()+SettleMinutes:
		air = c.air[0].Balance + d.plant.Output(c.air[0])/d.house.Loss
		walls = air
	case d.mirrored() && d.mirror.spreadAt != 0:
		for _, p := range d.mirror.phases {
			air, walls = air+p.Air/twinPhases, walls+p.Walls/twinPhases
		}
	default:
		air = setpoint - d.sag(d.transformer.zone.now)
		walls = air
	}
	return min(max(air, setpoint-thermal.StripsSag), setpoint), min(max(walls, setpoint-thermal.StripsSag), setpoint)
}
