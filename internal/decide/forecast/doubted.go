package forecast

import "northmere.example/rebound/protocol"

// allowForDoubted keeps room for what doubted heaters may draw beyond what they are charged. One with no plan is
// charged its mean, and runs flat out at times that its reports cannot foretell.
func (t *transformer) allowForDoubted(view *Transformer) {
	var beside, variance, most float32
	for _, slot := range t.slots {
		d := &t.section.models.devices[slot]
		if t.section.models.swept-d.conduct.besideAt <= apartMinutes {
			beside += d.conduct.defiance
		} else if d.plant.Heats() && !d.conduct.leftAlone() && d.energy.Unmeasured() {
			spare := d.scale() * max(d.plant.Rated-d.normal, 0)
			variance, most = variance+spare*d.scale()*d.normal, most+spare
		}
	}
	const sigmas = 2.5 // many seldom all run together
	for block := 0; beside+most > 0 && block < BlockCount; block++ {
		view.Hidden[block] += protocol.Watts(beside + min(most, sigmas*sqrt(variance)))
	}
}
