package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// Devices learn from the latest figures for each hour, whichever files gave them. So a file is joined
// to what is kept of the earlier ones, and neither the parts of a history nor their order can matter.

// joinEarlier makes the history that the devices learn from: the file's hours, and the others that are kept.
func (p *past) joinEarlier(devices []device) {
	t, from, until := p.transformer, p.start, p.minute(len(p.air))
	p.latest, p.revised = p, make([]bool, len(p.air))
	t.forgetCarried(max(t.kept.until, until))
	imported := t.allImported(devices)
	for _, d := range imported {
		from, until = min(from, d.from), max(until, d.from+protocol.Minute(60*len(d.steps)))
	}
	if len(imported) == 0 || until-from > 3*keptHours*60 { // a file of another season has nothing to do with them
		return
	}
	l, n, offset := &past{transformer: t, start: from}, int(until-from)/60, int(p.start-from)/60
	for m := from; m < until; m += 60 {
		outdoor := t.zone.forecastAt(m + 30)
		if h := t.kept.find(m); !p.spans(m) && !t.zone.weather.Covers(m, m+60) && h != nil && h.draw != notKept {
			outdoor = float32(h.outdoor) / 10
		}
		l.outdoor, l.air = append(l.outdoor, outdoor), append(l.air, thermal.NewAir(outdoor, usualGain))
	}
	for i, slot := range t.slots {
		d, power, indoor := &devices[slot], newSeries(n), newSeries(n)
		earlier := t.latestOf(d)
		shift := misdating(p.power[i].count(), func(shift int) (int, bool) { return p.compare(earlier, p.power[i], shift) })
		p.keepRooms(i, d, earlier, shift)
		p.dropMisdated(d, earlier, p.power[i], shift)
		for hour := range n {
			// What is kept under its name may be of a device that it has replaced.
			if room := earlier.room(l.minute(hour)); room != notGiven && d.given.has(l.minute(hour)) {
				power.value[hour], power.known[hour] = earlier.at(l.minute(hour))
				indoor.value[hour], indoor.known[hour] = roomStep*float32(room), room != noRoom
			}
		}
		for own := range p.power[i].hours {
			hour, watts := own+offset, p.power[i].value[own]
			p.revised[own] = p.revised[own] || power.known[hour] && importedSteps(power.value[hour]) != importedSteps(watts)
			power.value[hour], power.known[hour] = watts, true
			indoor.value[hour], indoor.known[hour] = p.indoor[i].at(own)
		}
		l.power, l.indoor = append(l.power, power), append(l.indoor, indoor)
	}
	l.disturbed, p.latest = make([]bool, n), l
}

// widestZone is the most hours by which a time zone differs from UTC.
const widestZone = 14

// misdating looks whether a file of so many hours has the figures that are kept, under other times. It returns how much later those are.
func misdating(hours int, compare func(shift int) (same int, differs bool)) int {
	if _, differs := compare(0); !differs {
		return 0
	}
	for apart := 1; apart <= 2*widestZone; apart++ {
		shift := (apart + 1) / 2 * (1 - apart%2*2) // the nearest first
		if same, differs := compare(shift); !differs && same >= max(hoursPerDay, hours/2) {
			return shift
		}
	}
	return 0
}

// keepRooms gives the hours for which a file has only power the temperatures that are kept, so many hours later.
func (p *past) keepRooms(i int, d *device, earlier *importedDraws, shift int) {
	for hour := range p.power[i].hours {
		m := p.minute(hour + shift)
		if room := earlier.room(m); room > noRoom && d.plant.Heats() && d.given.has(m) && !p.indoor[i].known[hour] {
			p.indoor[i].value[hour], p.indoor[i].known[hour] = roomStep*float32(room), true
		}
	}
}

// dropMisdated drops the hours that stick out at one end of a file which was kept so many hours later. They were never real.
func (p *past) dropMisdated(d *device, earlier *importedDraws, power series, shift int) {
	for hour := range power.hours {
		m := p.minute(hour + shift)
		if _, replaced := power.at(hour + shift); !replaced && earlier.room(m) != notGiven {
			earlier.rooms[(m-earlier.from)/60] = notGiven
			d.unteachHabit(d.wall(m))
		}
	}
}

