package record_test

import (
	"bytes"
	"reflect"
	"testing"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/schema"
)

func TestACopyHasWhatAReadGivesAndIsRefusedIfCutShort(t *testing.T) {
	s := threeDays()
	for _, selection := range []record.Selection{
		{},
		{First: firstDay, Last: firstDay + 2, Transformers: []uint32{255}},
		{First: firstDay, Last: firstDay + 2, Transformers: []uint32{7}, FirstEvent: 2},
		{First: firstDay, Last: firstDay + 2, Transformers: []uint32{300}},
	} {
		var copied bytes.Buffer
		if err := selection.Copy(s.scan, &copied); err != nil {
			t.Fatal(err)
		}
		var got []schema.Entry
		keep := func(e schema.Entry) error { got = append(got, e); return nil }
		rest, err := record.ReadCopy(append(copied.Bytes(), "next"...), keep)
		if want := s.read(t, selection); err != nil || string(rest) != "next" || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v: %d entries of %d, then %q (error: %v)", selection, len(got), len(want), rest, err)
		}
		for size := range copied.Len() {
			if _, err := record.ReadCopy(copied.Bytes()[:size], keep); err == nil {
				t.Errorf("%+v: %d bytes of %d passed for the whole", selection, size, copied.Len())
			}
		}
	}
}
