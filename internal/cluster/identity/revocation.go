package identity

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
)

// Revocations says which nodes' certificates are no longer accepted. The zero
// value refuses none. It is safe for concurrent use.
type Revocations struct {
	valid   atomic.Pointer[map[string]Invitations]
	refresh atomic.Pointer[func() error]
	// Own, if set before any Guard, has a connection broken once its authorities no longer include the signer of the caller's certificate.
	Own *Credentials
}

// Invitations is a range of their numbers, with both ends.
type Invitations = struct{ Oldest, Newest uint64 }

// Set replaces the list with the invitations that are still good, for each name that has lost any.
func (r *Revocations) Set(valid map[string]Invitations) { r.valid.Store(&valid) }

// SetRefresh gives a function that returns once the list is up to date, or nil while this server is out of touch.
// To an old list, every invitation since a forced gate is too new. So that is refused only with a refresh, and for good only after one.
func (r *Revocations) SetRefresh(refresh func() error) { r.refresh.Store(&refresh) }

// check returns, with a refusal that an old list may have caused, the refresh that would tell.
func (r *Revocations) check(node *Node) (refresh func() error, _ error) {
	all := r.valid.Load()
	if all == nil || node == nil {
		return nil, nil
	}
	valid, listed := (*all)[node.Name]
	if given := r.refresh.Load(); given != nil && node.Invitation > valid.Newest {
		refresh = *given
	}
	if listed && (node.Invitation < valid.Oldest || refresh != nil) {
		return refresh, fmt.Errorf("node %q has been removed or replaced", node.Name)
	}
	return nil, nil
}

// Guard takes a listener and its ListenTLS, and returns a pair to use in their place. They refuse a
// revoked certificate in the handshake, and break a connection whose certificate is revoked later.
func (r *Revocations) Guard(listener net.Listener, config *tls.Config) (net.Listener, *tls.Config) {
	guarded := config.Clone()
	guarded.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		own := config.Clone()
		own.VerifyConnection = func(state tls.ConnectionState) error {
			// Every refusal here would be the same alert, which tells a node to stop for good. So only a revoked one gets it.
			if err := config.VerifyConnection(state); err != nil {
				return errors.Join(err, hello.Conn.Close())
			}
			node := nodeOf(state.PeerCertificates[0])
			conn := hello.Conn.(*guardedConn)
			conn.caller.Store(&node)
			conn.verify.Store(new(func() error { return config.VerifyConnection(state) }))
			refresh, revoked := r.check(&node)
			if refresh != nil {
				if err := refresh(); err != nil {
					return errors.Join(err, hello.Conn.Close())
				}
				_, revoked = r.check(&node)
			}
			return revoked
		}
		return own, nil
	}
	return guardedListener{listener, r}, guarded
}

type guardedListener struct {
	net.Listener
	revocations *Revocations
}

func (l guardedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &guardedConn{Conn: conn, revocations: l.revocations}, nil
}

type guardedConn struct {
	net.Conn
	revocations *Revocations
	caller      atomic.Pointer[Node] // nil until the handshake names it
	verify      atomic.Pointer[func() error]
	verified    atomic.Pointer[trust] // under which it last passed
}

// Read checks afterwards, since it may have been waiting since before the revocation.
func (c *guardedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if _, revoked := c.revocations.check(c.caller.Load()); revoked != nil {
		return 0, revoked
	}
	if c.revocations.Own == nil {
		return n, err
	}
	if trust, verify := c.revocations.Own.trust.Load(), c.verify.Load(); verify != nil && c.verified.Load() != trust {
		if err := (*verify)(); err != nil {
			return 0, err
		}
		c.verified.Store(trust)
	}
	return n, err
}

// IsRevoked reports whether err is a guarded listener's refusal of the caller's certificate.
// One in the wrong role, or from another authority, is refused with no alert.
func IsRevoked(err error) bool {
	const badCertificate tls.AlertError = 42
	// The type of an alert that was received is not exported, so only its text can be compared.
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "remote error" && failure.Err.Error() == badCertificate.Error()
}
