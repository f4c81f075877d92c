package identity

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(t *testing.T, a *Authority, node Node, dir string) *Credentials {
	t.Helper()
	if err := must(a.Issue(node)).Save(dir); err != nil {
		t.Fatal(err)
	}
	return must(Load(dir))
}

// shake connects two configurations, and returns the name of the node that listened.
func shake(listen, dial *tls.Config) (string, error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", listen))
	defer listener.Close()
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		_, _ = conn.Write([]byte{1})
	}()
	conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), dial)
	defer conn.Close()
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return "", err
	}
	return nodeOf(conn.ConnectionState().PeerCertificates[0]).Name, nil
}

func TestWhoMayTalkToWhom(t *testing.T) {
	a := must(ParseAuthority(must(NewAuthority("ours")).PrivatePEM()))
	server := issue(t, a, Node{Name: "s", Role: Server}, t.TempDir())
	gateway := issue(t, a, Node{Name: "g", Role: Gateway, Hosts: []string{"edge.example"}}, t.TempDir())
	stranger := issue(t, must(NewAuthority("theirs")), Node{Name: "s", Role: Server}, t.TempDir())
	strangerTrustingUs := stranger.DialTLS()
	strangerTrustingUs.VerifyConnection = nil
	trust := func(name string) *tls.Config { return must(TrustTLS(a.CertificatePEM(), name)) }

	for name, test := range map[string]struct {
		listen, dial *tls.Config
		allowed      bool
	}{
		"server to peer port":             {server.ListenTLS(Server), server.DialTLS(), true},
		"gateway to relay port":           {server.ListenTLS(Server, Gateway), gateway.DialTLS(), true},
		"device to gateway by host":       {gateway.PublicTLS(), trust("edge.example"), true},
		"device to any node":              {server.PublicTLS(), trust(GatewayName), true},
		"gateway to peer port":            {server.ListenTLS(Server), gateway.DialTLS(), false},
		"gateway posing as a server":      {gateway.ListenTLS(Server), server.DialTLS(), false},
		"no certificate to peer port":     {server.ListenTLS(Server), trust(ServerName), false},
		"another cluster's server to us":  {server.ListenTLS(Server), strangerTrustingUs, false},
		"us to another cluster's gateway": {stranger.PublicTLS(), trust(GatewayName), false},
	} {
		if _, err := shake(test.listen, test.dial); (err == nil) != test.allowed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAGatewayCannotBeGivenTheServersName(t *testing.T) {
	for _, host := range []string{ServerName, "*.REBOUND.invalid"} {
		if _, err := must(NewAuthority("c")).Issue(Node{Name: "g", Role: Gateway, Hosts: []string{host}}); err == nil {
			t.Errorf("issued a certificate for %s", host)
		}
	}
}

func TestRotationNeedsNoRestartAndSurvivesABadFile(t *testing.T) {
	a, dir := must(NewAuthority("c")), t.TempDir()
	running := issue(t, a, Node{Name: "old", Role: Server}, dir)
	listen, dial := running.ListenTLS(Server), running.DialTLS()
	renewed := Node{Name: "new", Role: Server, Hosts: []string{"a.example", "10.0.0.1"}}
	issue(t, a, renewed, dir)
	if name, err := shake(listen, dial); name != "new" || !reflect.DeepEqual(running.Node(), renewed) {
		t.Errorf("after rotation got %q, %v and %+v", name, err, running.Node())
	}
	foreign := must(must(NewAuthority("other")).Issue(Node{Name: "foreign", Role: Server})).Node
	for _, bad := range [][]byte{[]byte("half a file"), foreign} {
		written := os.WriteFile(filepath.Join(dir, NodeFile), bad, 0o600)
		if name, err := shake(listen, dial); name != "new" {
			t.Errorf("after a bad rotation got %q, %v", name, errors.Join(written, err))
		}
	}
}

func TestAPasswordFitsOneDeviceSerialAndCluster(t *testing.T) {
	secret := NewSecret()
	password := secret.DevicePassword("d1", 1)
	if !secret.CheckDevice("d1", 1, password) {
		t.Error("the right password was refused")
	}
	if secret.CheckDevice("d2", 1, password) || secret.CheckDevice("d1", 2, password) ||
		secret.CheckDevice("d1", 1, "") || NewSecret().CheckDevice("d1", 1, password) {
		t.Error("a wrong password was accepted")
	}
}

func TestAnAuthorityKnowsItsCertificateWhateverItsDates(t *testing.T) {
	a := must(NewAuthority("ours"))
	dated := *a.certificate
	dated.NotBefore, dated.SerialNumber = time.Now(), nil
	earlier := certificatePEM(must(x509.CreateCertificate(rand.Reader, &dated, &dated, a.key.Public(), a.key)))
	if !a.Is(earlier) || !a.Is(a.CertificatePEM()) || a.Is(must(NewAuthority("ours")).CertificatePEM()) {
		t.Error("it does not know its own, or takes another's for it")
	}
}
