package shard

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// clockLead is how far ahead of the shard's time a note may be dated and still be believed.
const clockLead protocol.Minute = 15

// NoteMarks is what a shard remembers of a device's notes, so as to record each once.
//
// The number alone would do, except that a factory reset starts it again from 1, and
// nobody may say so. But a reset device holds no plan until it is given a higher one than
// it ever held. So a number that has been used before, on a note under a higher plan than
// any recorded, or under no plan and later than any recorded, begins a new life. Reports of
// the former life may still be on their way, and their notes are stragglers.
type NoteMarks struct {
	// Recorded is the number of the last note in the record, in the device's present life.
	Recorded uint32 `wire:"1"`
	// Latest and Highest bound the credible times and plans of the notes in the record.
	Latest  protocol.Instant `wire:"2"`
	Highest protocol.Version `wire:"3"`
	// Former is the highest plan that the former life can have held, and FormerRecorded the number of its last note in the record.
	Former         protocol.Version `wire:"4"`
	FormerRecorded uint32           `wire:"200"`
	// Began is the time of this life's first note, or zero.
	Began protocol.Instant `wire:"201"`
	// Recent has as many of the last notes as one report can repeat, of any life.
	Recent []NoteSum `wire:"202,columns"`
	// Announced says that an operator began this life. It may have begun earlier, or not at all.
	Announced bool `wire:"203"`
}

// NoteSum stands for one note in the record.
type NoteSum struct {
	Number uint32            `wire:"1"`
	Kind   protocol.NoteKind `wire:"2"`
	Sum    uint32            `wire:"3"`
}

func sumOf(note protocol.Note) NoteSum {
	var b []byte
	for _, n := range [...]uint64{uint64(note.At), uint64(note.Plan), uint64(note.Until)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return NoteSum{note.Number, note.Kind, crc32.ChecksumIEEE(b)}
}

func (m *NoteMarks) has(note protocol.Note) bool { return slices.Contains(m.Recent, sumOf(note)) }

// straggles reports whether a note is of the former life. A life's notes have no gaps, and do not go back to earlier plans.
func (m *NoteMarks) straggles(note protocol.Note) bool {
	return 0 < note.Plan && note.Plan <= m.Former || note.Number > m.Recorded+1 && 0 < note.At && note.At < m.Began
}

// beginsLife takes the highest version that the device has been issued.
func (m *NoteMarks) beginsLife(note protocol.Note, issued protocol.Version) bool {
	switch {
	case note.Number > m.Recorded || m.has(note):
		return false
	case note.Plan != 0:
		return min(m.Highest, issued) < note.Plan && note.Plan <= issued
	}
	// A device may correct a note's time, but not its kind.
	numbered := without(m.Recent, func(s NoteSum) bool { return s.Number != note.Number })
	otherKind := len(numbered) > 0 && !slices.ContainsFunc(numbered, func(s NoteSum) bool { return s.Kind == note.Kind })
	return note.At > m.Latest || otherKind && (note.At == 0 || note.At >= m.Began)
}

// take moves the marks past a note. It reports whether they moved, and whether the record lacks the note.
func (m *NoteMarks) take(note protocol.Note) (moved, fresh bool) {
	switch fresh = !m.has(note); {
	case m.straggles(note):
		if !fresh || m.FormerRecorded == 0 || note.Number <= m.FormerRecorded {
			return false, false
		}
		m.FormerRecorded = note.Number
	case note.Number <= m.Recorded || !fresh && !m.Announced:
		return false, false
	default:
		m.Recorded = note.Number
	}
	if fresh {
		m.Recent = append(slices.Clip(m.Recent[max(0, len(m.Recent)+1-protocol.MaxNotes):]), sumOf(note))
	}
	return true, fresh
}

// Unrecorded returns the end of a report's notes, from the first that the shard has yet to take. The device must have an account.
func (s *State) Unrecorded(slot grid.Slot, notes []protocol.Note) []protocol.Note {
	marks := s.marksFor(slot, notes)
	for ; len(notes) > 0; notes = notes[1:] {
		if moved, _ := marks.take(notes[0]); moved {
			break
		}
	}
	return notes
}

// marksFor returns the marks by which to judge notes that came together.
func (s *State) marksFor(slot grid.Slot, notes []protocol.Note) NoteMarks {
	marks, account := s.Devices[slot].NoteMarks.Get(), s.Account(slot)
	if slices.ContainsFunc(notes, func(note protocol.Note) bool { return marks.beginsLife(note, account.Issued) }) {
		// A version that was never ours must not make stragglers of all the notes to come.
		marks.Highest = min(marks.Highest, account.Held)
		if first := notes[0].Plan; first != 0 && first <= account.Issued {
			marks.Highest = first - 1
		}
		marks.Former, marks.FormerRecorded, marks.Began = marks.Highest, marks.Recorded, min(notes[0].At, s.Clock)
		marks.Recorded, marks.Announced = 0, false
	}
	return marks
}

// takeNotes records all but repeats. A device sends its oldest unrecorded
// notes first, so a gap can only be notes that a restore from backup lost.
func (a *applier) takeNotes(s *Statement) {
	if len(s.Notes) == 0 {
		return
	}
	marks := a.marksFor(s.Slot, s.Notes)
	for _, note := range s.Notes {
		if _, fresh := marks.take(note); !fresh {
			continue
		}
		if note.At.Minute() <= a.now+clockLead {
			marks.Latest = max(marks.Latest, note.At)
		}
		marks.Highest = max(marks.Highest, min(note.Plan, a.Account(s.Slot).Issued))
		a.note(s, note)
	}
	a.Devices[s.Slot].NoteMarks.Set(marks)
}

func (a *applier) note(s *Statement, note protocol.Note) {
	d := &a.Devices[s.Slot]
	events, _ := d.eventsOf(note.Plan)
	episode, tells := a.episodeOf(s, note)
	if tells {
		d.enter(episode)
	}
	if note.Kind == protocol.NoteOverride {
		events = a.overriddenIn(events, episode.From, episode.By)
		a.override(s.Slot, events, min(note.Until, a.now+ledger.Reach))
	}
	a.mention(events, nil)
	a.record(d, record.Entry{Kind: record.Noted, Events: events, Note: note})
}

func (a *applier) override(slot grid.Slot, events []protocol.EventID, until protocol.Minute) {
	d := &a.Devices[slot]
	d.OverriddenUntil = max(d.OverriddenUntil, until)
	a.mention(events, func(e *Event) { e.Overrode.add(slot) })
}

// overriddenIn returns those of a plan's events that an override counts in, if it was made in some minute from one through another:
// those whose cut or recovery held the home then, or else the next to begin.
func (s *State) overriddenIn(events []protocol.EventID, from, through protocol.Minute) []protocol.EventID {
	var served []*Event
	for _, id := range events {
		if e := s.Event(id); e != nil && e.cuts() {
			served = append(served, e)
		}
	}
	over := func(e *Event) bool {
		return e.End <= from && (e.PlansEnd < from || slices.ContainsFunc(served, func(later *Event) bool { return e.End <= later.Start && later.Start <= from }))
	}
	next := ledger.Never
	for _, e := range served {
		if !over(e) {
			next = min(next, e.Start)
		}
	}
	return without(events, func(id protocol.EventID) bool {
		switch e := s.Event(id); {
		case e == nil:
			return false
		case !e.cuts(): // a device that has not heard of the cancel still keeps its plan
			return next != ledger.Never
		default:
			return over(e) || e.Start > max(next, through)
		}
	})
}
