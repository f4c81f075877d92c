package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A device has an entry for each of its stays behind a transformer. Each stay begins where the last was
// booked to, so however it moves, every watt-hour is in one entry and in that entry's section's totals.

// resumeWithin is how soon after one stay has ended another may take it up. A new owner may
// find a stay's end saved, but not the beginning of the next.
const resumeWithin = 30 * protocol.OneMinute

// entry returns the entry of a device's present stay, and opens one if need be. The sheet was last booked at since, and a new device is booked from opening.
func (b *Book) entry(s *sheet, sample *forecast.Sample, since, opening protocol.Minute) *entry {
	last := b.latest(sample.Slot)
	if last != nil && last.left == 0 && last.sheet == s && last.transformer == sample.Transformer {
		return last
	}
	e, arrived := new(entry), b.roll.Arrived(sample.Slot)
	switch {
	case last != nil && arrived <= last.at && (last.left == 0 || b.now.Sub(last.left) < resumeWithin):
		if last.left == 0 {
			last.left = s.through.Start()
		}
		*e = *last
		e.since, e.left, e.rows, e.guestIn = last.left, 0, nil, nil
	case arrived > since.Start():
		e.at, e.since, e.normal = arrived, arrived, sample.Normal
	default:
		// Nothing is known of its totals yet, so the time up to its next report will be estimated.
		e.at, e.since = max(opening.Start(), arrived), arrived
		if last != nil {
			e.at, e.since = max(e.at, last.left), s.through.Start()
		}
		e.normal = sample.Normal - sample.Luck + sample.NoEvent.Steady(e.at.Minute()) - sample.NoEvent.Steady(s.through)
	}
	if !e.counted && sample.At != 0 && sample.At <= e.at {
		e.moveTo(sample)
	}
	e.slot, e.home, e.transformer, e.first = sample.Slot, sample.Home, sample.Transformer, sample.First
	for _, a := range s.accounts {
		if !a.covers(e.transformer) && b.roll.Planned(e.slot, a.ID) {
			e.guestIn = append(e.guestIn, a.ID)
		}
	}
	b.index(s, e)
	s.entries = append(s.entries, e)
	return e
}

// opening returns the minute from which to book a device that is new to the sheet.
func (s *sheet) opening() protocol.Minute {
	from := s.through
	for _, a := range s.accounts {
		if len(a.minutes) == 0 {
			from = min(from, a.Start)
		}
	}
	return from
}

// Leave books some devices up to the present, and ends their stays. Call it while the source still has them.
func (b *Book) Leave(slots []grid.Slot, held forecast.Held) {
	leaving := map[*entry]bool{}
	var sheets []*sheet
	for _, slot := range slots {
		if e := b.latest(slot); e != nil && e.left == 0 {
			if leaving[e] = true; !slices.Contains(sheets, e.sheet) {
				sheets = append(sheets, e.sheet)
			}
		}
	}
	for _, s := range sheets {
		p := poster{sheet: s}
		b.source.Samples(s.feeder, func(sample *forecast.Sample) {
			e := b.latest(sample.Slot)
			if !leaving[e] {
				return
			}
			e.watch(sample, s, b.roll, held)
			if p.begin(e, sample); e.ready(sample) {
				e.advance(sample, held, &p)
			}
			e.estimate(sample, b.now, held, &p, float32(b.source.OverrideRate(s.feeder)))
			e.at, e.counted, e.left = max(e.at, b.now), false, b.now
		})
	}
}

// endStays ends the stays of the devices that the last booking did not find.
func (s *sheet) endStays() {
	for _, e := range s.entries {
		if e.left == 0 && e.seen != s.through {
			e.left = s.through.Start()
		}
	}
}

// latest returns a device's latest entry, or nil.
func (b *Book) latest(slot grid.Slot) *entry {
	if int(slot) < len(b.bySlot) {
		return b.bySlot[slot]
	}
	return nil
}

// find returns a device's entry if its present stay is in a sheet, or else nil.
func (b *Book) find(s *sheet, slot grid.Slot) *entry {
	if e := b.latest(slot); e != nil && e.sheet == s && e.left == 0 {
		return e
	}
	return nil
}

// index places an entry in a sheet. Sheets are saved at different times, so several of its stays may seem open.
func (b *Book) index(s *sheet, e *entry) {
	for int(e.slot) >= len(b.bySlot) {
		b.bySlot = append(b.bySlot, nil)
	}
	e.sheet = s
	if other := b.bySlot[e.slot]; other == nil || cmp.Or(cmp.Compare(e.since, other.since), cmp.Compare(e.at, other.at)) >= 0 {
		b.bySlot[e.slot] = e
	}
}

// measures reports whether a stay is part of an event.
func (a *account) measures(e *entry) bool {
	return a.covers(e.transformer) || slices.Contains(e.guestIn, a.ID)
}

// spans reports whether a stay holds the first moment of a minute.
func (e *entry) spans(m protocol.Minute) bool {
	return e.since <= m.Start() && (e.left == 0 || m.Start() < e.left)
}
