package messages

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/verify/messages/sample"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// sameFields compares the numbered fields, and so not what afterDecode rebuilt.
func sameFields(a, b reflect.Value) bool {
	switch a.Kind() {
	case reflect.Struct:
		for i := range a.NumField() {
			if a.Type().Field(i).Tag.Get("wire") != "-" && !sameFields(a.Field(i), b.Field(i)) {
				return false
			}
		}
		return true
	case reflect.Pointer, reflect.Interface:
		return a.IsNil() == b.IsNil() && (a.IsNil() || a.Elem().Type() == b.Elem().Type() && sameFields(a.Elem(), b.Elem()))
	case reflect.Slice, reflect.Array:
		for i := range min(a.Len(), b.Len()) {
			if !sameFields(a.Index(i), b.Index(i)) {
				return false
			}
		}
		return a.Len() == b.Len()
	case reflect.Map:
		return a.Len() == b.Len()
	}
	return a.Equal(b) || a.Type() == reflect.TypeFor[wire.Level]() && b.IsZero() && a.Uint() == uint64(wire.CurrentFormat)
}

// readsAs joins chunks but does not finish them, since filled-in values need not make sense to afterDecode.
func readsAs(t *testing.T, want wire.Message, chunks ...[]byte) {
	t.Helper()
	got, joiner := blank(want), wire.Joiner{}
	for _, chunk := range chunks {
		if err := joiner.Add(got, chunk); err != nil {
			t.Fatal(err)
		}
	}
	if !sameFields(reflect.ValueOf(got), reflect.ValueOf(want)) {
		t.Fatalf("wrote %+v\n and read %+v", want, got)
	}
}

func chunksOf(m wire.Message, limit int) (chunks [][]byte) {
	_ = wire.Split(m, limit, func(chunk []byte) error { // only yield can fail
		chunks = append(chunks, slices.Clone(chunk))
		return nil
	})
	return chunks
}

func TestEveryMessageReadsBackWholeOrInChunks(t *testing.T) {
	short.Skip(t)
	eachFilled(t, func(t *testing.T, _ string, m wire.Message) {
		readsAs(t, m, wire.Append(nil, m))
		readsAs(t, m, chunksOf(m, 1)...)
		readsAs(t, m, bytes.Join(chunksOf(m, 200), nil))
		readsAs(t, blank(m), wire.Append(nil, blank(m)))
	})
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	short.Skip(t)
	unknown := []byte{0xc0, 0x3e, 7, 0xca, 0x3e, 2, 0xff, 0xff} // numbers 1000 and 1001
	eachFilled(t, func(t *testing.T, _ string, m wire.Message) { readsAs(t, m, append(wire.Append(nil, m), unknown...)) })
}

func TestAMessageHasNothingOfALaterLevel(t *testing.T) {
	cells := []sample.Cell{{Old: 1, New: 2}}
	for level, want := range map[wire.Level]sample.Everything{
		wire.Format4: {Cells: []sample.Cell{{Old: 1}}},
		wire.Format5: {Cells: cells, Extra: cells, Asked: cells},
	} {
		want.Level = level
		m := &sample.Everything{Level: level, Cells: cells, Extra: cells, Asked: cells}
		readsAs(t, &want, wire.Append(nil, m))
		readsAs(t, &want, chunksOf(m, 1)...)
	}
}

func TestAnEntryIsRefusedIfItsLevelLacksWhatItNeeds(t *testing.T) {
	cells := []sample.Cell{{New: 2}}
	for lacks, m := range map[string]sample.Everything{"": {Extra: cells, Cells: cells}, "Everything.Asked": {Asked: cells}, "Ring": {Shape: new(sample.Ring)}} {
		m.Level = wire.Format4
		_, err := wire.Encode(&m)
		if early, _ := errors.AsType[*wire.LevelError](err); (err != nil) != (lacks != "") || err != nil && early.What != lacks {
			t.Errorf("got %v, want it to lack %q", err, lacks)
		}
		m.Level = wire.Format5
		if _, err := wire.Encode(&m); err != nil {
			t.Error(err)
		}
	}
}

