package forecast

import "northmere.example/rebound/protocol"

// widestCrest is the degrees above its setpoint to which a thermostat is supposed to heat, until it has shown its own.
const widestCrest = 0.75

// crest is how far above its setpoint a thermostat heats. A boost moves that up by as much, so each room has its own bound.
type crest struct {
	// degrees is the highest that it has lately been seen at while heating. It counts once the thermostat has been seen to stop by itself.
	degrees float32 `wire:"1"`
	shown   bool    `wire:"2"`
}

// watchCrest takes a minute of a heater's ordinary life. Heated says that it ran when it was last heard.
func (d *device) watchCrest(now protocol.Instant, heated bool) {
	const forgets = 0.02 // of the excess over this stop, at each
	c, offset := &d.crest, celsius(d.indoor-d.setpoint)
	// Just after the setpoint is turned down, the room is warm for another reason.
	if !heated || d.thermometer.Blind() || !d.ownSwitch(now) || offset > 2 {
		return
	}
	// One that stopped in a silence has cooled since, by any amount.
	const prompt = 90 * protocol.Second
	if c.degrees = max(c.degrees, offset); d.off(float32(d.Power)) && offset >= 0 && d.At.Sub(d.sweptAt) <= prompt {
		c.degrees, c.shown = c.degrees-forgets*(c.degrees-offset), true
	}
}

// highestCrest errs high. It is unlimited for a room whose sensor has never been seen to move.
func (d *device) highestCrest() float32 {
	switch {
	case d.thermometer.Step == 0 || d.thermometer.Blind():
		return unlimited
	case d.crest.shown || d.modulates():
		return d.crest.degrees + d.step()/2
	}
	return max(widestCrest, d.crest.degrees+d.step()/2)
}
