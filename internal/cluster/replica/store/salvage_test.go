package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACopyOpensUpToTheDamageInItsLogOnlyWithoutItsMark(t *testing.T) {
	const written = 5000
	sound, log := t.TempDir(), slog.New(slog.DiscardHandler)
	db, err := OpenPebble(vfs.Default, sound, log, func(error) {})
	must(t, err)
	for index := uint64(1); index <= written; index++ {
		must(t, New(db).Write([]Change{{Entries: entries(1, index, index)}}, index%100 == 0))
	}
	must(t, db.Close())
	// salvage returns where the log ends in a copy that has been harmed, a third of the way into its last file.
	salvage := func(marked bool, harm func(path string, at int64)) (uint64, error) {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(sound)))
		logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
		must(t, err)
		info, err := os.Stat(logs[len(logs)-1])
		must(t, err)
		harm(logs[len(logs)-1], info.Size()/3)
		if !marked {
			must(t, os.Remove(filepath.Join(dir, markFile)))
		}
		db, err := OpenCopy(dir, log)
		if err != nil {
			return 0, err
		}
		saved, err := load(New(db), 0)
		return saved.Last().Index, errors.Join(err, db.Close())
	}
	flip := func(path string, at int64) { flipByte(t, vfs.Default, path, at) }
	if _, err := salvage(true, flip); !errors.Is(err, ErrDamaged) {
		t.Errorf("with its mark it opened, with %v", err)
	}
	want, err := salvage(false, func(path string, at int64) { must(t, os.Truncate(path, at)) })
	must(t, err)
	if got, err := salvage(false, flip); got != want || want == written || err != nil {
		t.Errorf("its log ends at %d, and the damage is after %d: %v", got, want, err)
	}
}
