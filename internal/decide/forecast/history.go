package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// series is a history in whole hours. Only the hours marked known have a value.
type series struct {
	value []float32
	known []bool
}

// hours yields the hours that are known.
func (s series) hours(yield func(int) bool) {
	for hour, known := range s.known {
		if known && !yield(hour) {
			return
		}
	}
}

// past is one transformer's history, in whole hours from start.
type past struct {
	history     *grid.History
	transformer *transformer
	start       protocol.Minute
	outdoor     []float32
	air         []thermal.Air
	// power and indoor have a series for each of the transformer's slots. It is empty if the history lacks the device.
	power, indoor []series
	// disturbed marks the hours of events and power cuts, and of recovery from them.
	disturbed []bool
	// latest adds what is kept of its devices' earlier histories, and revised marks the hours in which it differs from them.
	latest  *past
	revised []bool
	// shared lists the devices that have one meter between them.
	shared [][]grid.Slot
	// twinned has those that only seem to.
	twinned map[grid.Slot]sharing
}

func (p *past) minute(hour int) protocol.Minute { return p.start + protocol.Minute(60*hour) }

// LearnHistory learns from transformers' pasts, and says which meters' readings it will not use. They, their devices and the
// weather of those days must be set first. Hours that were imported before are corrected, so a repeat changes nothing.
// No habit is learned from the events given, nor from others that the heaters show by stopping together.
func (m *Models) LearnHistory(now protocol.Instant, histories []grid.History, events []Span) (unused intake.Refusals) {
	var pasts []*past
	crowds := map[*zone]crowd{}
	for i := range histories {
		h := &histories[i]
		t := m.transformers[h.Transformer]
		if t == nil || h.Interval <= 0 {
			continue
		}
		t.section.prepareSites()
		t.startTallies(m.devices, now)
		p := newPast(h, t, now.Minute(), &unused)
		if len(p.air) == 0 {
			continue
		}
		if crowds[t.zone] == nil {
			crowds[t.zone] = crowd{}
		}
		p.readDevices(m.devices, &unused)
		p.joinEarlier(m.devices)
		for i, slot := range t.slots {
			d := &m.devices[slot]
			if slices.ContainsFunc(h.Devices, func(row grid.DeviceHistory) bool { return row.Device == d.id }) {
				d.learnedFrom = min(cmp.Or(d.learnedFrom, h.Start), h.Start)
			}
			if d.plant.Heats() {
				crowds[t.zone].add(p.latest, d, p.latest.power[i], p.latest.indoor[i])
			}
		}
		pasts = append(pasts, p)
	}
	cuts, summed := map[*zone][]pastCut{}, map[*section]bool{}
	for _, p := range pasts {
		z, s := p.transformer.zone, p.transformer.section
		if _, found := cuts[z]; !found {
			cuts[z] = crowds[z].cuts()
		}
		spans := append(p.recallCuts(crowds[z], cuts[z]), events...)
		p.markDisturbed(spans)
		p.latest.markDisturbed(spans)
		p.teach(m.devices, now.Minute(), &unused)
		s.prepared = false
	}
	for _, p := range pasts {
		s := p.transformer.section
		if s.sumGains(p.transformer.zone, now.Minute()); !summed[s] {
			s.relearnWeekdays()
			summed[s] = true
		}
	}
	return unused
}

// readDevices averages each device's history into hours.
func (p *past) readDevices(devices []device, unused *intake.Refusals) {
	p.transformer.passOnImported(devices)
	slots := p.transformer.slots
	p.power, p.indoor = make([]series, len(slots)), make([]series, len(slots))
	for i, slot := range slots {
		d := &devices[slot]
		row := slices.IndexFunc(p.history.Devices, func(row grid.DeviceHistory) bool { return row.Device == d.id })
		if row < 0 {
			continue
		}
		p.power[i] = hourly(p, p.history.Devices[row].Power, 1)
		if d.plant.Heats() {
			p.indoor[i] = hourly(p, p.history.Devices[row].Indoor, 0.01)
			p.indoor[i].dropOutside(1, 45)
		}
	}
	p.splitShared(devices)
	for i, slot := range slots {
		d, given := &devices[slot], slices.Collect(p.power[i].hours)
		p.power[i].dropOutside(2*d.plant.Least(), 2*d.plant.Most())
		for _, hour := range given {
			if !p.power[i].known[hour] {
				f := intake.Finding{Reason: intake.DeviceOverRating, Seen: p.power[i].value[hour] / 1000, Expected: d.plant.Most() / 1000}
				unused.Add(p.transformer.id, f, p.intervalAt(p.minute(hour+1))-p.intervalAt(p.minute(hour)))
			}
		}
	}
}

