package forecast

import "northmere.example/rebound/protocol"

// allowForDoubted keeps room for what doubted heaters draw beyond what they are charged. One with no plan is charged
// its mean, and runs flat out unseen. Room for more than one such would leave a tight street with no plans at all.
func (t *transformer) allowForDoubted(view *Transformer) {
	var beside, unseen float32
	for _, slot := range t.slots {
		d := &t.section.models.devices[slot]
		at := d.conduct.besideAt
		if d.conduct.tardyAt != 0 {
			at = max(at, d.conduct.defiedAt)
		}
		if at != 0 && t.section.models.swept-at <= apartMinutes {
			beside += d.conduct.defiance
		} else if d.plant.Heats() && !d.conduct.leftAlone() && d.energy.Unmeasured() {
			unseen = max(unseen, d.scale()*(d.plant.Rated-d.normal))
		}
	}
	for block := 0; beside+unseen > 0 && block < BlockCount; block++ {
		view.Hidden[block] += protocol.Watts(beside + unseen)
	}
}
