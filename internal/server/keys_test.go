package server

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
)

func TestRenewalsUndoNoStepOfARotation(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	addresses, err := setup.AddressesFrom("127.0.0.1")
	check(err)
	_, err = setup.Found(dir, setup.Cluster{Shards: 1, TimeZone: "UTC"}, []setup.Founder{{Name: "a", Addresses: addresses}})
	check(err)
	n, err := loadNode(t.Context(), dir+"/a", identity.Server, slog.New(slog.DiscardHandler))
	check(err)
	secrets, err := setup.LoadSecrets(n.dir)
	check(err)
	n.certificates, err = newCertificates(n, secrets)
	check(err)

	var renewing sync.WaitGroup
	var over atomic.Bool
	defer renewing.Wait()
	defer over.Store(true)
	renewing.Go(func() {
		for !over.Load() {
			if err := n.certificates.renew(); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for range 20 {
		fresh, err := identity.NewAuthority(time.Now().Format(time.RFC3339Nano))
		check(err)
		old, next := secrets.Authority, fresh.PrivatePEM()
		for step, accepted := range [][][]byte{{old, next}, {next, old}, {next}} {
			secrets.Authority = accepted[0]
			check(n.takeKeys(secrets, accepted))
			wanted, err := identity.ParseAuthorities(accepted...)
			check(err)
			if held := n.credentials.Term().Keys; held != wanted.Stamp() {
				t.Fatalf("after step %d the server has %s, want %s", step+1, held, wanted.Stamp())
			}
		}
	}
}
