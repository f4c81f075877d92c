package ocpp

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
)

func TestEachOfTheStandardsCipherSuitesIsServed(t *testing.T) {
	var s Settings
	if err := s.Secure(); err != nil {
		t.Fatal(err)
	}
	config, _ := s.tls()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(s.Authority))
	for _, suite := range []uint16{
		tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
		tls.TLS_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	} {
		hub, box := net.Pipe()
		go func() { _ = tls.Server(hub, config).HandshakeContext(t.Context()) }()
		client := tls.Client(box, &tls.Config{RootCAs: roots, ServerName: "hub", MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{suite}})
		if err := client.HandshakeContext(t.Context()); err != nil {
			t.Errorf("%s: %v", tls.CipherSuiteName(suite), err)
		}
		box.Close()
	}
}
