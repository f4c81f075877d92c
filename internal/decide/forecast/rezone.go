package forecast

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
)

// Hours that were learned by one zone's clocks mean other times by another's. So every save has its clocks, and whatever
// comes under others, by a new setting or from a save, is filed again where they put the time at which it was seen.

// rezoning moves what was learned from one zone's clocks to another's. A nil one moves nothing.
type rezoning struct {
	from, to clocks
	// weeks has the results of slots, which most devices share.
	weeks map[protocol.Minute]*[slotsPerWeek]slotMove
}

type slotMove struct{ from, to int }

func newRezoning(from, to clocks) *rezoning {
	if slices.Equal(from, to) {
		return nil
	}
	return &rezoning{from, to, map[protocol.Minute]*[slotsPerWeek]slotMove{}}
}

// SetTimeZone says when the homes' clocks change. Nil, for a zone that is not yet known, changes nothing.
func (m *Models) SetTimeZone(zone *time.Location) {
	if zone != nil && zone != m.timeZone {
		m.timeZone = zone
		m.setClocks(clocksOf(zone))
	}
}

func (m *Models) setClocks(to clocks) {
	r := newRezoning(m.clocks, to)
	if r == nil {
		return
	}
	m.clocks = to
	for _, s := range m.sections {
		r.section(&s.sectionMemory)
		s.prepared = false
		for _, t := range s.transformers {
			r.transformer(t)
			for _, slot := range t.slots {
				r.device(&m.devices[slot].deviceMemory, cmp.Or(t.importedUntil, s.sweptAt.Minute()))
				m.devices[slot].foreseen = nil
			}
		}
	}
}

// rezoningFrom returns the rezoning for a save. Models that have not been told their zone take the save's clocks, which are most likely its.
func (m *Models) rezoningFrom(saved clocks) *rezoning {
	if m.timeZone == nil && len(saved) > 0 {
		m.setClocks(saved)
	}
	return newRezoning(saved, m.clocks)
}

// hours returns how much later a profile now has the hour that holds m.
func (r *rezoning) hours(m protocol.Minute) int {
	m -= m % 60
	return int(r.to.wall(m)/60 - r.from.wall(m)/60)
}

func (r *rezoning) section(s *sectionMemory) {
	if r == nil {
		return
	}
	s.households = *turned((*[hoursPerDay]profileHour)(&s.households), -r.hours(s.sweptAt.Minute()))
	before := s.weekdays.hours
	clear(s.weekdays.hours[:])
	for _, h := range before {
		if h.start == 0 {
			continue
		}
		h.start = protocol.Minute(r.to.wall(h.start - r.from.forward(h.start)))
		if own := &s.weekdays.hours[slotOf(wallTime(h.start))/2]; own.start < h.start {
			*own = h
		}
	}
}

// transformer turns a profile by what its latest hour needs. If the clocks changed within its kept days, it learns those again.
func (r *rezoning) transformer(t *transformer) {
	if r == nil {
		return
	}
	for _, l := range t.leavers {
		if l.model != nil {
			r.device(&l.model.deviceMemory, cmp.Or(t.importedUntil, l.retired))
		}
	}
	latest := r.hours(max(t.importedUntil-1, t.meter.trustedAt.Minute()))
	t.other, t.section.prepared = *turned((*[hoursPerDay]profileHour)(&t.other), -latest), false
	var again [hoursPerDay]bool
	for i := range t.kept.hours {
		start := t.kept.until - protocol.Minute(60*(len(t.kept.hours)-i))
		if _, known := t.kept.hours[i].other(); known && r.hours(start) != latest {
			again[t.hourOf(start)] = true
		}
	}
	for hour, misplaced := range again {
		if misplaced {
			t.relearn(hour)
		}
	}
}

// device moves a habit. Its reported half hours are from the week before it was last heard, and the rest from the last of the histories.
func (r *rezoning) device(d *deviceMemory, importedUntil protocol.Minute) {
	if r == nil || d.habit == nil {
		return
	}
	habit, taught, heard := d.habit, d.taughtSlots, d.heard.Minute()
	d.habit, d.taughtSlots = new(week), nil
	importedUntil = cmp.Or(d.carriedUntil(), importedUntil)
	for _, slot := range r.slots(cmp.Or(importedUntil, heard)) {
		if taught.has(slot.from) {
			d.habit[slot.to] = habit[slot.from]
			d.markTaught(slot.to)
		}
	}
	for _, slot := range r.slots(cmp.Or(heard, importedUntil)) {
		if habit[slot.from] != 0 && !taught.has(slot.from) {
			d.habit[slot.to] = habit[slot.from]
			d.unmarkTaught(slot.to)
		}
	}
}

// slots returns where each half hour of the week that ends in a minute was kept, and where it belongs.
func (r *rezoning) slots(until protocol.Minute) *[slotsPerWeek]slotMove {
	until = (until + slotMinutes - 1) / slotMinutes * slotMinutes
	if r.weeks[until] == nil {
		moves := new([slotsPerWeek]slotMove)
		for i := range moves {
			m := until - protocol.Minute(slotsPerWeek-i)*slotMinutes
			moves[i] = slotMove{slotOf(r.from.wall(m)), slotOf(r.to.wall(m))}
		}
		r.weeks[until] = moves
	}
	return r.weeks[until]
}
