package record_test

import (
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The level rises on the second of four days, so the third is the first that has all its overrides apart.
func TestOverridesAreListedWithoutReadingTheRest(t *testing.T) {
	s := &store{rows: map[string][]byte{}}
	for i := range 400 {
		entries := []record.Entry{{Kind: record.Acknowledged, Home: "h", Version: 1}}
		switch i % 20 {
		case 0:
			entries = append(entries, record.Entry{Kind: record.Noted, Home: "h", Note: protocol.Note{Kind: protocol.NoteOverride}})
		case 1:
			entries = append(entries, record.Entry{Kind: record.Overridden, Home: "h", Action: &record.Action{Operator: "ana"}})
		}
		at := (protocol.Minute(firstDay+record.Day(i/100))*protocol.Horizon + protocol.Minute(i%100)).Start()
		writes := record.Writes{Level: wire.Format4, Blocks: []record.Block{{Number: uint32(i % 3), Index: uint64(i), At: at, Entries: entries}}}
		if i >= 150 {
			writes.Level = wire.Format5
		}
		writes.WriteTo(s)
	}
	overrides := func(first, apart record.Day) []schema.Entry {
		return slices.DeleteFunc(s.read(t, record.Selection{First: first, Last: firstDay + 3, OverridesFrom: apart}), func(e schema.Entry) bool { return e.Kind == schema.EntryAck })
	}
	for first, rows := range map[record.Day]int{firstDay: 220, firstDay + 3: 10} {
		if want, got := overrides(first, 0), overrides(first, firstDay+2); len(want) == 0 || !reflect.DeepEqual(got, want) || s.visited != rows {
			t.Errorf("from day %d, %d rows gave %d of %d overrides", first, s.visited, len(got), len(want))
		}
	}
	one := record.Selection{First: firstDay + 2, Last: firstDay + 3, Transformers: []uint32{1}}
	want := slices.DeleteFunc(s.read(t, one), func(e schema.Entry) bool { return e.Kind == schema.EntryAck })
	if one.OverridesFrom = firstDay + 2; len(want) == 0 || !reflect.DeepEqual(s.read(t, one), want) || s.visited != len(want) {
		t.Errorf("one transformer's %d overrides took %d rows, or differ", len(want), s.visited)
	}
	if (&record.Writes{Level: wire.Format5, KeepFrom: firstDay + 4}).WriteTo(s); len(s.rows) > 0 {
		t.Errorf("retention left %d rows", len(s.rows))
	}
}
