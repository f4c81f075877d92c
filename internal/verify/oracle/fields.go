package oracle

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/verify/oracle/replay"
)

// walk visits a value and then all that is stored within it. Each can be set. A path has the names of fields, and the positions in lists.
func walk(v reflect.Value, path []any, visit func(v reflect.Value, path []any)) {
	visit(v, path)
	switch kind := v.Kind(); {
	case isLeaf(v):
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.Name != "_" && field.Tag != `wire:"-"` {
				walk(reflect.NewAt(field.Type, v.Field(i).Addr().UnsafePointer()).Elem(), append(path, field.Name), visit) // it may not be exported
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			walk(v.Index(i), append(path, i), visit)
		}
	case kind == reflect.Pointer && !v.IsNil():
		walk(v.Elem(), path, visit)
	case kind == reflect.Interface && !v.IsNil():
		walk(v.Elem().Elem(), append(path, v.Elem().Elem().Type().Name()), visit)
	}
}

func walkMessage(m wire.Message, visit func(v reflect.Value, path []any)) {
	walk(reflect.ValueOf(m).Elem(), make([]any, 0, 32), visit)
}

func isLeaf(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Struct:
		return v.Type() == reflect.TypeFor[time.Time]()
	case reflect.Slice, reflect.Array:
		return v.Type().Elem() == reflect.TypeFor[byte]()
	}
	return v.Kind() != reflect.Pointer && v.Kind() != reflect.Interface
}

// fieldsOf lists those that are not zero, with their values.
func fieldsOf(m wire.Message) (fields []string) {
	walkMessage(m, func(v reflect.Value, path []any) {
		switch {
		case v.IsZero():
		case v.Kind() == reflect.Interface:
			fields = append(fields, v.Elem().Type().String())
		case isLeaf(v):
			fields = append(fields, fmt.Sprintf("%v=%.200s", path, fmt.Sprint(v)))
		}
	})
	return fields
}

// Describe spells out a case's entries, or the start of each.
func Describe(c *replay.Case) string {
	var entries []string
	for _, e := range c.Entries[:min(len(c.Entries), maxEntries)] {
		_, command := c.Blanks()
		_ = wire.Decode(e.Data, command) // a part will do
		entries = append(entries, fmt.Sprintf("%.1500s", strings.Join(fieldsOf(command), " ")))
	}
	return strings.Join(entries, "\nthen ")
}

func contrast(c *replay.Case, got, want replay.Outcome) string {
	if got.Crash+want.Crash != "" {
		return fmt.Sprintf("crashes today with %q, and in the release with %q", got.Crash, want.Crash)
	}
	if !bytes.Equal(got.Rows, want.Rows) {
		return fmt.Sprintf("today writes\n%.2000sand the release\n%.2000s", got.Rows, want.Rows)
	}
	today, _ := c.Blanks()
	released, _ := c.Blanks()
	_, _ = wire.Decode(got.State, today), wire.Decode(want.State, released) // a part will do
	return contrastFields(today, released)
}

func contrastFields(got, want wire.Message) string {
	only := func(these, those []string) []string {
		slices.Sort(those)
		these = slices.DeleteFunc(these, func(field string) bool {
			_, shared := slices.BinarySearch(those, field)
			return shared
		})
		return these[:min(len(these), 12)]
	}
	return fmt.Sprintf("the state has %v\nin place of   %v", only(fieldsOf(got), fieldsOf(want)), only(fieldsOf(want), fieldsOf(got)))
}
