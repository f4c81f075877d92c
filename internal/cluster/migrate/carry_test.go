package migrate

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldrecord "northmere.example/rebound/internal/cluster/migrate/old/record"
	oldreplica "northmere.example/rebound/internal/cluster/migrate/old/replica"
	oldshard "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/protocol"
)

// filled returns a T in which every number is 1, and every list has two elements, so that positions in them are valid.
func filled[T any]() *T {
	value := new(T)
	fill(reflect.ValueOf(value).Elem())
	return value
}

func fill(v reflect.Value) {
	switch value := v.Addr().Interface().(type) {
	case *[]byte, *time.Time: // bytes may hold a layout of their own
		return
	case *protocol.Plan:
		*value = protocol.Plan{Version: 1, AdoptBy: 1}
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				fill(value)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0))
		fill(v.Index(1))
	case reflect.Array:
		fill(v.Index(0))
	case reflect.String:
		v.SetString("a")
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Interface:
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func errOf[T any](_ T, err error) error { return err }

// If this fails, a stored field has been renamed, moved or removed, and needs a rule. See the package's comment.
func TestEveryOldFieldHasAPlace(t *testing.T) {
	state := filled[oldcontrol.State]()
	state.Outboxes.Queues = nil // the outboxes have a test of their own
	for name, err := range map[string]error{
		"control":   errOf(oldControl{state}.convert()),
		"shard":     errOf(oldShard{filled[oldshard.State]()}.convert()),
		"handover":  errOf(convertHandover(codec.Append(nil, filled[oldshard.Handover]()))),
		"limits":    errOf(convert[control.Limits](filled[oldcontrol.Limits]())),
		"record":    errOf(convert[record.Block](filled[oldrecord.Block]())),
		"identity":  errOf(convert[store.Identity](filled[oldreplica.Identity]())),
		"roster":    errOf(convert[core.Roster](filled[oldreplica.Roster]())),
		"amendment": errOf(convert[core.Amendment](filled[oldreplica.Amendment]())),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFieldsAreCarriedByName(t *testing.T) {
	type Place struct{ Street string }
	type before struct {
		Place
		Rooms   [2]int8
		Heater  *Place
		derived int
	}
	type memory struct{ rooms []int64 }
	type after struct {
		street string
		memory
		heater struct{ street string }
		added  int
	}
	got, err := convert[after](&before{Place{"Elm"}, [2]int8{3, -4}, &Place{"Oak"}, 5})
	if want := (after{"Elm", memory{[]int64{3, -4}}, struct{ street string }{"Oak"}, 0}); err != nil || !reflect.DeepEqual(*got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestNothingIsDroppedOrBentUnnoticed(t *testing.T) {
	type after struct {
		Small   int8
		Pair    [2]int
		Derived int `wire:"-"`
	}
	for want, old := range map[string]any{
		"no stored field for the old Gone":    struct{ Gone int }{},
		"no stored field for the old Derived": struct{ Derived int }{1},
		"Small: a int cannot":                 struct{ Small int }{300},
		"small: a string cannot":              fields{"small": "1"},
		"3 values do not fit":                 fields{"pair": []int{1, 2, 3}},
		"a rule failed":                       fields{"small": errors.New("a rule failed")},
	} {
		if _, err := convert[after](old); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
