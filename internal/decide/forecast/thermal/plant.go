package thermal

import (
	"northmere.example/rebound/internal/model/grid"
)

// Plant is a device's equipment: its nameplate, or what it has been seen to be.
type Plant struct {
	Kind   grid.Kind `wire:"1"`
	Rated  float32   `wire:"2"`
	Strips float32   `wire:"3"`
	// Bend is how much more heat each watt would give near no load than flat out.
	Bend float32 `wire:"4"`
	// Thaw is the mean draw of strips in the defrosts of a compressor that runs flat out. Below the rating it cannot
	// be told from the compressor's, so the house is learned as if it were, and it must count so above the rating too.
	Thaw float32 `wire:"840,since5"`
	// Watts is Measured, unless it is a heat pump whose thermostat takes timed holds.
	Watts Watts `wire:"4300,since7"`
}

// Heats reports whether it is a heater.
func (p Plant) Heats() bool { return p.Kind.Warms() }

// Most returns its highest draw.
func (p Plant) Most() float32 { return p.Rated + p.Strips }

// Times returns the plant with its watts multiplied.
func (p Plant) Times(scale float32) Plant {
	return Plant{p.Kind, scale * p.Rated, scale * p.Strips, p.Bend, scale * p.Thaw, p.Watts}
}

// Least returns its lowest draw, which is negative if it can supply.
func (p Plant) Least() float32 {
	if p.Kind.Supplies() {
		return -p.Rated
	}
	return 0
}

// Output returns the heat that an hour at rated power gives.
func (p Plant) Output(a Air) float32 {
	if p.Watts != Measured {
		return p.timedOutput(a)
	}
	if p.Kind == grid.HeatPump {
		return a.COP
	}
	return 1
}

// Heat returns the heat per hour at a mean draw. What exceeds the rating went to strips.
func (p Plant) Heat(watts float32, a Air) float32 {
	if p.Watts == Supposed && p.Thaw > 0 {
		return p.supposedHeat(watts, a)
	}
	if p.Strips > 0 && watts > p.Rated {
		thaw := min(watts-p.Rated, p.Thaw)
		return p.Output(a) + (thaw*p.Output(a)+watts-p.Rated-thaw)/p.Rated
	}
	return watts / p.Rated * p.PartGain(watts/p.Rated) * p.Output(a)
}

// PartGain returns the heat that each watt gives at a share of full power, over what each gives flat out.
func (p Plant) PartGain(share float32) float32 { return 1 + p.Bend*max(1-share, 0) }

// Duty returns the share of the time that the main stage must run to hold a temperature. It may exceed 1.
func (p *Plant) Duty(h House, indoor float32, a Air) float32 {
	need := h.Loss * (indoor - a.Balance)
	if p.Watts != Measured {
		need /= p.timedOutput(a)
	} else if p.Kind == grid.HeatPump {
		need *= a.PerCOP
	}
	return need
}

// Normal returns the mean draw that holds a setpoint.
func (p *Plant) Normal(h House, setpoint float32, a Air) float32 {
	if p.Watts == Supposed {
		return p.supposedNormal(h, setpoint, a)
	}
	duty := p.Duty(h, setpoint, a)
	if duty <= 1 {
		return p.atDuty(duty)
	}
	return p.beyond(duty, h.Loss*(setpoint-StripsSag-a.Balance), a)
}

// Drawing returns the mean draw that gives some heat per hour. It is the inverse of Heat.
func (p Plant) Drawing(heat float32, a Air) float32 {
	if p.Watts == Supposed && p.Thaw > 0 {
		return p.supposedDrawing(heat, a)
	}
	if duty := heat / p.Output(a); duty > 1 {
		return p.beyond(duty, heat, a)
	}
	return p.atDuty(heat / p.Output(a))
}

func (p *Plant) atDuty(duty float32) float32 {
	switch {
	case duty <= 0:
		return 0
	case p.Bend > 0:
		return 2 * duty / (1 + p.Bend + sqrt((1+p.Bend)*(1+p.Bend)-4*p.Bend*duty)) * p.Rated
	}
	return duty * p.Rated
}

// beyond returns the draw at a duty of over one, if strips make up what is short of some heat per hour.
func (p *Plant) beyond(duty, heat float32, a Air) float32 {
	short, thaw := (heat-p.Output(a))*p.Rated, min((duty-1)*p.Rated, p.Thaw)
	return p.Rated + min(thaw+max(short-thaw*p.Output(a), 0), p.Strips)
}
