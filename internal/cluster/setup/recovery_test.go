package setup_test

import (
	"os"
	"path/filepath"
	"testing"

	"northmere.example/rebound/internal/cluster/setup"
)

func TestARecoveryWritesThroughNoLink(t *testing.T) {
	root, other := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "other")
	addresses, _ := setup.AddressesFrom("127.0.0.1")
	if _, err := setup.Found(root, setup.Cluster{Shards: 1, TimeZone: "UTC"}, []setup.Founder{{Name: "a", Addresses: addresses}}); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(other, filepath.Join(root, "a", "recovery.hash")); err != nil {
		t.Fatal(err)
	}
	if _, _, err := setup.BeginRecovery(filepath.Join(root, "a")); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(other); err == nil {
		t.Error("the link was followed")
	}
}
