package wiretest

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
)

// filler gives each zero field a value of its own, so that no two can change places unnoticed.
type filler struct {
	omit    []string
	filling int
	count   int
	flags   int
	within  []reflect.Type // the structs being filled, outermost first
}

// copyOf returns a pointer to a filled copy of what a pointer points to.
func (f *filler) copyOf(pointer reflect.Value) reflect.Value {
	copied := reflect.New(pointer.Type().Elem())
	if !pointer.IsNil() {
		copied.Elem().Set(pointer.Elem())
	}
	f.fill(copied.Elem())
	return copied
}

func (f *filler) fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		f.fillStruct(v)
	case reflect.Pointer:
		v.Set(f.copyOf(v))
	case reflect.Interface:
		if !v.IsNil() {
			v.Set(f.copyOf(v.Elem()))
		}
	case reflect.Slice, reflect.Array:
		f.fillList(v)
	default:
		if v.IsZero() {
			f.fillScalar(v)
		}
	}
}

func (f *filler) fillStruct(v reflect.Value) {
	f.count++
	switch value := v.Addr().Interface().(type) {
	case *time.Time:
		*value = time.Unix(int64(f.count), 0).UTC()
	case *protocol.Plan: // only a valid one reads back, and the protocol has vectors of its own
		*value = protocol.Plan{Version: protocol.Version(f.count), AdoptBy: 1}
	default:
		f.within = append(f.within, v.Type())
		for field, value := range v.Fields() {
			if ours(field) && !slices.Contains(f.omit, field.Name) {
				f.fill(unlocked(value))
			}
		}
		f.within = f.within[:len(f.within)-1]
	}
}

func (f *filler) fillList(v reflect.Value) {
	if element := v.Type().Elem(); v.Len() == 0 {
		if element.Kind() == reflect.Pointer && slices.Contains(f.within, element.Elem()) {
			return
		}
		n := 1 + f.filling
		if len(f.within) > 2 {
			n = 1
		}
		v.Set(reflect.MakeSlice(v.Type(), n, n))
	}
	for i := range v.Len() {
		f.fill(v.Index(i))
	}
}

func (f *filler) fillScalar(v reflect.Value) {
	f.count++
	n := 1 + f.count%120 // fits every integer type
	switch {
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(uint64(n))
	case v.CanFloat():
		v.SetFloat(float64(n) + 0.5)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("s", n))
	case v.Kind() == reflect.Bool:
		f.flags++
		v.SetBool((f.flags+f.filling)%2 == 0)
	}
}

// ours leaves out the private fields of libraries' types.
func ours(field reflect.StructField) bool {
	return field.IsExported() || strings.Contains(field.PkgPath, "/rebound/")
}

// unlocked gives access to a field that is not exported.
func unlocked(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

// fieldsOf lists the scalars in a value that are not zero, as name=value.
// Only the innermost name counts, so that fields can be regrouped.
func fieldsOf(value any) (fields []string) {
	var walk func(name string, v reflect.Value)
	walk = func(name string, v reflect.Value) {
		switch v.Kind() {
		case reflect.Struct:
			for field, value := range v.Fields() {
				if ours(field) {
					walk(field.Name, value)
				}
			}
		case reflect.Interface, reflect.Pointer:
			if !v.IsNil() {
				walk(name, v.Elem())
			}
		case reflect.Slice, reflect.Array:
			for i := range v.Len() {
				walk(name, v.Index(i))
			}
		case reflect.Map: // only indexes are maps
		default:
			if !v.IsZero() {
				fields = append(fields, fmt.Sprintf("%s=%v", name, plain(v)))
			}
		}
	}
	walk("", reflect.ValueOf(value))
	return fields
}

// plain returns a scalar without its type, whose String method may change.
func plain(v reflect.Value) any {
	switch {
	case v.CanInt():
		return v.Int()
	case v.CanUint():
		return v.Uint()
	case v.CanFloat():
		return v.Float()
	case v.Kind() == reflect.Bool:
		return v.Bool()
	}
	return v.String()
}
