package thermal

// Phase is one state that a house and its thermostat might be in.
type Phase struct {
	Air   float32 `wire:"1"`
	Walls float32 `wire:"2"`
	On    bool    `wire:"3"`
	// Integral is that of a modulating unit's loop, as a share of its full heat.
	Integral float32 `wire:"4"`
}

// Control is a house under its own thermostat, with no plan.
type Control struct {
	Body
	Unit           Unit
	Setpoint, Band float32
	// Sag is how far below the setpoint its strips join in.
	Sag float32
	// Frost is the share of the compressor's heat that defrosts cost, and Thaw the watts that strips draw for them, as a mean over its running time.
	Frost, Thaw float32
}

// An inverter's loop gives LoopGain of its full heat for each degree that it is short, and as much again in each LoopHours.
const LoopGain, LoopHours = 0.7, 1

// output returns the mean kW of heat while the main stage draws some watts.
func (c *Control) output(watts float32) float32 {
	heat, _, _ := c.heat(c.Unit, watts, watts)
	return heat*(1-c.Frost) + c.Thaw/1000
}

// RiseAt returns the degrees an hour that the main stage gives the air while it draws some watts flat out, with no strips for its defrosts.
func (c *Control) RiseAt(watts float32) float32 {
	heat, _, _ := c.heat(c.Unit, c.Unit.Top, c.Unit.Top)
	return c.Warming * heat * (1 - c.Frost) * watts / c.Unit.Top
}

// modulate returns the draw that gives a share of the full heat.
func (c *Control) modulate(share float32) float32 {
	full, _, _ := c.heat(c.Unit, c.Unit.Top, 0)
	return max(c.draw(c.Unit, min(max(share, 0), 1)*full), c.Unit.Least)
}

// Seen returns the phase of a house that is seen to draw some watts.
func (c *Control) Seen(air, walls, watts float32, on bool) Phase {
	full, _, _ := c.heat(c.Unit, c.Unit.Top, 0)
	p := Phase{Air: air, Walls: walls, On: on, Integral: c.Loss * (c.Setpoint - c.Balance) / full}
	if heat, _, _ := c.heat(c.Unit, min(watts, c.Unit.Top), 0); on {
		shown := heat/full - LoopGain*(c.Setpoint-air)
		switch {
		case watts > 0.97*c.Unit.Top:
			p.Integral = max(p.Integral, shown)
		case watts < 1.03*c.Unit.Least:
			p.Integral = min(p.Integral, shown)
		default:
			p.Integral = shown
		}
	}
	p.Integral = min(max(p.Integral, 0), 1)
	return p
}

// Run lets a few minutes pass at most, and returns the watt-hours drawn.
func (c *Control) Run(p *Phase, hours float32) (energy float32) {
	bottom, top := c.Setpoint-c.Band/2, c.Setpoint+c.Band/2
	const mostSwitches = 4
	for switches := 1; hours > 0; switches++ {
		var watts, heat float32
		target := bottom
		if p.On = p.Air <= bottom || p.On && p.Air < top; p.On {
			if watts, target = c.Unit.Top, top; c.Unit.Least > 0 {
				wanted := LoopGain*(c.Setpoint-p.Air) + p.Integral
				if watts = c.modulate(wanted); wanted < 1 || p.Air > c.Setpoint {
					p.Integral = min(max(p.Integral+LoopGain*(c.Setpoint-p.Air)*hours/LoopHours, 0), 1)
				}
			}
			watts, heat = watts+c.Thaw, c.output(watts)
		}
		span, effective := hours, c.effective(hours)
		rise := effective * c.speed(p.Air, p.Walls, heat)
		if short := c.Setpoint - c.Sag - p.Air - rise; short > 0 && p.On && c.Unit.Strips > 0 {
			perWatt := effective * c.Warming / 1000
			strips := min(short/perWatt, c.Unit.Strips-c.Thaw)
			watts, rise = watts+strips, rise+strips*perWatt
		}
		next := p.Air + rise
		if way := target - p.Air; way*rise > way*way && switches < mostSwitches {
			span, next = hours*way/rise, target
		}
		p.Walls += ((p.Air+next)/2 - p.Walls) * span * c.WallRate / (1 + span*c.WallRate/2)
		p.Air, energy, hours = next, energy+watts*span, hours-span
	}
	return energy
}

// Spread fills phases with states that are evenly spaced through the cycle that the first of them is in. If it has none, they are all alike.
func (c *Control) Spread(phases []Phase) {
	const step, longest = 1.0 / 60, 24 * 60
	p, period := phases[0], 0
	for steps, starts := 0, 0; starts < 2; steps++ {
		if steps == longest || steps == longest/4 && starts == 0 {
			period = 0
			break
		}
		was := p.On
		if c.Run(&p, step); starts > 0 {
			period++
		}
		if p.On && !was {
			starts++
		}
	}
	for i := 1; i < len(phases); i++ {
		phases[i] = phases[i-1]
		for left := float32(period) * step / float32(len(phases)); left > 0; left -= step {
			c.Run(&phases[i], min(left, step))
		}
	}
}
