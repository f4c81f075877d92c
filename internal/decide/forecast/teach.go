package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// readings counts the meter's readings that begin from one minute until another.
func (p *past) readings(from, until protocol.Minute) (n int) {
	h := p.history
	index := func(m protocol.Minute) int {
		return min(max(int((m-h.Start+h.Interval-1)/h.Interval), 0), len(h.Load))
	}
	for i := index(from); i < index(until); i++ {
		n += h.ReadingsIn(i)
	}
	return n
}

// teach gives each device its history, the zone the free heat that they show, and the transformer what is left of its load.
func (p *past) teach(devices []device, now protocol.Minute, unused *intake.Refusals) {
	t := p.transformer
	draw, rated, corrected := p.sumDevices(devices)
	load := p.checkedLoad(draw, now, unused)
	p.teachDevices(devices, corrected)
	t.meter.remember(p, load)
	load.dropPowerCuts()
	p.teachOther(load, draw, rated)
	t.importedUntil = max(t.importedUntil, p.minute(len(p.air)))
}

// givenHour sums an hour of a transformer's devices.
type givenHour struct {
	// draw and rated are of those that a history has, and fresh and freshRated of those among them that no earlier one had.
	draw, rated, fresh, freshRated float32
	// raised is by how much it corrects the others, and talliedRated is the rating of all that earlier ones had.
	raised, talliedRated float32
	given, anyFresh      bool
}

func (p *past) givenHours(devices []device) []givenHour {
	hours := make([]givenHour, len(p.air))
	for i, slot := range p.transformer.slots {
		d, power := &devices[slot], p.power[i]
		for hour := range hours {
			if d.given.has(p.minute(hour)) {
				hours[hour].talliedRated += d.nameplate.rated
			}
		}
		raised := d.given.corrections(p, power)
		for hour := range power.hours {
			g := &hours[hour]
			g.given, g.draw, g.rated, g.raised = true, g.draw+power.value[hour], g.rated+d.nameplate.rated, g.raised+raised[hour]
			if !d.given.has(p.minute(hour)) {
				g.anyFresh, g.fresh, g.freshRated = true, g.fresh+power.value[hour], g.freshRated+d.nameplate.rated
			}
		}
	}
	return hours
}

// joined returns an hour's sum of devices, given that some are kept already. Fresh ones are added only if the tallies
// account for all that is kept: a device that was counted twice would hide other load.
func (g *givenHour) joined(h *keptHour, enrolled float32) (draw, rated float32) {
	var fresh, freshRated float32
	if watts(h.rated) <= g.talliedRated+keptWatts {
		fresh, freshRated = g.fresh, g.freshRated
	}
	if g.rated >= enrolled-keptWatts || g.rated-freshRated >= watts(h.rated)-keptWatts {
		return g.draw, g.rated
	}
	return watts(h.draw) + g.raised + fresh, watts(h.rated) + freshRated
}

// sumDevices returns the draw of the devices that each hour has, with those that are kept, and their rating.
// corrected says that hours which were imported before have other draws or other weather now.
func (p *past) sumDevices(devices []device) (draw series, rated []float32, corrected bool) {
	t, n := p.transformer, len(p.air)
	draw, rated = series{make([]float32, n), make([]bool, n)}, make([]float32, n)
	for hour, g := range p.givenHours(devices) {
		draw.value[hour], draw.known[hour], rated[hour] = g.draw, g.given, g.rated
		corrected = corrected || g.raised != 0
		switch h := t.kept.find(p.minute(hour)); {
		case h == nil || h.draw == notKept || h.rated == 0:
		case g.given:
			draw.value[hour], rated[hour] = g.joined(h, t.rated)
			var now keptHour
			now.setDevices(draw.value[hour], rated[hour], p.outdoor[hour])
			corrected = corrected || !g.anyFresh && (max(now.draw-h.draw, h.draw-now.draw) > 1 || now.outdoor != h.outdoor)
		default:
			draw.value[hour], draw.known[hour], rated[hour], p.outdoor[hour] = watts(h.draw), true, watts(h.rated), float32(h.outdoor)/10
		}
	}
	return draw, rated, corrected
}

// checkedLoad returns the meter's hours that pass the intake.
func (p *past) checkedLoad(draw series, now protocol.Minute, unused *intake.Refusals) series {
	load, f, whole := p.check(draw, unused)
	switch {
	case p.history.Overtaken: // the verdict is that of the later one
	case whole:
		p.transformer.history.Condemn(now, f)
	case slices.Contains(load.known, true):
		p.transformer.history = intake.Source{}
	}
	return load
}

