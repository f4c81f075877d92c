package forecast

import "northmere.example/rebound/protocol"

// A coarse sensor is exact at the moment when its reading moves. Two moves the same way are one step apart, and so show how fast
// the house warms or cools far better than lessons can. They do under a plan too, which is when a wrong pace would pass for weather:
// the houses that cool faster than their models are the first to be given heat.

// crossing is a house's way through one step of its sensor.
type crossing struct {
	// entered is the move that began it, or zero if some of it went unwatched.
	entered protocol.CentiC
	// Its model has had it rise so far in so many hours.
	rise, hours float32
}

// cross takes a move of the reading.
func (d *device) cross(moved protocol.CentiC) {
	// The degrees by which a crossing may be out, for its timing and for each hour of the household's own heat.
	const timing, eachHour = 0.03, 0.08
	c := d.crossing
	d.crossing = crossing{entered: moved}
	if share := c.rise / celsius(moved); c.entered*moved <= 0 || share < 0.25 || share > 4 || d.house.Exchange > 0 || !d.coolsAsKnown() || d.unteachable() {
		return
	}
	// The zone's pace keeps the mean of the houses as it was, so a wind is not learned.
	own := d.house.Warming / (1 + d.transformer.zone.paces[d.class()].faster)
	d.evidence.Add(c.rise/own, 0, 0, celsius(moved), timing+eachHour*c.hours)
}
