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
	oldestValid atomic.Pointer[map[string]uint64]
}

// Set replaces the list with, for each node's name, its oldest invitation that is still good.
func (r *Revocations) Set(oldestValid map[string]uint64) { r.oldestValid.Store(&oldestValid) }

func (r *Revocations) check(node *Node) error {
	if oldest := r.oldestValid.Load(); oldest != nil && node != nil && node.Invitation < (*oldest)[node.Name] {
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
			node := nodeOf(state.PeerCertificates[0])
			hello.Conn.(*guardedConn).caller.Store(&node)
			return errors.Join(config.VerifyConnection(state), r.check(&node))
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
// One that has expired, or is from another authority, is refused with a different alert.
func IsRevoked(err error) bool {
	const badCertificate tls.AlertError = 42
	// The type of an alert that was received is not exported, so only its text can be compared.
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "remote error" && failure.Err.Error() == badCertificate.Error()
}
