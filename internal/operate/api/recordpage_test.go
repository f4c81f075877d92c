package api_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestPagesOfTheRecordHaveEachEntryOnceInOrderOfTime(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	for i := range 1500 {
		// More entries share each moment than fit on a page.
		entry := schema.Entry{Kind: schema.EntryAck, At: evening.Start.UTC().Add(time.Duration(random.IntN(4)) * time.Second), Home: fmt.Sprint(i)}
		if i%50 == 0 {
			entry.Kind, entry.Note = schema.EntryNote, &protocol.Note{At: protocol.InstantOf(entry.At).Add(-protocol.Millis(i))}
		}
		r.record = append(r.record, entry)
	}
	viewer := r.client(schema.RoleViewer)
	var got []schema.Entry
	for page := (schema.RecordPage{}); len(got) == 0 || page.Next != ""; got = append(got, page.Entries...) {
		var err error
		if page, err = viewer.RecordPage(t.Context(), schema.RecordQuery{Event: 1}, page.Next); err != nil || page.Before != len(got) || page.Total != len(r.record) {
			t.Fatalf("after %d entries, a page says %d of %d (error: %v)", len(got), page.Before, page.Total, err)
		}
	}
	want := slices.SortedStableFunc(slices.Values(r.record), func(a, b schema.Entry) int { return a.HappenedAt().Compare(b.HappenedAt()) })
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the pages have %d entries, which are not the %d in order", len(got), len(want))
	}
	if _, err := viewer.RecordPage(t.Context(), schema.RecordQuery{}, "page 2"); schema.CodeOf(err) != schema.Invalid {
		t.Errorf("a made-up place got %v", err)
	}
}

func TestAnOverrideIsListedOnceForItsHome(t *testing.T) {
	r := newRig(t)
	for i, after := range []time.Duration{0, time.Second, time.Hour} {
		at := evening.Start.Add(after)
		note := &protocol.Note{Kind: protocol.NoteOverride, At: protocol.InstantOf(at)}
		r.record = append(r.record, schema.Entry{Kind: schema.EntryNote, At: at, Home: "h1", Device: fmt.Sprint(i % 2), Note: note})
	}
	for _, device := range []string{"heater", "battery"} {
		release := &schema.Action{Verb: schema.VerbRelease, RequestID: "r1"}
		r.record = append(r.record, schema.Entry{Kind: schema.EntryAction, At: evening.Start, Home: "h2", Device: device, Action: release})
	}
	for kind, want := range map[string]int{"override": 3, "action": 1, "": 4} {
		if page, err := r.client(schema.RoleViewer).RecordPage(t.Context(), schema.RecordQuery{Event: 1, Kind: kind}, ""); err != nil || page.Total != want {
			t.Errorf("kind %q has %d entries, want %d (error: %v)", kind, page.Total, want, err)
		}
	}
	if _, file := r.send("GET /v1/record?event=1&kind=all&format=csv", schema.RoleViewer, ""); strings.Count(file, ",override,") != 3 || strings.Count(file, ",also_freed,") != 1 {
		t.Errorf("the whole record is\n%s", file)
	}
}

func TestALateNoteOfAnEarlierOverrideIsNotListedAgain(t *testing.T) {
	r := newRig(t)
	for i, after := range []time.Duration{0, time.Hour, 0} {
		note := &protocol.Note{Kind: protocol.NoteOverride, At: protocol.InstantOf(evening.Start.Add(after))}
		r.record = append(r.record, schema.Entry{Kind: schema.EntryNote, At: evening.Start, Home: "h1", Device: fmt.Sprint(i / 2), Note: note})
	}
	if page, err := r.client(schema.RoleViewer).RecordPage(t.Context(), schema.RecordQuery{Event: 1, Kind: "override"}, ""); err != nil || page.Total != 2 {
		t.Errorf("it lists %d overrides (error: %v)", page.Total, err)
	}
}
