package api_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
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
