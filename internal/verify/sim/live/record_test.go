package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/schema"
)

// copiesOf returns a record in which each transformer has one entry.
func copiesOf(transformers []string) []byte {
	var copies bytes.Buffer
	for _, name := range transformers {
		block := wire.Append(nil, &record.Block{At: 1, Transformer: name, Entries: []record.Entry{{Kind: record.Acknowledged}}})
		selection := record.Selection{First: 1, Last: 1, Transformers: []uint32{0}}
		_ = selection.Copy(func(_, _ []byte, visit func(key, value []byte) error) error { return visit(nil, block) }, &copies) // a buffer cannot fail
	}
	return copies.Bytes()
}

func TestEachTransformerIsReadOnceWhateverFails(t *testing.T) {
	var answers, exports atomic.Int32
	unsteady := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		copies := copiesOf(r.URL.Query()["transformer"])
		switch answers.Add(1) % 4 {
		case 1:
			http.Error(w, "no majority", http.StatusServiceUnavailable)
		case 2:
			_, _ = w.Write(copies[:len(copies)/2])
		case 3:
			panic(http.ErrAbortHandler)
		default:
			_, _ = w.Write(copies)
		}
	}))
	defer unsteady.Close()
	gone := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer gone.Close()
	export := func(_ context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error {
		if err := yield(schema.Entry{Transformer: query.Transformer}); err != nil || exports.Add(1)%2 == 0 {
			return err
		}
		return errors.New("broken off")
	}
	r := recordReader{web: &debugClient{}, servers: []string{gone.URL, unsteady.URL}, export: export, exportEvery: 10, patience: time.Minute, progress: io.Discard}

	var want, got []string
	for i := range 100 {
		want = append(want, fmt.Sprint("t", i))
	}
	records, err := r.read(t.Context(), want)
	for _, read := range records {
		entries := read.entries()
		if got = append(got, read.transformer); len(entries) != 1 || entries[0].Transformer != read.transformer {
			t.Errorf("%s was given %+v", read.transformer, entries)
		}
	}
	if err != nil || !slices.Equal(got, want) || exports.Load() != 20 {
		t.Errorf("read %v, with %d exports (error: %v)", got, exports.Load(), err)
	}
}

func TestAPartThatCannotReadTheRecordKeepsItsLoadsAndFails(t *testing.T) {
	s, err := scenario.Load("textbook", scenario.Options{Scale: 0.02})
	if err != nil {
		t.Fatal(err)
	}
	refusing := httptest.NewServer(http.NotFoundHandler())
	defer refusing.Close()
	p := &part{world: world.New(s), record: &recordReader{web: &debugClient{}, servers: []string{refusing.URL}, exportEvery: 2, progress: io.Discard}}
	transformers := p.world.Part(0, 1)
	tally, err := newStreet(p, transformers, nil).judge(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	if tally.Violations.RecordGaps != len(transformers) || len(tally.Truths) != len(transformers) || len(tally.Findings) != 1 {
		t.Errorf("%d transformers gave %d loads, %+v and %q", len(transformers), len(tally.Truths), tally.Violations, tally.Findings)
	}
}

func TestTransformersAreJudgedTogetherIfTheRecordPutsADeviceOfOneOnTheOther(t *testing.T) {
	s, err := scenario.Load("textbook", scenario.Options{Scale: 0.1})
	if err != nil {
		t.Fatal(err)
	}
	p := &part{world: world.New(s)}
	street := newStreet(p, []int{0, 1, 2, 3}, nil)
	street.homes.Finish()
	first, last := street.homes.Device(0).ID(), street.homes.Device(world.Port(len(street.lines)-1)).ID()
	var records []*transformerRecord
	for i, named := range []string{last, "a stranger", "another", first} {
		records = append(records, &transformerRecord{transformer: world.TransformerID(i), devices: map[string]bool{named: true}})
	}
	circles := street.circles(records)
	if len(circles) != 3 || !slices.Equal(circles[0].records, []*transformerRecord{records[0], records[3]}) {
		t.Fatalf("there are %d circles, and the first has %d records", len(circles), len(circles[0].records))
	}
	for _, c := range circles {
		if homes := 20 * len(c.records); len(c.ports) != homes || len(c.logged) != homes+len(c.records) {
			t.Errorf("a circle of %d transformers has %d devices and %d entries", len(c.records), len(c.ports), len(c.logged))
		}
	}
}
