package server_test

import (
	"crypto/tls"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
)

func TestNodesThatWereOffPastTheirExpiryRenewThemselves(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1, Gateways: 1})
	authority := must(identity.ParseAuthority(must(setup.LoadSecrets(u.Servers()[0].Dir))(t).Authority))(t)
	for _, node := range u.Nodes() {
		node.Kill()
		subject := must(setup.LoadConfig(node.Dir))(t).Subject()
		u.check(must(authority.IssueUntil(subject, time.Now().Add(-time.Hour)))(t).Save(node.Dir))
		u.check(node.Start())
	}
	for _, node := range u.Nodes() {
		u.eventually(node.Name+" has a new certificate", func() bool { return !must(identity.Load(node.Dir))(t).Term().Due(time.Now()) })
	}
}

func TestADiallerTakesUpNewAuthoritiesBeforeItJudgesAServer(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	server, dir := u.Servers()[0], t.TempDir()
	issue := func(authority *identity.Authority) {
		u.check(must(authority.IssueUntil(must(setup.LoadConfig(server.Dir))(t).Subject(), time.Now().AddDate(1, 0, 0)))(t).Save(dir))
	}
	issue(must(identity.NewAuthority("lost"))(t))
	credentials := must(identity.Load(dir))(t)
	issue(must(identity.ParseAuthority(must(setup.LoadSecrets(server.Dir))(t).Authority))(t))
	u.check(must((&tls.Dialer{Config: credentials.DialTLS()}).DialContext(u.ctx, "tcp", server.Relay))(t).Close())
}
