package settle

import (
	"reflect"
	"testing"

	"northmere.example/rebound/internal/base/wire"
)

func TestRowsThatAreFinalAtLevel4RestOnNoLaterField(t *testing.T) {
	h := newHomes()
	h.level = wire.Format4
	h.runUntil(end + 5)
	h.samples[0].Transformer, h.samples[3].Transformer = "T1", "T0"
	h.runUntil(end + Recovery + 5)
	rowsOf := func(archive []byte) any {
		book, err := Open(archive)
		if err != nil {
			t.Fatal(err)
		}
		rows, moved := book.Settlements(1, nil)
		return append(rows, Join(moved)...)
	}
	var saved Saved
	archive := h.book.Archive(1, "F")
	if err := wire.Decode(archive, &saved); err != nil {
		t.Fatal(err)
	}
	if whole, older := rowsOf(archive), rowsOf(wire.AppendAt(wire.Format4, nil, &saved)); !reflect.DeepEqual(whole, older) {
		t.Errorf("the rows are\n%+v\nand without the later fields\n%+v", whole, older)
	}
}
