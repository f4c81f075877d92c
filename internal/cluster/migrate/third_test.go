package migrate

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	frozen "northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// releasedLog is one group's log from a seeded simulation of release 83ba994.
type releasedLog struct {
	Name          string
	Shards, Group int
	Entries       []replica.Entry
	// Digest is of that release's snapshot after the last entry, and then of its rows in order.
	Digest []byte
}

func releasedLogs(t *testing.T) (logs []releasedLog) {
	file, err := os.Open("testdata/format3-logs.gob.gz")
	check(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	check(t, err)
	check(t, gob.NewDecoder(unpacked).Decode(&logs))
	return logs
}

// todays keeps a state of today's, and applies nothing.
type todays struct {
	replica.StateMachine
	state wire.Message
	shown int
}

func (m *todays) Apply(replica.Entry, replica.Rows) any { return nil }

func (m *todays) Snapshot(put func([]byte) error) error { return replica.Split(m.state, put) }

func (m *todays) Restore(pieces replica.Pieces) error {
	m.shown++
	m.state.ClearWire()
	return replica.Join(pieces, m.state)
}

func (l *releasedLog) newMachine() (*machine, *todays) {
	inner := &todays{state: new(shard.State)}
	if l.Group == 0 {
		inner.state = new(control.State)
	}
	config := replica.Config{Machines: make([]replica.StateMachine, l.Shards+1), Log: slog.New(slog.DiscardHandler)}
	config.Machines[l.Group] = inner
	Equip(&config)
	return config.Machines[l.Group].(*machine), inner
}

func digest(t *testing.T, m *machine, rows rowMap) []byte {
	sum := sha256.New()
	check(t, m.Snapshot(func(piece []byte) error { return errOf(sum.Write(piece)) }))
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		sum.Write([]byte(key))
		sum.Write(rows[key])
	}
	return sum.Sum(nil)
}

func TestAReleasedLogReplaysToItsState(t *testing.T) {
	for _, log := range releasedLogs(t) {
		// A replica may see a leader begin, or start from a snapshot, anywhere in the log.
		for _, cut := range []int{len(log.Entries) / 3, len(log.Entries)} {
			first, _ := log.newMachine()
			rows := rowMap{}
			for _, e := range log.Entries[:cut] {
				first.Apply(e, rows)
			}
			check(t, errOf(first.BeginTerm()))
			second, inner := log.newMachine()
			check(t, second.Restore(first.Snapshot))
			for _, e := range log.Entries[cut:] {
				second.Apply(e, rows)
			}
			shown := inner.shown
			check(t, errOf(second.BeginTerm()))
			if cut < len(log.Entries) && inner.shown == shown {
				t.Errorf("%s, group %d: a leader began on an old state", log.Name, log.Group)
			}
			if !bytes.Equal(digest(t, second, rows), log.Digest) {
				t.Errorf("%s, group %d, with a snapshot after %d entries: the state or the rows are not those of the release", log.Name, log.Group, cut)
			}
		}
	}
}

func TestAnEntryThatCrashedItsReleaseIsReplayed(t *testing.T) {
	m, _ := (&releasedLog{Shards: 1}).newMachine()
	points := []grid.Temperature{{At: math.MaxInt32 - 1}}
	entry := &frozen.Command{At: noon, Change: &frozen.SetWeather{Zones: []grid.Weather{{Zone: "new", Points: points}}}}
	m.Apply(replica.Entry{Data: wire.Append(nil, entry)}, rowMap{})
	check(t, errOf(m.BeginTerm()))
}

func TestTheFirstNewEntryEndsTheFrozenState(t *testing.T) {
	log := releasedLogs(t)[0]
	m, inner := log.newMachine()
	for _, e := range log.Entries {
		m.Apply(e, rowMap{})
	}
	if check(t, m.EndBatch()); !inner.state.(*control.State).Founded() {
		t.Error("a gated server cannot see the state that it has read")
	}
	m.Apply(replica.Entry{Data: wire.Append(nil, &control.Command{Change: new(control.Sweep)})}, rowMap{})
	var snapshot []byte
	check(t, m.Snapshot(func(piece []byte) error { snapshot = append(snapshot, piece...); return nil }))
	if format := wire.FormatOf(snapshot); format != uint64(wire.Format4) {
		t.Errorf("the snapshot has format %d", format)
	}
}
