package oracle

import (
	"math/rand/v2"
	"reflect"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/oracle/replay"
	"northmere.example/rebound/protocol"
)

const maxEntries = 6

// Vary returns a random case that is near one of some others. Wholly random entries would nearly
// all be refused for naming nothing that exists, so new values are drawn from the case's own state.
func Vary(random *rand.Rand, cases []*replay.Case) *replay.Case {
	v := variation{Rand: random, Case: *pick(random, cases), seen: map[place][]reflect.Value{}}
	v.Entries = slices.Clone(v.Entries[:min(len(v.Entries), maxEntries-1)])
	state, _ := v.Blanks()
	_ = wire.Decode(v.State, state) // a part will do
	v.note(state)
	last := v.Entries[len(v.Entries)-1]
	v.note(v.command(last))
	for changes := 1 + v.IntN(2); changes > 0; changes-- {
		at := v.IntN(len(v.Entries))
		switch other := pick(random, cases); {
		case len(v.Entries) >= maxEntries || v.IntN(3) == 0:
			v.Entries[at] = v.altered(v.Entries[at], v.command(v.Entries[at]), 1+v.IntN(3))
		case other.Control == v.Control:
			v.Entries = slices.Insert(v.Entries, at+v.IntN(2), v.altered(last, v.adopt(pick(random, other.Entries), last), v.IntN(2)))
		default:
			again := v.command(v.Entries[at])
			*timeOf(again) = timeOf(again).Add(protocol.Millis(v.step()) * protocol.OneMinute)
			v.Entries = append(v.Entries, v.altered(last, again, v.IntN(3)))
		}
	}
	for i := range v.Entries {
		v.Entries[i].Index = v.Entries[0].Index + uint64(i)
	}
	return &v.Case
}

type variation struct {
	*rand.Rand
	replay.Case
	seen map[place][]reflect.Value
}

// place is a type, in a field of some name or in any.
type place struct {
	reflect.Type
	name string
}

