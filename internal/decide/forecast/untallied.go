package forecast

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Release 83ba994 kept only the sum of what it imported, so each device's part in that has to be estimated.

// startTallies takes every device to be in whatever a release without tallies imported. Each hour's sum is shared
// among the heaters by the heat that each has used, so that it has the same errors as the files had.
func (t *transformer) startTallies(devices []device, now protocol.Instant) {
	untallied := !t.tallied && t.importedUntil > 0
	if t.tallied = true; !untallied {
		return
	}
	t.section.prepare(now)
	var needs float32
	need := func(d *device) float32 {
		if !d.plant.Heats() || d.upkeep.hours < hoursPerDay {
			return 0
		}
		return d.upkeep.heat / d.upkeep.hours * d.plant.Rated / d.plant.Heat(d.plant.Rated, t.zone.now)
	}
	for _, slot := range t.slots {
		needs += need(&devices[slot])
	}
	for start := t.importedUntil - 2*keptHours*60; start < t.importedUntil; start += 60 {
		h := t.kept.find(start)
		for _, slot := range t.slots {
			d := &devices[slot]
			if d.habit != nil && start >= now.Minute()-slotsPerWeek*slotMinutes { // no report has replaced it yet
				d.markTaught(slotOf(d.wall(start)))
				d.markTaught(slotOf(d.wall(start + slotMinutes)))
			}
			if d.given.add(start, taughtDay{}); h != nil && h.draw != notKept && h.rated > 0 && needs > 0 {
				h.imported = true
				t.keepImported(d, start, series{[]float32{watts(h.draw) * need(d) / needs}, []bool{true}}, series{})
				t.importedOf(d.id).estimated = true
			}
		}
	}
	for i := range t.imported {
		t.imported[i].rooms = nil // no device learns from an estimate
	}
}

// sharpenEstimates gives the estimated draws of a history's devices its shape, and leaves their totals and each hour's sum
// as they are. So a repeat changes no sum, and a corrected scale changes it rightly.
func (p *past) sharpenEstimates(devices []device) {
	t, moved := p.transformer, make([]float32, len(p.air))
	var rest *importedDraws
	for i, slot := range t.slots {
		d, power := t.importedOf(devices[slot].id), p.power[i]
		if d == nil || !d.estimated {
			continue
		}
		hours := slices.DeleteFunc(slices.Collect(power.hours), func(hour int) bool { _, known := d.at(p.minute(hour)); return !known })
		var was, now float32
		for _, hour := range hours {
			draw, _ := d.at(p.minute(hour))
			was, now = was+draw, now+power.value[hour]
		}
		if !devices[slot].plant.Heats() { // it was given no share, so its file is taken for a repeat
			was, now = 1, 1
		}
		if len(hours) == 0 && devices[slot].plant.Heats() {
			rest = d
		}
		for _, hour := range hours {
			if draw, _ := d.at(p.minute(hour)); now > 0 {
				moved[hour] += draw - power.value[hour]*was/now
				d.set(p.minute(hour), power.value[hour]*was/now)
			}
		}
		d.estimated = 2*len(hours) < len(d.steps)
	}
	for hour, watts := range moved {
		if draw, known := rest.at(p.minute(hour)); known {
			rest.set(p.minute(hour), draw+watts)
		}
	}
}
