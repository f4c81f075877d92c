// Package settle measures what an event delivered, with no twin to compare against.
//
// The reduction is the enrolled devices' modelled normal draw, less the energy
// that they report. Every device in scope counts, planned or not: a planner
// that picks the heaters which happen to be on leaves behind those that are
// off, and only the whole is unbiased. Devices report lifetime totals, so a gap
// of any length is filled when it ends, in the shape of the plan that the device
// held. Until then the plan gives an estimate, which is shown as unconfirmed.
//
// The package is pure, and a Book is not safe for concurrent use.
package settle

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// Recovery is how long after a cut its rebound is measured.
	Recovery protocol.Minute = 12 * 60
	// Patience is how much longer silent devices have to confirm, before their estimates become final.
	Patience protocol.Minute = 12 * 60
)

// Event is one event as it applies to one feeder's section.
type Event struct {
	ID     protocol.EventID `wire:"1"`
	Feeder string           `wire:"2"`
	// An End at or before Start means that it was cancelled before it began.
	Start protocol.Minute `wire:"3"`
	End   protocol.Minute `wire:"4"`
	// Admitted decides its share of the minutes in which events overlap.
	Admitted protocol.Watts `wire:"5"`
	// Only names the transformers in scope. Nil means all.
	Only []string `wire:"6"`
}

func (e *Event) until() protocol.Minute {
	if e.End <= e.Start {
		return e.Start
	}
	return e.End + Recovery
}

// Book holds the measurements of one shard's events.
type Book struct {
	source     Source
	unanswered Unanswered
	sheets     []*sheet
	bySlot     []*entry
	now        protocol.Instant // of the last Tick
}

// Source is where a Book gets readings and baselines. A *forecast.Models is one.
type Source interface {
	Samples(feeder string, visit func(*forecast.Sample))
	OverrideRate(feeder string) float64
}

// New returns an empty book.
func New(source Source, unanswered Unanswered) *Book {
	return &Book{source: source, unanswered: unanswered}
}

// sheet is one section's part of a book. It exists only while the section has events.
type sheet struct {
	_        wire.Stamp      `wire:"1"`
	feeder   string          `wire:"2"`
	accounts []*account      `wire:"3"`
	entries  []*entry        `wire:"4"`
	through  protocol.Minute `wire:"5"` // when it was last booked
}

func (b *Book) sheet(feeder string) *sheet {
	for _, s := range b.sheets {
		if s.feeder == feeder {
			return s
		}
	}
	return nil
}

func (s *sheet) account(id protocol.EventID) *account {
	for _, a := range s.accounts {
		if a.ID == id {
			return a
		}
	}
	return nil
}

// cutBegins reports whether any cut starts between two moments.
func (s *sheet) cutBegins(after, before protocol.Instant) bool {
	return slices.ContainsFunc(s.accounts, func(a *account) bool { return after < a.Start.Start() && a.Start.Start() < before })
}

// SetEvent starts measuring an event in a section, or takes a change to it.
func (b *Book) SetEvent(e Event) {
	s := b.sheet(e.Feeder)
	if s == nil {
		s = &sheet{feeder: e.Feeder, through: b.now.Minute()}
		b.sheets = append(b.sheets, s)
	}
	if a := s.account(e.ID); a != nil {
		a.Event = e
		return
	}
	s.accounts = append(s.accounts, &account{Event: e, byName: map[string]*transformerTotals{}})
}

// Tick moves reports on to now. Call it every second or so, and never in a minute
// before the models' Tick. It books what devices have reported once a minute.
func (b *Book) Tick(now protocol.Instant, held forecast.Held) {
	last := b.now
	if b.now = max(now, last); b.now.Minute() == last.Minute() {
		return
	}
	for _, s := range b.sheets {
		s.through = b.now.Minute()
		if slices.ContainsFunc(s.accounts, func(a *account) bool { return !a.final }) {
			b.tickSheet(s, held)
		}
	}
}

func (b *Book) tickSheet(s *sheet, held forecast.Held) {
	p := poster{sheet: s}
	confirmed := s.through
	b.source.Samples(s.feeder, func(sample *forecast.Sample) {
		e := b.entry(s, sample)
		e.watch(sample, s, held)
		if e.ready(sample) {
			p.begin(e, sample)
			e.advance(sample, held, &p)
		} else {
			e.noteSilence(sample, held, b.unanswered(e.slot))
		}
		if e.counted {
			confirmed = min(confirmed, e.at.Minute())
		}
	})
	for _, a := range s.accounts {
		if !a.final && (confirmed >= a.until() || s.through >= a.until()+Patience) {
			b.conclude(s, a, held)
		}
	}
}

// entry returns a device's entry in a sheet, and opens one if need be.
func (b *Book) entry(s *sheet, sample *forecast.Sample) *entry {
	if e := b.find(s, sample.Slot); e != nil {
		return e
	}
	// Nothing is known of its totals yet, so the time up to its next report will be estimated.
	from := s.through
	for _, a := range s.accounts {
		if len(a.minutes) == 0 {
			from = min(from, a.Start)
		}
	}
	e := &entry{slot: sample.Slot, home: sample.Home, transformer: sample.Transformer, first: sample.First, at: from.Start(), normal: sample.Normal}
	if sample.At != 0 && sample.At <= e.at {
		e.moveTo(sample)
	}
	b.index(s, e)
	s.entries = append(s.entries, e)
	return e
}

func (b *Book) find(s *sheet, slot grid.Slot) *entry {
	if int(slot) < len(b.bySlot) && b.bySlot[slot] != nil && b.bySlot[slot].sheet == s {
		return b.bySlot[slot]
	}
	return nil
}

func (b *Book) index(s *sheet, e *entry) {
	for int(e.slot) >= len(b.bySlot) {
		b.bySlot = append(b.bySlot, nil)
	}
	e.sheet, b.bySlot[e.slot] = s, e
}

// Final reports whether an event is in the book and its figures will not change again.
func (b *Book) Final(id protocol.EventID) bool {
	found := false
	for _, s := range b.sheets {
		if a := s.account(id); a != nil {
			found = true
			if !a.final {
				return false
			}
		}
	}
	return found
}

// Events returns the events in the book, in rising order.
func (b *Book) Events() (ids []protocol.EventID) {
	for _, s := range b.sheets {
		for _, a := range s.accounts {
			ids = append(ids, a.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Forget drops an event, once its final figures are stored elsewhere.
func (b *Book) Forget(id protocol.EventID) {
	for _, s := range b.sheets {
		s.accounts = slices.DeleteFunc(s.accounts, func(a *account) bool { return a.ID == id })
		for _, e := range s.entries {
			e.rows = slices.DeleteFunc(e.rows, func(r row) bool { return r.event == id })
			if len(s.accounts) == 0 && b.bySlot[e.slot] == e {
				b.bySlot[e.slot] = nil
			}
		}
	}
	b.sheets = slices.DeleteFunc(b.sheets, func(s *sheet) bool { return len(s.accounts) == 0 })
}
