package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/durable"
)

// Term is when a certificate is good.
type Term struct {
	From, Until time.Time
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
	return Term{leaf.NotBefore, leaf.NotAfter}
}

// Accept saves what Authority.Extend made of this node's certificate. It ignores one that is no improvement.
func (c *Credentials) Accept(der []byte) error {
	key, err := x509.MarshalPKCS8PrivateKey(c.current().PrivateKey)
	if err != nil {
		return err
	}
	pair := append(certificatePEM(der), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	renewed, err := tls.X509KeyPair(pair, pair)
	if err == nil {
		err = c.verify(renewed.Leaf, "")
	}
	if err != nil {
		return fmt.Errorf("checking the renewed certificate: %w", err)
	}
	if old := c.Term(); !renewed.Leaf.NotAfter.After(old.Until) && !renewed.Leaf.NotBefore.Before(old.From) {
		return nil
	}
	return durable.WriteFile(c.path, pair)
}
