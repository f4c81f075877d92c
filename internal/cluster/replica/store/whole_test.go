package store

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"northmere.example/rebound/internal/verify/short"
)

const lastEntry = 12

func openIn(fs vfs.FS) (*Pebble, error) {
	return OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(error) {})
}

// usedDisk has been through two runs, so some of its entries are in tables and the rest in the write-ahead log.
func usedDisk(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	for _, from := range []uint64{1, lastEntry/2 + 1} {
		db, err := openIn(fs)
		must(t, err)
		for index := from; index < from+lastEntry/2; index++ {
			must(t, New(db).Write([]Change{{Entries: entries(1, index, index)}}, true))
		}
		must(t, db.Close())
	}
	return fs
}

func filesOf(t *testing.T, fs vfs.FS) map[string]string {
	names, err := fs.List("data")
	must(t, err)
	files := map[string]string{}
	for _, name := range names {
		file, err := fs.Open("data/" + name)
		must(t, err)
		contents, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		files[name] = string(contents)
	}
	delete(files, "LOCK")
	return files
}

// wholeOrRefused requires a disk to have every entry, or to be refused as damaged and left as it is.
func wholeOrRefused(t *testing.T, fs vfs.FS, harm string) {
	t.Helper()
	before := filesOf(t, fs)
	db, err := openIn(fs)
	if err != nil {
		if !errors.Is(err, ErrDamaged) || !maps.Equal(before, filesOf(t, fs)) {
			t.Errorf("%s: refused with %q; untouched: %t", harm, err, maps.Equal(before, filesOf(t, fs)))
		}
		return
	}
	defer db.Close()
	if saved, err := load(New(db), 0); !errors.Is(err, ErrDamaged) && saved.Last().Index != lastEntry {
		t.Errorf("%s: it opened, and the log ends at entry %d of %d", harm, saved.Last().Index, lastEntry)
	}
}

func TestAStoreWithAnythingMissingIsRefusedUntouched(t *testing.T) {
	sound := usedDisk(t)
	clone := func() *vfs.MemFS { return sound.CrashClone(vfs.CrashCloneCfg{}) }
	for name, contents := range filesOf(t, clone()) {
		fs := clone()
		must(t, fs.Remove("data/"+name))
		wholeOrRefused(t, fs, "without "+name)
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		for at := 0; at < len(contents); at += 13 {
			fs = clone()
			flipByte(t, fs, "data/"+name, int64(at))
			wholeOrRefused(t, fs, "a bad byte in "+name)

			fs = clone()
			file, err := fs.Create("data/"+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.Write([]byte(contents[:at]))
			must(t, errors.Join(err, file.Close()))
			wholeOrRefused(t, fs, "a shortened "+name)
		}
	}
}

// failingTables is a disk on which no table can be made.
type failingTables struct {
	vfs.FS
	failing atomic.Bool
}

func (fs *failingTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.failing.Load() && strings.HasSuffix(name, ".sst") {
		return nil, syscall.EIO
	}
	return fs.FS.Create(name, category)
}

func TestAStoreOfALaterFormatIsNotCalledDamaged(t *testing.T) {
	fs := usedDisk(t)
	marker, _, err := atomicfs.LocateMarker(fs, "data", "format-version")
	must(t, err)
	must(t, errors.Join(marker.Move("099"), marker.Close()))
	if _, err := openIn(fs); !errors.Is(err, ErrFormat) || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// hiccups fails a few tables, and cannot say how full it is.
type hiccups struct {
	vfs.FS
	left atomic.Int32
}

func (fs *hiccups) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && fs.left.Add(-1) >= 0 {
		return nil, syscall.EIO
	}
	return fs.FS.Create(name, category)
}

func (*hiccups) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, syscall.ENOSYS }

func TestErrorsThatPassStopNothing(t *testing.T) {
	fs := &hiccups{FS: vfs.NewMem()}
	db, err := OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	must(t, New(db).Write([]Change{{Entries: entries(1, 1, 1)}}, true))
	fs.left.Store(3 * retries)
	must(t, errors.Join(db.db.Flush(), db.Close()))
}

func TestAFailedFlushIsReported(t *testing.T) {
	short.Skip(t)
	fs := &failingTables{FS: vfs.NewMem()}
	var reported atomic.Bool
	db, err := OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(err error) {
		reported.Store(errors.Is(err, syscall.EIO))
		fs.failing.Store(false)
	})
	must(t, err)
	must(t, New(db).Write([]Change{{Entries: entries(1, 1, 1)}}, true))
	fs.failing.Store(true)
	if must(t, errors.Join(db.db.Flush(), db.Close())); !reported.Load() {
		t.Error("nobody was told")
	}
}
