package live

import (
	"os"
	"path/filepath"
	"testing"

	"northmere.example/rebound/internal/cluster/setup"
)

func TestARunClearsOnlyASimulationsCluster(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	addresses, err := setup.AddressesFrom("127.0.0.1:7400")
	if err != nil {
		t.Fatal(err)
	}
	found := func() {
		t.Helper()
		if _, err := setup.Found(dir, setup.Cluster{Shards: 1, TimeZone: "UTC"}, []setup.Founder{{Name: "a", Addresses: addresses}}); err != nil {
			t.Fatal(err)
		}
	}

	found()
	if err := os.WriteFile(filepath.Join(dir, disposableMark), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := clearCluster(dir); err != nil {
		t.Fatalf("a simulation's cluster was kept: %v", err)
	}

	found() // a real one, in the same place
	if err := clearCluster(dir); err == nil {
		t.Error("a real cluster's directory was accepted")
	}
	if _, err := setup.LoadConfig(filepath.Join(dir, "a")); err != nil {
		t.Errorf("the real cluster was damaged: %v", err)
	}
}
