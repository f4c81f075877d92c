package link

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"
)

func TestAClockThatIsBehindFailsNoCertificate(t *testing.T) {
	now, key := time.Now(), must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	sign := func(template, issuer *x509.Certificate, years int) *x509.Certificate {
		template.NotBefore, template.NotAfter = now.AddDate(0, 0, -1), now.AddDate(years, 0, 0)
		return must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), key))))
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "ca"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	authority, roots := sign(template, template, 30), x509.NewCertPool()
	roots.AddCert(authority)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{sign(&x509.Certificate{DNSNames: []string{"edge"}}, authority, 2)}}

	for name, test := range map[string]struct {
		host     string
		roots    *x509.CertPool
		at       time.Time
		connects bool
	}{
		"the right time":    {"edge", roots, now, true},
		"no clock":          {"edge", roots, time.Unix(0, 0), true},
		"days behind":       {"edge", roots, now.AddDate(0, 0, -2), true},
		"expired":           {"edge", roots, now.AddDate(3, 0, 0), false},
		"another name":      {"other", roots, time.Unix(0, 0), false},
		"another authority": {"edge", x509.NewCertPool(), time.Unix(0, 0), false},
	} {
		config := tlsFor(test.host, &tls.Config{RootCAs: test.roots, Time: func() time.Time { return test.at }})
		if err := config.VerifyConnection(state); (err == nil) != test.connects {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
