package messages

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/protocol"
)

// eachFilled calls try with filled-in values of every message. Flags alternate, and each is set in some of them.
func eachFilled(t *testing.T, try func(t *testing.T, folder string, m wire.Message)) {
	for folder, blanks := range ByFolder {
		for _, like := range blanks {
			t.Run(fmt.Sprintf("%T", like), func(t *testing.T) {
				for filling := range 4 {
					m := blank(like)
					(&filler{filling: filling}).fill(reflect.ValueOf(m).Elem(), 0)
					try(t, folder, m)
				}
			})
		}
	}
}

func blank(like wire.Message) wire.Message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(wire.Message)
}

// filler gives each numbered field a value of its own, so that no two can change places unnoticed.
type filler struct {
	filling, count int
	within         []reflect.Type
}

func (f *filler) fill(v reflect.Value, depth int) {
	f.count++
	n := 1 + f.count%120 // fits every type of number
	switch value := v.Addr().Interface().(type) {
	case *core.Message: // Raft's own type has fields that are never sent
		_ = value.UnmarshalBinary([]byte{1 << 3, byte(n)})
		return
	case *wire.Level:
		*value = wire.CurrentFormat
		return
	case *time.Time:
		*value = time.Unix(int64(n), int64(n)).UTC()
		return
	case *protocol.Plan: // only a valid one reads back, and the protocol has vectors of its own
		*value = protocol.Plan{Version: protocol.Version(n), AdoptBy: 1}
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		f.fillStruct(v, depth)
	case reflect.Pointer:
		if v.Set(reflect.New(v.Type().Elem())); !slices.Contains(f.within, v.Type().Elem()) {
			f.fill(v.Elem(), depth)
		}
	case reflect.Interface:
		if kinds := kindsOf(v.Type()); len(kinds) > 0 {
			v.Set(reflect.Zero(kinds[(f.count+f.filling)%len(kinds)]))
			member := reflect.New(v.Elem().Type()).Elem()
			f.fill(member, depth+1)
			v.Set(member)
		}
	case reflect.Slice, reflect.Array:
		f.fillList(v, depth)
	default:
		f.fillScalar(v, n)
	}
}

func (f *filler) fillStruct(v reflect.Value, depth int) {
	f.within = append(f.within, v.Type())
	for field, value := range v.Fields() {
		tag := field.Tag.Get("wire")
		value = reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Elem() // it may not be exported
		switch {
		case tag == "-" || field.Name == "_" || leftOut(v.Type(), field.Name):
		case strings.HasSuffix(tag, ",json") && value.Kind() == reflect.Pointer:
			value.Set(reflect.New(value.Type().Elem()))
		default:
			f.fill(value, depth+1)
		}
	}
	f.within = f.within[:len(f.within)-1]
}

func (f *filler) fillList(v reflect.Value, depth int) {
	if v.Kind() == reflect.Slice && !slices.Contains(f.within, v.Type().Elem()) {
		n := 1
		if depth < 4 {
			n += f.filling % 3
		}
		v.Set(reflect.MakeSlice(v.Type(), n, n))
	}
	for i := range v.Len() {
		f.fill(v.Index(i), depth+1)
	}
}

func (f *filler) fillScalar(v reflect.Value, n int) {
	odd := (f.count+f.filling)%2 == 1
	switch {
	case v.CanInt() && odd:
		v.SetInt(int64(-n))
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(uint64(n))
	case v.CanFloat():
		v.SetFloat(float64(n))
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("s", n))
	case v.Kind() == reflect.Bool:
		v.SetBool(odd)
	}
}

func kindsOf(union reflect.Type) (kinds []reflect.Type) {
	for _, folder := range slices.Sorted(maps.Keys(ByFolder)) {
		for _, m := range ByFolder[folder] {
			if reflect.TypeOf(m).Implements(union) {
				kinds = append(kinds, reflect.TypeOf(m))
			}
		}
	}
	return kinds
}

var standIns, _ = os.ReadFile("../../state/public/public.go") // without it, the tests fail

// leftOut reports whether a type's stand-in gives a field no number.
func leftOut(t reflect.Type, field string) bool {
	before, _, found := strings.Cut(string(standIns), "\ntype "+t.Name()+" ")
	directive := before[strings.LastIndexByte(before, '\n')+1:]
	return found && t.Field(0).Tag.Get("wire") == "" && strings.Contains(directive, " "+field+"=-")
}
