package store

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/verify/knownbug"
)

// large returns a value that no compression shortens.
func large(seed uint64) []byte {
	value := make([]byte, leastBlob)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(value) // it never fails
	return value
}

func writeLarge(t *testing.T, db *Pebble, from, through uint64) {
	list := entries(1, from, through)
	for _, e := range list {
		e.Data = large(e.GetIndex())
	}
	must(t, errors.Join(New(db).Write([]Change{{Entries: list}}, true), db.db.Flush()))
}

// diskWithBlobs has a log of lastEntry entries, of which a third are from before it could have blobs.
func diskWithBlobs(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	db, err := openIn(fs)
	must(t, err)
	writeLarge(t, db, 1, lastEntry/3)
	if len(blobsOf(t, fs)) > 0 || db.db.FormatMajorVersion() != pebble.FormatTableFormatV6 {
		t.Fatal("the disk changed its format unasked")
	}
	must(t, db.AllowBlobs())
	writeLarge(t, db, lastEntry/3+1, 2*lastEntry/3)
	must(t, db.Close())
	db, err = openIn(fs)
	must(t, err)
	writeLarge(t, db, 2*lastEntry/3+1, lastEntry)
	if must(t, errors.Join(db.AllowBlobs(), db.Close())); len(blobsOf(t, fs)) != 2 {
		t.Fatalf("it has the blob files %v, want one from each run", blobsOf(t, fs))
	}
	return fs
}

func blobsOf(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List("data")
	must(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, blobSuffix) })
}

func shorten(t *testing.T, fs vfs.FS, path, to string) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write([]byte(to))
	must(t, errors.Join(err, file.Close()))
}

// eachLoss gives try ways to lose a blob file, or its end.
func eachLoss(t *testing.T, sound *vfs.MemFS, try func(what string, harm func(fs vfs.FS))) {
	for _, name := range blobsOf(t, sound) {
		contents := filesOf(t, sound)[name]
		try("without "+name, func(fs vfs.FS) { must(t, fs.Remove("data/"+name)) })
		try("a bad footer in "+name, func(fs vfs.FS) { flipByte(t, fs, "data/"+name, int64(len(contents)-20)) })
		for _, length := range []int{0, 10, len(contents) / 2, len(contents) - 1} {
			try("a shortened "+name, func(fs vfs.FS) { shorten(t, fs, "data/"+name, contents[:length]) })
		}
	}
}

func TestAStoreThatLacksABlobIsRefusedUntouched(t *testing.T) {
	sound := diskWithBlobs(t)
	eachLoss(t, sound, func(what string, harm func(vfs.FS)) {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		harm(fs)
		before := filesOf(t, fs)
		if _, err := openIn(fs); !errors.Is(err, ErrDamaged) || !maps.Equal(before, filesOf(t, fs)) {
			t.Errorf("%s: got %v; untouched: %t", what, err, maps.Equal(before, filesOf(t, fs)))
		}
	})
	for name := range filesOf(t, sound) {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		must(t, fs.Remove("data/"+name))
		wholeOrRefused(t, fs, "without "+name)
	}
}

func TestDamageInsideAValueIsStillFoundOnlyAfterFilesHaveChanged(t *testing.T) {
	fs := diskWithBlobs(t).CrashClone(vfs.CrashCloneCfg{})
	flipByte(t, fs, "data/"+blobsOf(t, fs)[0], leastBlob+100)
	before := filesOf(t, fs)
	db, err := OpenPebble(fs, "data", slog.New(slog.DiscardHandler), func(error) {})
	if err == nil {
		_, err = load(New(db), 0)
		must(t, db.Close())
	}
	if !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	knownbug.Expect(t, "start_refused_for_a_value_changes_files", !maps.Equal(before, filesOf(t, fs)), "it was refused with %v", err)
}

func TestDamageToABlobOfAnOpenStoreIsReportedByWhateverReadsIt(t *testing.T) {
	sound := diskWithBlobs(t)
	readers := map[string]func(*Pebble) error{
		"a scan": func(db *Pebble) error {
			_, err := load(New(db), 0)
			return err
		},
		// Values are copied once a table would refer to too many files.
		"a compaction": func(db *Pebble) error {
			return db.db.Compact(t.Context(), []byte{0}, []byte{255}, false)
		},
	}
	try := func(what string, harm func(vfs.FS)) {
		for reader, read := range readers {
			fs := sound.CrashClone(vfs.CrashCloneCfg{})
			var told atomic.Bool
			failed := func(err error) { told.CompareAndSwap(false, errors.Is(err, ErrDamaged)) }
			db, err := OpenPebble(fs, "data", slog.New(slog.DiscardHandler), failed)
			must(t, err)
			harm(fs)
			if err := read(db); err == nil || !told.Load() {
				t.Errorf("%s: %s gave %v; reported: %t", what, reader, err, told.Load())
			}
			must(t, db.Close())
		}
	}
	defer func(former int) { mostBlobsInATable = former }(mostBlobsInATable)
	mostBlobsInATable = 1
	eachLoss(t, sound, try)
	name := blobsOf(t, sound)[0]
	for what, at := range map[string]int{"a value": leastBlob + 100, "the index": len(filesOf(t, sound)[name]) - 50} {
		try("a bad byte in "+what, func(fs vfs.FS) { flipByte(t, fs, "data/"+name, int64(at)) })
	}
}

func TestNoRowKeepsTheBlobsOfALogOrAState(t *testing.T) {
	fs := diskWithBlobs(t)
	db, err := openIn(fs)
	must(t, err)
	defer func() { must(t, db.Close()) }()
	s := New(db)
	rows := s.Table(0, 0).NewRows()
	rows.Put([]byte("row"), large(0))
	must(t, rows.Flush())
	state, err := s.SaveState(0, func(put func([]byte) error) error { return put(large(1)) })
	must(t, errors.Join(err, db.db.Flush()))
	must(t, s.ReadState(0, state)(func(piece []byte) error {
		if !bytes.Equal(piece, large(1)) {
			t.Error("the state has changed")
		}
		return nil
	}))
	if live := db.db.Metrics().BlobFiles.LiveCount; live != 4 {
		t.Errorf("there are %d blob files, want two of the log, one of the row and one of the state", live)
	}
	must(t, errors.Join(s.DropState(0, state), s.Write([]Change{{Base: &Position{Term: 1, Index: lastEntry}}}, true)))
	must(t, db.db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	if left := db.db.Metrics().BlobFiles.ValueSize; left != leastBlob || len(keys(t, s.Table(0, 0), "", "")) != 1 {
		t.Errorf("%d bytes are left in blob files, and the rows %q", left, keys(t, s.Table(0, 0), "", ""))
	}
}
