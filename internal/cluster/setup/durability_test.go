package setup_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"northmere.example/rebound/internal/cluster/setup"
)

const tracedDir = "REBOUND_TEST_TRACED_DIR"

// A new name survives a power cut only if its directory is synced afterwards. The test runs itself under strace to see that.
func TestEveryNewNameIsSyncedIntoItsDirectory(t *testing.T) {
	if root := os.Getenv(tracedDir); root != "" {
		restoreInto(t, filepath.Join(root, "new", "cluster"))
		return
	}
	if exec.Command("strace", "true").Run() != nil {
		t.Skip("needs strace")
	}
	root := t.TempDir()
	traced := exec.Command("strace", "-f", "-y", "-e", "trace=mkdirat,openat,fsync", os.Args[0], "-test.run", t.Name())
	traced.Env = append(os.Environ(), tracedDir+"="+root)
	trace, err := traced.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, trace)
	}
	for _, name := range []string{"new", "new/cluster", "new/cluster/a", "new/cluster/a/restore.bin"} {
		path := filepath.Join(root, name)
		made := `"` + regexp.QuoteMeta(path) + `", (0700|O_WRONLY)`
		synced := `fsync\(\d+<` + regexp.QuoteMeta(filepath.Dir(path)) + `>`
		if !regexp.MustCompile(made + `(?s:.*)` + synced).Match(trace) {
			t.Errorf("%s was not made and then synced into its directory", name)
		}
	}
}

func restoreInto(t *testing.T, dir string) {
	founders, old := []setup.Founder{founder(t, "a", "127.0.0.1")}, t.TempDir()
	if _, err := setup.Found(old, cluster, founders); err != nil {
		t.Fatal(err)
	}
	secrets, err := setup.LoadSecrets(filepath.Join(old, "a"))
	if err != nil {
		t.Fatal(err)
	}
	var header bytes.Buffer
	backup := filepath.Join(old, "backup")
	if err := errors.Join(setup.WriteBackupHeader(&header, setup.BackupHeader{Cluster: cluster, Secrets: secrets}), os.WriteFile(backup, header.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := setup.Restore(dir, backup, 0, founders); err != nil {
		t.Fatal(err)
	}
}