// compare counts the hours of a file that are kept so many hours later, until one differs there.
func (p *past) compare(earlier *importedDraws, power series, shift int) (same int, differs bool) {
	for hour := range power.hours {
		if m := p.minute(hour + shift); earlier.room(m) != notGiven {
			if watts, _ := earlier.at(m); importedSteps(watts) != importedSteps(power.value[hour]) {
				return same, true
			}
			same++
		}
	}
	return same, false
}

func (p *past) spans(m protocol.Minute) bool { return m >= p.start && m < p.minute(len(p.air)) }

func newSeries(hours int) series { return series{make([]float32, hours), make([]bool, hours)} }

// at is safe on the empty series of a device that a history lacks.
func (s series) at(hour int) (float32, bool) {
	if hour < 0 || hour >= len(s.known) || !s.known[hour] {
		return 0, false
	}
	return s.value[hour], true
}

func (s series) count() (n int) {
	for range s.hours {
		n++
	}
	return n
}

// A room's temperature is kept in steps of roomStep degrees. notGiven marks an hour that no file had, and noRoom one that had only power.
const (
	roomStep         = 0.02
	notGiven, noRoom = 0, 1
)

func roomSteps(celsius float32, known bool) int16 {
	if !known {
		return noRoom
	}
	return int16(math.Round(float64(celsius) / roomStep))
}

// pastCut is an hour in which a zone's heaters were found to have stopped together, and how many of them were seen.
type pastCut struct {
	start   protocol.Minute `wire:"1"`
	heaters int32           `wire:"2"`
}

// recallCuts returns the spans of the cuts that a crowd has shown, and of those that a larger one showed before in hours that are as they were.
func (p *past) recallCuts(c crowd, found []pastCut) (spans []Span) {
	t := p.transformer
	t.cuts = slices.DeleteFunc(t.cuts, func(cut pastCut) bool {
		return c[cut.start].heaters >= float32(cut.heaters) || p.spans(cut.start) && p.revised[(cut.start-p.start)/60] ||
			cut.start < t.kept.until-2*keptHours*60
	})
	for _, cut := range found {
		if !slices.ContainsFunc(t.cuts, func(known pastCut) bool { return known.start == cut.start }) {
			t.cuts = append(t.cuts, cut)
		}
	}
	for _, cut := range t.cuts {
		spans = append(spans, Span{t.section.feeder, cut.start - beforeCut, cut.start + 60 + afterCut})
	}
	return spans
}

// teachDevices gives the devices their houses and habits, and the zone its free heat, if any hour is new or differs.
func (p *past) teachDevices(devices []device, now protocol.Minute) {
	t, l := p.transformer, p.latest
	var news, corrected bool
	var held, taught int
	for i, slot := range t.slots {
		d := &devices[slot]
		held, taught = held+l.power[i].count(), taught+d.given.count()
		differs, again := p.teachHouse(i, d, now)
		news, corrected = news || differs, corrected || again
	}
	imported := t.allImported(devices)
	if outdated := l == p && len(imported) > 0 && p.start < imported[0].from; !news || outdated {
		return
	}
	gains := make([]survey, len(l.air))
	for i, slot := range t.slots {
		switch d := &devices[slot]; {
		case l.power[i].count() == 0:
		case d.plant.Heats():
			fit := d.fitHistory(l, l.power[i], l.indoor[i])
			if fit.addGains(gains); d.heard == 0 && fit.hours > 0 {
				d.guessSetpoint(l.indoor[i])
			}
			d.learnSchedule(l, l.power[i], l.indoor[i])
			d.learnResting(l, l.power[i], l.indoor[i])
		case d.appliance != nil:
			d.appliance.model().teach(d, l, l.power[i])
		default:
			d.learnUse(l, l.power[i])
			d.learnCovered(l, l.power[i])
		}
	}
	// A few hours do not take the place of weeks that are no longer kept.
	if t.gains != nil && !corrected && 3*held < taught {
		return
	}
	t.replaceGains(l, gains, devices, now)
}

