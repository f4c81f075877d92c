package thermal

import (
	"math"
)

// Body is a house and its weather, as they are now believed to be.
type Body struct {
	Warming, Loss, Exchange, WallRate, Balance float32
	// COP is the main stage's heat for each watt flat out, and Bend how much more than UsualBend a unit that modulates has.
	COP, Bend float32
}

// speed returns the degrees an hour by which the air warms, given some kW of heat.
func (b *Body) speed(air, walls, heat float32) float32 {
	return b.Warming*(heat-b.Loss*(air-b.Balance)) + b.Exchange*(walls-air)
}

// effective returns the hours for which the air would move at its first speed, to go as far as it does in slowing down.
func (b *Body) effective(hours float32) float32 {
	return hours / (1 + (b.Exchange+b.Warming*b.Loss)*hours/2)
}

// Unit is a heater as a Body feels it.
type Unit struct {
	// Top is the main stage's draw flat out, Plate that on its nameplate, and Strips that of its backup heat.
	Top, Plate, Strips float32
	// Least is the lowest draw of a unit that modulates, and else zero.
	Least float32
	// Pumps says that the main stage is a compressor.
	Pumps bool
}

const (
	// UsualBend is how much more heat each watt would give near no load than flat out, from RESNET's mean inverter.
	UsualBend = 0.25
	// usualShare is the part of its nameplate at which a change of Bend leaves a compressor's heat as it was.
	usualShare = 0.6
)

// heat returns the kW of heat at a mean draw, how much more there is for each unit of Bend, and the strips' part. The main stage draws level while it runs.
func (b *Body) heat(u Unit, watts, level float32) (heat, perBend, strips float32) {
	if !u.Pumps {
		return watts / 1000, 0, 0
	}
	if u.Strips > 0 && watts > 1.1*u.Top {
		watts, strips = u.Top, (watts-u.Top)/1000
	}
	share := min(max(watts, level), u.Top) / u.Plate
	if heat = watts / 1000 * b.COP; u.Least > 0 {
		perBend = heat * (usualShare - share)
	}
	return heat*(1+UsualBend*(1-share)) + b.Bend*perBend + strips, perBend, strips
}

// Heat returns the kW of heat at a mean draw, and how much more there is for each unit of Body.Bend. The main stage draws level while it runs.
func (u Unit) Heat(watts, level float32, a Air) (heat, perBend float32) {
	heat, perBend, _ = (&Body{COP: a.COP}).heat(u, watts, level)
	return heat, perBend
}

// draw returns the watts at which the main stage gives some kW of heat.
func (b *Body) draw(u Unit, heat float32) float32 {
	if !u.Pumps {
		return 1000 * heat
	}
	first, bend, plain := 1+UsualBend+b.Bend*usualShare, UsualBend+b.Bend, 1000*heat/b.COP
	return 2 * plain / (first + sqrt(max(first*first-4*bend*plain/u.Plate, 0)))
}

func exp(x float32) float32 { return float32(math.Exp(float64(x))) }

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }
