package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
)

// A utility often has its meters' past and not its devices', or only some vendors'. The heaters and appliances that an hour lacks
// were in its load all the same, so their modelled draw is taken off. As their models improve, so does the hour.

// unrecorded is the part of a transformer's usual load in one hour of the day that rests on such estimates.
type unrecorded struct {
	watts, waiting float32 // that have been taken off for heaters, and for appliances
	// variance is about the most that those heaters' cycles have added to the hour's.
	variance float32
	days     float32
}

// dutyCurve is the mean share of their ratings that some heaters draw, at each of a few outdoor temperatures.
type dutyCurve struct {
	duty [12]float32
	// rated is their mean rating, and doubt the error in their models, as a share.
	rated, doubt float32
	// switching is the share of them that is not known to modulate or to cycle quickly.
	switching float32
	// byHour, unless it is nil, has a curve for each hour's own free heat. It is of the units that vary, which never have a history.
	byHour *[hoursPerDay]dutyCurve
}

const coldestDuty, dutyStep = -35, 5 // degrees

func (c *dutyCurve) at(outdoor float32) float32 {
	place := min(max((outdoor-coldestDuty)/dutyStep, 0), float32(len(c.duty)-1))
	i := min(int(place), len(c.duty)-2)
	return c.duty[i] + (place-float32(i))*(c.duty[i+1]-c.duty[i])
}

// estimateUnrecorded learns the usual load again from the heaters' present models, if it rests on them.
func (t *transformer) estimateUnrecorded() {
	var estimated [hoursPerDay]bool
	for hour, u := range t.unrecorded {
		estimated[hour] = u.days > 0
	}
	for i := range t.kept.hours {
		if t.kept.hours[i].estimated() {
			estimated[t.hourOf(t.kept.start(i))] = true
		}
	}
	if !slices.Contains(estimated[:], true) {
		return
	}
	var curve dutyCurve
	var rated, doubt mean
	for _, slot := range t.slots {
		d := &t.section.models.devices[slot]
		if !d.plant.Heats() {
			continue
		}
		rated.add(d.nameplate.Rated, unlimited)
		if d.varies() { // the error that is taken off its past is put back in its forecast, since nothing will ever measure it
			doubt.add(commonError, unlimited)
		} else {
			doubt.add(d.normalError, unlimited)
		}
		if !d.modulates() && !d.house.Heavy() {
			curve.switching++
		}
		for i := 0; i < len(curve.duty) && !d.conduct.leftAlone(); i++ {
			curve.duty[i] += d.plant.Normal(d.house, d.meanSetpoint(), thermal.NewAir(coldestDuty+dutyStep*float32(i)-t.zone.colder, usualGain))
		}
	}
	for i := range curve.duty {
		curve.duty[i] /= max(rated.value*rated.count, 1)
	}
	curve.rated, curve.doubt, curve.switching = rated.value, doubt.value, curve.switching/max(rated.count, 1)
	curve.byHour = t.varyingDuties()
	t.duties, t.waitingDay = curve, t.unrecordedAppliances()
	for hour := range hoursPerDay {
		if estimated[hour] {
			t.relearn(hour)
		}
	}
}

// varyingDuties returns a curve for each hour of the day, if the transformer has units that vary and no history. Their forecast follows
// the day's free heat, so what is taken off their past must too, or the night would be forecast that much too high and the evening too low.
func (t *transformer) varyingDuties() *[hoursPerDay]dutyCurve {
	var varying []*device
	var rated float32
	for _, slot := range t.slots {
		if d := &t.section.models.devices[slot]; d.varies() && t.importedOf(d.id) == nil {
			varying, rated = append(varying, d), rated+d.nameplate.Rated
		}
	}
	if len(varying) == 0 {
		return nil
	}
	curves, today := new([hoursPerDay]dutyCurve), t.section.sweptAt.Minute()/60*60
	for m := today + 30; m < today+60*hoursPerDay; m += 60 {
		curve := &curves[t.hourOf(m)]
		for i := range curve.duty {
			outdoor := coldestDuty + dutyStep*float32(i) - t.zone.colder
			air := thermal.NewAir(outdoor, t.zone.gain(m, outdoor))
			for _, d := range varying {
				curve.duty[i] += d.plant.Normal(d.house, d.meanSetpoint(), air) / rated
			}
		}
	}
	return curves
}

// unrecordedAppliances returns the usual day of the appliances that no history has, or else of all, as a share of their ratings.
func (t *transformer) unrecordedAppliances() (shares [hoursPerDay]float32) {
	const recorded = 0.01 // the weight of one that lacks only some hours
	var rated float32
	for _, slot := range t.slots {
		d, weight := &t.section.models.devices[slot], float32(1)
		if d.appliance == nil {
			continue
		}
		if t.importedOf(d.id) != nil {
			weight = recorded
		}
		rated += weight * d.nameplate.Rated
		for hour := range shares {
			shares[hour] += weight * d.appliance.model().usualDraw(d, hour)
		}
	}
	for hour := range shares {
		shares[hour] /= max(rated, 1)
	}
	return shares
}

// meanSetpoint is the middle of the setpoints that a heater has through the week.
func (d *device) meanSetpoint() float32 {
	if d.habit == nil {
		return celsius(d.setpoint)
	}
	least, most := d.habit.extremes()
	return celsius(usualSetpoint) + setpointStep*(least+most)/2
}

// otherIn returns the other load of a kept hour, which is the given one of its day, and what was taken off for the heaters that it lacks.
func (t *transformer) otherIn(h *keptHour, hour int) (other, modelled float32, known bool) {
	duties := &t.duties
	if duties.byHour != nil {
		duties = &duties.byHour[hour]
	}
	if other, known = h.other(); h.lacking > 0 {
		modelled = min(watts(h.lacking)*duties.at(float32(h.outdoor)/10), max(other, 0))
	}
	other -= modelled
	return other - min(watts(h.appliances)*t.waitingDay[hour], max(other, 0)), modelled, known
}

// withinHour is the variance of a cycling heater's mean over an hour, as a share of that of a moment.
const withinHour = 0.6

// mostCycling is cycling before anything is known of the heaters.
func (t *transformer) mostCycling(h *keptHour) float32 {
	return withinHour * watts(h.lacking) * t.rated / float32(max(len(t.slots), 1)) / 4
}

// cycling returns the variance that heaters which drew so much, and switch a few times a day, add to an hour's mean.
func (t *transformer) cycling(h *keptHour, modelled float32) float32 {
	return withinHour * t.duties.switching * modelled * t.duties.rated * max(1-modelled/max(watts(h.lacking), 1), 0)
}

// explained returns the share of the swings from day to day that such heaters account for.
func (t *transformer) explained(hour int) float32 {
	return min(t.unrecorded[hour].variance/max(t.dayToDay, 1), 1)
}

// doubtEstimates corrects the load at 0 °C, and the variance, of an hour that rests on estimates. The heaters' cycles are no longer
// in other load, but they and the models have left an error in its mean. So that is weighed against the guess from a live meter alone.
func (t *transformer) doubtEstimates(hour int, load, variance float32) (float32, float32) {
	u := t.unrecorded[hour]
	if u.days == 0 {
		return load, variance
	}
	size, miss, now := max(t.size(), 1), t.duties.doubt*u.watts, t.slope*t.zone.outdoorNow
	// An appliance may be newer than the history. Three standard deviations cover the case that all are.
	waiting := max(t.unrecorded[(hour+hoursPerDay-1)%hoursPerDay].waiting, u.waiting, t.unrecorded[(hour+1)%hoursPerDay].waiting)
	inMean := miss*miss + u.variance/u.days + waiting*waiting/9
	if t.meter.trustedAt != 0 {
		weight := inMean / (inMean + max(t.varianceWithNoPast()-t.guessVariance(t.level()/size), 1))
		load, inMean = load+weight*(t.level()-now-load), (1-weight)*inMean
	}
	return load, inMean + max(variance*(1-t.explained(hour)), min(variance, t.guessVariance((load+now)/size)))
}

// smoothEstimates evens out the part of the hourly means that is the luck of those cycles.
func (t *transformer) smoothEstimates(means *[hoursPerDay]float32) {
	given := *means
	for hour := range given {
		around := (given[(hour+hoursPerDay-1)%hoursPerDay] + given[hour] + given[(hour+1)%hoursPerDay]) / 3
		means[hour] += t.explained(hour) * (around - given[hour])
	}
}
