package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A device has an entry for each of its stays behind a transformer. Each stay begins where the last was
// booked to, so however it moves, every watt-hour is in one entry and in that entry's section's totals.

// resumeWithin is how soon after one stay has ended another may take it up. A new owner may
// find a stay's end saved, but not the beginning of the next.
const resumeWithin = 30 * protocol.OneMinute

// mark says that earlier stays have been booked for an event until some minute.
type mark struct {
	event protocol.EventID `wire:"1"`
	until protocol.Minute  `wire:"2"`
}

func (e *entry) bookedUntil(event protocol.EventID) (until protocol.Minute) {
	for _, m := range e.marks {
		if m.event == event {
			until = max(until, m.until)
		}
	}
	return until
}

func (e *entry) mark(event protocol.EventID, until protocol.Minute) {
	if until > max(e.bookedUntil(event), e.from.Minute()) {
		e.marks = append(slices.Clip(e.marks), mark{event, until})
	}
}

// entry returns the entry of a device's present stay, and opens one if need be. The sheet was last booked at since, and a new device is booked from opening.
func (b *Book) entry(s *sheet, sample *forecast.Sample, facts *Facts, since, opening protocol.Minute) *entry {
	last, arrived := b.latest(sample.Slot), facts.Arrived
	here := last.isLatest(facts)
	if here && last.left == 0 && last.sheet == s && last.transformer == sample.Transformer {
		return last
	}
	e := new(entry)
	switch {
	case here && (last.left == 0 || last.passedOn || !last.closed && b.now.Sub(last.left) < resumeWithin):
		if last.left == 0 {
			last.left, last.ending = s.through.Start(), true
		}
		*e = *last
		e.traces, e.guesses = nil, nil
		e.since, e.left, e.rows, e.guestIn, e.passedOn, e.ending, last.passedOn = last.left, 0, nil, nil, false, false, true
	case !here && e.takeOver(s, facts):
	case arrived > since.Start():
		e.at, e.since, e.normal = arrived, arrived, sample.Normal
	default:
		// Nothing is known of its totals yet, so the time up to its next report will be estimated.
		e.at, e.since, e.unheard = max(opening.Start(), arrived), arrived, sample.At == 0 && arrived == 0
		if last != nil {
			e.at, e.since = max(e.at, last.left), s.through.Start()
		}
		e.normal = sample.Normal - sample.Luck + sample.NoEvent.Steady(e.at.Minute()) - sample.NoEvent.Steady(s.through)
	}
	e.unmodelled = e.normal == 0 && sample.Unmodelled
	from := e.at
	if !e.counted && sample.At != 0 && sample.At <= e.at {
		silent := b.now.Sub(sample.At) > forecast.SilentAfter
		if e.moveTo(sample, nil); silent {
			e.house = house{} // the models have it as it probably is now
		}
		if silent && here && last.closed {
			// Its last report is from its time out of the programme. Those totals bound what it draws, but those minutes are no part of the stay.
			e.out = append(e.out, commitment.Span{From: e.at.Minute(), Until: from.Minute()})
		} else {
			from = e.at
		}
	}
	e.slot, e.device, e.home, e.transformer, e.first = sample.Slot, sample.Device, sample.Home, sample.Transformer, sample.First
	if e.from = from; here {
		e.inheritMarks(last)
	}
	for _, a := range s.accounts {
		if !a.covers(e.transformer) && b.roll.Role(e.slot, a.ID).hasPart() {
			e.guestIn = append(e.guestIn, a.ID)
		}
		if !a.final && a.measures(e) && e.since >= a.End.Start() && e.findRow(a.ID) == nil && !last.tookPart(a.ID, here, b.roll.Role(e.slot, a.ID)) {
			e.row(a.ID).late = true
		}
	}
	b.index(s, e)
	s.entries, s.byHome = append(s.entries, e), nil
	return e
}

// tookPart reports whether a device that has just moved was in an event before. The stay is its last, if that was here.
func (e *entry) tookPart(event protocol.EventID, here bool, role Role) bool {
	if !here {
		return role.hasPart()
	}
	r := e.findRow(event)
	return r != nil && !r.late || r == nil && (role.Armed || e.passedOn) && e.sheet.account(event) != nil && e.sheet.account(event).includes(e)
}

// isLatest reports whether there is such a stay, and its device has not been in another shard since.
func (e *entry) isLatest(facts *Facts) bool {
	return e != nil && facts.Arrived <= max(e.at, e.since)
}

// hasOpenStay reports whether a device has time left to book in a sheet, from a stay in any section or shard.
func (b *Book) hasOpenStay(s *sheet, slot grid.Slot, facts *Facts) bool {
	if last := b.latest(slot); last.isLatest(facts) {
		return last.left == 0 || last.passedOn
	}
	return new(entry).takeOver(s, facts)
}

