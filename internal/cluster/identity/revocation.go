package identity

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
)

// Revocations says which nodes' certificates are no longer accepted. The zero
// value refuses none. It is safe for concurrent use, and never blocks.
type Revocations struct {
	valid atomic.Pointer[map[string]Invitations]
}

// Invitations is a range of their numbers, with both ends.
type Invitations = struct{ Oldest, Newest uint64 }

// Set replaces the list with the invitations that are still good, for each name that has lost any.
func (r *Revocations) Set(valid map[string]Invitations) { r.valid.Store(&valid) }

func (r *Revocations) check(node *Node) error {
	all := r.valid.Load()
	if all == nil || node == nil {
		return nil
	}
	if valid, listed := (*all)[node.Name]; listed && (node.Invitation < valid.Oldest || node.Invitation > valid.Newest) {
		return fmt.Errorf("node %q has been removed or replaced", node.Name)
	}
	return nil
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
			hello.Conn.(*guardedConn).caller.Store(&node)
			return r.check(&node)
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
}

// Read checks afterwards, since it may have been waiting since before the revocation.
func (c *guardedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if revoked := c.revocations.check(c.caller.Load()); revoked != nil {
		return 0, revoked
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
