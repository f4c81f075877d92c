package server_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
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
	salvage := func() error {
		_, err := backup.Salvage(server.Dir, t.TempDir(), io.Discard, func([]age.Recipient, backup.Credential) []age.Recipient { return nil })
		return err
	}
	if err := salvage(); err == nil || !strings.Contains(err.Error(), "in use") {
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
	u.check(salvage())
	if !bytes.Equal(must(os.ReadFile(lock))(t), []byte("kept")) {
		t.Error("the store was written to")
	}
}

// It is not parallel, since it changes where the user's key is kept.
func TestABackupByHandIsEncryptedAndOutlivesTheLossOfEitherKey(t *testing.T) {
	u := simulated(t, 1)
	server, path, policyKey := u.Servers()[0], filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
	take := []string{"cluster", "backup", path, "--profile", u.ProfilePath()}
	salvage := []string{"backup", "salvage", path, "--dir", server.Dir, "--accept-loss"}
	plain := func(command ...string) bool {
		u.run(0, command...)
		return bytes.Contains(must(os.ReadFile(path))(t), []byte(`"secrets"`))
	}
	try := func(command []string, credential, other string) {
		t.Setenv("XDG_CONFIG_HOME", t.TempDir())
		if !plain(append(command, "--plain")...) || plain(command...) {
			t.Errorf("%s: the keys are not in the clear with --plain, and only then", command[1])
		}
		u.run(0, "backup", "verify", path)

		t.Setenv("XDG_CONFIG_HOME", t.TempDir()) // another machine
		u.run(1, "backup", "verify", path)
		u.run(1, "backup", "verify", path, "--key", other)
		u.run(0, "restore", path, "--key", credential, "--dir", filepath.Join(t.TempDir(), "restored"), "--server", "a=127.0.0.1")

		t.Setenv("XDG_CONFIG_HOME", os.DevNull) // a user with no home
		if plain(command...) {
			t.Errorf("%s: the keys are in the clear for a user who can keep no key", command[1])
		}
		u.run(0, "backup", "verify", path, "--key", credential)
	}
	try(take, u.ProfilePath(), setup.SecretsPath(server.Dir))
	server.Kill()
	try(salvage, setup.SecretsPath(server.Dir), u.ProfilePath())

	u.check(server.Start())
	u.run(0, "backup", "policy", "--recipient", strings.TrimSpace(u.run(0, "backup", "keygen", policyKey)), "--profile", u.ProfilePath())
	u.run(0, take...)
	if said := u.run(0, "backup", "verify", path, "--key", policyKey); !strings.Contains(said, must(u.admin.BackupPolicy(u.ctx))(t).Recipients[0]) {
		t.Errorf("it does not say whose key will open a restored cluster's backups:\n%s", said)
	}
	server.Kill()
	u.run(0, salvage...)
	u.run(1, "backup", "verify", path, "--key", setup.SecretsPath(server.Dir))
	u.run(0, "backup", "verify", path, "--key", policyKey)
}

// It is not parallel, since it changes the user's key and profile.
func TestTheAPIsBackupOpensOnlyWithItsTakersTokenAndSaysIfItIsDamaged(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	u := simulated(t, 1)
	u.load()
	var stream bytes.Buffer
	path, token := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "token")
	if u.check(u.admin.Backup(u.ctx, &stream)); bytes.Contains(stream.Bytes(), []byte(`"secrets"`)) {
		t.Fatal("the keys are in the clear")
	}
	u.check(os.WriteFile(path, stream.Bytes(), 0o600))
	u.check(os.WriteFile(token, []byte(must(client.LoadConfig(u.ProfilePath()))(t).Token+"\n"), 0o600))
	u.run(1, "backup", "verify", path)
	u.run(0, "backup", "verify", path, "--key", token)
	t.Setenv("REBOUND_PROFILE", u.ProfilePath())
	u.run(0, "backup", "verify", path)

	for _, at := range []int{100, 1000, stream.Len() / 2, stream.Len() - 1} {
		damaged := bytes.Clone(stream.Bytes())
		damaged[at] ^= 1
		u.check(os.WriteFile(path, damaged, 0o600))
		if said := u.run(1, "backup", "verify", path); !strings.Contains(said, "damaged") {
			t.Errorf("damage at byte %d gives: %s", at, said)
		}
	}
}

func TestABackupOfARestoredClusterIsDatedAfterItsSource(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := simulated(t, 1)
	old.load()
	old.vouchForClocks()
	old.connect(old.Servers()...)
	old.call(old.admin, smallCall("plans are in force", "f0"))
	time.Sleep(2 * time.Second) // the log's last time is then well before the backup's
	path := old.saveBackup()
	old.Servers()[0].Kill()
	u, _ := old.restoreAt(path, vacantAddress(t)) // so no device bears its time out
	if source, next := must(backup.Verify(path))(t).Taken, must(backup.Verify(u.saveBackup()))(t).Taken; !next.After(source) {
		t.Errorf("a backup of %v was restored, and the next is dated %v", source, next)
	}
}

func TestAnEventThatHadNotBegunWaitsAfterARestoreOfABackupTakenOnAWrongClock(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := simulated(t, 1)
	old.load()
	old.connect(old.Servers()...)
	old.call(old.admin, smallCall("later", "f0"))
	old.restartOnADoubtedClock(5 * time.Hour)
	path := old.saveBackup()
	old.Servers()[0].Kill()
	if u, _ := old.restoreAt(path, vacantAddress(t)); !must(u.admin.Events(u.ctx))(t)[0].Unconfirmed {
		t.Error("the event counts as begun, though it may have been cancelled since")
	}
}
