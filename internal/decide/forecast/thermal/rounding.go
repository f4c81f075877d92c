package thermal

import "math"

// A slow room stays in one step of its sensor for an hour, and the planner gives heat to those that read cold. They would then
// seem to warm quickly, as their rounding is undone. So the rounding that could be foreseen is taken out of each reading.

// place is the range of degrees above its last reading in which a room may be.
type place struct{ middle, half float32 }

// move takes a rise that the room's model gives, and the variance of that.
func (p *place) move(rise, variance float32) {
	p.middle, p.half = p.middle+rise, sqrt(p.half*p.half+3*variance)
}

// rounding returns by how much the next reading is expected to be above the room.
func (p *place) rounding(grain float32) float32 {
	// This is the integral of a reading's excess over the room.
	sum := func(x float32) float32 {
		off := x - grain*float32(math.Floor(float64(x/grain)+0.5))
		return -off * off / 2
	}
	return (sum(p.middle+p.half) - sum(p.middle-p.half)) / (2 * p.half)
}

// read takes a reading that is some degrees above the last.
func (p *place) read(rise, grain float32) {
	half := min(p.half, grain/2)
	least := min(max(p.middle-rise-p.half, -grain/2), grain/2-half/2)
	most := max(min(p.middle-rise+p.half, grain/2), half/2-grain/2)
	p.middle, p.half = (least+most)/2, (most-least)/2
}
