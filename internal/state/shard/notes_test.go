package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func note(number uint32, plan protocol.Version, minutes protocol.Minute) protocol.Note {
	return protocol.Note{Number: number, Kind: protocol.NoteOverride, Plan: plan, At: (now + minutes).Start()}
}

// expectRecorded has device a send notes, and demands that the last few of them enter the record.
func (r *replica) expectRecorded(why string, last int, notes ...protocol.Note) {
	r.Helper()
	slot, serial, _ := r.Lookup("a")
	want := notes[len(notes)-last:]
	if got := r.Unrecorded(slot, notes); !slices.Equal(got, want) {
		r.Errorf("%s: an owner would take %v, want %v", why, got, want)
	}
	var got []protocol.Note
	for _, block := range r.must(&shard.Reports{Statements: []shard.Statement{{Slot: slot, Serial: serial, Notes: notes}}}).Record.Blocks {
		for _, entry := range block.Entries {
			got = append(got, entry.Note)
		}
	}
	if !slices.Equal(got, want) {
		r.Errorf("%s: recorded %v, want %v", why, got, want)
	}
}

func TestNotesAreRecordedOnceAcrossUnannouncedResets(t *testing.T) {
	r := newReplica(t)
	r.holdNextPlan()
	r.expectRecorded("the first life", 3, note(1, 0, 1), note(2, 1, 2), note(3, 1, 3))
	r.expectRecorded("repeats", 0, note(1, 0, 1), note(2, 1, 2))
	r.expectRecorded("a repeat with its time corrected", 0, note(3, 1, 4))
	r.expectRecorded("a reset, and no plan yet", 1, note(1, 0, 10))
	r.expectRecorded("a straggler of the first life", 0, note(3, 1, 3))
	r.holdNextPlan()
	r.expectRecorded("the second life goes on", 1, note(1, 0, 10), note(2, 2, 11))
	r.holdNextPlan()
	undated := protocol.Note{Number: 1, Kind: protocol.NoteOverride, Plan: 3}
	r.expectRecorded("a reset, and more notes than before", 3, undated, note(2, 3, 20), note(3, 3, 21))
	r.expectRecorded("repeats in the third life", 0, undated, note(2, 3, 20))
}

func TestAPlanFromAnotherClusterSilencesNoLaterLife(t *testing.T) {
	r := newReplica(t)
	r.expectRecorded("under the foreign plan", 1, note(1, 1<<40, 1))
	r.expectRecorded("a reset", 1, note(1, 0, 10))
	r.holdNextPlan()
	r.expectRecorded("under our plan", 1, note(2, 1, 11))
}

func (r *replica) holdNextPlan() {
	r.must(r.booking("a", turn))
	r.acknowledge("a")
}

func TestNoteMarksMoveWithTheHome(t *testing.T) {
	from, to := newReplica(t), newReplica(t)
	from.expectRecorded("before the move", 1, note(1, 0, -1))
	to.letGo(1)
	to.must(arrivalAt("t", from.letGo(1), 2))
	to.expectRecorded("a repeat after the move", 0, note(1, 0, -1))
	to.expectRecorded("a reset after the move", 1, note(1, 0, 120))
}

func TestAStragglerUnderNoPlanNeitherRepeatsNorHidesANote(t *testing.T) {
	r := newReplica(t)
	r.expectRecorded("the first life", 3, note(1, 0, -90), note(2, 0, -60), note(3, 0, -30))
	r.expectRecorded("a reset", 1, note(1, 0, -5))
	r.expectRecorded("a recorded straggler", 0, note(3, 0, -30))
	r.expectRecorded("an unrecorded straggler", 1, note(4, 0, -20))
	r.expectRecorded("and its repeat", 0, note(4, 0, -20))
	r.expectRecorded("the second life goes on", 1, protocol.Note{Number: 2, Kind: protocol.NoteOverride})
}

func TestANoteDatedAheadHidesNoLaterLife(t *testing.T) {
	r := newReplica(t)
	r.expectRecorded("a year ahead", 1, note(1, 0, 365*24*60))
	r.expectRecorded("its repeat", 0, note(1, 0, 365*24*60))
	r.expectRecorded("a reset", 1, note(1, 0, -10))
}

func TestAnAnnouncedResetRecordsNoNoteAgain(t *testing.T) {
	r := newReplica(t)
	r.expectRecorded("before", 1, note(1, 0, -10))
	r.must(&shard.Revoke{Device: "a", Reset: true})
	slot, serial, _ := r.Lookup("a")
	result := r.must(&shard.Reports{Statements: []shard.Statement{{Slot: slot, Serial: serial, Notes: r.Unrecorded(slot, []protocol.Note{note(1, 0, -10)})}}})
	if len(result.Record.Blocks) != 0 || r.Devices[slot].Recorded() != 1 {
		t.Errorf("it recorded %+v, and would confirm note %d", result.Record.Blocks, r.Devices[slot].Recorded())
	}
	r.expectRecorded("after", 1, note(2, 0, -1))
}

func TestAPlanThatWasNeverIssuedHereServesNoEvent(t *testing.T) {
	r := newReplica(t)
	r.holdNextPlan()
	if slot := r.account("a").Slot; len(r.EventsOf(slot, 1)) != 1 || r.EventsOf(slot, 2) != nil {
		t.Errorf("its plan serves %v, and a later one %v", r.EventsOf(slot, 1), r.EventsOf(slot, 2))
	}
}
