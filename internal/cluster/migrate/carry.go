package migrate

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// convert returns today's T with the contents of an old value.
//
// It fills each field, exported or not, from the old one of the same name in any case, looking through
// embedded structs, pointers and lists. It is an error for an old field to have no stored place to go.
func convert[T any](old any) (*T, error) {
	to := new(T)
	return to, carry(reflect.ValueOf(to).Elem(), reflect.ValueOf(old))
}

// fields stands for a struct of today's. Its values are converted in their turn, so
// they may be old values, today's, more fields, lists of any of those, or an error.
type fields map[string]any

// fieldsOf returns an old struct's fields, less the named ones, for a rule to add to.
func fieldsOf(old any, without ...string) fields {
	from := reflect.ValueOf(old).Elem()
	f := make(fields, from.NumField())
	for i := range from.NumField() {
		if field := from.Type().Field(i); field.IsExported() && !slices.Contains(without, field.Name) {
			f[field.Name] = from.Field(i).Interface()
		}
	}
	return f
}

// with sets a field.
func (f fields) with(name string, value any) fields {
	f[name] = value
	return f
}

var rules = map[reflect.Type]func(old reflect.Value) any{}

// rule says what stands in for an old T, wherever one is met. It is called from init.
func rule[T any](replace func(old *T) any) {
	rules[reflect.TypeFor[T]()] = func(old reflect.Value) any { return replace(new(old.Interface().(T))) }
}

// carry fills to, which can be set, from an old value.
func carry(to, from reflect.Value) error {
	if !from.IsValid() || from.Kind() != reflect.Struct && from.IsZero() {
		return nil
	}
	if replace := rules[from.Type()]; replace != nil {
		return carry(to, reflect.ValueOf(replace(from)))
	}
	switch kind := from.Kind(); {
	case kind == reflect.Interface:
		return carry(to, from.Elem())
	case kind == reflect.Pointer && from.Type().Implements(reflect.TypeFor[error]()):
		return from.Interface().(error)
	case from.Type().AssignableTo(to.Type()):
		to.Set(from)
	case kind == reflect.Pointer:
		return carry(to, from.Elem())
	case to.Kind() == reflect.Pointer:
		to.Set(reflect.New(to.Type().Elem()))
		return carry(to.Elem(), from)
	case to.Kind() == reflect.Struct && kind == reflect.Struct:
		return carryStruct(to, from)
	case to.Kind() == reflect.Struct && from.Type() == reflect.TypeFor[fields]():
		return carryFields(to, from.Interface().(fields))
	case isList(to) && isList(from):
		return carryList(to, from)
	case fits(to, from):
		to.Set(from.Convert(to.Type()))
	default:
		return fmt.Errorf("a %s cannot be carried into a %s", from.Type(), to.Type())
	}
	return nil
}

func isList(v reflect.Value) bool { return v.Kind() == reflect.Slice || v.Kind() == reflect.Array }

// fits reports whether a number, a flag or a text keeps its value in another type.
func fits(to, from reflect.Value) bool {
	isNumber := func(v reflect.Value) bool { return v.CanInt() || v.CanUint() || v.CanFloat() }
	if from.CanFloat() {
		return to.CanFloat() && to.Type().Size() >= from.Type().Size()
	}
	if isNumber(from) {
		return isNumber(to) && from.Convert(to.Type()).Convert(from.Type()).Equal(from)
	}
	return from.Kind() == to.Kind() && from.CanConvert(to.Type())
}

func carryList(to, from reflect.Value) error {
	n := from.Len()
	if to.Kind() == reflect.Slice {
		to.Set(reflect.MakeSlice(to.Type(), n, n))
	} else if to.Len() < n {
		return fmt.Errorf("%d values do not fit in a %s", n, to.Type())
	}
	for i := range n {
		if err := carry(to.Index(i), from.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

func carryStruct(to, from reflect.Value) error {
	for i, field := range layoutOf(from.Type()).fields {
		if !field.IsExported() {
			continue // it was never stored
		}
		var err error
		if field.Anonymous && layoutOf(to.Type()).place(field.Name) == nil {
			err = carry(to, from.Field(i))
		} else {
			err = carryField(to, field.Name, from.Field(i))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// carryFields fills an embedded struct before any field that it promotes.
func carryFields(to reflect.Value, from fields) error {
	layout := layoutOf(to.Type())
	byDepth := func(a, b string) int { return cmp.Or(len(layout.place(a))-len(layout.place(b)), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(from), byDepth) {
		if err := carryField(to, name, reflect.ValueOf(from[name])); err != nil {
			return err
		}
	}
	return nil
}

func carryField(to reflect.Value, name string, from reflect.Value) error {
	index := layoutOf(to.Type()).place(name)
	if index == nil {
		return fmt.Errorf("%s has no stored field for the old %s", to.Type(), name)
	}
	field := to.FieldByIndex(index)
	// Going by its address lets an unexported field be set, so that no package need open its state for this one.
	if err := carry(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem(), from); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// layout is what carry needs to know of a struct type.
type layout struct {
	fields []reflect.StructField
	// stored has the stored fields, promoted ones too, the least deep first.
	stored []reflect.StructField
}

var layouts sync.Map // by reflect.Type

func layoutOf(t reflect.Type) *layout {
	if known, ok := layouts.Load(t); ok {
		return known.(*layout)
	}
	l := &layout{fields: slices.Collect(t.Fields()), stored: reflect.VisibleFields(t)}
	l.stored = slices.DeleteFunc(l.stored, func(f reflect.StructField) bool { return f.Tag.Get("wire") == "-" })
	slices.SortStableFunc(l.stored, func(a, b reflect.StructField) int { return len(a.Index) - len(b.Index) })
	layouts.Store(t, l)
	return l
}

// place returns the index of the stored field that has a name, or nil.
func (l *layout) place(name string) []int {
	for i := range l.stored {
		if f := &l.stored[i]; len(f.Name) == len(name) && strings.EqualFold(f.Name, name) {
			return f.Index
		}
	}
	return nil
}
