package ocpp

import (
	"bufio"
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"
)

const rsaBits = 2048 // as OCPP asks

// Secure gives the hub an authority of its own, unless it has one or was given a certificate.
func (s *Settings) Secure() error {
	if s.Certificate != "" || s.Authority != "" {
		return nil
	}
	key, err := rsa.GenerateKey(rand.Reader, rsaBits)
	if err != nil {
		return err
	}
	root := certificateFor("rebound hub " + rand.Text()[:8])
	root.IsCA, root.KeyUsage = true, x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, root, root, key.Public(), key)
	if err == nil {
		s.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
		s.AuthorityKey = string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	}
	return err
}

// certificateFor returns one that is valid at any date, since a charger learns the time only once it has connected.
func certificateFor(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

// tls returns how to serve wss, or nil if it is not served.
func (s *Settings) tls() (*tls.Config, error) {
	if s.Certificate != "" || s.Key != "" {
		pair, err := tls.X509KeyPair([]byte(s.Certificate), []byte(s.Key))
		if err != nil {
			return nil, fmt.Errorf("--ocpp-certificate and --ocpp-key must be a pair, in PEM: %w", err)
		}
		return &tls.Config{CipherSuites: suites(), Certificates: []tls.Certificate{pair}}, nil
	} else if s.Authority == "" {
		return nil, nil
	}
	root, err := tls.X509KeyPair([]byte(s.Authority), []byte(s.AuthorityKey))
	if err != nil {
		return nil, fmt.Errorf("the chargers' authority in the hub's settings is damaged: %w", err)
	}
	// A charger need take only one of the two kinds of key.
	keys := []func() (crypto.Signer, error){
		sync.OnceValues(func() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }),
		sync.OnceValues(func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, rsaBits) }),
	}
	return &tls.Config{CipherSuites: suites(), GetCertificate: func(hello *tls.ClientHelloInfo) (leaf *tls.Certificate, err error) {
		for _, key := range keys {
			if leaf, err = leafFor(hello, &root, key); err != nil || hello.SupportsCertificate(leaf) == nil {
				break
			}
		}
		return leaf, err
	}}, nil
}

// suites adds to the usual ones the two that OCPP requires, which have no forward secrecy and so are chosen last.
func suites() []uint16 {
	ids := []uint16{tls.TLS_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_256_GCM_SHA384}
	for _, suite := range tls.CipherSuites() {
		ids = append(ids, suite.ID)
	}
	return ids
}

// leafFor makes a certificate for the address that was called, so that a charger needs no new file when that changes.
func leafFor(hello *tls.ClientHelloInfo, root *tls.Certificate, newKey func() (crypto.Signer, error)) (*tls.Certificate, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(hello.Conn.LocalAddr().String())
	name := cmp.Or(hello.ServerName, host)
	leaf := certificateFor(name)
	leaf.DNSNames = []string{name} // some chargers compare even an address as text
	if ip := net.ParseIP(host); ip != nil {
		leaf.IPAddresses = []net.IP{ip}
	}
	leaf.KeyUsage, leaf.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if _, enciphers := key.(crypto.Decrypter); enciphers {
		leaf.KeyUsage |= x509.KeyUsageKeyEncipherment
	}
	der, err := x509.CreateCertificate(rand.Reader, leaf, root.Leaf, key.Public(), root.PrivateKey)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// eitherWay serves wss and ws on one port.
type eitherWay struct {
	net.Listener
	tls *tls.Config
}

func (l eitherWay) Accept() (net.Conn, error) {
	const handshake = 22
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return undecided{conn, sync.OnceValue(func() net.Conn {
		plain := peeked{conn, bufio.NewReader(conn)}
		if first, err := plain.reader.Peek(1); err == nil && first[0] == handshake {
			return tls.Server(plain, l.tls)
		}
		return plain
	})}, nil
}

// undecided waits for its first byte only when it is used, so that a silent caller holds up no other.
type undecided struct {
	net.Conn
	stream func() net.Conn
}

func (c undecided) Read(p []byte) (int, error)  { return c.stream().Read(p) }
func (c undecided) Write(p []byte) (int, error) { return c.stream().Write(p) }

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// secure reports whether a request came by TLS. Package http cannot see that through an undecided connection.
func secure(r *http.Request) bool {
	if conn, ok := r.Context().Value(connKey{}).(undecided); ok {
		_, ok = conn.stream().(*tls.Conn)
		return ok
	}
	return r.TLS != nil
}

type peeked struct {
	net.Conn
	reader *bufio.Reader
}

func (c peeked) Read(p []byte) (int, error) { return c.reader.Read(p) }
