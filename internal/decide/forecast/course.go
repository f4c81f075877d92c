package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// Course follows what a device would have drawn with no event, minute by minute. Copies run independently.
type Course struct {
	device *device
	own    twin // a copy of its twin, made when it is first run
	// unpowered says that it has been through a power cut that the device has not told of.
	unpowered bool
	// air is that of the block that it was last asked about.
	block protocol.Minute
	air   thermal.Air
}

func (c *Course) airIn(m protocol.Minute) thermal.Air {
	t := c.device.transformer
	if m > t.section.sweptAt.Minute()-BlockMinutes {
		return t.zone.now
	}
	if block := m / BlockMinutes; block != c.block {
		c.block, c.air = block, t.zone.air(block*BlockMinutes+BlockMinutes/2)
	}
	return c.air
}

// Steady returns the draw that would hold a house at its setpoint in the weather of minute m. A battery's is zero.
func (c *Course) Steady(m protocol.Minute) float32 {
	d := c.device
	if d == nil || !d.plant.Heats() {
		return 0
	}
	return d.plant.Normal(d.house, d.noEventSetpoint(), c.airIn(m))
}

// SteadyNow is Steady in the weather of the last Tick, which a Sample's Normal is for.
func (c *Course) SteadyNow() float32 { return c.Steady(math.MaxInt32) }

// PowerCut takes it through a loss of power that the device has yet to tell of.
func (c *Course) PowerCut(from, until protocol.Minute) {
	if d := c.device; d != nil && d.plant.Heats() && from >= d.poweredSince {
		c.own = d.twinAt(from, celsius(d.setpoint))
		c.own.powerCut(until)
		c.unpowered = true
	}
}

// Draw returns the draw in minute m, given the normal mean then. Minutes must come in rising order.
func (c *Course) Draw(m protocol.Minute, normal float32) float32 {
	d := c.device
	switch {
	case d == nil:
	case d.timed != nil:
		if was, known := d.timed.simulated.minute(m); known {
			return was.alone
		}
		return normal
	case d.appliance != nil:
		if d.plant.Kind.Visits() || d.transformer.section.sweptAt.Sub(d.At) > SilentAfter || m < d.quietUntil {
			return d.appliance.model().noEvent(d, m)
		}
		return normal
	case !d.plant.Heats() && d.habit != nil:
		if m < d.transformer.section.sweptAt.Add(-SilentAfter).Minute() {
			return d.pastUse(m, c.LoadShare(m))
		}
	case d.mirrored() && !c.unpowered && m >= d.transformer.section.sweptAt.Add(-SilentAfter).Minute():
		return normal // which has been through the same upsets
	case c.own.at == 0 && d.twin != nil:
		c.own = *d.twin
	}
	if !c.own.alive() {
		return normal
	}
	c.own.catchUp(d, m)
	return c.own.draw(d, m+1, c.airIn(m), normal)
}

// LoadShare returns the usual load of the homes around it in minute m, against that at present.
func (c *Course) LoadShare(m protocol.Minute) float32 {
	if c.device == nil {
		return 1
	}
	t := c.device.transformer
	return max(t.usualLoad(m, t.zone.outdoorNow), 1) / max(t.usualLoad(t.section.sweptAt.Minute(), t.zone.outdoorNow), 1)
}
