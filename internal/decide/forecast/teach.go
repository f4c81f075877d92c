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

// sumDevices returns the draw of the devices that each hour has, and their rating. An hour with none is taken from
// what is kept. corrected says that hours which were imported before have other draws or other weather now.
func (p *past) sumDevices(devices []device) (draw series, rated []float32, corrected bool) {
	t, n := p.transformer, len(p.air)
	draw, rated = series{make([]float32, n), make([]bool, n)}, make([]float32, n)
	for i, slot := range t.slots {
		for hour := range p.power[i].hours {
			draw.value[hour], draw.known[hour] = draw.value[hour]+p.power[i].value[hour], true
			rated[hour] += devices[slot].nameplate.rated
		}
	}
	for hour := range n {
		h := t.kept.find(p.minute(hour))
		switch {
		case h == nil:
		case draw.known[hour]:
			var given keptHour
			given.setDevices(draw.value[hour], rated[hour], p.outdoor[hour])
			corrected = corrected || p.minute(hour) < t.importedUntil && (given.draw != h.draw || given.outdoor != h.outdoor)
		case h.draw != notKept && h.rated > 0:
			draw.value[hour], draw.known[hour], rated[hour], p.outdoor[hour] = watts(h.draw), true, watts(h.rated), float32(h.outdoor)/10
		}
	}
	return draw, rated, corrected
}

// checkedLoad returns the meter's hours that pass the intake.
func (p *past) checkedLoad(draw series, now protocol.Minute, unused *intake.Refusals) series {
	load, f, whole := p.check(draw, unused)
	if whole {
		p.transformer.history.Condemn(now, f)
	} else if slices.Contains(load.known, true) {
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

// teachDevices teaches only the hours that are new, since a house's evidence adds up. If old ones
// have been corrected, and there are enough, each house in the history starts again from it.
func (p *past) teachDevices(devices []device, corrected bool) {
	t, gains := p.transformer, make([]survey, len(p.air))
	again := corrected && len(p.air) >= 2*hoursPerDay
	for i, slot := range t.slots {
		d, power := &devices[slot], p.power[i]
		if !again {
			clear(power.known[:min(max(int((t.importedUntil-p.start)/60), 0), len(power.known))])
		}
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
