package migrate

import (
	"bytes"
	"maps"
	"reflect"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const noon = protocol.Instant(1_800_000_000_000)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// oldLog returns a control group's log as an earlier release wrote it. It begins with a leader's empty entry.
func oldLog() [][]byte {
	fleet := oldgrid.Fleet{
		Transformers: []oldgrid.Transformer{{ID: "t", Feeder: "f", WeatherZone: "z", Nameplate: 50_000, Limit: 50_000}},
		Homes:        []oldgrid.Home{{ID: "h", Transformer: "t", FloorBelow: 250}},
		Devices:      []oldgrid.Device{{ID: "d", Home: "h", Kind: oldgrid.HeatPump, Rated: 3000}},
	}
	call := schema.Call{RequestID: "call", Start: noon.Add(protocol.Hour).Time(), DurationMin: 60, AskKWPerHome: 1}
	log := [][]byte{nil}
	for _, change := range []oldcontrol.Change{
		&oldcontrol.Found{TokenHash: []byte("hash"), TimeZone: "Europe/Oslo"},
		&oldcontrol.Import{Fleet: fleet},
		&oldcontrol.Delivered{Shard: 1, Number: 1},
		&oldcontrol.Call{Call: call},
		&oldcontrol.Decide{Event: 1, Yield: oldcontrol.Yield{FirmWatts: 600}, Limits: oldcontrol.Limits{{Transformer: "t", AskedKW: 1, OfferedKW: 0.6}}},
		&oldcontrol.Delivered{Shard: 1, Number: 2},
		&oldcontrol.Delivered{Shard: 1, Number: 3},
		&oldcontrol.Delivered{Shard: 1, Number: 4},
	} {
		log = append(log, codec.Append(nil, &oldcontrol.Command{At: noon, By: "ana", Change: change}))
	}
	return log
}

// controlMachine keeps what it is given.
type controlMachine struct {
	replica.StateMachine
	state   *control.State
	applied int
}

func (m *controlMachine) Apply(replica.Entry, replica.Rows) any { m.applied++; return nil }

func (m *controlMachine) Snapshot(put func([]byte) error) error { return replica.Split(m.state, put) }

func (m *controlMachine) Restore(pieces replica.Pieces) error {
	m.state = new(control.State)
	return replica.Join(pieces, m.state)
}

type rowMap map[string][]byte

func (r rowMap) Put(key, value []byte) { r[string(key)] = bytes.Clone(value) }

func (r rowMap) DeleteRange(from, until []byte) {
	maps.DeleteFunc(r, func(key string, _ []byte) bool { return key >= string(from) && key < string(until) })
}

// follower is one replica of the control group of a cluster with one shard.
type follower struct {
	*machine
	inner *controlMachine
	rows  rowMap
}

func newFollower() follower {
	f := follower{inner: new(controlMachine), rows: rowMap{}}
	config := replica.Config{Machines: []replica.StateMachine{f.inner, nil}}
	Equip(&config)
	f.machine = config.Machines[0].(*machine)
	return f
}

func (f follower) replay(log [][]byte) {
	for _, old := range log {
		data, _ := markEntry(old)
		f.Apply(replica.Entry{Term: 1, Data: data}, f.rows)
	}
}

func TestAGroupIsConvertedAtItsFirstNewLeadersEmptyEntry(t *testing.T) {
	f := newFollower()
	if f.replay(oldLog()); f.inner.state != nil || f.inner.applied > 0 {
		t.Fatal("the real machine was given something old")
	}
	for _, first := range []bool{true, false} {
		if costly, err := f.BeginTerm(); err != nil || costly != first {
			t.Fatalf("got %t and %v, and only the first term should convert", costly, err)
		}
	}
	if home, _, err := f.inner.state.Directory.Device("d"); err != nil || home.Transformer != "t" || f.inner.state.OldestEvent() != 1 {
		t.Errorf("the device is in %+v (%v), and the oldest event is %d", home, err, f.inner.state.OldestEvent())
	}
	var limits control.Limits
	if check(t, wire.Decode(f.rows[string(limitsKey(1))], &limits)); len(limits) != 1 || limits[0].OfferedKW != 0.6 {
		t.Errorf("the event's limits are %+v", limits)
	}
	if f.Apply(replica.Entry{Data: wire.Append(nil, &control.Command{Change: new(control.Sweep)})}, f.rows); f.inner.applied != 1 {
		t.Error("a new entry did not reach the real machine")
	}
}

// A replica may be sent a snapshot, or restart from a checkpoint, anywhere before or after the conversion.
func TestEveryReplicaComesToTheSameState(t *testing.T) {
	log, whole := oldLog(), newFollower()
	whole.replay(log)
	check(t, errOf(whole.BeginTerm()))
	expectSame := func(f follower) {
		t.Helper()
		check(t, errOf(f.BeginTerm()))
		if !bytes.Equal(wire.Append(nil, f.inner.state), wire.Append(nil, whole.inner.state)) || !reflect.DeepEqual(f.rows, whole.rows) {
			t.Error("two replicas differ")
		}
	}
	for cut := 1; cut <= len(log); cut++ {
		sender, lagging := newFollower(), newFollower()
		sender.replay(log[:cut])
		lagging.replay(log[:1])
		check(t, lagging.Restore(sender.Snapshot))
		maps.Copy(lagging.rows, sender.rows)
		lagging.replay(log[cut:])
		expectSame(lagging)
	}
	late := newFollower()
	late.replay(log[:2])
	check(t, late.Restore(whole.Snapshot))
	maps.Copy(late.rows, whole.rows)
	expectSame(late)
}
