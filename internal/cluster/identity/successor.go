package identity

import (
	"crypto/x509"
	"errors"
	"strings"
	"time"
)

// since follows AuthorityPrefix in the name of an authority that a rotation made, and comes before its date.
const since = "since "

// NewSuccessor generates the authority that is to take over in a rotation.
func NewSuccessor(now time.Time) (*Authority, error) {
	return NewAuthority(since + now.UTC().Format(time.RFC3339))
}

// issuerMade returns when a rotation made a certificate's authority, or the zero time for a cluster's first.
func issuerMade(certificate *x509.Certificate) time.Time {
	made, _ := time.Parse(time.RFC3339, strings.TrimPrefix(certificate.Issuer.CommonName, AuthorityPrefix+since))
	return made
}

// Superseded reports whether a dial failed because the other end has an unknown authority that is later than this node's.
// That is only the other end's word, since nothing that this node trusts has signed it.
func (c *Credentials) Superseded(err error) bool {
	unknown, ok := errors.AsType[x509.UnknownAuthorityError](err)
	return ok && issuerMade(unknown.Cert).After(issuerMade(c.current().Leaf))
}
