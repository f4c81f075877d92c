package ocpp_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/ocpp"
)

// dial connects to a hub that has one charger, box, and returns the status of its answer.
func dial(t *testing.T, path, login, subprotocol string) (*websocket.Conn, int) {
	server, err := ocpp.New(ocpp.Settings{Listen: "127.0.0.1:9000"}, time.Now)
	if err != nil {
		t.Fatal(err)
	}
	server.Open(driver.Target{Address: "box", Secret: "C0FFEE"})
	front := httptest.NewServer(server)
	t.Cleanup(front.Close)
	t.Cleanup(server.Close)
	header := http.Header{}
	if login != "" {
		header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(login)))
	}
	conn, response, err := (&websocket.Dialer{Subprotocols: []string{subprotocol}}).Dial("ws"+strings.TrimPrefix(front.URL, "http")+path, header)
	if response == nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return conn, response.StatusCode
}

func TestAChargerMustSignIn(t *testing.T) {
	for _, c := range []struct {
		path, login, subprotocol string
		status                   int
	}{
		{"/ocpp/box", "box:C0FFEE", "ocpp1.6", http.StatusSwitchingProtocols},
		{"/ocpp/box", "", "ocpp1.6", http.StatusUnauthorized},
		{"/ocpp/box", "box:", "ocpp1.6", http.StatusUnauthorized},
		{"/ocpp/box", "box:wrong", "ocpp1.6", http.StatusUnauthorized},
		{"/ocpp/other", "box:C0FFEE", "ocpp1.6", http.StatusUnauthorized},
		{"/ocpp/box", "box:\xc0\xff\xee", "ocpp1.6", http.StatusSwitchingProtocols},
	} {
		if _, status := dial(t, c.path, c.login, c.subprotocol); status != c.status {
			t.Errorf("%+v got %d", c, status)
		}
	}
}

func TestAChargerOfAnotherVersionIsAnsweredAndClosed(t *testing.T) {
	conn, status := dial(t, "/box", "box:C0FFEE", "ocpp2.0.1")
	if status != http.StatusSwitchingProtocols {
		t.Fatal(status)
	}
	if _, _, err := conn.ReadMessage(); err == nil || conn.Subprotocol() != "" {
		t.Errorf("it is offered %q, and reads %v", conn.Subprotocol(), err)
	}
}

func TestBadMessagesCostOnlyThemselves(t *testing.T) {
	conn, _ := dial(t, "/box", "box:C0FFEE", "ocpp1.6")
	for _, c := range [][2]string{
		{`not JSON`, ""},
		{`[]`, ""},
		{`[9,"1","Heartbeat",{}]`, ""},
		{`[3,"never asked",{}]`, ""},
		{`[2,"2","Levitate",{}]`, `[4,"2","NotImplemented"`},
		{`[2,"3","MeterValues",{"connectorId":"one"}]`, `[4,"3","FormationViolation"`},
		{`[2,"4","Heartbeat",{}]`, `[3,"4",{"currentTime"`},
	} {
		if err := conn.WriteMessage(websocket.TextMessage, []byte(c[0])); err != nil {
			t.Fatal(err)
		}
		if c[1] == "" {
			continue
		}
		if _, answer, err := conn.ReadMessage(); !strings.HasPrefix(string(answer), c[1]) {
			t.Errorf("%s got %s, %v", c[0], answer, err)
		}
	}
}
