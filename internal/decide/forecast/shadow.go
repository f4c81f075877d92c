package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// shadow is the thermostat as it would be with no event. A cycle can last hours,
// so which heaters happen to be on moves a feeder's peak by a percent or two.
// While a home is undisturbed its shadow copies it; after that it runs on the
// model, and is believed less with each cycle until only the mean draw is left.
type shadow struct {
	offset float32 `wire:"1"` // degrees above the setpoint
	on     bool    `wire:"2"`
	// slip is how far its timing may be out, in half-cycles.
	slip float32 `wire:"3"`
	// known is false for a heater that has not been seen undisturbed, or does not simply switch on and off.
	known bool `wire:"4"`
	// moved means that an event had lately shifted the cycle that it copies, so that its phase is not the one with no event.
	moved bool `wire:"120"`
}

const (
	lostSlip  = 1   // from here on the shadow's phase means nothing
	idleShare = 0.1 // of its rating; a heater that draws less is off
	// echoLasts is how long after a plan a thermostat's phase still shows it.
	echoLasts = 12 * protocol.Hour
)

// belief returns the weight of the shadow's own draw against the mean draw.
func (s *shadow) belief() float32 {
	if !s.known || s.slip >= lostSlip {
		return 0
	}
	rest := 1 - s.slip*s.slip
	return rest * rest * rest * rest
}

// atEdge reports whether a switch came where one at the edge of the deadband would: near the setpoint, and on the right side of it.
func (s *shadow) atEdge(before shadow) bool {
	return max(s.offset, -s.offset, before.offset, -before.offset) < 2 && (s.on && s.offset < leastOffset/2 || !s.on && s.offset > -leastOffset/2)
}

// run advances the shadow, and returns the share of the time that it was on.
// At a duty of one it would warm at full speed, in degrees an hour.
func (s *shadow) run(hours, duty, fullSpeed, deadband, modelError float32) float32 {
	var onFor float32
	for left := hours; left > 0 && s.slip < lostSlip; {
		speed, room := duty*fullSpeed, deadband/2+s.offset
		if s.on {
			speed, room = fullSpeed-speed, deadband/2-s.offset
		}
		span, switches := left, speed > 0 && speed*left > room
		if switches {
			span = max(room, 0) / speed
		}
		travel := speed * span
		if s.offset > -deadband { // far below the deadband there is no doubt that it is on
			s.slip += modelError * max(travel, -travel) / deadband
		}
		if s.on {
			onFor, s.offset = onFor+span, s.offset+travel
		} else {
			s.offset -= travel
		}
		s.on, left = s.on != switches, left-span
	}
	return onFor / hours
}

// copyIntoShadow sets the shadow to the heater's present state.
func (d *device) copyIntoShadow() {
	share := float32(d.Power) / d.plant.Rated
	known := (share < idleShare || share > 0.8) && !d.modulates() && !d.thermometer.Blind() && !d.inferred()
	d.shadow = shadow{offset: celsius(d.indoor-d.setpoint) + d.drift, on: share > 0.5, known: known}
	d.shadow.moved = d.disturbed != 0 && d.At.Sub(d.disturbed) < echoLasts
}

// noEventDraw advances a shadow of the heater, and returns its likeliest mean draw meanwhile.
func (d *device) noEventDraw(s *shadow, hours float32, a thermal.Air, deadband float32) float32 {
	setpoint := d.noEventSetpoint()
	normal, belief := d.plant.Normal(d.house, setpoint, a), s.belief()
	if belief == 0 || normal > d.plant.Rated {
		return normal
	}
	if d.house.Heavy() {
		s.slip = lostSlip // a shadow has no walls, and would swing out of time with the house
		return normal
	}
	duty, fullSpeed := d.plant.Duty(d.house, setpoint+s.offset, a), d.house.Warming*d.plant.Output(a)
	on := s.run(hours, duty, fullSpeed, deadband, d.capacityError+d.normalError)
	if s.slip >= lostSlip {
		return normal
	}
	return normal + belief*(on*d.plant.Rated-normal)
}

// addNoEventLoad adds the heater's draw with no event to each block.
func (d *device) addNoEventLoad(load *[BlockCount]float32, h *Heater, deadband float32, now protocol.Minute) {
	if draws := h.sagging; draws != nil || !h.Steady() {
		if draws == nil {
			draws = &h.prospect.draw
		}
		for block, draw := range draws {
			load[block] += h.scale * draw
		}
		return
	}
	const followed = 24 // blocks; following it further is slow and gains little
	c, s, block := h.climate, d.shadow, 0
	// A later day does not begin with the phases of the present, which would come back in it as a peak.
	for minutes := c.start + BlockMinutes - now; c.start <= now && block < followed && s.belief() > 0; block, minutes = block+1, BlockMinutes {
		load[block] += h.scale * d.noEventDraw(&s, float32(minutes)/60, c.air[block], deadband)
	}
	for setpoint := celsius(d.setpoint); block < BlockCount; block++ {
		load[block] += h.plant.Normal(d.house, setpoint, c.air[block])
	}
}

// inertia is how far the chance that a heater is on trails its duty. When the need
// for heat rises, no thermostat switches at once: houses first cool a little,
// and then make it up. Over all its possible phases, a thermostat therefore
// behaves as a damped spring with the period of its cycle.
type inertia struct {
	on     float32 `wire:"1"` // the chance that it is on, less its duty
	warmth float32 `wire:"2"` // its mean temperature above the setpoint, in deadbands
}

// trails reports whether its baseline is its normal draw and its inertia. A mirror or a twin has that in its phases.
func (d *device) trails() bool { return !d.mirrored() && !d.conduct.leftAlone() }

// foreseeTrailing runs a zone's springs on from where they are.
func (s *section) foreseeTrailing(z *zone, c *climate, now protocol.Minute) {
	const strides = 3
	const ordinary = 0.03 // as much comes of noise and of the day's slow changes, whose future is not followed here
	if c.start > now {
		return
	}
	var normal float32
	s.eachHeater(z, func(d *device) {
		if !d.trails() {
			return
		}
		spring, duty, pace := d.inertia, d.normal/d.plant.Rated, d.house.Warming*d.plant.Output(z.now)/z.deadband()
		normal += d.normal
		for block := range c.trailing {
			stride := float32(min(c.start+protocol.Minute(block+1)*BlockMinutes-now, BlockMinutes)) / 60 / strides
			for range strides {
				spring.run(stride, duty, 0, pace)
				c.trailing[block] += spring.on * d.plant.Rated / strides
			}
		}
	})
	var most float32
	for block, watts := range c.trailing {
		c.trailing[block], most = watts/max(normal, 1), max(most, watts, -watts)
	}
	if most < ordinary*normal {
		clear(c.trailing[:])
	}
}

// run takes the spring through some hours in which the duty rose by the given amount.
func (i *inertia) run(hours, duty, rise, deadbandsAnHour float32) {
	step := hours * deadbandsAnHour
	if duty <= 0 || duty >= 1 || step > 0.5 {
		*i = inertia{} // it does not cycle, or too quickly to trail
		return
	}
	swing := 2 * math.Pi * duty * (1 - duty)
	i.on = min(max(i.on-rise-step*(i.on+swing*swing*i.warmth), -duty), 1-duty)
	i.warmth += step * i.on
}
