package backup

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
)

func TestOnlyAFullShelfIsPrunedFirstAndOnlyToItsPolicy(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		t.Fatal(err)
	}
	for failure, want := range map[error][]int{syscall.ENOSPC: {5, 2}, syscall.EDQUOT: {5, 2}, syscall.EIO: {5}} {
		dir, now := t.TempDir(), time.Now()
		for day := range 5 {
			if err := os.WriteFile(filepath.Join(dir, now.AddDate(0, 0, -1-day).Format(shelvedName)), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		left := filepath.Join(dir, now.Add(-time.Minute).Format(shelvedName)+".unverified")
		if err := os.WriteFile(left, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		var found []int
		path, _, err := Shelf{Dir: dir, Store: dir}.Shelve(t.Context(), 2, now, []age.Recipient{key.Recipient()}, func(io.Writer) error {
			whole, _ := filepath.Glob(dir + "/*.age")
			found = append(found, len(whole))
			return failure
		})
		if path != "" || !errors.Is(err, failure) || !slices.Equal(found, want) {
			t.Errorf("%v: got %q and %v; the tries found %v backups, want %v", failure, path, err, found, want)
		}
		if _, err := os.Stat(left); (err == nil) != (len(want) == 1) {
			t.Errorf("%v: looking for an unfinished one gives %v", failure, err)
		}
	}
}

func TestStorageThatHangsHoldsUpNeitherTheCallerNorTheSource(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	err := relay(ctx, func(w io.Writer) error {
		_, err := w.Write([]byte("backup"))
		return err
	}, func(io.Reader) error {
		stop()
		<-t.Context().Done()
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestABackupNeverTakesTheRoomThatItsServerNeeds(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		t.Fatal(err)
	}
	shelf := Shelf{Dir: t.TempDir(), Store: t.TempDir(), Server: "a", Spare: math.MaxInt64}
	_, _, err = shelf.Shelve(t.Context(), 2, time.Now(), []age.Recipient{key.Recipient()}, func(w io.Writer) error {
		_, err := w.Write(make([]byte, 4*roomCheckEvery))
		if err == nil {
			t.Error("all of it was written")
		}
		return err
	})
	if left, _ := os.ReadDir(shelf.Dir); !errors.Is(err, errNoRoom) || len(left) > 0 {
		t.Errorf("got %v, and %v are left", err, left)
	}
}

func TestAStartRemovesOnlyThatServersUnfinishedBackups(t *testing.T) {
	shelf, name := Shelf{Dir: t.TempDir(), Server: "a"}, time.Now().Format(shelvedName)
	stays := map[string]bool{
		name: true, name + ".copy": true, "notes.unverified": true, name + Shelf{Server: "a.b"}.draftSuffix(): true,
		name + shelf.draftSuffix(): false, name + shelf.draftSuffix() + ".12.tmp": false, name + ".unverified": false, name + ".unverified.12.tmp": false,
	}
	for file := range stays {
		if err := os.WriteFile(filepath.Join(shelf.Dir, file), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := shelf.Sweep(t.Context()); err != nil {
		t.Fatal(err)
	}
	for file, want := range stays {
		if _, err := os.Stat(filepath.Join(shelf.Dir, file)); (err == nil) != want {
			t.Errorf("looking for %s gives %v", file, err)
		}
	}
}