// weekError is the share by which a house's past days differ from today.
const weekError = 0.015

const unlimited = 1e9

func newPast(h *grid.History, t *transformer, now protocol.Minute, unused *intake.Refusals) *past {
	length := len(h.Load)
	for _, d := range h.Devices {
		length = max(length, len(d.Power))
	}
	end := h.Start + protocol.Minute(length)*h.Interval
	p := &past{history: h, transformer: t}
	if ahead := p.readings(now+60, end); ahead > 0 {
		unused.Add(t.id, intake.Finding{Reason: intake.MeterAhead, Seen: float32(end - now)}, ahead)
	}
	end = min(end, now+60)
	p.start = (max(h.Start, end-2*profileDays*hoursPerDay*60) + 59) / 60 * 60
	for m := p.start; m+60 <= end; m += 60 {
		outdoor := t.zone.forecastAt(m + 30)
		p.outdoor, p.air = append(p.outdoor, outdoor), append(p.air, thermal.NewAir(outdoor, usualGain))
	}
	p.disturbed = make([]bool, len(p.air))
	if lost := p.outsideWholeHours(end); lost > 0 {
		unused.Add(t.id, intake.Finding{Reason: intake.MeterTooLate}, lost)
	}
	return p
}

// outsideWholeHours counts the meter's readings up to end that are in no hour which is learned from, and the devices' that are too old.
func (p *past) outsideWholeHours(end protocol.Minute) (n int) {
	h, used := p.history, make([]bool, len(p.history.Load))
	for hour := range hourly(p, h.Load, 1).hours {
		for m := p.minute(hour); m < p.minute(hour+1); m += min(h.Interval, 60) {
			used[(m-h.Start)/h.Interval] = true
		}
		used[(p.minute(hour+1)-1-h.Start)/h.Interval] = true
	}
	for i := range h.Load {
		if !used[i] && h.Start+protocol.Minute(i)*h.Interval < end {
			n += h.ReadingsIn(i)
		}
	}
	for _, d := range h.Devices {
		for _, power := range d.Power[:min(int(max(p.start-h.Start, 0)/h.Interval), len(d.Power))] {
			if power != grid.Missing {
				n++
			}
		}
	}
	return n
}

// hourly averages one of a history's series into hours, and scales it. An hour with any part missing is unknown.
func hourly[T ~int32](p *past, values []T, scale float32) series {
	s := series{value: make([]float32, len(p.air)), known: make([]bool, len(p.air))}
	interval := p.history.Interval
	for hour := range s.value {
		from := p.start + protocol.Minute(60*hour) - p.history.Start
		var sum float32
		m := from
		for i := int(from / interval); m < from+60 && i < len(values) && values[i] != grid.Missing; i++ {
			next := min(protocol.Minute(i+1)*interval, from+60)
			sum, m = sum+float32(values[i])*float32(next-m), next
		}
		s.value[hour], s.known[hour] = sum*scale/60, m == from+60
	}
	return s
}

func (s series) dropOutside(least, most float32) {
	for i, value := range s.value {
		s.known[i] = s.known[i] && value >= least && value <= most
	}
}

// dropPowerCuts drops the hours in which a meter read nothing, and those on either side, in which it read too little.
func (s series) dropPowerCuts() {
	for _, hour := range slices.Collect(s.hours) {
		if s.value[hour] == 0 {
			clear(s.known[max(hour-1, 0):min(hour+2, len(s.known))])
		}
	}
}

func (s series) knownAround(i int) bool { return s.known[i-1] && s.known[i] && s.known[i+1] }

// historyFit is the house that some hours of a history show. It is zero if they were too mild to show one.
type historyFit struct {
	thermal.House
	past                                  *past
	plant                                 thermal.Plant
	power, indoor                         series
	heat, lift                            []float32
	heatSum, liftSum, hours, warmingError float32
}

