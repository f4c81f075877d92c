package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/durable"
)

// Term is when a certificate is good.
type Term struct {
	From, Until time.Time
	// Keys names the authority that signed it, and those that its node trusts. It is empty from a gateway of an earlier release.
	Keys string
}

// Due reports whether a certificate should be replaced: half its life has gone, or it would refuse a device that has no clock.
func (t Term) Due(now time.Time) bool {
	return t.From.After(alwaysFrom) || t.Until.Sub(now) < NodeLifetime/2
}

// Next returns the end of the certificate that replaces this one. It is never sooner, so no clock can spoil a good one.
func (t Term) Next(now time.Time) time.Time {
	if until := now.Add(NodeLifetime); until.After(t.Until) {
		return until
	}
	return t.Until
}

// Term returns the present certificate's.
func (c *Credentials) Term() Term {
	leaf := c.current().Leaf
	return Term{leaf.NotBefore, leaf.NotAfter, stamp(leaf.AuthorityKeyId, c.trust.Load().roots)}
}

// ErrOtherKey means that a renewed certificate is for a key that the node no longer has.
var ErrOtherKey = errors.New("the node has been given a new key since it connected")

// Accept saves what Authority.Extend made of this node's certificate. It ignores one that is no improvement.
// If the certificates of authorities follow it, the node trusts those from now on.
func (c *Credentials) Accept(der []byte) error {
	given, err := x509.ParseCertificates(der)
	if err != nil || len(given) == 0 {
		return errors.Join(errors.New("the renewed certificate cannot be read"), err)
	}
	if !bytes.Equal(given[0].RawSubjectPublicKeyInfo, c.current().Leaf.RawSubjectPublicKeyInfo) {
		return ErrOtherKey
	}
	authorities := certificatesPEM(given[1:])
	if authorities != nil {
		// Until the new certificate is saved, the node needs the signer of its old one, which may have been retired.
		retired := slices.DeleteFunc(slices.Clone(c.trust.Load().roots), func(root *x509.Certificate) bool { return slices.ContainsFunc(given[1:], root.Equal) })
		if err := c.Trust(slices.Concat(authorities, certificatesPEM(retired))); err != nil {
			return err
		}
	}
	key, err := x509.MarshalPKCS8PrivateKey(c.current().PrivateKey)
	if err != nil {
		return err
	}
	pair := append(certificatePEM(given[0].Raw), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	renewed, err := tls.X509KeyPair(pair, pair)
	if err == nil {
		err = c.verify(renewed.Leaf, "")
	}
	if err != nil {
		return fmt.Errorf("checking the renewed certificate: %w", err)
	}
	if old := c.Term(); authorities == nil && !renewed.Leaf.NotAfter.After(old.Until) && !renewed.Leaf.NotBefore.Before(old.From) {
		return nil
	}
	if err := durable.WriteFile(c.path, pair); err != nil || authorities == nil {
		return err
	}
	return c.Trust(authorities)
}

func certificatesPEM(all []*x509.Certificate) (text []byte) {
	for _, certificate := range all {
		text = append(text, certificatePEM(certificate.Raw)...)
	}
	return text
}
