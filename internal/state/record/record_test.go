package record_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// store is an ordered store that counts the rows it is asked for.
type store struct {
	rows    map[string][]byte
	visited int
}

func (s *store) Put(key, value []byte) { s.rows[string(key)] = slices.Clone(value) }

func (s *store) DeleteRange(start, end []byte) {
	maps.DeleteFunc(s.rows, func(key string, _ []byte) bool { return key >= string(start) && key < string(end) })
}

func (s *store) scan(start, end []byte, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		if key < string(start) || key >= string(end) {
			continue
		}
		s.visited++
		if err := visit([]byte(key), s.rows[key]); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) read(t *testing.T, selection record.Selection) (entries []schema.Entry) {
	s.visited = 0
	if err := selection.Read(s.scan, func(e schema.Entry) error { entries = append(entries, e); return nil }); err != nil {
		t.Fatal(err)
	}
	return entries
}

const firstDay record.Day = 20_479 // the next day's number carries into the higher byte

var committed = protocol.Schedule{{From: 100, Watts: 30_000}, {From: 130, Watts: 0}, {From: 160, Watts: protocol.Free}}

// threeDays has one event a day, in which homes a and b on each of 300 transformers acknowledge a plan.
func threeDays() *store {
	s := &store{rows: map[string][]byte{}}
	for day := range record.Day(3) {
		events := []protocol.EventID{protocol.EventID(day + 1)}
		var writes record.Writes
		for number := range uint32(300) {
			block := record.Block{Number: number, Index: uint64(day), At: (protocol.Minute(firstDay+day) * protocol.Horizon).Start()}
			block.Headroom = &record.Headroom{Events: events, Committed: committed}
			for _, home := range []string{"a", "b"} {
				block.Entries = append(block.Entries, record.Entry{Kind: record.Acknowledged, Home: home, Events: events, Version: protocol.Version(day + 1)})
			}
			writes.Blocks = append(writes.Blocks, block)
		}
		writes.WriteTo(s)
		writes.WriteTo(s) // as a replay would
	}
	return s
}

func TestHomeIsReadInOrderFromItsOwnTransformerOnly(t *testing.T) {
	s := threeDays()
	var versions []protocol.Version
	for _, e := range s.read(t, record.Selection{First: firstDay, Last: firstDay + 2, Home: "b", Transformers: []uint32{255}}) {
		versions = append(versions, e.Version)
	}
	if !slices.Equal(versions, []protocol.Version{1, 2, 3}) || s.visited != 3 {
		t.Errorf("versions %v, from %d rows", versions, s.visited)
	}
}

func TestEventHasItsOwnEntriesAndHeadroom(t *testing.T) {
	entries := threeDays().read(t, record.Selection{First: firstDay, Last: firstDay + 2, Event: 2})
	if len(entries) != 900 || !reflect.DeepEqual(entries[0].Headroom, committed) || entries[1].Version != 2 {
		t.Errorf("%d entries, beginning with %+v", len(entries), entries[:2])
	}
}

func TestRetentionDropsWholeDays(t *testing.T) {
	s := threeDays()
	(&record.Writes{KeepFrom: firstDay + 2}).WriteTo(s)
	if entries := s.read(t, record.Selection{First: firstDay, Last: firstDay + 2}); len(entries) != 900 || entries[1].Version != 3 {
		t.Errorf("%d entries are left", len(entries))
	}
}

func TestSeveralShardsRecordsAreMergedInOrderOfTime(t *testing.T) {
	random, start := rand.New(rand.NewPCG(1, 2)), (protocol.Minute(firstDay) * protocol.Horizon).Start()
	others := []schema.Entry{{At: start.Add(100 * protocol.Hour).Time()}, {At: start.Add(protocol.Hour).Time()}}
	want := slices.Clone(others)
	var sources []record.Source
	for range 3 {
		s, at := &store{rows: map[string][]byte{}}, start
		for index := range uint64(100) {
			at = at.Add(protocol.Millis(1 + random.IntN(int(protocol.Hour))))
			entry := record.Entry{Kind: record.Acknowledged, Events: []protocol.EventID{protocol.EventID(1 + random.IntN(2))}}
			(&record.Writes{Blocks: []record.Block{{Number: random.Uint32N(5), Index: index, At: at, Entries: []record.Entry{entry}}}}).WriteTo(s)
		}
		selection := record.Selection{First: firstDay, Last: record.DayOf(at), Event: 1}
		sources, want = append(sources, record.Source{Selection: selection, Scan: s.scan}), append(want, s.read(t, selection)...)
	}
	var got []schema.Entry
	err := record.Merge(others, append(sources, record.Source{}), func(e schema.Entry) error { got = append(got, e); return nil })
	if slices.SortFunc(want, func(a, b schema.Entry) int { return a.At.Compare(b.At) }); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the %d entries are not the %d in order (error: %v)", len(got), len(want), err)
	}
}
