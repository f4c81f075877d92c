package link

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// allowSlowClock has a configuration check all that it would have, except that certificates have begun.
// An authority made by an earlier release begins when its cluster did, and a device with no clock is in 1970.
func allowSlowClock(config *tls.Config) {
	if config.InsecureSkipVerify || config.VerifyPeerCertificate != nil {
		return // the caller checks certificates in its own way
	}
	now, then := config.Time, config.VerifyConnection
	if now == nil {
		now = time.Now
	}
	config.InsecureSkipVerify = true //nolint:gosec // VerifyConnection takes its place
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if state.VerifiedChains, err = verify(state.PeerCertificates, config, now()); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if then != nil {
			return then(state)
		}
		return nil
	}
}

func verify(presented []*x509.Certificate, config *tls.Config, now time.Time) ([][]*x509.Certificate, error) {
	leaf := presented[0]
	options := x509.VerifyOptions{Roots: config.RootCAs, DNSName: config.ServerName, Intermediates: x509.NewCertPool(), CurrentTime: now}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := leaf.Verify(options)
	if err != nil && now.Before(leaf.NotAfter) {
		options.CurrentTime = leaf.NotAfter
		return leaf.Verify(options)
	}
	return chains, err
}
