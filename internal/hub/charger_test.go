package hub_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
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
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/conform"
)

// garage is a running hub with one charger, box, that a test plays.
type garage struct {
	*testing.T
	folder, plain, secure string
	dialer                websocket.Dialer
	login                 http.Header
	stop                  func()
}

func pairCharger(t *testing.T, flags ...string) *garage {
	dir := shortDir(t)
	bench := must(conform.Listen(t.Context(), dir, "127.0.0.1:0", []string{"127.0.0.1"}))
	t.Cleanup(bench.Close)
	folder, address := filepath.Join(dir, "hub"), freeAddress(t)
	rebound(t, "", "hub", "--dir", folder, "init", "--gateways", bench.Addr(), "--ca", filepath.Join(dir, identity.AuthorityFile), "--ocpp", address)
	out, _ := rebound(t, bench.Password, append([]string{"hub", "--dir", folder, "pair", "box", "--charger", "--id", conform.DeviceID, "--kw", "7", "--password-file", "-"}, flags...)...)
	told := regexp.MustCompile(`address +(wss:\S+)\s+root CA +(\S+)\s+identity +box\s+password +(\S+)`).FindStringSubmatch(out)
	if told == nil {
		t.Fatal(out)
	}
	roots, login := x509.NewCertPool(), http.Request{Header: http.Header{}}
	roots.AppendCertsFromPEM(must(os.ReadFile(told[2])))
	login.SetBasicAuth("box", told[3])
	unsetClock := func() time.Time { return time.Unix(60, 0) }
	g := &garage{T: t, folder: folder, plain: "ws://" + address + "/ocpp", secure: told[1], login: login.Header, stop: func() {}}
	g.dialer = websocket.Dialer{Subprotocols: []string{"ocpp1.6"}, TLSClientConfig: &tls.Config{RootCAs: roots, Time: unsetClock}}
	t.Cleanup(func() { g.stop() })
	return g
}

func (g *garage) restart() {
	g.stop()
	ctx, cancel := context.WithCancel(g.Context())
	ended := make(chan error)
	go func() { ended <- hub.Run(ctx, hub.Dir(g.folder), hub.ThisMachine(), slog.New(slog.DiscardHandler)) }()
	g.stop = func() {
		cancel()
		if err := <-ended; err != nil {
			g.Error(err)
		}
	}
}

// eventually waits for something that follows from the hub's next readings.
func (g *garage) eventually(what string, holds func() bool) {
	g.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			g.Fatal("not so: ", what)
		}
	}
}

// show connects and shows a card. It returns the card's status, or the HTTP status with which the charger is turned away.
func (g *garage) show(url, card string) string {
	var conn *websocket.Conn
	var refusal string
	g.eventually("the hub listens", func() bool {
		opened, response, _ := g.dialer.Dial(url+"/box", g.login)
		if response == nil {
			return false
		}
		defer response.Body.Close()
		conn, refusal = opened, response.Status
		return true
	})
	if conn == nil {
		return refusal
	}
	status := make(chan string, 1)
	_ = conn.WriteJSON([]any{2, "card", "Authorize", map[string]string{"idTag": card}})
	go func() {
		defer close(status)
		for frame := []any{}; conn.ReadJSON(&frame) == nil; {
			if frame[1] == "card" {
				status <- fmt.Sprint(frame[2])
			} else {
				_ = conn.WriteJSON([]any{3, frame[1], struct{}{}})
			}
		}
	}()
	return <-status
}

func (g *garage) expect(url, card, want string) {
	g.Helper()
	if got := g.show(url, card); !strings.Contains(got, want) {
		g.Errorf("the card %s by %s gets %q, not %s", card, url, got, want)
	}
}

func (g *garage) says(words string) {
	g.Helper()
	g.eventually("status says "+words, func() bool {
		out, _ := rebound(g.T, "", "hub", "--dir", g.folder, "status")
		return strings.Contains(out, words)
	})
}

func TestAChargerIsPairedForWSSAndTheFirstCard(t *testing.T) {
	t.Parallel()
	g := pairCharger(t)
	g.restart()
	g.expect(g.plain, "ours", "403")
	g.says("--allow-ws")
	g.expect(g.secure, "ours", "Accepted")
	g.expect(g.secure, "second", "Invalid")
	g.says(`refused the card "second"`)
	g.restart()
	g.expect(g.secure, "second", "Invalid")
	if out, status := rebound(t, "", "hub", "--dir", g.folder, "cards", conform.DeviceID, "second, third"); status != 0 {
		t.Fatal(out)
	}
	g.eventually("the new list is taken up", func() bool { return strings.Contains(g.show(g.secure, "second"), "Accepted") })
	g.expect(g.secure, "ours", "Invalid")
}

func TestAChargerWithAPasswordOfItsOwnMustUseWSSToo(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "password")
	must(0, os.WriteFile(file, []byte("sixteen-letters!"), 0o600))
	g := pairCharger(t, "--charger-password-file", file)
	if !must(hub.Dir(g.folder).Load()).Devices[0].SecureOnly {
		t.Error("it may connect without TLS")
	}
}

// Such a pairing is stored as those of format 6 were.
func TestAChargerThatMayUseWSDoesSoOnlyUntilItHasUsedWSS(t *testing.T) {
	t.Parallel()
	g := pairCharger(t, "--allow-ws", "--cards", "any")
	if access := must(hub.Dir(g.folder).Load()).Devices[0].Access; access != (driver.Access{}) {
		t.Errorf("it is stored as %+v", access)
	}
	g.restart()
	g.expect(g.plain, "ours", "Accepted")
	g.expect(g.secure, "second", "Accepted")
	g.expect(g.plain, "ours", "403")
	g.eventually("that is stored", func() bool {
		kept, _ := os.ReadFile(filepath.Join(g.folder, "devices", conform.DeviceID+".kept"))
		return strings.Contains(string(kept), `"secure"`)
	})
	g.restart()
	g.expect(g.plain, "ours", "403")
}
