package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/durable"
)

// The files of a saved bundle. The key shares a file with its certificate so that one rename rotates both.
const (
	AuthorityFile = "ca.pem"
	NodeFile      = "node.pem"
)

// Bundle is all that a node needs to prove itself and to check others, in PEM.
type Bundle struct {
	Authority []byte `json:"authority"`
	Node      []byte `json:"node"` // the certificate and its private key
}

// Save writes the bundle into dir. A node running from dir uses it for its next connection.
func (b Bundle) Save(dir string) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(dir, AuthorityFile), b.Authority); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, NodeFile), b.Node)
}

// Credentials makes a node's TLS configurations. They follow the certificate on disk as it is rotated.
type Credentials struct {
	path  string
	trust atomic.Pointer[trust]
	// name and role, unless empty, are the only ones that its certificate may have.
	name string
	role NodeRole

	mu          sync.Mutex
	file        os.FileInfo // of the last attempt to read path
	certificate *tls.Certificate
}

// Load reads the bundle saved in dir.
func Load(dir string) (*Credentials, error) { return LoadAs(dir, "", "") }

// LoadAs is Load for a node that runs from dir. It takes no other node's certificate, now or later, since it would be removed with that node.
func LoadAs(dir, name string, role NodeRole) (*Credentials, error) {
	c := &Credentials{path: filepath.Join(dir, NodeFile), name: name, role: role}
	if err := c.readTrust(); err != nil {
		return nil, fmt.Errorf("reading this node's credentials: %w", err)
	}
	if err := c.refresh(); err != nil {
		return nil, fmt.Errorf("reading this node's certificate %s: %w", c.path, err)
	}
	return c, nil
}

// refresh reads the certificate if its file has changed.
func (c *Credentials) refresh() error {
	file, err := os.Stat(c.path)
	if err != nil {
		return err
	}
	if c.file != nil && os.SameFile(file, c.file) && file.ModTime().Equal(c.file.ModTime()) && file.Size() == c.file.Size() {
		return nil
	}
	pair, err := os.ReadFile(c.path)
	if err != nil {
		return err
	}
	c.file = file
	certificate, err := tls.X509KeyPair(pair, pair)
	if err != nil {
		return err
	}
	if named := nodeOf(certificate.Leaf); c.name != "" && (named.Name != c.name || named.Role != c.role) {
		return fmt.Errorf("it belongs to the %s %s, and this is the %s %s, so put its own back", named.Role, named.Name, c.role, c.name)
	}
	if err := c.readTrust(); err != nil { // a new invitation may have brought another authority
		return err
	}
	if err := c.verify(certificate.Leaf, ""); err != nil {
		return err
	}
	c.certificate = &certificate
	return nil
}

func (c *Credentials) verify(leaf *x509.Certificate, name string) error {
	return c.trust.Load().verify(leaf, name)
}

func (c *Credentials) current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refresh(); err != nil {
		slog.Warn("keeping the previous certificate", "file", c.path, "error", err)
	}
	return c.certificate
}

// Node returns the subject of the present certificate. Issuing to it again renews the certificate.
func (c *Credentials) Node() Node { return nodeOf(c.current().Leaf) }

// Expires returns when the present certificate runs out.
func (c *Credentials) Expires() time.Time { return c.current().Leaf.NotAfter }

// PublicTLS is for listeners whose callers bring a password or a token: devices and operators.
func (c *Credentials) PublicTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current(), nil },
	}
}

// ListenTLS is for listeners that admit only this cluster's nodes, in the given roles.
func (c *Credentials) ListenTLS(roles ...NodeRole) *tls.Config {
	config := c.PublicTLS()
	config.MinVersion = tls.VersionTLS13
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection checks it
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := c.verify(state.PeerCertificates[0], ""); err != nil {
			return err
		}
		if node := nodeOf(state.PeerCertificates[0]); !slices.Contains(roles, node.Role) {
			return fmt.Errorf("node %q is a %s; this port admits only %v", node.Name, node.Role, roles)
		}
		return nil
	}
	return config
}

// DialTLS is for calling any of this cluster's servers as this node.
func (c *Credentials) DialTLS() *tls.Config { return c.dialTLS(ServerName) }

// DialWorkersTLS is DialTLS for its workers.
func (c *Credentials) DialWorkersTLS() *tls.Config { return c.dialTLS(WorkerName) }

// WorkerOf returns the name in a worker's certificate, or nothing for another node's.
func WorkerOf(certificate *x509.Certificate) string {
	if node := nodeOf(certificate); node.Role == Worker {
		return node.Name
	}
	return ""
}

func (c *Credentials) dialTLS(name string) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection does all that it would, but for the dates
		VerifyConnection: func(state tls.ConnectionState) error {
			c.current() // the node may have been given other authorities
			return c.verify(state.PeerCertificates[0], name)
		},
		ServerName:           name,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.current(), nil },
	}
}

// TrustTLS is for callers with no certificate of their own. It trusts only the given
// authority, and expects name: [ServerName], [GatewayName], or "" for the host dialled.
func TrustTLS(authorityPEM []byte, name string) (*tls.Config, error) {
	roots, err := pool(authorityPEM)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots, ServerName: name}, nil
}

func pool(authorityPEM []byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("no certificate found; give the cluster's " + AuthorityFile)
	}
	return roots, nil
}
