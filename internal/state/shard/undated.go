package shard

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// A release or an unenrolment that is made while the time is in doubt takes effect at once, but pay goes by its date.
// So it keeps its owner's timer, and its devices' energy is not booked until a Date says when that was.

// Timer is a reading of the monotonic timer of one run of a server. Run is zero if there is none.
type Timer struct {
	Run     uint64        `wire:"1"`
	Elapsed time.Duration `wire:"2"`
	// Boot, unless it is zero, names the boot of its machine, which had been up for Began when that timer read zero.
	Boot  uint64        `wire:"3,since6"`
	Began time.Duration `wire:"4,since6"`
}

// Undated says when a device was unenrolled, and when released, if that has only a guess for a date.
type Undated struct {
	Retired  Timer `wire:"1"`
	Released Timer `wire:"2"`
	// Guess is the From of the release's episode.
	Guess protocol.Minute `wire:"3"`
}

// awaitDate notes that something has been done to a device, if the command is undated.
func (a *applier) awaitDate(d *Device, note func(*Undated, Timer)) {
	made := a.result.Command.Undated
	if made == nil {
		return
	}
	if !slices.Contains(a.Undated, *made) {
		a.Undated = append(a.Undated, *made)
	}
	marks := new(Undated)
	if d.Undated != nil {
		*marks = *d.Undated
	}
	note(marks, *made)
	d.Undated = marks
}

// Misdated is a release whose rows of the record have the date of clocks that were in doubt. Its true date is zero until a Date gives it.
type Misdated struct {
	Made Timer             `wire:"1"`
	Date record.Correction `wire:"2"`
}

// awaitCorrection notes the date that a release's rows are given, if the command is undated.
func (a *applier) awaitCorrection() {
	if c := a.result.Command; c.Undated != nil {
		a.Releases = append(a.Releases, Misdated{*c.Undated, record.Correction{Written: cmp.Or(c.ByClocks, c.At)}})
	}
}

// correctReleases keeps the true dates that differ from the rows', for as long as the record has those.
func (s *State) correctReleases(dates map[Timer]protocol.Instant) {
	var kept []Misdated
	for _, r := range s.Releases {
		at := cmp.Or(r.Date.True, dates[r.Made])
		if r.Date.True = at; at == 0 || record.DayOf(at) >= s.FirstDay && at.Sub(r.Date.Written).Duration().Abs() >= time.Minute {
			kept = append(kept, r)
		}
	}
	s.Releases = kept
}

// corrections returns the true dates that are known.
func (s *State) corrections() (known []record.Correction) {
	for _, r := range s.Releases {
		if r.Date.True != 0 {
			known = append(known, r.Date)
		}
	}
	return known
}

// Date gives undated commands their dates. Only an owner that is sure of the time makes one.
//
//wire:kind 700 needs5
type Date struct {
	Dates []Dated `wire:"1"`
}

// Dated is the time at a timer's reading.
type Dated struct {
	Made Timer            `wire:"1"`
	At   protocol.Instant `wire:"2"`
}

func (c *Date) apply(a *applier) error {
	dates := map[Timer]protocol.Instant{}
	for _, d := range c.Dates {
		dates[d.Made] = d.At
	}
	a.Undated = slices.DeleteFunc(a.Undated, func(made Timer) bool { return dates[made] != 0 })
	a.correctReleases(dates)
	for slot := range a.Devices {
		if d := &a.Devices[slot]; d.Undated != nil {
			d.date(dates)
			a.result.Devices = append(a.result.Devices, grid.Slot(slot))
		}
	}
	return nil
}

func (d *Device) date(dates map[Timer]protocol.Instant) {
	left := *d.Undated
	if at := dates[left.Retired]; at != 0 {
		if left.Retired = (Timer{}); d.Standing != Enrolled {
			d.Retired = at
		}
	}
	if at := dates[left.Released]; at != 0 {
		d.setEpisodes(slices.Clone(d.Episodes()))
		for i := range d.Episodes() {
			if e := &d.Episodes()[i]; e.Kind == grid.Released && !e.Presumed && e.From >= left.Guess {
				e.From = min(at.Minute()+e.From-left.Guess, e.Until)
				e.By = e.From
			}
		}
		left.Released, left.Guess = Timer{}, 0
	}
	if d.Undated = nil; left != (Undated{}) {
		d.Undated = &left
	}
}
