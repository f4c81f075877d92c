package planner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// lateInStep is how far through a step the exchange with the walls is reckoned. Past the middle, a long step cannot overshoot.
const lateInStep = 0.6

// dippingShare is the share of homes that are at the bottom of a dip at any moment late in recovery.
const dippingShare = 1.0 / 3

// walls describes a house whose air warms and cools much faster than the rest of it. Turns
// planned by its whole capacity would be too long: the air would reach the top of its swing
// early in each, and grow cold between them.
type walls struct {
	air float32 // kWh that warm the air alone by one degree
	// exchange and wallRate are as in forecast.Walls, and zero for a house that warms as one.
	exchange, wallRate float32
}

func (h *heater) setWalls(model forecast.Walls, setpoint protocol.CentiC) {
	h.walls = walls{air: h.capacity * (1 - model.Share), exchange: model.Exchange, wallRate: model.WallRate}
	h.initial.wallDroop = degrees(setpoint - model.Temperature)
}

// spared returns what a house that is left alone adds to capacity.spared. The debt in walls is too poorly known.
func (h *heater) spared() float32 {
	if h.exchange > 0 {
		return 0
	}
	return h.capacity
}

// keptGap returns the share of the gap between air and walls that is left once the walls have followed for part of a step.
func (w *walls) keptGap(hours float32) float32 { return 1 / (1 + lateInStep*w.wallRate*hours) }

// felt returns the draw that would hold the air steady in a step, and the kWh that would warm it by one degree.
func (h *heater) felt(normal, hours float32) (need, mass float32) {
	if h.exchange == 0 {
		return normal, h.air
	}
	coupling := h.air * h.exchange * h.keptGap(hours)
	return normal + coupling*(h.wallDroop-h.droop), h.air + lateInStep*coupling*hours
}

// dip returns how much more than a house without walls it would cool in a step with no turn.
func (h *heater) dip(normal, hours float32) float32 {
	need, mass := h.felt(normal, hours)
	return most(0, need/mass-normal/h.capacity) * hours
}

// coastedWithWalls is coasted for a heavy house. The whole cools steadily, while the air's lead over the walls settles.
func (h *heater) coastedWithWalls(normal, hours float32) float32 {
	rate, lead := h.exchange+h.wallRate, h.droop-h.wallDroop
	speed := (normal - h.leak*h.capacity*h.droop) * (1 - h.leak*hours/2) / h.air
	x := rate * hours
	settled := 1 - 1/(1+x+x*x/2+x*x*x/6) // about 1 - exp(-x), and much quicker
	return h.droop + (speed*hours*h.wallRate+(speed/rate-lead)*settled*h.exchange)/rate
}
