package forecast

// Doubt is a model of the errors in one device's measured reduction. Each part is one standard deviation.
type Doubt struct {
	// Own is in watts, over a quarter hour. It differs from home to home, and so averages out.
	Own float32
	// Baseline and Reduction are shares of those. Neighbours are out by them together.
	Baseline, Reduction float32
}

// The sizes are those of journal/an-honest-band.md, which gives each one's measurement.
const (
	// A heater is on or off, and not at its mean. This much of that is left against the mean over where its cycle might have been.
	cycleShare = 0.42
	// Unenrolled neighbours are taken to heat alike. The transformer carries all of their luck, whose variance is this many times what is left of that.
	neighbourSwing = 4
	// A unit that modulates only swings with its defrosts.
	steeredShare = 0.15

	// The weather that houses feel is known to this share of their draw from fine sensors, and from coarse or dead ones.
	fineWeather, coarseWeather = 0.005, 0.016
	// An audit is late by a quarter hour for a change of weather, and does not know how long walls last. These are from journal/auditing-the-weather.md.
	auditedWeather, auditedStorage = 0.025, 0.035
	// Held homes miss a change of weather that is smaller than this, and as much again of the noon sun. The audit overrules lessons only at three times as much.
	heldWeather = 0.02
	// Houses with walls and no fine sensor hide the weather in a cut.
	hiddenWeather = 0.02
	// Thermostats that a power cut has brought into step swing together for hours, a little earlier or later than their models.
	pickUpDoubt = 0.015

	// A reduction is out by this share for the timing of reports, and for the heat that a mirrored house stores.
	timingDoubt, storageDoubt = 0.005, 0.025
)

func (d *device) doubt() Doubt {
	if d.appliance != nil && !d.plant.Kind.Visits() { // it has a thermostat
		return Doubt{Own: cycleShare * sqrt(max(d.normal*(d.plant.Rated-d.normal), 0)), Reduction: timingDoubt}
	}
	if !d.plant.Heats() {
		return Doubt{Own: steeredShare * max(d.shadowed, -d.shadowed), Reduction: timingDoubt}
	}
	share, doubt := float32(cycleShare), Doubt{Baseline: fineWeather, Reduction: timingDoubt}
	if d.steers() {
		share = steeredShare
	}
	if !d.seesFinely() {
		doubt.Baseline, doubt.Reduction = coarseWeather, storageDoubt/2 // it sways what held houses say of the weather
	}
	switch {
	case d.mirrored() && d.feedsMirror():
		doubt.Reduction = storageDoubt
	case d.audited() && d.step() > exactStep:
		doubt.Baseline, doubt.Reduction = auditedWeather, auditedStorage
	case d.transformer.zone.audit.speaks:
		doubt.Baseline, doubt.Reduction = max(doubt.Baseline, auditedWeather/2), storageDoubt/2
	case d.upkeep.used:
		doubt.Baseline = hiddenWeather
	}
	if now, sun := d.transformer.section.sweptAt, &d.transformer.zone.sun; !d.undisturbed(now) {
		doubt.Baseline = max(doubt.Baseline, heldWeather) + heldWeather*sun.plain()*light(sun.sinceNoon(now.Minute()))
	}
	if d.twin != nil && d.twin.at < d.twin.darkUntil+SettleMinutes && d.PowerBackAt-d.PowerCutAt > lessonMinutes {
		doubt.Baseline += pickUpDoubt
	}
	// Until a house is known it has its neighbours' model, and so a part of their error.
	doubt.Baseline += max(d.normalError-wellKnown, 0) / 4
	model, scale := d.normal*d.normalError, d.scaleDoubt()
	street := 1 + neighbourSwing*float32(d.transformer.otherHomes)/float32(max(d.transformer.homes, 1))
	doubt.Own = sqrt(street*share*share*max(d.normal*(d.plant.Rated-d.normal), 0) + model*model)
	doubt.Reduction = sqrt(doubt.Reduction*doubt.Reduction + scale*scale)
	return doubt
}
