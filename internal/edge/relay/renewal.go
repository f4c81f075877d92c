package relay

import (
	"crypto/tls"
	"crypto/x509"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
)

// termEvery is how often a gateway says when its certificate ends. Servers judge whether it is due, so the gateway's clock plays no part.
const termEvery = 3 * time.Second

// term is an identity.Term, in seconds from 1970.
type term struct {
	From  int64  `wire:"1"`
	Until int64  `wire:"2"`
	Keys  string `wire:"1060,since5"`
}

// Renewer is given the certificate with which a gateway connected, and the term of the one that it has now.
// It returns what identity.Credentials.Accept takes, or nil.
type Renewer func(*x509.Certificate, identity.Term) []byte

// SetRenewer must be called before Serve.
func (h *Hub) SetRenewer(renew Renewer) { h.renew = renew }

// termDue returns the term to tell this server now, or nil. The caller holds the client's lock.
func (s *serverStream) termDue() *term {
	credentials := s.client.upstream.Renewed
	if credentials == nil || time.Since(s.toldTerm) < termEvery {
		return nil
	}
	s.toldTerm = time.Now()
	held := credentials.Term()
	return &term{held.From.Unix(), held.Until.Unix(), held.Keys}
}

func (g *gatewayStream) renew(held *term) {
	conn, authenticated := g.conn.(*tls.Conn)
	if held == nil || !authenticated || g.hub.renew == nil {
		return
	}
	if der := g.hub.renew(conn.ConnectionState().PeerCertificates[0], identity.Term{From: time.Unix(held.From, 0), Until: time.Unix(held.Until, 0), Keys: held.Keys}); der != nil {
		g.tell(func(m *downward) { m.Certificate = der })
	}
}

func (c *Client) acceptCertificate(der []byte) error {
	if len(der) == 0 || c.upstream.Renewed == nil {
		return nil
	}
	c.renewing.Lock()
	defer c.renewing.Unlock()
	return c.upstream.Renewed.Accept(der)
}
