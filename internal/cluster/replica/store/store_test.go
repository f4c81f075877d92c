package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func open(t *testing.T) *Store {
	db, err := OpenPebble(vfs.NewMem(), "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	t.Cleanup(func() { must(t, db.Close()) })
	return New(db)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func entries(term, from, through uint64) (list []*pb.Entry) {
	for index := from; index <= through; index++ {
		list = append(list, &pb.Entry{Term: new(term), Index: new(index)})
	}
	return list
}

func keys(t *testing.T, table Table, from, until string) (found []string) {
	view := table.View()
	defer view.Close()
	must(t, view.Scan([]byte(from), []byte(until), func(key, _ []byte) bool {
		found = append(found, string(key))
		return true
	}))
	return found
}

func TestLogIsCutAndTruncated(t *testing.T) {
	s := open(t)
	must(t, s.Write([]Change{
		Install(1, &Checkpoint{Position: Position{1, 1}}),
		{Group: 1, Entries: entries(1, 2, 9)},
		{Group: 2, Entries: entries(1, 1, 3)},
		{Group: 1, CutFrom: 6, Entries: entries(2, 6, 7)},
		{Group: 1, Checkpoint: &Checkpoint{Position: Position{1, 5}}, Base: &Position{1, 3}},
	}, true))
	saved, err := load(s, 1)
	must(t, err)
	if len(saved.Entries) != 4 || saved.Last() != (Position{2, 7}) || saved.Hard.Commit != 5 {
		t.Errorf("loaded %d entries to %v, committed to %d", len(saved.Entries), saved.Last(), saved.Hard.Commit)
	}
	if neighbour, err := load(s, 2); err != nil || len(neighbour.Entries) != 3 {
		t.Errorf("the next group has %v, %v", neighbour, err)
	}
}

func TestAnImpossibleLogIsDamage(t *testing.T) {
	for name, change := range map[string]Change{
		"a gap":                 {Entries: slices.Concat(entries(1, 1, 2), entries(1, 4, 5))},
		"a commit past its end": {Entries: entries(1, 1, 2), Hard: &HardState{Term: 1, Commit: 3}},
	} {
		s := open(t)
		must(t, s.Write([]Change{change}, true))
		if _, err := load(s, 0); !errors.Is(err, ErrDamaged) {
			t.Errorf("a log with %s gave %v", name, err)
		}
	}
}

func TestAnotherFormatIsRefused(t *testing.T) {
	s := open(t)
	must(t, s.Create(Identity{Server: 1}, nil))
	batch := s.kv.NewBatch()
	batch.Put([]byte{tagVersion}, binary.AppendVarint(nil, LatestVersion+1))
	must(t, batch.Commit(true))
	if _, err := s.Identity(); !errors.Is(err, ErrFormat) {
		t.Errorf("got %v", err)
	}
}

// Damage anywhere in the manifest must never leave later writes standing on earlier ones that are gone.
func TestAHoleInHistoryIsDamage(t *testing.T) {
	const written = "abcdef"
	sound := vfs.NewCrashableMem()
	db, err := OpenPebble(keepingTables{sound}, "data", slog.New(slog.DiscardHandler), func(error) {})
	must(t, err)
	for _, key := range strings.Split(written, "") {
		must(t, db.db.Flush())
		rows := New(db).Table(0, 0).NewRows()
		rows.Put([]byte(key), []byte("small"))
		must(t, rows.Flush())
	}
	must(t, db.Close())

	holes := 0
	for at := int64(0); ; at += 7 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		if !flipByte(t, fs, "data/MANIFEST-000001", at) {
			break
		}
		if db, err = OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(error) {}); err != nil {
			if strings.Contains(err.Error(), "earlier writes are gone") {
				holes++
			}
			continue
		}
		if got := strings.Join(keys(t, New(db).Table(0, 0), "", ""), ""); got != written[:len(got)] {
			t.Errorf("damage at byte %d left rows %q", at, got)
		}
		must(t, db.Close())
	}
	if t.Log(holes, "holes"); holes == 0 {
		t.Error("no damage made a hole, so nothing was tested")
	}
}

func TestRowsStayInTheirTable(t *testing.T) {
	s := open(t)
	for _, table := range []Table{s.Table(1, 0), s.Table(1, 1), s.Table(2, 0)} {
		rows := table.NewRows()
		for _, key := range []string{"a", "b", "c", "\xff\xff"} {
			rows.Put([]byte(key), nil)
		}
		must(t, rows.Flush())
	}
	rows := s.Table(1, 0).NewRows()
	rows.DeleteRange([]byte("c"), nil)
	rows.DeleteRange([]byte("b"), []byte("a"))
	must(t, rows.Flush())
	if got := keys(t, s.Table(1, 0), "", ""); !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("left %q", got)
	}
	if got := keys(t, s.Table(1, 1), "b", ""); len(got) != 3 || len(keys(t, s.Table(2, 0), "", "c")) != 2 {
		t.Errorf("another table has %q", got)
	}
}