func placeOf(v reflect.Value, path []any) place {
	for _, step := range slices.Backward(path) {
		if name, ok := step.(string); ok {
			return place{v.Type(), name}
		}
	}
	return place{Type: v.Type()}
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func (v *variation) note(m wire.Message) {
	walkMessage(m, func(value reflect.Value, path []any) {
		for _, at := range []place{placeOf(value, path), {Type: value.Type()}} {
			if seen := v.seen[at]; len(seen) < 200 && !value.IsZero() {
				v.seen[at] = append(seen, value)
			}
		}
	})
}

func (v *variation) command(e replica.Entry) wire.Message {
	_, command := v.Blanks()
	_ = wire.Decode(e.Data, command) // a part will do
	return command
}

func timeOf(command wire.Message) *protocol.Instant {
	if c, ok := command.(*control.Command); ok {
		return &c.At
	}
	return &command.(*shard.Command).At
}

// adopt moves another case's entry to the time of one of this case's, and gives it names from here.
func (v *variation) adopt(foreign, own replica.Entry) wire.Message {
	command := v.command(foreign)
	shift, renamed := timeOf(v.command(own)).Sub(*timeOf(command)), map[string]string{}
	if v.IntN(3) == 0 {
		shift += protocol.Millis(v.step()) * protocol.OneMinute
	}
	walkMessage(command, func(value reflect.Value, path []any) {
		if value.IsZero() {
			return
		}
		switch known := v.seen[placeOf(value, path)]; field := value.Addr().Interface().(type) {
		case *protocol.Instant:
			*field = field.Add(shift)
		case *protocol.Minute:
			*field += protocol.Minute(shift / protocol.OneMinute)
		case *string:
			if renamed[*field] == "" && len(known) > 0 {
				renamed[*field] = pick(v.Rand, known).String()
			}
			if renamed[*field] != "" && v.IntN(8) > 0 {
				*field = renamed[*field]
			}
		}
	})
	if c, ok := command.(*control.Command); ok && v.IntN(4) > 0 {
		c.Authority, c.Stamp, c.Expected, c.RequestID = nil, 0, 0, ""
	}
	return command
}

// altered returns an entry with a command in it, after so many changes to that. If the release could not log the result, the entry stays as it is.
func (v *variation) altered(e replica.Entry, command wire.Message, changes int) replica.Entry {
	for ; changes > 0; changes-- {
		// Each field is as likely as any other, however long the lists that it is in.
		var order []place
		values := map[place][]reflect.Value{}
		walkMessage(command, func(value reflect.Value, path []any) {
			if at := placeOf(value, path); len(path) > 1 || len(path) == 1 && v.IntN(4) == 0 {
				if values[at] = append(values[at], value); len(values[at]) == 1 {
					order = append(order, at)
				}
			}
		})
		if len(order) > 0 {
			at := pick(v.Rand, order)
			v.alter(pick(v.Rand, values[at]), at)
		}
	}
	switch c := command.(type) {
	case *control.Command:
		c.Level = Level
	case *shard.Command:
		if c.Level = Level; v.IntN(50) > 0 {
			c.Epoch = e.Term
		}
	}
	if data, err := wire.Encode(command); err == nil {
		e.Data = data
	}
	return e
}

// step returns a small number, or one of minutes such as rules turn on.
func (v *variation) step() int64 {
	size := pick(v.Rand, []int64{1, 1, 1, 2, 5, 15, 60, 240, 720, 1440, 2880, 7 * 1440, 40 * 1440})
	if v.IntN(3) == 0 {
		size = 1 + v.Int64N(2*size)
	}
	return size * pick(v.Rand, []int64{1, 1, -1})
}

func (v *variation) alter(value reflect.Value, at place) {
	if v.IntN(3) == 0 {
		at.name = ""
	}
	switch known, kind := v.seen[at], value.Kind(); {
	case value.Type() == reflect.TypeFor[protocol.Schedule]() && value.Len() > 0 && v.IntN(4) > 0:
		value.Set(reflect.ValueOf(v.reshape(value.Interface().(protocol.Schedule))))
	case kind == reflect.Interface:
		v.changeKind(value)
	case len(known) > 0 && kind != reflect.Bool && v.IntN(2) == 0:
		value.Set(pick(v.Rand, known))
		unshare(value)
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	case !value.IsZero() && v.IntN(4) == 0:
		value.SetZero()
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.Type() == reflect.TypeFor[protocol.Instant]() || value.Type() == reflect.TypeFor[protocol.Millis]():
		value.SetInt(value.Int() + v.step()*int64(protocol.OneMinute))
	case value.CanInt():
		value.SetInt(value.Int() + v.step())
	case value.CanUint():
		value.SetUint(uint64(max(0, int64(value.Uint())+v.step())))
	case value.CanFloat():
		value.SetFloat(value.Float() + float64(v.step())/2)
	case kind == reflect.String:
		value.SetString(value.String() + pick(v.Rand, []string{"x", "1", " ", "É"}))
	case kind == reflect.Slice:
		v.resize(value)
	}
}

// unshare gives a value its own lists and pointers. A later change could otherwise put one inside itself.
func unshare(value reflect.Value) {
	walk(value, nil, func(part reflect.Value, _ []any) {
		switch {
		case part.Kind() == reflect.Slice && part.Len() > 0:
			part.Set(reflect.AppendSlice(reflect.Zero(part.Type()), part))
		case part.Kind() == reflect.Pointer && !part.IsNil():
			own := reflect.New(part.Type().Elem())
			own.Elem().Set(part.Elem())
			part.Set(own)
		}
	})
}

// reshape moves the later steps of a schedule, and may change one. Other changes seldom leave it valid.
func (v *variation) reshape(old protocol.Schedule) (s protocol.Schedule) {
	from, by := v.IntN(len(old)), protocol.Minute(v.step()%300)
	for i, step := range old {
		if i >= from {
			step.From += by
		}
		if i == from && i < len(old)-1 {
			step.Watts = pick(v.Rand, old).Watts
		}
		if len(s) == 0 || step.From > s[len(s)-1].From {
			s = s.Then(step.From, step.Watts)
		}
	}
	return s
}

func (v *variation) resize(list reflect.Value) {
	element := reflect.New(list.Type().Elem()).Elem()
	switch n, way := list.Len(), v.IntN(4); {
	case n > 0 && way < 2:
		list.Set(pick(v.Rand, []reflect.Value{list.Slice(0, v.IntN(n)), list.Slice(1, n)}))
		return
	case n > 0 && way == 2:
		element.Set(list.Index(v.IntN(n)))
	default:
		v.alter(element, place{Type: element.Type()})
	}
	list.Set(reflect.Append(list.Slice3(0, list.Len(), list.Len()), element))
}

// changeKind puts a change of any kind in a command, so that even those are tried which no case has.
func (v *variation) changeKind(change reflect.Value) {
	var kinds []wire.Message
	for _, m := range append(control.WireMessages(), shard.WireMessages()...) {
		if t := reflect.TypeOf(m); t.Implements(change.Type()) && !embeds(t.Elem(), change.Type()) {
			kinds = append(kinds, m)
		}
	}
	blank := pick(v.Rand, kinds)
	walkMessage(blank, func(value reflect.Value, path []any) {
		if len(path) > 0 && len(path) < 3 && v.IntN(3) > 0 {
			v.alter(value, placeOf(value, path))
		}
	})
	change.Set(reflect.ValueOf(blank))
}

// embeds reports whether a type has a kind's methods only from one that it holds.
func embeds(t, change reflect.Type) bool {
	return t.Kind() == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(t), func(f reflect.StructField) bool {
		return f.Anonymous && reflect.PointerTo(f.Type).Implements(change)
	})
}