// check is intake.CheckHistory, and also notes the readings that will not be used.
func (p *past) check(draw series, unused *intake.Refusals) (load series, f intake.Finding, whole bool) {
	t, load := p.transformer, hourly(p, p.history.Load, 1)
	given := slices.Collect(load.hours)
	f, whole = intake.CheckHistory(intake.Hours{Value: load.value, Known: load.known}, intake.Hours{Value: draw.value, Known: draw.known}, t.site)
	for _, hour := range given {
		if !load.known[hour] {
			unused.Add(t.id, f, p.readings(p.minute(hour), p.minute(hour+1)))
		} else if start := p.minute(hour); start < t.kept.until-2*keptHours*60 || start >= t.importedUntil && start < t.kept.until-keptHours*60 {
			unused.Add(t.id, intake.Finding{Reason: intake.MeterTooLate}, p.readings(start, start+60))
		}
	}
	return load, f, whole
}

// CheckHistory says which readings LearnHistory would not use, and learns nothing.
func (m *Models) CheckHistory(now protocol.Instant, histories []grid.History) (unused intake.Refusals) {
	for i := range histories {
		if t := m.transformers[histories[i].Transformer]; t != nil && histories[i].Interval > 0 {
			t.section.prepareSites()
			p := newPast(&histories[i], t, now.Minute(), &unused)
			p.readDevices(m.devices, crowd{})
			draw, _, _ := p.sumDevices(m.devices)
			p.check(draw, &unused)
		}
	}
	return unused
}

// teachDevices teaches each device only the hours that are new to it, since a house's evidence adds up. If old ones
// have been corrected, each house of which the history has enough hours starts again from it.
func (p *past) teachDevices(devices []device, corrected bool) {
	t, gains := p.transformer, make([]survey, len(p.air))
	for i, slot := range t.slots {
		d, power := &devices[slot], series{p.power[i].value, slices.Clone(p.power[i].known)}
		again := corrected && len(slices.Collect(power.hours)) >= 2*hoursPerDay
		for hour := range p.power[i].hours {
			power.known[hour] = again || !d.given.has(p.minute(hour))
		}
		d.given.note(p, p.power[i])
		switch {
		case !slices.Contains(power.known, true):
		case d.plant.heats():
			if again {
				d.evidence, d.upkeep = evidence{}, upkeep{}
			}
			d.learnHistory(p, power, p.indoor[i], gains)
			d.learnSchedule(p, power, p.indoor[i])
		default:
			d.learnUse(p, power)
		}
	}
	for hour, seen := range gains {
		if seen.perDegree > 0 && !p.disturbed[hour] {
			t.zone.gains.add(hourOf(p.minute(hour)), p.outdoor[hour], -seen.excess/seen.perDegree, seen.homes, unlimited)
		}
	}
}

// teachOther keeps each hour, and adds the new ones to the profile. Where one replaces or precedes
// what was learned, that hour of the day is learned again.
func (p *past) teachOther(load, draw series, rated []float32) {
	t, known := p.transformer, max(p.transformer.kept.until, p.transformer.importedUntil)
	var again [hoursPerDay]bool
	var added []int
	for hour := range p.air {
		start := p.minute(hour)
		h := t.kept.reach(start)
		if h == nil {
			continue
		}
		before := *h
		// Devices that an hour lacks stay in, which errs toward more load, unless they may then have been in an event.
		if rated[hour] < t.rated-keptWatts && p.disturbed[hour] {
			*h = emptyHour
		} else if h.setDevices(draw.value[hour], rated[hour], p.outdoor[hour]); load.known[hour] {
			h.load = keep(load.value[hour])
		}
		if _, usable := h.other(); start < known {
			again[hourOf(start)] = again[hourOf(start)] || *h != before && (usable || before.load != notKept)
		} else if usable {
			t.other.add(hourOf(start), p.outdoor[hour], load.value[hour]-draw.value[hour], 1, profileDays)
			added = append(added, hour)
		}
	}
	for hour, changed := range again {
		if changed {
			t.relearn(hour)
		}
	}
	slope := t.other.pooled().slope(0, slopeStrength)
	for _, hour := range added {
		t.section.weekdays.add(t, p.minute(hour), p.outdoor[hour], slope, load.value[hour]-draw.value[hour])
	}
}

// remember keeps a history's last day, where the meter has no readings of its own or they are corrected.
func (m *meter) remember(p *past, load series) {
	for hour := range load.hours {
		if hour < len(p.air)-hoursPerDay {
			continue
		}
		// The meter's own quarter hours say more than an hour's mean, if they agree with it.
		if own, minutes := m.during(p.minute(hour), p.minute(hour+1), nil); minutes < 60 || keep(own) != keep(load.value[hour]) {
			for block := p.minute(hour); block < p.minute(hour+1); block += BlockMinutes {
				m.day.set(block, mean{load.value[hour], float32(BlockMinutes)})
			}
		}
	}
}
