package wire

import (
	"reflect"
	"testing"

	"northmere.example/rebound/protocol"
)

type sample struct {
	Count   int32
	Version protocol.Version
	Flag    bool
	Small   float32
	Large   float64
	Name    string
	Raw     []byte
	Next    *sample
	List    []sample
	Plan    *protocol.Plan
}

func (s *sample) Code(c *Codec) {
	Int(c, &s.Count)
	Int(c, &s.Version)
	Bool(c, &s.Flag)
	Float32(c, &s.Small)
	Float64(c, &s.Large)
	String(c, &s.Name)
	Bytes(c, &s.Raw)
	Optional(c, &s.Next)
	Structs(c, &s.List)
	Plan(c, &s.Plan)
}

var full = sample{
	Count: -7, Version: 1<<63 | 5, Flag: true, Small: 0.1, Large: -2.5e100, Name: "élan", Raw: []byte{0, 255},
	Next: &sample{Name: "next"}, List: []sample{{Count: 1}, {Count: 2}}, Plan: &protocol.Plan{Version: 1, AdoptBy: 9},
}

func TestRoundTrip(t *testing.T) {
	var got sample
	if err := Decode(Append(nil, &full), &got); err != nil || !reflect.DeepEqual(got, full) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestTruncatedOrPaddedDataIsRefused(t *testing.T) {
	b := Append(nil, &full)
	for n := range len(b) {
		if Decode(b[:n], new(sample)) == nil {
			t.Errorf("%d of %d bytes were accepted", n, len(b))
		}
	}
	if Decode(append(b, 0), new(sample)) == nil {
		t.Error("a trailing byte was accepted")
	}
}
