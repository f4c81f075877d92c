package backup

import (
	"context"
	"errors"
	"io"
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
		path, _, err := Shelve(t.Context(), dir, 2, now, []age.Recipient{key.Recipient()}, func(io.Writer) error {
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
