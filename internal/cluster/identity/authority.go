// Package identity says who is who: a cluster's certificate authority and the
// certificates of its nodes, the passwords of devices, and the tokens and roles of operators.
package identity

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// NodeRole says what a node's certificate lets it do.
type NodeRole string

// The roles of nodes. A gateway faces the open network, so it may relay devices and nothing else.
// A worker may own the shards that it is given, and has no vote and none of the cluster's keys.
const (
	Server  NodeRole = "server"
	Gateway NodeRole = "gateway"
	Worker  NodeRole = "worker"
)

// Certificates carry names under a domain that can never resolve, so that a
// peer is checked by ordinary TLS verification whatever its address.
const (
	reservedDomain = "rebound.invalid"
	// ServerName is in the certificate of every server, and of no gateway.
	ServerName = "server." + reservedDomain
	// WorkerName is in the certificate of every worker, and of no other node.
	WorkerName = "worker." + reservedDomain
	// GatewayName is in the certificate of every node, since a server includes a gateway.
	GatewayName = "gateway." + reservedDomain
)

// AuthorityPrefix begins the name of every cluster's authority.
const AuthorityPrefix = "rebound cluster "

// NodeLifetime is how long a node's certificate lasts. It is renewed when half has gone.
const NodeLifetime = 2 * 365 * 24 * time.Hour

// A device learns the time over TLS, so a certificate must be good on a clock that has just started from nothing.
// Devices may pin the authority for life, so its end is the one that RFC 5280 gives for none.
var (
	alwaysFrom  = time.Date(1950, time.January, 1, 0, 0, 0, 0, time.UTC)
	alwaysUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// Node is the subject of a node's certificate.
type Node struct {
	Name string
	Role NodeRole
	// Hosts are the DNS names and IP addresses by which devices and operators reach it.
	Hosts []string
	// Invitation numbers the invitation with which it joined. A founder's is zero.
	Invitation uint64
}

// Authority is a cluster's certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
	pair        []byte
	// public is the certificate to hand out, in DER.
	public []byte
}

// NewAuthority generates the authority of a new cluster.
func NewAuthority(cluster string) (*Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: AuthorityPrefix + cluster},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, alwaysUntil, nil)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority reads what [Authority.PrivatePEM] returned.
func ParseAuthority(privatePEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(privatePEM, privatePEM)
	if err != nil {
		return nil, fmt.Errorf("reading the certificate authority: %w", err)
	}
	key, ok := pair.PrivateKey.(crypto.Signer)
	if !ok || !pair.Leaf.IsCA {
		return nil, errors.New("reading the certificate authority: this certificate cannot sign others")
	}
	a := &Authority{certificate: pair.Leaf, key: key, pair: privatePEM, public: pair.Leaf.Raw}
	if pair.Leaf.NotBefore.After(alwaysFrom) {
		// With the same name and key, it vouches for the same nodes as the dated one that devices may hold.
		template := timeless(pair.Leaf)
		template.SerialNumber = nil
		a.public, err = x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	}
	return a, err
}

// timeless returns a copy of an authority's certificate that is good on any clock.
func timeless(certificate *x509.Certificate) *x509.Certificate {
	widened := *certificate
	widened.NotBefore, widened.NotAfter = alwaysFrom, alwaysUntil
	return &widened
}

// PrivatePEM returns the certificate and its key. Whoever has them can make nodes.
func (a *Authority) PrivatePEM() []byte { return a.pair }

// CertificatePEM returns the public certificate that devices, operators and nodes trust.
func (a *Authority) CertificatePEM() []byte { return certificatePEM(a.public) }

// Is reports whether any of some certificates is this authority's. Only the key counts: earlier releases gave out ones with other dates.
func (a *Authority) Is(certificatesPEM []byte) bool {
	all, _ := ParseCertificates(certificatesPEM) // what cannot be read is not
	return slices.ContainsFunc(all, func(other *x509.Certificate) bool {
		return bytes.Equal(other.RawSubjectPublicKeyInfo, a.certificate.RawSubjectPublicKeyInfo)
	})
}

// Issue generates a key and a certificate for a node.
func (a *Authority) Issue(node Node) (Bundle, error) {
	return a.IssueUntil(node, time.Now().Add(NodeLifetime))
}

// IssueUntil is Issue for a certificate with a given end.
func (a *Authority) IssueUntil(node Node, expires time.Time) (Bundle, error) {
	template, err := templateOf(node)
	if err != nil {
		return Bundle{}, err
	}
	pair, err := sign(template, expires, a)
	return Bundle{Authority: a.CertificatePEM(), Node: pair}, err
}

// Extend returns, in DER, a certificate for the same node and key with a later end.
func (a *Authority) Extend(old *x509.Certificate, expires time.Time) ([]byte, error) {
	template, err := templateOf(nodeOf(old))
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = alwaysFrom, expires
	return x509.CreateCertificate(rand.Reader, template, a.certificate, old.PublicKey, a.key)
}

func templateOf(node Node) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name, OrganizationalUnit: []string{string(node.Role)}, SerialNumber: strconv.FormatUint(node.Invitation, 10)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	switch node.Role {
	case Server:
		template.DNSNames = []string{ServerName, GatewayName}
	case Gateway:
		template.DNSNames = []string{GatewayName}
	case Worker:
		template.DNSNames = []string{WorkerName, GatewayName}
	default:
		return nil, fmt.Errorf("unknown node role %q; use %s, %s or %s", node.Role, Server, Gateway, Worker)
	}
	for _, host := range node.Hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		case host == "" || strings.Contains(strings.ToLower(host), reservedDomain):
			return nil, fmt.Errorf("%q cannot be a node's host; give a DNS name or an IP address", host)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

// sign returns a new certificate followed by its key. With no issuer, it signs itself.
func sign(template *x509.Certificate, expires time.Time, issuer *Authority) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = alwaysFrom, expires
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, fmt.Errorf("signing a certificate for %q: %w", template.Subject.CommonName, err)
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(certificatePEM(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), nil
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// nodeOf returns the node that a certificate names.
func nodeOf(certificate *x509.Certificate) Node {
	node := Node{Name: certificate.Subject.CommonName, Role: NodeRole(strings.Join(certificate.Subject.OrganizationalUnit, ","))}
	node.Invitation, _ = strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // zero is the first to be revoked
	for _, name := range certificate.DNSNames {
		if !strings.HasSuffix(name, reservedDomain) {
			node.Hosts = append(node.Hosts, name)
		}
	}
	for _, ip := range certificate.IPAddresses {
		node.Hosts = append(node.Hosts, ip.String())
	}
	return node
}
