package identity

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"northmere.example/rebound/internal/base/durable"
)

// Authorities are those that a cluster trusts: one, or two while it changes over. The first signs.
type Authorities []*Authority

// ParseAuthorities reads what each one's PrivatePEM returned.
func ParseAuthorities(privatePEMs ...[]byte) (all Authorities, _ error) {
	for _, private := range privatePEMs {
		authority, err := ParseAuthority(private)
		if err != nil {
			return nil, err
		}
		all = append(all, authority)
	}
	return all, nil
}

// CertificatesPEM returns the public certificates of them all.
func (all Authorities) CertificatesPEM() (certificates []byte) {
	for _, a := range all {
		certificates = append(certificates, a.CertificatePEM()...)
	}
	return certificates
}

// CertificatesDER returns the same end to end in DER, as Credentials.Accept takes them after a node's own.
func (all Authorities) CertificatesDER() (certificates []byte) {
	for _, a := range all {
		certificates = append(certificates, a.public...)
	}
	return certificates
}

// Stamp is the Term.Keys of a node that trusts just these, and has its certificate from the first.
func (all Authorities) Stamp() string {
	var roots []*x509.Certificate
	for _, a := range all {
		roots = append(roots, a.certificate)
	}
	return stamp(roots[0].SubjectKeyId, roots)
}

func stamp(signer []byte, roots []*x509.Certificate) string {
	var ids [][]byte
	for _, root := range roots {
		ids = append(ids, root.SubjectKeyId)
	}
	slices.SortFunc(ids, bytes.Compare)
	return fmt.Sprintf("%x of %x", signer, ids)
}

// trust is the authorities in a node's file.
type trust struct {
	roots []*x509.Certificate
	pool  *x509.CertPool
}

func trustOf(roots []*x509.Certificate) *trust {
	t := &trust{roots, x509.NewCertPool()}
	for _, root := range roots {
		t.pool.AddCert(timeless(root))
	}
	return t
}

// ParseCertificates reads those in a file of PEM.
func ParseCertificates(text []byte) (all []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		all = append(all, certificate)
	}
	if len(all) == 0 {
		return nil, errors.New("no certificate found")
	}
	return all, nil
}

func (c *Credentials) authorityPath() string {
	return filepath.Join(filepath.Dir(c.path), AuthorityFile)
}

func (c *Credentials) readTrust() error {
	text, err := os.ReadFile(c.authorityPath())
	if err != nil {
		return err
	}
	roots, err := ParseCertificates(text)
	if err != nil {
		return fmt.Errorf("reading %s: %w; copy it from another node", AuthorityFile, err)
	}
	c.trust.Store(trustOf(roots))
	return nil
}

// Trust replaces the authorities that this node trusts. They must include the one that signed its present certificate, or it could not start again.
func (c *Credentials) Trust(certificatesPEM []byte) error {
	roots, err := ParseCertificates(certificatesPEM)
	if err == nil {
		err = trustOf(roots).verify(c.current().Leaf, "")
	}
	if err == nil {
		err = durable.WriteFile(c.authorityPath(), certificatesPEM)
	}
	if err != nil {
		return fmt.Errorf("changing the authorities that this node trusts: %w", err)
	}
	c.mu.Lock() // or a refresh that had read the old file could store it afterwards
	defer c.mu.Unlock()
	return c.readTrust()
}

// verify checks that a certificate is this cluster's, and has a name unless that is empty. It ignores the dates: a node
// that was off past its expiry, or whose clock is wrong, must reach the others to be put right. Revocation is what bars a node.
func (t *trust) verify(leaf *x509.Certificate, name string) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: t.pool, DNSName: name, CurrentTime: leaf.NotBefore})
	return err
}

// Roots returns the authorities that the node trusts now.
func (c *Credentials) Roots() *x509.CertPool { return c.trust.Load().pool }
