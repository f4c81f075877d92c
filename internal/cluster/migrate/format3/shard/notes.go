package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	"northmere.example/rebound/protocol"
)

// NoteMarks is what a shard remembers of a device's notes, so as to record each once.
//
// The number alone would do, except that a factory reset starts it again from 1, and
// nobody may say so. But a reset device holds no plan until it is given a higher one than
// it ever held. So a number that has been used before, on a note under a higher plan than
// any recorded, or under no plan and later than any recorded, begins a new life.
type NoteMarks struct {
	// Recorded is the number of the last note in the record, in the device's present life.
	Recorded uint32 `wire:"1"`
	// Latest and Highest bound the times and the plans of the notes in the record.
	Latest  protocol.Instant `wire:"2"`
	Highest protocol.Version `wire:"3"`
	// Former is what Highest was when this life began. Notes under plans up to it are stragglers.
	Former protocol.Version `wire:"4"`
}

func (m *NoteMarks) beginsLife(note protocol.Note) bool {
	return note.Number <= m.Recorded && (note.Plan > m.Highest || note.Plan == 0 && note.At > m.Latest)
}

func (m *NoteMarks) repeats(note protocol.Note) bool {
	return note.Number <= m.Recorded || 0 < note.Plan && note.Plan <= m.Former
}

// marksFor returns the marks by which to judge notes that came together.
func (s *State) marksFor(slot grid.Slot, notes []protocol.Note) NoteMarks {
	marks := s.Devices[slot].NoteMarks
	if slices.ContainsFunc(notes, marks.beginsLife) {
		// A version that was never ours must not make stragglers of all the notes to come.
		marks.Highest = min(marks.Highest, s.Account(slot).Held)
		marks.Recorded, marks.Former = 0, marks.Highest
	}
	return marks
}

// takeNotes records all but repeats. A device sends its oldest unrecorded
// notes first, so a gap can only be notes that a restore from backup lost.
func (a *applier) takeNotes(slot grid.Slot, notes []protocol.Note) {
	marks := &a.Devices[slot].NoteMarks
	*marks = a.marksFor(slot, notes)
	for _, note := range notes {
		if marks.repeats(note) {
			continue
		}
		marks.Recorded = note.Number
		marks.Latest, marks.Highest = max(marks.Latest, note.At), max(marks.Highest, note.Plan)
		a.note(slot, note)
	}
}

func (a *applier) note(slot grid.Slot, note protocol.Note) {
	d := &a.Devices[slot]
	events, _ := d.eventsOf(note.Plan)
	a.mention(events, nil)
	if note.Kind == protocol.NoteOverride {
		a.override(slot, events, min(note.Until, a.now+ledger.Reach))
	}
	a.record(d, record.Entry{Kind: record.Noted, Events: events, Note: note})
}

func (a *applier) override(slot grid.Slot, events []protocol.EventID, until protocol.Minute) {
	d := &a.Devices[slot]
	d.OverriddenUntil = max(d.OverriddenUntil, until)
	a.mention(events, func(e *Event) { e.Overrode.add(slot) })
}
