// Package identity says who is who: a cluster's certificate authority and the
// certificates of its nodes, the passwords of devices, and the tokens and roles of operators.
package identity

import (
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
	"strconv"
	"strings"
	"time"
)

// NodeRole says what a node's certificate lets it do.
type NodeRole string

// The roles of nodes. A gateway faces the open network, so it may relay devices and nothing else.
const (
	Server  NodeRole = "server"
	Gateway NodeRole = "gateway"
)

// Certificates carry names under a domain that can never resolve, so that a
// peer is checked by ordinary TLS verification whatever its address.
const (
	reservedDomain = "rebound.invalid"
	// ServerName is in the certificate of every server, and of no gateway.
	ServerName = "server." + reservedDomain
	// GatewayName is in the certificate of every node, since a server includes a gateway.
	GatewayName = "gateway." + reservedDomain
)

const (
	// NodeLifetime is how long a node's certificate lasts.
	NodeLifetime = 2 * 365 * 24 * time.Hour
	// Devices pin the authority and stay on the wall for decades.
	authorityLifetime = 30 * 365 * 24 * time.Hour
	// A new certificate must also work for a peer whose clock is behind.
	backdating = 24 * time.Hour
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
}

// NewAuthority generates the authority of a new cluster.
func NewAuthority(cluster string) (*Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "rebound cluster " + cluster},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, authorityLifetime, nil)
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
	return &Authority{pair.Leaf, key, privatePEM}, nil
}

// PrivatePEM returns the certificate and its key. Whoever has them can make nodes.
func (a *Authority) PrivatePEM() []byte { return a.pair }

// CertificatePEM returns the public certificate that devices, operators and nodes trust.
func (a *Authority) CertificatePEM() []byte { return certificatePEM(a.certificate.Raw) }

// Issue generates a key and a certificate for a node.
func (a *Authority) Issue(node Node) (Bundle, error) {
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
	default:
		return Bundle{}, fmt.Errorf("unknown node role %q; use %s or %s", node.Role, Server, Gateway)
	}
	for _, host := range node.Hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		case host == "" || strings.Contains(strings.ToLower(host), reservedDomain):
			return Bundle{}, fmt.Errorf("%q cannot be a node's host; give a DNS name or an IP address", host)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := sign(template, NodeLifetime, a)
	return Bundle{Authority: a.CertificatePEM(), Node: pair}, err
}

// sign returns a new certificate followed by its key. With no issuer, it signs itself.
func sign(template *x509.Certificate, lifetime time.Duration, issuer *Authority) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(lifetime)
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
