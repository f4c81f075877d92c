package settle

import (
	"compress/gzip"
	"encoding/json"
	"math"
	"os"
	"reflect"
	"testing"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/schema"
)

// The file has the archives that b74b1ce9 wrote for an event of 1,160 homes, and the final rows and report that its API gave.
// It had a holdout, hourly house meters, frozen devices, overrides, moves and unenrolments.
func TestWhatFormat7CalledFinalKeepsItsFigures(t *testing.T) {
	var gave struct {
		Shards [][][]byte
		Rows   []schema.Settlement
		Report schema.Reduction
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Open("testdata/format7.json.gz")
	check(err)
	defer func() { check(file.Close()) }()
	text, err := gzip.NewReader(file)
	check(err)
	check(json.NewDecoder(text).Decode(&gave))

	var rows []schema.Settlement
	var moved []Part
	var parts []schema.Reduction
	var sums *holdout.Sums
	for _, archives := range gave.Shards {
		book, err := Open(archives...)
		check(err)
		own, movers := book.Settlements(1, nil)
		part, more, _ := book.Compared(1, nil)
		rows, moved, parts, sums = append(rows, own...), append(moved, movers...), append(parts, part), sums.Plus(more)
	}
	rows = append(rows, Join(moved)...)
	whole := Merge(parts...)
	report := Correct(whole, &whole, sums.Estimate())
	if report.Holdout == nil || len(rows) != len(gave.Rows) || len(moved) == 0 || !alike(*report.Holdout, *gave.Report.Holdout) || !alike(report.CutKWh, gave.Report.CutKWh) {
		t.Fatalf("%d rows and %.6f kWh by %+v were %d and %.6f by %+v", len(rows), report.CutKWh, report.Holdout, len(gave.Rows), gave.Report.CutKWh, gave.Report.Holdout)
	}
	var credits Credits
	for i := range rows {
		credits.Add(&rows[i])
	}
	for i, row := range rows {
		if Scale(&row, credits.ScaleTo(report.CutKWh)); !row.Final || !alike(row, gave.Rows[i]) {
			t.Fatalf("%+v was %+v", row, gave.Rows[i])
		}
	}
}

// alike compares two values, and allows their floats the rounding by which processors differ.
func alike(a, b any) bool {
	switch x, y := reflect.ValueOf(a), reflect.ValueOf(b); x.Kind() {
	case reflect.Float64:
		return math.Abs(x.Float()-y.Float()) < 1e-6
	case reflect.Struct:
		for i := range x.NumField() {
			if !alike(x.Field(i).Interface(), y.Field(i).Interface()) {
				return false
			}
		}
		return true
	}
	return a == b
}