// replaceGains takes what each hour of a history has shown, in place of what any showed before.
func (t *transformer) replaceGains(l *past, gains []survey, devices []device, now protocol.Minute) {
	t.takeBackGains()
	t.claimGains(devices, now)
	for hour, seen := range gains {
		if seen.perDegree > 0 && !l.disturbed[hour] {
			t.addGains(hourOf(l.minute(hour)), l.outdoor[hour], -seen.excess/seen.perDegree, seen.homes)
		}
	}
}

// teachHouse teaches the i'th device the hours that are new to it, since evidence adds up, or else starts its house again
// from all of them. That loses what reports have taught, so once that is much, it needs a correction that matters, and enough hours.
func (p *past) teachHouse(i int, d *device, now protocol.Minute) (differs, corrected bool) {
	const fewestHours, fewGaps, fewLessons = 2 * hoursPerDay, 2, 6 * 60 // the last in minutes
	l, given := p.latest, &d.given
	fresh := series{l.power[i].value, slices.Clone(l.power[i].known)}
	var repeated tally
	var before, all usage
	gaps, appended := 0, true
	for hour := range l.power[i].hours {
		m, figures := l.minute(hour), l.taught(i, hour, d)
		if all.add(figures); given.has(m) {
			fresh.known[hour] = false
			repeated.add(m, figures)
			before.add(figures)
			appended = appended && before == all
		} else if given.has(m - 60) {
			gaps++
		}
	}
	changed, misled := given.review(&repeated, d.upkeep.lift)
	// Scattered hours may have been no fair sample, as when all those in which the heater ran were thrown out.
	misled = misled || gaps > fewGaps && all.differs(before, d.upkeep.lift)
	rerated := given.rated != 0 && max(given.rated-d.nameplate.Most(), d.nameplate.Most()-given.rated) > rerateAt*given.rated
	corrected = misled && l.power[i].count() >= fewestHours || rerated && p.power[i].count() >= fewestHours
	if !changed && !corrected && fresh.count() == 0 {
		return false, false
	}
	if given.count() == 0 && (d.upkeep.hours > 0 || d.evidence.Empty()) {
		given.since = now - protocol.Minute(60*d.upkeep.hours)
	}
	reported := d.heard != 0 && now-given.since >= fewLessons
	allKept := repeated.count() > widestZone && repeated.count()+widestZone >= given.count()
	if corrected {
		given.since, reported = now, false
	}
	if corrected || !reported && allKept && (d.heard == 0 || changed || !appended || fresh.count() > repeated.count()/16) {
		*given, fresh = tally{since: given.since}, l.power[i]
		d.evidence, d.upkeep, d.otherStage = thermal.Evidence{}, upkeep{}, nil
		if d.heard == 0 {
			d.setpoint = usualSetpoint
		}
	}
	for hour := range fresh.hours {
		given.add(l.minute(hour), l.taught(i, hour, d))
	}
	if given.rated == 0 {
		given.rated = d.nameplate.Most()
	}
	if d.plant.Heats() && fresh.count() > 0 {
		d.addHours(d.fitHistory(l, fresh, l.indoor[i]), d.fitHistory(l, l.power[i], l.indoor[i]), reported)
	}
	return true, corrected
}

// addHours teaches a house the fresh part of a history. A few hours may have been spent cooling or warming,
// so they bring their share of what all the hours show. If even those are few, they count for little beside its reports.
func (d *device) addHours(fresh, whole historyFit, reported bool) {
	if fresh.hours > 0 && whole.hours > fresh.hours {
		fresh.heatSum, fresh.Warming, fresh.warmingError = whole.Loss*fresh.liftSum, whole.Warming, whole.warmingError*sqrt(whole.hours/fresh.hours)
	}
	drift := float32(0.5) // it ended within about a degree of where it began
	if reported && whole.hours > 0 {
		drift *= max(1, 4*hoursPerDay/whole.hours)
	}
	d.learnHistory(fresh, drift)
}
