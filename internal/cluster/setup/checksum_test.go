package setup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/setup"
)

// flipEach flips one bit in each byte of a file in turn. What read gives must then be the same, or an error.
func flipEach(t *testing.T, path string, read func() (any, error)) {
	t.Helper()
	sound, err := os.ReadFile(path)
	want, readErr := read()
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	for at := range sound {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1 << (at % 7)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := read()
		if err == nil && !reflect.DeepEqual(got, want) || err != nil && !strings.Contains(err.Error(), "is damaged") {
			t.Fatalf("%s with byte %d changed gave %v", filepath.Base(path), at, err)
		}
	}
	if err := os.WriteFile(path, sound, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestNoFlippedBitIsBelieved(t *testing.T) {
	root := t.TempDir()
	if _, err := setup.Found(root, cluster, []setup.Founder{founder(t, "a", "127.0.0.1")}); err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(root, "a")
	flipEach(t, filepath.Join(dir, "secrets.json"), func() (any, error) { return setup.LoadSecrets(dir) })
	flipEach(t, filepath.Join(dir, "config.json"), func() (any, error) {
		config, err := setup.LoadConfig(dir)
		return []any{config.Name, config.Role, config.Cluster}, err
	})

	secrets, err := setup.LoadSecrets(dir)
	var header bytes.Buffer
	backup := filepath.Join(root, "backup")
	if err != nil || setup.WriteBackupHeader(&header, setup.BackupHeader{Cluster: cluster, Secrets: secrets, Taken: time.Now()}) != nil || os.WriteFile(backup, header.Bytes(), 0o600) != nil {
		t.Fatal("could not write a backup")
	}
	flipEach(t, backup, func() (any, error) {
		header, file, err := setup.OpenBackup(backup)
		if err == nil {
			file.Close()
		}
		return header, err
	})
}
