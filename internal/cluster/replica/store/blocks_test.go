package store

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table that is skipped may still delete a range of keys in another.
func TestSkippingBlocksChangesNoScan(t *testing.T) {
	p, err := OpenPebble(vfs.NewMem(), "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	random, stored := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	draw := func() string {
		key := numberedKey(byte(200+random.IntN(2)), GroupID(random.IntN(4)), random.Uint64N(8))
		return string(key[:min(len(key), 1+random.IntN(60))])
	}
	span := func() (from, until string) {
		a, b := draw(), draw()
		return min(a, b), max(a, b) + "\x00"
	}
	for range 300 {
		batch, key := p.NewBatch(), draw()
		if from, until := span(); random.IntN(5) == 0 {
			batch.DeleteRange([]byte(from), []byte(until))
			maps.DeleteFunc(stored, func(key string, _ bool) bool { return from <= key && key < until })
		}
		batch.Put([]byte(key), make([]byte, 5000))
		if stored[key] = true; batch.Commit(false) != nil || p.db.Flush() != nil {
			t.Fatal("it could not be stored")
		}
		for range 10 {
			var got []string
			view := p.View()
			from, until := span()
			err := view.Scan([]byte(from), []byte(until), func(key, _ []byte) bool { got = append(got, string(key)); return true })
			view.Close()
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(stored)), func(key string) bool { return key < from || key >= until })
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("from %q until %q: got %q, %v; want %q", from, until, got, err, want)
			}
		}
	}
}
