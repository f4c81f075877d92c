package forecast

import "cmp"

// depth is what a cut shows of a house. Its thermostat's short cycles only stir
// the air, but a long cut draws on the walls too, so a heavy house holds several
// times the heat that its cycles suggest. This is all that an event teaches.
type depth struct {
	// Since the cut began: the heat that the house has given up, and the degrees it has cooled, now and at most.
	spent, cooled, coldest float32
	warming                float32 // at the coldest point of its last cut; zero if it has had none
}

// plumb follows a house through a few minutes of an event.
func (d *device) plumb(l lesson, a air) {
	p := &d.depth
	p.spent += l.hours * (d.house.loss*(l.indoor-a.balance) - d.plant.heat(l.watts, a))
	p.cooled -= l.rise
	const enough = 0.8 // degrees
	if p.cooled > max(p.coldest, enough) && p.spent > 0 {
		p.coldest, p.warming = p.cooled, min(max(p.cooled/p.spent, d.house.warming/5), 2*d.house.warming)
	}
}

// deepHouse is the house as a long cut finds it.
func (d *device) deepHouse() house {
	return house{warming: cmp.Or(d.depth.warming, d.house.warming), loss: d.house.loss}
}