func TestAnImageCountsOnlyOnceInstalled(t *testing.T) {
	const count = 3000 // several chunks
	from, to := open(t), open(t)
	rows := from.Table(0, 0).NewRows()
	for i := range count {
		rows.Put(fmt.Append(nil, i), make([]byte, 1000))
	}
	must(t, rows.Flush())
	image, err := from.Capture(Heading{Position: Position{2, 9}}, numbered(count), from.Table(0, 0))
	must(t, err)
	var stream bytes.Buffer
	must(t, image.Stream(&stream))
	image.Close()

	if _, err := to.Stage(0, bytes.NewReader(stream.Bytes()[:stream.Len()/2])); err == nil {
		t.Error("half an image was staged")
	}
	installed, err := to.Stage(0, bytes.NewReader(stream.Bytes()))
	must(t, err)
	abandoned, err := to.Stage(0, &stream)
	must(t, err)
	must(t, to.Write([]Change{Install(0, installed)}, true))

	saved, err := load(to, 0)
	must(t, err)
	if n := len(keys(t, to.Table(0, saved.Checkpoint.Generation), "", "")); n != count {
		t.Errorf("installed %d rows", n)
	}
	expectNumbered(t, to.ReadState(0, saved.Checkpoint.State), count)
	if n := len(keys(t, to.Table(0, abandoned.Generation), "", "")) + len(keys(t, to.table(tagState, 0, abandoned.State.Generation), "", "")); n != 0 {
		t.Errorf("%d abandoned rows are left", n)
	}
}

// Opening turns the last run's write-ahead log into a table, which a damaged manifest can lose like any other.
func TestAHoleJustBeforeARestartIsDamage(t *testing.T) {
	openOn := func(fs vfs.FS) (*Pebble, error) {
		return OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(error) {})
	}
	sound := vfs.NewCrashableMem()
	for _, key := range []string{"a", "b"} {
		db, err := openOn(keepingTables{sound})
		must(t, err)
		rows := New(db).Table(0, 0).NewRows()
		rows.Put([]byte(key), []byte("small"))
		must(t, errors.Join(rows.Flush(), db.Close()))
	}
	files, err := sound.List("data")
	must(t, err)
	newest := slices.Max(slices.DeleteFunc(files, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	for at := int64(0); ; at += 3 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		if !flipByte(t, fs, "data/"+newest, at) {
			break
		}
		if db, err := openOn(fs); err == nil {
			if got := strings.Join(keys(t, New(db).Table(0, 0), "", ""), ""); got != "ab"[:len(got)] {
				t.Errorf("damage at byte %d left rows %q", at, got)
			}
			must(t, db.Close())
		}
	}
}

// A table can be as small as one batch, written between a flush and a restart.
func TestLosingAnyBatchButTheLastIsDamage(t *testing.T) {
	const batches = 4
	for lost := range batches + 1 {
		db, err := pebble.Open("data", &pebble.Options{FS: vfs.NewMem(), Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})
		must(t, err)
		elsewhere, err := pebble.Open("data", &pebble.Options{FS: vfs.NewMem(), Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})
		must(t, err)
		var written chain
		for i := range batches {
			target := db
			if i == lost {
				target = elsewhere
			}
			must(t, written.commit(target.NewBatch()))
		}
		err = (&Pebble{db: db}).verify()
		if want := lost < batches-1; errors.Is(err, ErrDamaged) != want {
			t.Errorf("losing batch %d of %d gave %v", lost, batches, err)
		}
		must(t, errors.Join(db.Close(), elsewhere.Close()))
	}
}

func TestASyncedBatchSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db, err := OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(error) {})
	must(t, err)
	defer db.Close()
	for index := uint64(1); index < 20; index++ {
		must(t, New(db).Write([]Change{{Entries: entries(1, index, index)}}, true))
		after, err := OpenPebble(fs.CrashClone(vfs.CrashCloneCfg{}), "data", slog.New(slog.DiscardHandler), func(error) {})
		must(t, err)
		saved, err := load(New(after), 0)
		if must(t, errors.Join(err, after.Close())); saved.Last().Index != index {
			t.Fatalf("entry %d was synced, and the log ends at %v", index, saved.Last())
		}
	}
}

// keepingTables is a disk on which compacted tables have yet to be deleted. Their absence would give the damage away.
type keepingTables struct{ vfs.FS }

func (fs keepingTables) Remove(path string) error {
	if strings.HasSuffix(path, ".sst") {
		return nil
	}
	return fs.FS.Remove(path)
}

// flipByte reports false if the file ends before at.
func flipByte(t *testing.T, fs vfs.FS, path string, at int64) bool {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer file.Close()
	var b [1]byte
	if _, err := file.ReadAt(b[:], at); err != nil {
		return false
	}
	_, err = file.WriteAt([]byte{^b[0]}, at)
	must(t, err)
	return true
}

// load loads the groups up to one, and returns that one.
func load(s *Store, group GroupID) (*Saved, error) {
	all, err := s.Load(int(group) + 1)
	return &all[group], err
}
