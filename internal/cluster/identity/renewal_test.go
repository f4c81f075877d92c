package identity

import (
	"crypto/rand"
	"crypto/x509"
	"reflect"
	"testing"
	"time"
)

const year = 365 * 24 * time.Hour

// dated returns an authority as earlier releases made it: good from yesterday.
func dated(t *testing.T) (a *Authority, pinned []byte) {
	t.Helper()
	a = must(NewAuthority("old"))
	template := *a.certificate
	template.NotBefore, template.NotAfter = time.Now().Add(-24*time.Hour), time.Now().Add(30*year)
	pinned = certificatePEM(must(x509.CreateCertificate(rand.Reader, &template, &template, a.key.Public(), a.key)))
	return must(ParseAuthority(append(pinned, a.pair[len(a.CertificatePEM()):]...))), pinned
}

func TestADeviceWithAnyEarlierClockTrustsANode(t *testing.T) {
	upgraded, pinned := dated(t)
	for name, a := range map[string]*Authority{"new": must(NewAuthority("new")), "upgraded": upgraded} {
		node := issue(t, a, Node{Name: "s", Role: Server}, t.TempDir())
		for _, at := range []time.Time{time.Unix(-12*3600, 0), time.Unix(0, 0), time.Now().Add(-48 * time.Hour), time.Now().Add(year)} {
			device := must(TrustTLS(a.CertificatePEM(), GatewayName))
			device.Time = func() time.Time { return at }
			if _, err := shake(node.PublicTLS(), device); err != nil {
				t.Errorf("%s cluster, at %v: %v", name, at, err)
			}
		}
	}
	node := issue(t, upgraded, Node{Name: "s", Role: Server}, t.TempDir())
	if _, err := shake(node.PublicTLS(), must(TrustTLS(pinned, GatewayName))); err != nil {
		t.Errorf("a device that holds the authority's first certificate: %v", err)
	}
}

func TestNodesReachEachOtherWhateverTheDates(t *testing.T) {
	a, pinned := dated(t)
	load := func(role NodeRole) *Credentials {
		dir, bundle := t.TempDir(), must(a.IssueUntil(Node{Name: "n", Role: role}, time.Now().Add(-year)))
		bundle.Authority = pinned
		if err := bundle.Save(dir); err != nil {
			t.Fatal(err)
		}
		return must(Load(dir))
	}
	server, gateway := load(Server), load(Gateway)
	if _, err := shake(server.ListenTLS(Gateway), gateway.DialTLS()); err != nil {
		t.Error(err)
	}
	if _, err := shake(gateway.PublicTLS(), must(TrustTLS(pinned, GatewayName))); err == nil {
		t.Error("a device took an expired certificate")
	}
}

func TestRenewalKeepsTheNodeAndNeverShortens(t *testing.T) {
	a, node := must(NewAuthority("c")), Node{Name: "g", Role: Gateway, Hosts: []string{"edge.example"}, Invitation: 4}
	gateway := issue(t, a, node, t.TempDir())
	first := gateway.Term()
	if first.Due(time.Now()) || !first.Due(time.Now().Add(year+time.Hour)) || first.Next(time.Unix(0, 0)) != first.Until {
		t.Errorf("the term is %+v", first)
	}
	later := first.Until.Add(year)
	for _, until := range []time.Time{later, time.Now()} {
		if err := gateway.Accept(must(a.Extend(gateway.current().Leaf, until))); err != nil {
			t.Fatal(err)
		}
		if !gateway.Expires().Equal(later) || !reflect.DeepEqual(gateway.Node(), node) {
			t.Errorf("offered %v, it is %+v until %v", until, gateway.Node(), gateway.Expires())
		}
	}
	other := issue(t, a, node, t.TempDir()).current().Leaf
	for name, der := range map[string][]byte{
		"another key":       must(a.Extend(other, later.Add(year))),
		"another authority": must(must(NewAuthority("c")).Extend(gateway.current().Leaf, later.Add(year))),
	} {
		if gateway.Accept(der) == nil {
			t.Errorf("it took a certificate of %s", name)
		}
	}
}

func TestAGatewayWhoseAuthorityHasBeenRetiredCatchesUp(t *testing.T) {
	gateway := issue(t, must(NewAuthority("old")), Node{Name: "g", Role: Gateway}, t.TempDir())
	present := Authorities{must(NewAuthority("new"))}
	err := gateway.Accept(append(must(present[0].Extend(gateway.current().Leaf, gateway.Expires())), present.CertificatesDER()...))
	if keys := gateway.Term().Keys; err != nil || keys != present.Stamp() {
		t.Errorf("it has the keys %s, want %s: %v", keys, present.Stamp(), err)
	}
}
