package server

import (
	"bytes"
	"context"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
)

const (
	// certificateCheck is short because the time may be put right at any moment.
	certificateCheck = 10 * time.Second
	// gatewayForgotten is how long after its last word a gateway's certificate is no longer warned of.
	gatewayForgotten = time.Minute
)

// certificates renews a server's certificate, and those of the gateways that it serves.
type certificates struct {
	node *node
	host atomic.Pointer[host.Host] // nil until it is open

	// mu is also held while the files of the server's certificate and authorities are written.
	mu sync.Mutex
	// authorities are those in the server's files, and rotated means that they follow the cluster's state.
	authorities identity.Authorities
	rotated     bool
	stamps      map[string]string // what each gateway last said of its keys
	workers     map[string]bool   // those among them that are workers, which renew as gateways do
	gateways    map[string]offer  // those whose last word was that theirs is due
}

// offer is a run of renewals that a gateway has been sent.
type offer struct {
	expires time.Time // of the certificate that it still has
	last    time.Time
	count   int
}

// newCertificates renews the server's own at once if it is due, so that no caller sees one that has run out.
func newCertificates(n *node, secrets setup.Secrets) (*certificates, error) {
	authorities, err := identity.ParseAuthorities(secrets.Authority)
	if err != nil {
		return nil, err
	}
	c := &certificates{node: n, authorities: authorities, stamps: map[string]string{}, workers: map[string]bool{}, gateways: map[string]offer{}}
	c.renewIfDue()
	return c, nil
}

// now needs no trust: a time that is ahead makes a certificate last longer, and one that is behind changes nothing.
func (c *certificates) now() time.Time {
	if h := c.host.Load(); h != nil {
		return h.MachineTime()
	}
	return time.Now()
}

func (c *certificates) keepFresh(ctx context.Context) {
	if c.host.Load().AwaitReady(ctx) == nil {
		c.renewIfDue()
	}
	for clock.Sleep(ctx, certificateCheck) {
		c.renewIfDue()
	}
}

func (c *certificates) renewIfDue() {
	named := c.node.credentials.Node().Hosts
	moved := slices.ContainsFunc(c.node.config.Subject().Hosts, func(host string) bool { return !slices.Contains(named, host) })
	if !moved && !c.node.credentials.Term().Due(c.now()) {
		return
	}
	if err := c.renew(); err != nil {
		c.node.log.Error("could not renew the certificate", "error", err)
	}
}

// renew gives the server a new key and certificate.
func (c *certificates) renew() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.issue()
}

// issue is renew for a caller that holds mu.
func (c *certificates) issue() error {
	n := c.node
	bundle, err := c.authorities[0].IssueUntil(n.config.Subject(), n.credentials.Term().Next(c.now()))
	if err != nil {
		return err
	}
	if trusted, err := os.ReadFile(filepath.Join(n.dir, identity.AuthorityFile)); err == nil && bytes.Count(trusted, []byte("-----BEGIN")) > 1 {
		bundle.Authority = trusted // a rotation is under way
	}
	if err := bundle.Save(n.dir); err != nil {
		return err
	}
	n.log.Info("renewed the certificate", "until", n.credentials.Expires())
	return nil
}

// extend is a relay.Renewer. A server that is not ready may not know that the gateway has been revoked.
func (c *certificates) extend(presented *x509.Certificate, held identity.Term) []byte {
	name, now := presented.Subject.CommonName, c.now()
	mayMove := c.isBehind(held) && c.inTouch()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stamps[name], c.workers[name] = held.Keys, identity.WorkerOf(presented) != ""
	behind := c.behind(held)
	if !held.Due(now) && !behind || behind && !mayMove || !c.host.Load().Ready() || c.outdated() {
		delete(c.gateways, name)
		return nil
	}
	c.gateways[name] = offer{held.Until, time.Now(), c.gateways[name].count + 1}
	// The end goes by the certificate that was signed, and not by the gateway's word.
	der, err := c.authorities[0].Extend(presented, identity.Term{Until: presented.NotAfter}.Next(now))
	if err != nil {
		c.node.log.Error("could not renew a gateway's certificate", "gateway", name, "error", err)
	} else if behind {
		delete(c.gateways, name) // its certificate is not running out
		der = append(der, c.authorities.CertificatesDER()...)
	}
	return der
}

// behind reports whether a gateway has other authorities than this server. The caller holds mu.
func (c *certificates) behind(held identity.Term) bool {
	return c.rotated && held.Keys != "" && held.Keys != c.authorities.Stamp()
}

func (c *certificates) isBehind(held identity.Term) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.behind(held)
}

// inTouch reports whether this server has every step that was taken. One that is cut off would take a gateway back.
func (c *certificates) inTouch() bool {
	ctx, cancel := context.WithTimeout(context.Background(), keysCheck)
	defer cancel()
	return c.host.Load().Sync(ctx, host.ControlGroup) == nil
}

// heard returns the gateways and workers that have spoken to this server, as they would have been invited.
func (c *certificates) heard() (nodes []*control.InviteNode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.stamps {
		nodes = append(nodes, &control.InviteNode{Name: name, Gateway: !c.workers[name], Worker: c.workers[name]})
	}
	return nodes
}

// outdated reports whether the server's files have yet to follow a step of a rotation. It would take back a gateway that has.
func (c *certificates) outdated() bool {
	var accepted [][]byte
	c.host.Load().PeekControl(func(s *control.State) {
		if ring, _ := s.Rings(); ring.Old != nil {
			accepted = ring.Accepted(nil)
		}
	})
	present, err := identity.ParseAuthorities(accepted...)
	return err != nil || present != nil && present.Stamp() != c.authorities.Stamp()
}

// follow has some authorities sign from now on, and gateways take them. The caller holds mu.
func (c *certificates) follow(authorities identity.Authorities) {
	c.authorities, c.rotated = authorities, true
	clear(c.stamps) // one that has stopped since it spoke may have followed another step
}

func (c *certificates) stampOf(gateway string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stamps[gateway]
}

// overdue returns when the certificates end of the gateways that have failed to take a new one.
func (c *certificates) overdue() map[string]time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	ends := map[string]time.Time{}
	for name, o := range c.gateways {
		if o.count > 1 && time.Since(o.last) < gatewayForgotten {
			ends[name] = o.expires
		}
	}
	return ends
}
