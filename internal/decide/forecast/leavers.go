package forecast

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A device that leaves a transformer becomes other load there. That is taken back when it returns or is replaced, but
// only from the figures that still hold it. What has been learned since stays, as it does for any newcomer.

// leaver is a device whose draw was added to a transformer's other load.
type leaver struct {
	slot  grid.Slot `wire:"1"`
	home  string    `wire:"2"`
	heats bool      `wire:"3"`
	// joined is its device's, and retired is when it was unenrolled, or zero if it moved.
	joined  protocol.Minute `wire:"4"`
	retired protocol.Minute `wire:"5"`
	watts   float32         `wire:"6"`
	rated   float32         `wire:"7"`
	// The transformer's, as it left.
	keptUntil protocol.Minute `wire:"8"`
	quick     float32         `wire:"9"`
	slow      float32         `wire:"10"`
	// model is kept for a day, if it was unenrolled.
	model *savedDevice `wire:"11"`
}

// sameImport is how far apart a replacement and the retirement that comes with it can be dated.
const sameImport = 2

// NoteRetired says, before RemoveDevice, since when a home's device has been on its way out.
func (m *Models) NoteRetired(slot grid.Slot, home string, since protocol.Minute) {
	m.reach(slot)
	m.devices[slot].home, m.devices[slot].retired = home, since
}

// raise adds the lasting load of a device that has left, which was as from has it.
func (t *transformer) raise(from savedDevice, watts, rated float32) {
	l := leaver{slot: from.Slot, heats: from.plant.Heats(), joined: from.joined, watts: watts, rated: rated, keptUntil: t.kept.until, quick: t.quick, slow: t.slow}
	if devices := t.section.models.devices; int(l.slot) < len(devices) && devices[l.slot].retired != 0 {
		from.Normal = &watts
		l.home, l.retired, l.model = devices[l.slot].home, devices[l.slot].retired, &from
	}
	t.leavers = append(t.leavers, l)
	t.departed, t.anchor.usual = t.departed+watts, t.anchor.usual+watts
	for hour := range t.other {
		if t.other[hour].weight > 0 {
			t.other[hour].value += watts
		}
	}
	for i := range t.kept.hours {
		if h := &t.kept.hours[i]; h.draw != notKept {
			h.draw, h.rated, h.leavers = h.draw-keep(watts), h.rated-keep(rated), h.leavers+1
		}
	}
}

// lower undoes raise for the i'th leaver.
func (t *transformer) lower(i int) {
	l := t.leavers[i]
	var raised [hoursPerDay]mean
	for k := range t.kept.hours {
		h, share := &t.kept.hours[k], float32(0)
		if h.draw != notKept && int(h.leavers) >= len(t.leavers)-i {
			h.draw, h.rated, h.leavers, share = h.draw+keep(l.watts), h.rated+keep(l.rated), h.leavers-1, 1
		}
		if _, known := h.other(); known {
			raised[t.hourOf(t.kept.start(k))].add(share, unlimited)
		}
	}
	// An hour of the day with nothing kept has learned nothing since, unless that is too long ago to tell.
	var unlearned float32
	if t.kept.until-l.keptUntil < keptHours*60 {
		unlearned = 1
	}
	for hour := range t.other {
		if t.other[hour].weight > 0 {
			t.other[hour].value -= l.watts * raised[hour].or(unlearned)
		}
	}
	taken := l.watts * raised[t.hourOf(t.anchor.minute)].or(unlearned)
	t.departed, t.anchor.usual = max(t.departed-l.watts, 0), t.anchor.usual-taken
	// If the heater was off meanwhile, the meter's lull has taken it away once already.
	t.quick, t.slow = min(max(l.quick, t.quick), t.quick+taken), min(max(l.slow, t.slow), t.slow+taken)
	t.leavers, t.section.prepared = slices.Delete(t.leavers, i, i+1), false
}

// welcome takes back what was added for a device that is on the transformer again, and gives it the model that it left.
func (t *transformer) welcome(slot grid.Slot) {
	i := slices.IndexFunc(t.leavers, func(l leaver) bool { return l.slot == slot })
	if i < 0 {
		return
	}
	m := t.section.models
	if model := t.leavers[i].model; model != nil && m.devices[slot].heard == 0 && m.devices[slot].given.count() == 0 {
		m.restoreDevice(model)
	}
	m.devices[slot].joined = 0
	t.lower(i)
}

// findSuccessors takes back what was added for devices that were replaced: another of the
// same role came to the home as each was retired. One that came at another time may heat other rooms.
func (t *transformer) findSuccessors() {
	devices := t.section.models.devices
	for i := len(t.leavers) - 1; i >= 0; i-- {
		l := &t.leavers[i]
		if l.retired == 0 {
			continue
		}
		if j := slices.IndexFunc(t.slots, func(slot grid.Slot) bool {
			d := &devices[slot]
			return d.joined > l.joined && max(d.joined-l.retired, l.retired-d.joined) <= sameImport && d.home == l.home && d.plant.Heats() == l.heats
		}); j >= 0 {
			devices[t.slots[j]].joined = 0 // it replaces only one
			t.lower(i)
		}
	}
}

// welcomeUnsaved does what SetDevice did for each device that has come since a save.
func (t *transformer) welcomeUnsaved(saved []savedDevice) {
	known := make(map[grid.Slot]bool, len(saved))
	for i := range saved {
		known[saved[i].Slot] = true
	}
	for _, slot := range t.slots {
		if known[slot] {
			continue
		}
		d := &t.section.models.devices[slot]
		d.joined = t.savedAt.Minute()
		for _, l := range t.leavers {
			if l.home == d.home {
				d.joined = max(d.joined, l.retired)
			}
		}
		t.welcome(slot)
	}
	t.findSuccessors()
}

func (t *transformer) forgetLeaversModels(now protocol.Minute) {
	for i := range t.leavers {
		if l := &t.leavers[i]; now-l.retired > protocol.Horizon {
			l.model = nil
		}
	}
}