func TestDecodeReplacesOnlyNumberedFields(t *testing.T) {
	got := sample.Everything{Name: "old", Series: []protocol.Watts{1}, Scratch: 7, Index: sample.Index{Words: []string{"old"}}}
	err := wire.Decode(wire.Append(nil, &sample.Everything{Series: []protocol.Watts{2}}), &got)
	if want := (sample.Everything{Level: wire.CurrentFormat, Series: []protocol.Watts{2}, Scratch: 7, Index: sample.Index{Rebuilds: 1}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestRareFieldsAreWrittenAsPlainOnesAre(t *testing.T) {
	for _, level := range []wire.Level{wire.Format4, wire.Format5} {
		for _, plain := range []sample.Plainly{
			{}, {Count: 1}, {Seldom: sample.Cell{New: 2}}, {Seldom: sample.Cell{Old: 1}, Count: 2, Few: []int32{3}, Inner: sample.Cell{Old: 4}},
		} {
			plain.Level = level
			rare := sample.Everything{Level: level, Seldom: wire.RareOf(plain.Seldom), Few: wire.RareOf(plain.Few), Spread: wire.RareOf(sample.Spread{Count: plain.Count, Inner: plain.Inner})}
			if got, want := wire.Append(nil, &rare), wire.Append(nil, &plain); !bytes.Equal(got, want) {
				t.Errorf("%+v was written as %x, want %x", plain, got, want)
			}
		}
	}
}

func TestACopyOfARareFieldIsLeftAsItWas(t *testing.T) {
	m := sample.Everything{Seldom: wire.RareOf(sample.Cell{Old: 1})}
	changed, decoded := m, m
	changed.Seldom.Change(func(c *sample.Cell) { c.Old = 0 })
	if changed.Seldom != (wire.Rare[sample.Cell]{}) {
		t.Error("a zero value takes room")
	}
	err := wire.Decode(wire.Append(nil, &sample.Everything{Seldom: wire.RareOf(sample.Cell{Old: 2})}), &decoded)
	if err != nil || m.Seldom.Get().Old != 1 || decoded.Seldom.Get().Old != 2 {
		t.Errorf("the first has %+v and the decoded %+v; %v", m.Seldom.Get(), decoded.Seldom.Get(), err)
	}
}

func TestChunksAreBoundedAndIndexesAreRebuiltOnce(t *testing.T) {
	want := sample.Everything{Index: sample.Index{Words: slices.Repeat([]string{"twelve bytes"}, 10_000)}}
	var got sample.Everything
	var joiner wire.Joiner
	err := wire.Split(&want, 1000, func(chunk []byte) error {
		if len(chunk) > 1020 {
			t.Errorf("a chunk has %d bytes", len(chunk))
		}
		return joiner.Add(&got, chunk)
	})
	if err = errors.Join(err, joiner.Finish(&got)); err != nil || !slices.Equal(got.Words, want.Words) || got.Rebuilds != 1 {
		t.Errorf("got %d words, %d rebuilds, %v", len(got.Words), got.Rebuilds, err)
	}
	full := errors.New("the disk is full")
	if err := wire.Split(&want, 1000, func([]byte) error { return full }); !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}

func TestHeadingHasTheKindButNotItsFields(t *testing.T) {
	var got sample.Everything
	err := wire.DecodeHeading(wire.Append(nil, &sample.Everything{Name: "n", Shape: &sample.Line{1, 2}}), &got)
	if err != nil || got.Name != "n" || !reflect.DeepEqual(got.Shape, new(sample.Line)) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBadDataIsRefused(t *testing.T) {
	const stamp = "\x08\x04"
	deep := new(sample.Tree)
	for range 100 {
		deep = &sample.Tree{Branches: []*sample.Tree{deep}}
	}
	for name, c := range map[string]struct {
		data string
		want error
	}{
		"nothing":                  {"", wire.ErrCorrupt},
		"format 1":                 {"\x02\x00", wire.ErrCorrupt},
		"format 2":                 {"\x04\x00", wire.ErrCorrupt},
		"format 9":                 {"\x08\x09", wire.ErrNewer},
		"an unknown kind":          {stamp + "\xa2\x01\x02\x1a\x00", wire.ErrNewer},
		"field 0":                  {stamp + "\x00\x00", wire.ErrCorrupt},
		"a cut number":             {stamp + "\x10\x80", wire.ErrCorrupt},
		"a cut float":              {stamp + "\x2d\x00", wire.ErrCorrupt},
		"too many watts":           {stamp + "\x10\x80\x80\x80\x80\x10", wire.ErrCorrupt},
		"the wrong encoding":       {stamp + "\x12\x00", wire.ErrCorrupt},
		"a length past the end":    {stamp + "\x42\xff\xff\xff\xff\x0f", wire.ErrCorrupt},
		"a length past its parent": {stamp + "\xb2\x01\x02\x0a\x02\x20\x01", wire.ErrCorrupt},
		"a cut list":               {stamp + "\x52\x02\x01\x80", wire.ErrCorrupt},
		"a short hash":             {stamp + "\x4a\x01\x00", wire.ErrCorrupt},
		"three of a pair":          {stamp + "\x62\x00\x62\x00\x62\x00", wire.ErrCorrupt},
		"deep nesting":             {string(wire.Append(nil, &sample.Everything{Tree: deep})), wire.ErrCorrupt},
	} {
		if err := wire.Decode([]byte(c.data), new(sample.Everything)); !errors.Is(err, c.want) {
			t.Errorf("%s gave %v, want %v", name, err, c.want)
		}
	}
	if wire.Decode(wire.Append(nil, &sample.Index{Words: []string{""}}), new(sample.Index)) == nil {
		t.Error("the error of afterDecode was lost")
	}
}

// checkStable passes if data is refused, or reads as something that then reads back as itself.
func checkStable(t *testing.T, like wire.Message, data []byte) {
	first, second := blank(like), blank(like)
	if wire.Decode(data, first) != nil {
		return
	}
	if err := wire.Decode(wire.Append(nil, first), second); err != nil {
		t.Fatalf("%x was accepted, but its rewriting was not: %v", data, err)
	}
}

func TestDamageIsRefusedOrHarmless(t *testing.T) {
	short.Skip(t)
	eachFilled(t, func(t *testing.T, _ string, m wire.Message) {
		data := wire.Append(nil, m)
		for i := 0; i < len(data); i += 1 + len(data)/40 {
			checkStable(t, m, data[:i])
			data[i] ^= 1 << (i % 8)
			checkStable(t, m, data)
			data[i] ^= 1 << (i % 8)
		}
	})
}

func FuzzDecode(f *testing.F) {
	var m sample.Everything
	(&filler{filling: 1}).fill(reflect.ValueOf(&m).Elem(), 0)
	f.Add(wire.Append(nil, &m))
	f.Fuzz(func(t *testing.T, data []byte) { checkStable(t, &m, data) })
}