// inheritMarks keeps a stay from booking again what the last one has settled on an estimate.
func (e *entry) inheritMarks(last *entry) {
	for _, r := range last.rows {
		if a := last.sheet.account(r.event); a != nil && a.final && !a.pooled { // its rows do not say how far
			e.mark(r.event, a.until())
		}
		e.mark(r.event, r.through)
	}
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

// Leave books some devices up to the present, and ends their stays. Call it while the source still has them. It returns the sections that it changed.
func (b *Book) Leave(slots []grid.Slot, held forecast.Held) (feeders []string) {
	if len(slots) == 0 {
		return nil
	}
	leaving := map[grid.Slot]bool{}
	for _, slot := range slots {
		leaving[slot] = true
		if e := b.latest(slot); e != nil && e.left == 0 {
			b.source.Sample(slot, func(sample *forecast.Sample) { b.leave(e, sample, max(e.at, b.now), held) })
			feeders = append(feeders, e.sheet.feeder)
		}
	}
	return slices.Compact(append(feeders, b.stopLingering(leaving, held)...))
}

// retire notes when a device left the programme, if it has. The stay keeps that, since the state forgets it once the device is dropped.
func (e *entry) retire(at protocol.Instant) {
	if at != 0 && (e.retired == 0 || at < e.retired) {
		e.retired, e.sheet.unsaved = at, true
	}
}

// rejoin notes since when a device is enrolled, which is news if it was out of touch for all its time out of the programme.
func (e *entry) rejoin(since protocol.Minute) {
	if e.retired != 0 {
		e.out = append(slices.Clip(e.out), commitment.Span{From: e.retired.Minute() + 1, Until: since})
		e.retired, e.sheet.unsaved = 0, true
	}
}

// isOut reports whether a stay's device was out of the programme in a minute.
func (e *entry) isOut(m protocol.Minute) bool {
	return e.retired != 0 && m > e.retired.Minute() || slices.ContainsFunc(e.out, func(out commitment.Span) bool { return out.Has(m) })
}

// leave ends a stay that no other in this book will take up.
func (b *Book) leave(e *entry, sample *forecast.Sample, at protocol.Instant, held forecast.Held) {
	facts, p := b.roll.Facts(e.slot), poster{sheet: e.sheet}
	e.retire(facts.Retired)
	if e.watch(sample, &facts, b.roll, held); e.ready(sample, b.now) {
		p.begin(e, sample)
		e.advance(sample, held, &p)
	}
	for _, a := range e.sheet.accounts {
		if !e.handing(b.now) || !slices.Contains(e.handed, a.ID) {
			b.estimateForGood(e, a, sample, at, held)
		}
	}
	e.at, e.counted, e.left, e.closed, e.kept = max(e.at, at), false, at, true, nil
}

// estimateForGood books a stay in one account, as far as it has not been, on an estimate that nothing will replace.
func (b *Book) estimateForGood(e *entry, a *account, sample *forecast.Sample, until protocol.Instant, held forecast.Held) {
	if until = min(until, a.until().Start()); a.final || !a.measures(e) || until <= max(e.at, a.Start.Start()) {
		return
	}
	p := poster{sheet: e.sheet, only: a, into: a}
	p.begin(e, sample)
	e.estimate(sample, until, held, &p, float32(b.source.OverrideRate(e.sheet.feeder)))
	r := e.row(a.ID)
	r.through, r.lingers = until.Minute(), false
}

// endStays ends the stays of the devices that the last booking did not find, or found elsewhere.
// What their next stays will not book is estimated.
func (b *Book) endStays(s *sheet, held forecast.Held) {
	for _, e := range s.entries {
		if !e.ending && (e.left != 0 || e.seen == s.through) {
			continue
		}
		e.left, e.ending = cmp.Or(e.left, s.through.Start()), false
		for _, a := range s.accounts {
			if !a.final && a.measures(e) {
				b.endStay(e, a, held)
			}
		}
	}
	for _, a := range s.accounts {
		if b.noteDepartures(s, a); !a.final && s.through >= a.until() {
			b.tickLingering(s, a, held)
		}
	}
}

func (b *Book) endStay(e *entry, a *account, held forecast.Held) {
	until, next := e.left, b.latest(e.slot)
	if next == nil {
		next = e
	}
	if taker := next.sheet.account(a.ID); next != e && taker != nil && !taker.final && taker.measures(next) {
		until = min(until, next.from)
	}
	e.episodes = b.roll.Facts(e.slot).Episodes
	found := b.source.Sample(e.slot, func(sample *forecast.Sample) {
		if end := a.until(); until < end.Start() || e.at >= end.Start() {
			b.estimateForGood(e, a, sample, until, held)
			return
		}
		r := e.row(a.ID)
		r.through, r.lingers = a.until(), true
	})
	switch r := e.findRow(a.ID); {
	case r == nil:
	case !found: // it left under an owner who did not save that; if for another shard, its part in the event went along
		r.estimated = r.estimated || b.roll.Role(e.slot, a.ID).Planned && min(until, a.End.Start()).Sub(e.at) > forecast.SilentAfter
	case next != e:
		next.mark(a.ID, r.through)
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

// includes reports whether a stay is in an event's scope, or has been brought along from it.
func (a *account) includes(e *entry) bool {
	return a.covers(e.transformer) || slices.Contains(e.guestIn, a.ID)
}

// measures reports whether a stay has a part in an event. One that began after it has none, and so cannot change a final row.
func (a *account) measures(e *entry) bool {
	return a.includes(e) && max(e.from.Minute(), e.bookedUntil(a.ID)) < max(a.until(), a.Start+1)
}

// spans reports whether a stay holds the first moment of a minute.
func (e *entry) spans(m protocol.Minute) bool {
	return e.since <= m.Start() && (e.left == 0 || m.Start() < e.left)
}
