package migrate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldcontrol "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldreplica "northmere.example/rebound/internal/cluster/migrate/old/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

var (
	quiet    = slog.New(slog.DiscardHandler)
	oneShard = converter{shards: 1, log: quiet}
)

func roomy() error { return nil }

func oldKey(tag byte, group uint32, numbers ...uint64) []byte {
	key := binary.BigEndian.AppendUint32([]byte{tag}, group)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// oldDisk returns a directory of an earlier release. Its control group has a checkpoint, some
// megabytes of rows, and a log that goes on past the commit index. Its shard has nothing yet.
func oldDisk(t *testing.T) store.KV {
	kv, err := store.OpenPebble(vfs.NewMem(), "data", quiet, func(err error) { t.Error(err) })
	check(t, err)
	t.Cleanup(func() { check(t, kv.Close()) })
	batch := kv.NewBatch()
	put := func(key []byte, v codec.Coder) { batch.Put(key, codec.Append(nil, v)) }
	batch.Put([]byte("v"), binary.AppendVarint(nil, oldreplica.Version))
	put([]byte("i"), &oldreplica.Identity{Cluster: 7, Server: 2, Name: "b", Groups: 2})
	at := oldreplica.Position{Term: 2, Index: 10}
	for group, state := range map[uint32]codec.Coder{0: oldcontrol.New(1), 2: &oldreplica.Roster{LastID: 2}} {
		put(oldKey('c', group), &oldreplica.Checkpoint{Position: at, State: codec.Append(nil, state), Generation: 1})
		put(oldKey('b', group), &at)
		put(oldKey('h', group), &oldreplica.HardState{Term: 4, Vote: 3, Commit: 11})
	}
	for i, data := range oldLog() {
		put(oldKey('l', 0, uint64(11+i)), &oldreplica.Entry{Position: oldreplica.Position{Term: 3, Index: uint64(11 + i)}, Data: data})
	}
	drain := &oldreplica.Amendment{Action: uint8(core.Drain), Member: oldreplica.Member{ID: 2, Draining: true}}
	put(oldKey('l', 2, 11), &oldreplica.Entry{Position: oldreplica.Position{Term: 3, Index: 11}, Data: codec.Append(nil, drain)})
	for event := range protocol.EventID(oldRows) {
		put(append(oldKey('r', 0, 1), limitsKey(event)...), &oldcontrol.Limits{{Detail: strings.Repeat("x", 100_000)}})
	}
	check(t, batch.Commit(true))
	return kv
}

const oldRows = 30

// contents describes what a server would load.
func contents(t *testing.T, kv store.KV) string {
	disk := store.New(kv)
	identity, err := disk.Identity()
	check(t, err)
	groups, err := disk.Load(3)
	check(t, err)
	text := fmt.Sprintf("%+v\n", identity)
	for id, g := range groups {
		rows, view := 0, disk.Table(store.GroupID(id), g.Checkpoint.Generation).View()
		check(t, view.Scan(nil, nil, func(_, _ []byte) bool { rows++; return true }))
		view.Close()
		text += fmt.Sprintf("%+v, checkpoint %v, log %v to %v, %d rows", g.Hard, g.Checkpoint.Position, g.Base, g.Last(), rows)
		if g.Checkpoint.State != (store.State{}) {
			check(t, disk.ReadState(store.GroupID(id), g.Checkpoint.State)(func([]byte) error { text += ", a piece"; return nil }))
		}
		text += "\n"
	}
	var amendment core.Amendment
	check(t, wire.Decode(groups[2].Entries[0].GetData(), &amendment))
	return text + fmt.Sprint("draining: ", amendment.Member.Draining)
}

const converted = `&{Cluster:7 Server:2 Name:b Groups:2 Contacts:[] FoundingTerms:0 Origin:[]}
{Term:4 Vote:3 Commit:11}, checkpoint {2 10}, log {2 10} to {3 19}, 30 rows, a piece
{Term:0 Vote:0 Commit:0}, checkpoint {0 0}, log {0 0} to {0 0}, 0 rows
{Term:4 Vote:3 Commit:11}, checkpoint {2 10}, log {2 10} to {3 11}, 0 rows, a piece
draining: true`

// dying is a disk that takes only so many more batches.
type dying struct {
	store.KV
	left int
}

type lostBatch struct{ store.Batch }

var errCrash = errors.New("crash")

func (lostBatch) Commit(bool) error { return errCrash }

func (d *dying) NewBatch() store.Batch {
	if d.left--; d.left < 0 {
		return lostBatch{d.KV.NewBatch()}
	}
	return d.KV.NewBatch()
}

func TestACrashAtAnyWriteLeavesTheOldFormatOrTheNew(t *testing.T) {
	short.Skip(t)
	for batches, crashed := 0, true; crashed; batches++ {
		kv := oldDisk(t)
		err := oneShard.Directory(oldreplica.Version, &dying{kv, batches}, roomy)
		if crashed = errors.Is(err, errCrash); !crashed {
			check(t, err)
		}
		version, err := store.New(kv).Version()
		if check(t, err); version == oldreplica.Version {
			check(t, oneShard.Directory(version, kv, roomy))
		}
		if got := contents(t, kv); got != converted {
			t.Fatalf("after %d batches:\n%s\nwant\n%s", batches, got, converted)
		}
	}
}

func TestAFullDiskIsLeftAsItWas(t *testing.T) {
	kv, full := oldDisk(t), errors.New("full")
	count := func() (keys int) {
		view := kv.View()
		defer view.Close()
		check(t, view.Scan([]byte{0}, []byte{0xff}, func(_, _ []byte) bool { keys++; return true }))
		return keys
	}
	before, checks := count(), 0
	err := oneShard.Directory(oldreplica.Version, kv, func() error {
		if checks++; checks > 3 { // after the control group's rows
			return full
		}
		return nil
	})
	if !errors.Is(err, full) || count() != before {
		t.Errorf("got %v, and %d keys where there were %d", err, count(), before)
	}
}

func TestAMissingMarkOfTheFirstReleaseIsDamage(t *testing.T) {
	kv := oldDisk(t)
	batch := kv.NewBatch()
	batch.Put(binary.BigEndian.AppendUint64([]byte("m"), 1), nil)
	batch.Put([]byte("n"), binary.AppendVarint(binary.AppendVarint(nil, 0), 2))
	check(t, batch.Commit(true))
	if err := oneShard.Directory(oldreplica.Version, kv, roomy); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	const later = store.LatestVersion + 1
	for _, err := range []error{oneShard.Directory(later, nil, roomy), errOf(oneShard.Image(later, 0, nil))} {
		if !errors.Is(err, store.ErrFormat) {
			t.Errorf("got %v", err)
		}
	}
}
