package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A change of account with no date applies from when it was imported. If a later time contradicts that date, either may be
// the wrong one. So a change never goes back past an event that had surely begun before it. One that was made on a
// doubtful time keeps its leader's timer, which dates it again at each Sweep until the time is proven.

const (
	// doubtedImportsKept bounds what servers tell each other with the time. Later imports go without a timer.
	doubtedImportsKept = 256
	// doubtedImportAge is how long a timer is followed once the time is proven, since timers drift.
	doubtedImportAge = 7 * day
)

// accountDates is what dates changes of account again.
type accountDates struct {
	// furthest is the latest time that any Sweep has had.
	furthest protocol.Instant `wire:"1"`
	doubted  []doubtedImport  `wire:"2"`
}

// doubtedImport stands for the changes of account that one leader made in one minute of a doubtful time.
type doubtedImport struct {
	id       uint64          `wire:"1"`
	proposed Timer           `wire:"2"`
	written  protocol.Minute `wire:"3"`
	// earliest had surely come when they were made.
	earliest protocol.Minute `wire:"4"`
}

// ImportAge says how long ago a doubted import was made. Unless it is Exact, that is the least that it can be.
type ImportAge struct {
	Import uint64          `wire:"1"`
	Age    protocol.Millis `wire:"2"`
	Exact  bool            `wire:"3"`
}

// ImportAges returns what a Sweep needs of the timers.
func (s *State) ImportAges(ages Ages) (list []ImportAge) {
	for _, d := range s.accountDates.doubted {
		age, exact := ages(d.proposed)
		list = append(list, ImportAge{d.id, age, exact})
	}
	return list
}

// doubtImport returns the id under which a command's changes of account await their date, or zero if its time is good.
func (s *State) doubtImport(c *Command) uint64 {
	a := &s.accountDates
	if c.TrustedAt && c.Unproven == 0 && a.furthest.Sub(c.At) <= protocol.OneMinute {
		return 0
	}
	if n := len(a.doubted); n > 0 && a.doubted[n-1].written == c.At.Minute() && a.doubted[n-1].proposed.Run == c.Proposed.Run {
		return a.doubted[n-1].id
	} else if n == doubtedImportsKept {
		return 0
	}
	earliest := max(c.At.Add(-c.Unproven), min(c.At, s.Passed()))
	a.doubted = append(a.doubted, doubtedImport{s.Index(), c.Proposed, c.At.Minute(), earliest.Minute()})
	return s.Index()
}

// redateAccounts moves the changes of account whose dates a Sweep contradicts.
func (s *State) redateAccounts(ages []ImportAge) {
	a, now := &s.accountDates, s.swept.Minute()
	a.furthest = max(a.furthest, s.swept)
	made, earliest := map[uint64]grid.Span{}, map[uint64]protocol.Minute{}
	var open []doubtedImport
	var proven []uint64
	for _, d := range a.doubted {
		var age ImportAge
		if i := slices.IndexFunc(ages, func(age ImportAge) bool { return age.Import == d.id }); i >= 0 {
			age = ages[i]
		}
		within := grid.Span{Until: s.swept.Add(-age.Age).Minute()}
		if age.Exact {
			within.From = s.Passed().Add(-age.Age).Minute()
		}
		d.earliest = max(d.earliest, within.From)
		made[d.id], earliest[d.id] = within, d.earliest
		if age.Import == 0 || s.unproven > 0 || s.swept < a.furthest && age.Age < doubtedImportAge {
			open = append(open, d)
		} else if age.Exact {
			proven = append(proven, d.id)
		}
	}
	a.doubted = open
	starts := s.eventStarts()
	s.moveAccounts(proven, func(t season.Tenancy) protocol.Minute {
		within, sure := grid.Span{Until: now}, t.Until
		if span, doubted := made[t.Import]; doubted {
			within, sure = span, min(sure, earliest[t.Import])
		}
		switch { // right clocks differ a little too
		case t.Until < within.From-1:
			return within.From
		case t.Until <= within.Until+1:
			return t.Until
		}
		if begun, _ := slices.BinarySearch(starts, sure); begun > 0 {
			return max(within.Until, starts[begun-1]+1)
		}
		return within.Until
	})
}

// eventStarts returns, in order, the minutes that decide which account is paid.
func (s *State) eventStarts() (starts []protocol.Minute) {
	for _, e := range s.events {
		if e.decision != schema.Refused {
			starts = append(starts, e.currentOrder().Start)
		}
	}
	slices.Sort(starts)
	return starts
}

func (s *State) moveAccounts(proven []uint64, date func(season.Tenancy) protocol.Minute) {
	d := &s.Directory
	mend := func(t season.Tenancy) season.Tenancy {
		t.Until = date(t)
		if t.Import != 0 && !slices.ContainsFunc(s.accountDates.doubted, func(d doubtedImport) bool { return d.id == t.Import }) {
			t.Import = 0
		}
		return t
	}
	for _, row := range d.tenancies.rows {
		if list, moved := season.Move(row.list, mend, proven); moved {
			before, _, _ := d.Payee(row.home)
			d.tenancies.put(tenancies{row.home, list})
			s.readdress(before)
		}
	}
}
