package setup_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
)

var cluster = setup.Cluster{Shards: 4, TimeZone: "UTC"}

func founder(t *testing.T, name, address string) setup.Founder {
	t.Helper()
	addresses, err := setup.AddressesFrom(address)
	if err != nil {
		t.Fatal(err)
	}
	return setup.Founder{Name: name, Addresses: addresses}
}

func TestAddresses(t *testing.T) {
	for address, want := range map[string]string{
		"a.example": "a.example:7403", "192.0.2.1:9000": "192.0.2.1:9003", "::1": "[::1]:7403", "[::1]:9000": "[::1]:9003",
		"": "", "0.0.0.0": "", ":7400": "", "a.example:0": "", "a.example:65535": "", "a.example:http": "", "https://a.example": "",
	} {
		if got, err := setup.AddressesFrom(address); got.MQTT != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %q and %v, want %q", address, got.MQTT, err, want)
		}
	}
}

func TestAFaultyFoundingWritesNothing(t *testing.T) {
	a := founder(t, "a", "127.0.0.1")
	for want, founders := range map[string][]setup.Founder{
		"1 to 9 servers":               nil,
		"a is used twice":              {a, founder(t, "a", "127.0.0.2")},
		"127.0.0.1:7402 is used twice": {a, founder(t, "b", "127.0.0.1:7402")},
		"only letters":                 {founder(t, "../a", "127.0.0.1")},
	} {
		dir := t.TempDir()
		if _, err := setup.Found(dir, cluster, founders); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("it left %v", left)
		}
	}
}

func TestNothingReplacesAClustersKeys(t *testing.T) {
	dir, founders := t.TempDir(), []setup.Founder{founder(t, "a", "127.0.0.1")}
	if _, err := setup.Found(dir, cluster, founders); err != nil {
		t.Fatal(err)
	}
	server := filepath.Join(dir, "a")
	secrets, err := setup.LoadSecrets(server)
	if err != nil {
		t.Fatal(err)
	}
	gateway, err := secrets.Issue(setup.Config{Name: "a", Role: identity.Gateway})
	if err != nil || gateway.Secrets != nil {
		t.Fatalf("a gateway was issued the secrets %v, with the error %v", gateway.Secrets, err)
	}
	if _, err := setup.Found(dir, cluster, founders); err == nil {
		t.Error("a cluster was founded over another")
	}
	if gateway.Join(server) == nil {
		t.Error("a gateway joined into a server's directory")
	}
	if after, _ := setup.LoadSecrets(server); !reflect.DeepEqual(after, secrets) {
		t.Error("the secrets changed")
	}

	invitation, _ := gateway.Invitation()
	if _, err := setup.ParseInvitation(invitation[:len(invitation)-9]); err == nil {
		t.Error("part of an invitation was accepted")
	}
	if parsed, err := setup.ParseInvitation(invitation + "\n"); err != nil || !reflect.DeepEqual(parsed, gateway) {
		t.Errorf("the invitation read back as %+v, %v", parsed.Config, err)
	}
}

func TestAFreshVolumeCountsAsEmpty(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "lost+found"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := setup.Found(dir, cluster, []setup.Founder{founder(t, "a", "127.0.0.1")}); err != nil {
		t.Error(err)
	}
}

func TestABackupCanBeReadFromAPipeButNotRestoredFromOne(t *testing.T) {
	root, founders := t.TempDir(), []setup.Founder{founder(t, "a", "127.0.0.1")}
	if _, err := setup.Found(root, cluster, founders); err != nil {
		t.Fatal(err)
	}
	secrets, err := setup.LoadSecrets(filepath.Join(root, "a"))
	pipe := filepath.Join(root, "pipe")
	if err := errors.Join(err, syscall.Mkfifo(pipe, 0o600)); err != nil {
		t.Fatal(err)
	}
	var backup bytes.Buffer
	if err := setup.WriteBackupHeader(&backup, setup.BackupHeader{Cluster: cluster, Secrets: secrets}); err != nil {
		t.Fatal(err)
	}
	go func() { _ = os.WriteFile(pipe, append(backup.Bytes(), "data"...), 0o600) }()
	_, data, err := setup.OpenBackup(pipe)
	if err != nil {
		t.Fatal(err)
	}
	defer data.Close()
	if rest, err := io.ReadAll(data); string(rest) != "data" || err != nil {
		t.Errorf("after the header came %q, %v", rest, err)
	}
	if _, err := setup.Restore(t.TempDir(), pipe, 0, founders); err == nil || !strings.Contains(err.Error(), "not a plain file") {
		t.Errorf("a restore from it gave %v", err)
	}
}
