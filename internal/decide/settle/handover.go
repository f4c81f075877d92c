package settle

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A device that moves to another shard will tell its next totals only there. So its unbooked time goes along, in place of an estimate here.

const (
	// handingTime is how long a departure may take to be committed.
	handingTime = 5 * protocol.OneMinute
	// lastHanding is how long before an event's end the other shard must be told, to be sure that it has not concluded.
	lastHanding protocol.Minute = 60
)

// Hand returns what another shard needs to go on measuring a device that is about to leave, or nil if it need only begin afresh.
// The book may not have had its first Tick, so it is given the time.
func (b *Book) Hand(slot grid.Slot, now protocol.Instant) []byte {
	e, facts := b.latest(slot), b.roll.Facts(slot)
	if !e.isLatest(&facts) {
		return facts.Unbooked // it has not been looked at here
	}
	if e.handed = nil; e.left != 0 {
		return nil
	}
	open := &entry{at: e.at, counted: e.counted, drawn: e.drawn, supplied: e.supplied, normal: e.normal, house: e.house, tether: e.tether, kept: e.earlier, marks: e.marks, retired: e.retired, out: e.out}
	for _, a := range e.sheet.accounts {
		// After a restore, one that has yet to name its plan may turn out to have a part.
		if !a.final && a.measures(e) && now.Minute()+lastHanding < a.until() && (b.roll.Role(slot, a.ID).hasPart() || facts.Unsure) {
			r := e.row(a.ID)
			handed := row{event: a.ID, gave: r.gave, excused: r.excused, awaited: r.awaited, late: r.late}
			if r.handedOn = e.at < a.End.Start(); r.handedOn {
				handed.brought = b.bookedFigure(a.ID, e.home)
			}
			open.rows = append(open.rows, handed)
			e.handed, e.handedAt = append(e.handed, a.ID), max(b.now, now)
		}
	}
	if e.handed == nil {
		return nil
	}
	return wire.Append(nil, &sheet{entries: []*entry{open}})
}

// bookedFigure returns what a home has done in an event so far, here and before it came here.
func (b *Book) bookedFigure(id protocol.EventID, home string) *figure {
	var claims []claim
	for _, s := range b.sheets {
		for _, e := range s.staysOf(home) {
			if r, a := e.findRow(id), s.account(id); r != nil && a != nil {
				claims = append(claims, claim{Part: r.part(e, a), row: *r, account: a})
			}
		}
	}
	slices.SortStableFunc(claims, compareClaim)
	whole, _ := wholeOf(claims)
	return &whole
}

// staysOf returns a home's entries. A whole feeder may move at once, so they are indexed.
func (s *sheet) staysOf(home string) []*entry {
	if s.byHome == nil {
		s.byHome = make(map[string][]*entry, len(s.entries))
		for _, e := range s.entries {
			s.byHome[e.home] = append(s.byHome[e.home], e)
		}
	}
	return s.byHome[home]
}

// handing reports whether the entry must stay as Hand described it.
func (e *entry) handing(now protocol.Instant) bool {
	return e.handed != nil && now.Sub(e.handedAt) < handingTime
}

// takeOver fills a new entry from what Hand gave in another shard, and reports whether any of that bears on a sheet.
func (e *entry) takeOver(s *sheet, facts *Facts) bool {
	var handed sheet
	if len(facts.Unbooked) == 0 || wire.Decode(facts.Unbooked, &handed) != nil || len(handed.entries) != 1 {
		return false
	}
	open := handed.entries[0]
	// Nothing is handed on after an event's end. What comes then is an older hand-over, which a shard has booked, settled and forgotten.
	open.rows = slices.DeleteFunc(open.rows, func(r row) bool {
		a := s.account(r.event)
		return a == nil || a.final || facts.Arrived.Minute() >= a.until()
	})
	if len(open.rows) == 0 {
		return false
	}
	*e = *open
	e.since = facts.Arrived
	for _, a := range s.accounts {
		if e.findRow(a.ID) == nil {
			e.mark(a.ID, facts.Arrived.Minute())
		}
	}
	return true
}
