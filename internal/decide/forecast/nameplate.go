package forecast

// setNameplate takes other ratings for the same kind of device. The house and its residents are as they were, so all that is
// known of them stays. So does what the heater has shown of itself, if the new rating is a correction that agrees with it.
func (d *device) setNameplate(n plant) {
	was := d.nameplate
	if n == was {
		return
	}
	if d.nameplate = n; !n.heats() {
		d.plant = n
		return
	}
	seen := d.unit.most
	if n.strips != was.strips || max(n.rated-seen, seen-n.rated) > max(was.rated-seen, seen-was.rated) {
		d.unit = unit{}
	}
	d.rerate()
	d.plant.strips = d.learnedPlant().strips
}
