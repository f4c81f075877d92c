package hub_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/verify/conform"
)

func TestAChargerIsPairedByWSSAndAnOlderOneStillConnects(t *testing.T) {
	t.Parallel()
	dir := shortDir(t)
	bench := must(conform.Listen(t.Context(), dir, "127.0.0.1:0", []string{"127.0.0.1"}))
	t.Cleanup(bench.Close)
	folder, address := filepath.Join(dir, "hub"), freeAddress(t)
	rebound(t, "", "hub", "--dir", folder, "init", "--gateways", bench.Addr(), "--ca", filepath.Join(dir, identity.AuthorityFile), "--ocpp", address)
	out, _ := rebound(t, bench.Password, "hub", "--dir", folder, "pair", "box", "--charger", "--id", conform.DeviceID, "--kw", "7", "--password-file", "-")
	told := regexp.MustCompile(`address +(wss:\S+)\s+root CA +(\S+)\s+identity +box\s+password +(\S+)`).FindStringSubmatch(out)
	if told == nil {
		t.Fatal(out)
	}
	config := must(hub.Dir(folder).Load())
	drivers := must(config.Connect(time.Now))
	defer drivers.Close()
	_, _ = drivers[hub.OCPP].Open(config.Devices[0].Target).Read(t.Context()) // which makes it listen

	roots, login := x509.NewCertPool(), http.Request{Header: http.Header{}}
	roots.AppendCertsFromPEM(must(os.ReadFile(told[2])))
	login.SetBasicAuth("box", told[3])
	unsetClock := func() time.Time { return time.Unix(60, 0) }
	dialer := websocket.Dialer{Subprotocols: []string{"ocpp1.6"}, TLSClientConfig: &tls.Config{RootCAs: roots, Time: unsetClock}}
	for _, url := range []string{told[1], "ws://" + address + "/ocpp"} {
		conn, response, err := dialer.Dial(url+"/box", login.Header)
		if err != nil {
			t.Fatal(url, err)
		}
		response.Body.Close()
		_ = conn.WriteMessage(websocket.TextMessage, []byte(`[2,"1","Heartbeat",{}]`))
		if _, answer, err := conn.ReadMessage(); !strings.Contains(string(answer), "currentTime") {
			t.Errorf("%s answers %s, %v", url, answer, err)
		}
	}
}
