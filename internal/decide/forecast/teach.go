package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// intervalAt returns the first of the history's intervals that begins at a minute or later.
func (p *past) intervalAt(m protocol.Minute) int {
	return max(int((m-p.history.Start+p.history.Interval-1)/p.history.Interval), 0)
}

// readings counts the meter's readings that begin from one minute until another.
func (p *past) readings(from, until protocol.Minute) (n int) {
	h := p.history
	for i := p.intervalAt(from); i < min(p.intervalAt(until), len(h.Load)); i++ {
		n += h.ReadingsIn(i)
	}
	return n
}

// teach gives each device its history, the zone the free heat that they show, and the transformer what is left of its load.
func (p *past) teach(devices []device, now protocol.Minute, unused *intake.Refusals) {
	t := p.transformer
	p.sharpenEstimates(devices)
	sum := p.sumDevices(devices)
	load, f, refused := p.check(sum, unused)
	passed, redrawn := slices.Collect(load.hours), p.redraws(sum)
	p.dropMisdatedLoads(load)
	redrawn = redrawn && p.stillAtOdds(passed)
	p.teachSharing(devices, now)
	p.teachDevices(devices, now)
	t.meter.remember(p, load)
	load.dropPowerCuts()
	p.teachOther(load, sum)
	for i, slot := range t.slots {
		t.keepImported(&devices[slot], p.start, p.power[i], p.indoor[i])
	}
	t.forgetImported()
	last := !p.history.Overtaken // or else the verdict on a file is that on the later one
	if refused && last && blamesEither(f) {
		p.keepRefused()
	}
	together := t.judgeKept(now, last && len(passed) > 0, redrawn)
	if refused && last {
		t.history.Condemn(now, f)
	}
	for _, hour := range passed {
		if h := t.kept.find(p.minute(hour)); h != nil && h.shelved {
			unused.Add(t.id, together, p.readings(p.minute(hour), p.minute(hour+1)))
		}
	}
	t.importedUntil = max(t.importedUntil, p.minute(len(p.air)))
}

// deviceSum is the draw of a transformer's devices in each hour of a history.
type deviceSum struct {
	draw  series
	rated []float32 // of the devices that draw includes
	// unrecorded is the rating of the heaters that it does not, and waiting that of such appliances.
	unrecorded, waiting []float32
	// imported marks the hours that are added up from histories, and not taken from what is kept.
	imported []bool
}

// sumDevices adds to the devices that each hour has those that earlier histories had.
// An hour that was measured live gives way only to a history of every device.
func (p *past) sumDevices(devices []device) deviceSum {
	t, n := p.transformer, len(p.air)
	sum := deviceSum{draw: series{make([]float32, n), make([]bool, n)}, rated: make([]float32, n), unrecorded: make([]float32, n), waiting: make([]float32, n), imported: make([]bool, n)}
	draw, counted := sum.draw, make([]int, n)
	for i, slot := range t.slots {
		d, power := &devices[slot], p.power[i]
		earlier := t.importedOf(d.id)
		for hour := range n {
			watts, known := earlier.at(p.minute(hour))
			if hour < len(power.known) && power.known[hour] {
				watts, known, draw.known[hour] = power.value[hour], true, true
			}
			switch {
			case known:
				draw.value[hour], sum.rated[hour], counted[hour] = draw.value[hour]+watts, sum.rated[hour]+d.nameplate.Rated, counted[hour]+1
			case d.plant.Heats():
				sum.unrecorded[hour] += d.nameplate.Rated
			case d.appliance != nil:
				sum.waiting[hour] += d.nameplate.Rated
			}
		}
	}
	for hour := range n {
		h := t.kept.find(p.minute(hour))
		if h != nil && h.draw != notKept && h.rated > 0 && (!draw.known[hour] || !h.imported && counted[hour] < len(t.slots)) {
			draw.value[hour], draw.known[hour], sum.rated[hour], p.outdoor[hour] = watts(h.draw), true, watts(h.rated), float32(h.outdoor)/10
			sum.unrecorded[hour], sum.waiting[hour] = watts(h.lacking), watts(h.appliances)
		} else {
			draw.known[hour], sum.imported[hour] = counted[hour] > 0, true
		}
	}
	return sum
}

// lacking returns the share of the enrolled rating that the known hours lack, on average.
func (s *deviceSum) lacking(enrolled float32) float32 {
	var share mean
	for hour := range s.draw.hours {
		share.add(max(1-s.rated[hour]/max(enrolled, 1), 0), unlimited)
	}
	return share.value
}

// check is intake.CheckHistory, and also notes the readings that will not be used.
func (p *past) check(sum deviceSum, unused *intake.Refusals) (load series, f intake.Finding, whole bool) {
	t, load := p.transformer, hourly(p, p.history.Load, 1)
	given := slices.Collect(load.hours)
	f, whole = intake.CheckHistory(intake.Hours{Value: load.value, Known: load.known}, intake.Hours{Value: sum.draw.value, Known: sum.draw.known, Lacking: sum.lacking(t.rated)}, t.site)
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
			m.checked(now, &histories[i], t, &unused)
		}
	}
	return unused
}

// teachOther keeps each hour, and adds the new ones to the profile. Where one replaces or precedes
// what was learned, that hour of the day is learned again.
func (p *past) teachOther(load series, sum deviceSum) {
	draw, rated := sum.draw, sum.rated
	t, known := p.transformer, max(p.transformer.kept.until, p.transformer.importedUntil)
	var again [hoursPerDay]bool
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
			h.file(keep(load.value[hour]))
		}
		if h.draw != notKept {
			h.lacking, h.appliances = keep(sum.unrecorded[hour]), keep(sum.waiting[hour])
		}
		h.imported = h.imported || sum.imported[hour] && h.draw != notKept
		if _, usable := h.other(); start < known {
			again[t.hourOf(start)] = again[t.hourOf(start)] || *h != before && (usable || before.load != notKept)
		} else if usable {
			t.other.add(t.hourOf(start), p.outdoor[hour], load.value[hour]-draw.value[hour], 1, profileDays)
		}
	}
	for hour, changed := range again {
		if changed {
			t.relearn(hour)
		}
	}
}

// remember keeps a history's last day, where the meter has no readings of its own or they are corrected.
func (m *meter) remember(p *past, load series) {
	for hour := range load.hours {
		if hour >= len(p.air)-hoursPerDay {
			m.rememberHour(p.minute(hour), load.value[hour])
		}
	}
}

func (m *meter) rememberHour(start protocol.Minute, load float32) {
	// The meter's own quarter hours say more than an hour's mean, if they agree with it.
	if own, minutes := m.during(start, start+60, nil); minutes < 60 || keep(own) != keep(load) {
		for block := start; block < start+60; block += BlockMinutes {
			m.day.set(block, mean{load, float32(BlockMinutes)})
		}
	}
}
