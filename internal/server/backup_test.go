package server_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/backup"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, errors.New("no space left on device") }

func TestABackupCountsOnlyOnceItIsSaved(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	if u.admin.Backup(u.ctx, fullDisk{}) == nil {
		t.Fatal("a backup to a full disk succeeded")
	}
	lost := errors.New("the file could not be synced")
	err := u.admin.SaveBackup(u.ctx, func(write func(io.Writer) error) error { return errors.Join(write(io.Discard), lost) })
	if last := must(u.admin.Cluster(u.ctx))(t).LastBackup; !errors.Is(err, lost) || !last.IsZero() {
		t.Fatalf("the backup gave %v, and the last is said to be of %v", err, last)
	}
	u.check(u.admin.Backup(u.ctx, io.Discard))
	if must(u.admin.Cluster(u.ctx))(t).LastBackup.IsZero() {
		t.Error("a saved backup does not count")
	}
}

func TestSalvageWritesNothingToTheStore(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	server := u.Servers()[0]
	if err := backup.Salvage(server.Dir, t.TempDir(), io.Discard); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("salvaging a running server gave %v", err)
	}
	server.Kill()

	link := filepath.Join(t.TempDir(), "link")
	u.check(os.Symlink(server.StoreDir(), link))
	if err := backup.CheckScratch(server.Dir, link); err == nil {
		t.Error("the store may be copied into itself")
	}
	// Root can write to any file, so the test is of whether the lock's was opened for writing, which empties it.
	lock := filepath.Join(server.StoreDir(), "LOCK")
	u.check(os.WriteFile(lock, []byte("kept"), 0o400))
	u.check(backup.Salvage(server.Dir, t.TempDir(), io.Discard))
	if !bytes.Equal(must(os.ReadFile(lock))(t), []byte("kept")) {
		t.Error("the store was written to")
	}
}
