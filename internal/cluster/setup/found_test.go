package setup

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
)

func TestAFoundingThatFillsItsDiskCanBeTriedAgain(t *testing.T) {
	authority, err := identity.NewAuthority("rebound")
	if err != nil {
		t.Fatal(err)
	}
	dir, cluster := t.TempDir(), Cluster{Shards: 1, TimeZone: "UTC"}
	founders := []Founder{{Name: "a", Addresses: Addresses{Peer: "a:1", Relay: "a:2", API: "a:3", MQTT: "a:4"}}}
	_, err = found(dir, cluster, Secrets{Authority: authority.PrivatePEM()}, founders, func(serverDir string) error {
		return errors.Join(os.MkdirAll(serverDir+"/part", 0o700), syscall.ENOSPC)
	})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	if _, err := Found(dir, cluster, founders); err != nil {
		t.Error(err)
	}
}
