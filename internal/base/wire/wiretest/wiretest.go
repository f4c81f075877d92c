// Package wiretest pins layouts, so that a release goes on understanding earlier
// ones, on disk and in the middle of an upgrade.
//
// A package's testdata/layouts.txt has a line for each sample: its name, the bytes
// that a release wrote, and the fields that it read back from them. Lines are only ever added:
//
//	go test ./PACKAGE -run Layouts -pin-layouts
//
// Never change a line's bytes. If a field is renamed, rename it in the line.
package wiretest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
)

const (
	path = "testdata/layouts.txt"
	// fillings is how many samples each layout gets. Flags alternate, and each is set in one of them.
	fillings = 2
)

var pinNew = flag.Bool("pin-layouts", false, "add the samples that testdata/layouts.txt lacks")

// sample is one line of the file.
type sample struct {
	encoded []byte
	fields  []string
}

// Pin checks that the samples of a layout mean what they did, and are written back to the same bytes.
// A new sample is the template with every zero field filled in, but for those named in omit.
func Pin(t *testing.T, name string, template wire.Coder, omit ...string) {
	t.Helper()
	for _, s := range samples(t, name, template, omit) {
		if written := wire.Append(nil, s.read(t, name, template)); !bytes.Equal(written, s.encoded) {
			t.Errorf("%s is now written as\n%x\nand an earlier release expects\n%x", name, written, s.encoded)
		}
	}
}

// PinMeaning is Pin for a layout with JSON in it, which may gain fields.
func PinMeaning(t *testing.T, name string, template wire.Coder) {
	t.Helper()
	for _, s := range samples(t, name, template, nil) {
		s.read(t, name, template)
	}
}

func (s sample) read(t *testing.T, name string, like wire.Coder) wire.Coder {
	t.Helper()
	value := blank(like)
	if err := wire.Decode(s.encoded, value); err != nil {
		t.Fatalf("cannot read the %s of an earlier release: %v", name, err)
	}
	got := fieldsOf(value)
	if lost := slices.DeleteFunc(slices.Clone(s.fields), func(f string) bool { return slices.Contains(got, f) }); len(lost) > 0 {
		t.Errorf("the %s of an earlier release no longer says %v", name, lost)
	}
	return value
}

func blank(like wire.Coder) wire.Coder {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(wire.Coder)
}

func samples(t *testing.T, name string, template wire.Coder, omit []string) []sample {
	t.Helper()
	found, err := load(name)
	if len(found) == 0 && *pinNew {
		err = add(name, template, omit)
		found, _ = load(name)
	}
	if err != nil || len(found) == 0 {
		t.Fatalf("%s has no sample of %s; add one with -pin-layouts (error: %v)", path, name, err)
	}
	return found
}

func load(name string) (found []sample, err error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == name {
			encoded, bad := hex.DecodeString(words[1])
			found, err = append(found, sample{encoded, words[2:]}), errors.Join(err, bad)
		}
	}
	return found, err
}

func add(name string, template wire.Coder, omit []string) error {
	text, _ := os.ReadFile(path) // the first sample makes the file
	for filling := range fillings {
		f := filler{omit: omit, filling: filling}
		encoded, decoded := wire.Append(nil, f.copyOf(reflect.ValueOf(template)).Interface().(wire.Coder)), blank(template)
		if err := wire.Decode(encoded, decoded); err != nil {
			return err
		}
		text = fmt.Appendf(text, "%s %x %s\n", name, encoded, strings.Join(fieldsOf(decoded), " "))
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, text, 0o644))
}
