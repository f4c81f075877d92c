package scenario

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// These bound the work of reading one file, which aliases could otherwise multiply.
const (
	maxValues = 1_000_000
	maxMerges = 16
)

// Error says what is wrong with a scenario, and on which line, if one is to blame.
type Error struct {
	Line    int
	Key     string
	Problem string
}

func (e *Error) Error() string {
	text := e.Problem
	if e.Key != "" {
		text = e.Key + ": " + text
	}
	if e.Line > 0 {
		text = fmt.Sprintf("line %d: %s", e.Line, text)
	}
	return text
}

// decoder lays a YAML document over values already set. The YAML library's own
// decoder would replace a map's entries whole, and forgets lines once it is done.
type decoder struct {
	lines  map[string]int // by dotted path, for faults that are found later
	values int
}

// value is one node of the document, with what is known of its place.
type value struct {
	*yaml.Node
	decoder  *decoder
	path     string
	least    float64
	greatest float64
	merges   int // how many "<<" led here
}

// selfDecoder is a type with a form of its own in the file.
type selfDecoder interface{ decode(v value) error }

func (d *decoder) value(node *yaml.Node, path string) value {
	d.values++
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node, d, path, math.Inf(-1), math.Inf(1), 0}
}

// errorAt blames the line of path, or of its nearest parent that the file names.
func (d *decoder) errorAt(path, format string, args ...any) error {
	known := path
	for d.lines[known] == 0 && strings.Contains(known, ".") {
		known = known[:strings.LastIndex(known, ".")]
	}
	return &Error{d.lines[known], path, fmt.Sprintf(format, args...)}
}

func (v value) errorf(format string, args ...any) error {
	return &Error{v.Line, v.path, fmt.Sprintf(format, args...)}
}

// child returns a part of v, which has v's range.
func (v value) child(name string, node *yaml.Node) value {
	child := v.decoder.value(node, strings.TrimPrefix(v.path+"."+name, "."))
	child.least, child.greatest = v.least, v.greatest
	v.decoder.lines[child.path] = node.Line
	return child
}

func (v value) within(least, greatest float64) value {
	v.least, v.greatest = least, greatest
	return v
}

type entry struct {
	key *yaml.Node
	value
}

// entries lists a mapping. Entries merged in with "<<" come first, so that the mapping's own replace them.
func (v value) entries() ([]entry, error) {
	if v.Kind != yaml.MappingNode {
		return nil, v.errorf("expected keys and values, such as {key: value}")
	}
	var merged, own []entry
	seen := map[string]bool{}
	for pair := range slices.Chunk(v.Content, 2) {
		key := pair[0]
		if seen[key.Value] {
			return nil, &Error{key.Line, v.path, fmt.Sprintf("key %q appears twice", key.Value)}
		}
		seen[key.Value] = true
		if key.Tag != "!!merge" {
			own = append(own, entry{key, v.child(key.Value, pair[1])})
			continue
		}
		base := v.decoder.value(pair[1], v.path).within(v.least, v.greatest)
		if base.merges = v.merges + 1; base.merges > maxMerges {
			return nil, v.errorf("<< goes round in a circle, or more than %d deep", maxMerges)
		}
		var err error
		if merged, err = base.entries(); err != nil {
			return nil, err
		}
	}
	return append(merged, own...), nil
}

func (v value) number() (float64, error) {
	var number float64
	if v.Kind != yaml.ScalarNode || v.Tag == "!!null" || v.Decode(&number) != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, v.errorf("expected a number")
	}
	if number < v.least || number > v.greatest {
		return 0, v.errorf("%s is out of range; use %s to %s", v.Value, plain(v.least), plain(v.greatest))
	}
	return number, nil
}

func plain(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

// into lays v over what target points to.
func (v value) into(target any) error { return v.set(reflect.ValueOf(target).Elem()) }

func (v value) set(target reflect.Value) error {
	if v.decoder.values > maxValues {
		return v.errorf("the file holds more than %d values", maxValues)
	}
	if v.Tag == "!!null" {
		return nil
	}
	if self, ok := target.Addr().Interface().(selfDecoder); ok {
		return self.decode(v)
	}
	switch target.Kind() {
	case reflect.Struct:
		return v.setFields(target)
	case reflect.Map:
		return v.setEntries(target)
	case reflect.Slice:
		return v.setList(target)
	case reflect.Pointer:
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		return v.set(target.Elem())
	}
	return v.setScalar(target)
}

func (v value) setScalar(target reflect.Value) error {
	switch target.Kind() {
	case reflect.String:
		if v.Kind != yaml.ScalarNode {
			return v.errorf("expected a word or a name")
		}
		target.SetString(v.Value)
	case reflect.Bool:
		if v.Decode(target.Addr().Interface()) != nil {
			return v.errorf("expected true or false")
		}
	default:
		number, err := v.number()
		if err != nil {
			return err
		}
		if target.CanInt() && number != math.Trunc(number) || v.Decode(target.Addr().Interface()) != nil {
			return v.errorf("expected a whole number")
		}
	}
	return nil
}

func (v value) setList(target reflect.Value) error {
	if v.Kind != yaml.SequenceNode {
		return v.errorf("expected a list, such as [a, b]")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(v.Content), len(v.Content)))
	for i, node := range v.Content {
		item := v.child(strconv.Itoa(i), node)
		if item.Tag == "!!null" {
			return item.errorf("this item is empty")
		}
		if err := item.set(target.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

func (v value) setEntries(target reflect.Value) error {
	entries, err := v.entries()
	if err != nil {
		return err
	}
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	for _, e := range entries {
		key, element := reflect.ValueOf(e.key.Value), reflect.New(target.Type().Elem()).Elem()
		if old := target.MapIndex(key); old.IsValid() {
			element.Set(old)
		}
		if err := e.set(element); err != nil {
			return err
		}
		target.SetMapIndex(key, element)
	}
	return nil
}

func (v value) setFields(target reflect.Value) error {
	fields := map[string]reflect.StructField{}
	var required []string
	for field := range target.Type().Fields() {
		if key, ok := field.Tag.Lookup("key"); ok {
			fields[key] = field
			if field.Tag.Get("required") != "" {
				required = append(required, key)
			}
		}
	}
	entries, err := v.entriesAmong(slices.Sorted(maps.Keys(fields)), required)
	if err != nil {
		return err
	}
	for _, e := range entries {
		field := fields[e.key.Value]
		e.least, e.greatest = rangeOf(field)
		if err := e.set(target.FieldByIndex(field.Index)); err != nil {
			return err
		}
	}
	return nil
}

// entriesAmong lists a mapping that has only known keys, and a value for each required one.
func (v value) entriesAmong(known, required []string) ([]entry, error) {
	entries, err := v.entries()
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if !slices.Contains(known, e.key.Value) {
			return nil, &Error{e.key.Line, v.path, fmt.Sprintf("unknown key %q; the keys here are %s", e.key.Value, strings.Join(known, ", "))}
		}
	}
	for _, key := range required {
		if !slices.ContainsFunc(entries, func(e entry) bool { return e.key.Value == key && e.Tag != "!!null" }) {
			return nil, v.errorf("key %q is missing", key)
		}
	}
	return entries, nil
}

func rangeOf(field reflect.StructField) (least, greatest float64) {
	least, greatest = math.Inf(-1), math.Inf(1)
	if text, ok := field.Tag.Lookup("range"); ok {
		if _, err := fmt.Sscanf(text, "%g,%g", &least, &greatest); err != nil {
			panic("scenario: bad range tag on " + field.Name)
		}
	}
	return least, greatest
}