// fitHistory finds a house's loss, from the heat it used over all the hours, and its warming, from how its temperature followed the heater.
func (d *device) fitHistory(p *past, power, indoor series) historyFit {
	plant := d.plant
	if d.scaledByMeters() || d.timed != nil && d.unit.stripsOnly && !d.abilities.Has(protocol.Varies) {
		plant = d.nameplate
		plant.Watts, power = thermal.RunTime, p.compressorHours(power, plant.Rated)
	}
	heat, lift := make([]float32, len(p.air)), make([]float32, len(p.air))
	var heatSum, liftSum, hoursSeen float32
	for i, a := range p.air {
		if !power.known[i] {
			continue
		}
		inside := celsius(d.setpoint)
		if indoor.known[i] {
			inside = indoor.value[i]
		}
		heat[i], lift[i] = plant.Heat(power.value[i], a), max(inside-a.Balance, 0)
		heatSum, liftSum, hoursSeen = heatSum+heat[i], liftSum+lift[i], hoursSeen+1
	}
	const leastLift = 3 // degrees; milder days say nothing of heating
	if liftSum <= leastLift*hoursSeen {
		return historyFit{}
	}
	f := historyFit{past: p, plant: plant, power: power, indoor: indoor, heat: heat, lift: lift, heatSum: heatSum, liftSum: liftSum, hours: hoursSeen}
	f.Loss = heatSum / liftSum
	f.Warming, f.warmingError = fitWarming(f.Loss, heat, lift, power, indoor)
	return f
}

// learnHistory gives a house those two pieces of evidence. drift is the degrees that it may have gained or lost over the hours.
func (d *device) learnHistory(f historyFit, drift float32) {
	if f.hours == 0 || f.plant.Kind != d.plant.Kind {
		return
	}
	scale := f.Warming
	if f.Warming > 0 {
		d.evidence.Add(1, 0, 0, f.Warming, f.warmingError*f.Warming)
	} else {
		scale = thermal.TypicalHouse(d.plant.Kind).Warming
	}
	if d.upkeep.add(f.hours, f.heatSum, f.liftSum); !d.upkeep.used {
		d.evidence.Add(f.heatSum, f.liftSum, 0, 0, drift+weekError*scale*f.heatSum)
	}
}

// addGains adds what each hour needed beyond the fitted house.
func (f historyFit) addGains(gains []survey) {
	weight := float32(1)
	if f.setsBack() {
		weight = 0.1
	}
	for i := 1; i < len(f.heat)-1; i++ {
		if !f.power.knownAround(i) {
			continue
		}
		excess := f.heat[i] - f.Loss*f.lift[i]
		if f.Warming > 0 && f.indoor.knownAround(i) {
			surplus, rise := aroundHour(i, f.Loss, f.heat, f.lift, f.indoor)
			excess = surplus - rise/f.Warming
		}
		output := f.plant.Output(f.past.air[i])
		gains[i].add(weight*excess/output, weight*f.Loss/output)
		gains[i].homes -= 1 - weight
	}
}

// setsBack reports whether the house is kept at two levels. The heat that its walls then give and take would pass for every house's free heat.
func (f historyFit) setsBack() bool {
	if f.indoor.count() < hoursPerDay {
		return false
	}
	_, _, found := twoLevels(f.indoor)
	return found
}

// aroundHour returns the spare heat and the rise in temperature, each per hour,
// around hour i.
func aroundHour(i int, loss float32, heat, lift []float32, indoor series) (surplus, rise float32) {
	surplus = blur(heat[i-1], heat[i], heat[i+1]) - loss*blur(lift[i-1], lift[i], lift[i+1])
	return surplus, (indoor.value[i+1] - indoor.value[i-1]) / 2
}

// blur smooths hourly means as much as taking their difference smooths a rise, for cycles of three to five hours.
func blur(before, hour, after float32) float32 { return (before + 3*hour + after) / 5 }

// fitWarming regresses rise on spare heat. It returns zero if hourly means cannot show the house's cycles.
func fitWarming(loss float32, heat, lift []float32, power, indoor series) (warming, relativeError float32) {
	var xx, xy, yy, raw, count float32
	for i := 1; i < len(heat)-1; i++ {
		if power.knownAround(i) && indoor.knownAround(i) {
			x, y := aroundHour(i, loss, heat, lift, indoor)
			xx, xy, yy, count = xx+x*x, xy+x*y, yy+y*y, count+1
			raw += (heat[i] - loss*lift[i]) * (heat[i] - loss*lift[i])
		}
	}
	// If smoothing leaves little of the heater's swings, its cycle is too short for hours to show.
	const fewestHours, leastFit, leastLeft = 12, 0.6, 0.1
	if count < fewestHours || xy <= 0 || xx < leastLeft*raw || xy*xy < leastFit*xx*yy {
		return 0, 0
	}
	return xy / xx, 0.03*raw/xx + 0.05 + 1 - xy*xy/(xx*yy)
}

// guessSetpoint takes a home's mean temperature as its setpoint, until it reports.
func (d *device) guessSetpoint(indoor series) {
	var usual mean
	for i, known := range indoor.known {
		if known {
			usual.add(indoor.value[i], unlimited)
		}
	}
	d.setpoint = protocol.CentiC(100 * usual.or(celsius(usualSetpoint)))
	d.indoor = d.setpoint
}
