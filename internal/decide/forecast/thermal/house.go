// Package thermal is the physics of one house and its equipment, and their fit to what has been seen of them.
// It knows nothing of reports, plans or neighbours.
package thermal

import (
	"math"

	"northmere.example/rebound/internal/model/grid"
)

// A House obeys
//
//	rise in temperature = warming x (heat - loss x lift) - exchange x gap
//
// where heat is in hours of its heater's rated draw, multiplied by the heat that
// each watt gives, and lift is the degree-hours by which it stood above the
// balance temperature, and gap those by which it stood above its walls.
// Only electricity and temperature are observed, so the
// numbers describe house and heater together, and no efficiency rating is needed.
type House struct {
	Warming  float32 `wire:"1"` // degrees per unit of heat
	Loss     float32 `wire:"2"` // heat per degree-hour
	Exchange float32 `wire:"3"` // degrees per degree-hour; zero for a house that warms and cools as one
}

// Heavy reports whether walls bend the house's cycles enough to matter.
func (h House) Heavy() bool { return h.Exchange > 0.1 }

// UsualCutHours is the length of cut for which a house's capacity is given.
const UsualCutHours = 2.5

// Heft returns how many times more heat a steady cut takes out, for each degree that it cools the air, than the air alone would give.
func (h House) Heft(wallHours float32) float32 {
	// The whole house cools steadily, and the air falls below it until the walls keep up.
	walls, rate := h.Exchange*wallHours, h.Exchange+1/wallHours
	ahead := walls * (1 - float32(math.Exp(float64(-rate*UsualCutHours)))) / (rate * UsualCutHours)
	return (1 + walls) / (1 + ahead)
}

// Air is the outdoor condition that houses feel.
type Air struct {
	// Balance is the indoor temperature that needs no heating: outdoors, plus what people and appliances add.
	Balance float32
	// COP is a typical heat pump's heat per watt, and PerCOP its inverse.
	COP, PerCOP float32
}

// NewAir uses a typical single-speed heat pump's efficiency, from NREL's OCHRE
// curves. Only its shape matters, but for homes with backup strips.
func NewAir(outdoor, gain float32) Air {
	const ratedCOP, ratedAt = 3.3, 8.3
	below := max(ratedAt-outdoor, -10)
	perCOP := min((1+0.014*below+0.00045*below*below)/ratedCOP, 1)
	return Air{Balance: outdoor + gain, COP: 1 / perCOP, PerCOP: perCOP}
}

// COPSlope is about the share of its efficiency that a heat pump loses for each degree colder.
const COPSlope = 0.02

// StripsSag is the degrees by which a house sags before its thermostat calls for strips: two or three Fahrenheit.
const StripsSag = 1.5

// TypicalHouse is the guess for a heater of which nothing is known, nor of its
// neighbours: sized to run flat out 45 degrees above the balance temperature,
// and warming its house by about a degree an hour.
func TypicalHouse(kind grid.Kind) House {
	const designLift = 45
	output := Plant{Kind: kind}.Output(NewAir(-25, 0))
	return House{Warming: 1 / output, Loss: output / designLift}
}
