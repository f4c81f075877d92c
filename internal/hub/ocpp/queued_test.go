package ocpp

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"northmere.example/rebound/internal/hub/driver"
)

func TestOnlyTimeInTouchCountsTowardsAQueuedStop(t *testing.T) {
	var seconds atomic.Int64
	clock := func() time.Time { return time.Unix(1e9+seconds.Load(), 0) }
	server := &Server{now: clock, wall: clock, listening: true, chargers: map[string]*charger{}}
	box := server.Open(driver.Target{Address: "box", Secret: "right"}).(*charger)
	front := httptest.NewServer(server)
	t.Cleanup(front.Close)
	t.Cleanup(server.Close)
	login := http.Request{Header: http.Header{}}
	login.SetBasicAuth("box", "right")
	_, _ = box.answer("StartTransaction", []byte("{}"))
	for _, link := range []struct {
		lasts int64
		waits bool
	}{{2, true}, {40, true}, {40, true}, {15, false}} {
		conn, response, err := (&websocket.Dialer{Subprotocols: []string{subprotocol}}).Dial("ws"+strings.TrimPrefix(front.URL, "http")+"/box", login.Header)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		for _, wait := range []int64{0, link.lasts} {
			seconds.Add(wait)
			if err := conn.WriteJSON([]any{typeCall, "1", "Heartbeat", object{}}); err != nil || conn.ReadJSON(new(any)) != nil {
				t.Fatal("no heartbeat", err)
			}
		}
		box.mu.Lock()
		if got := box.present().CatchingUp; got != link.waits {
			t.Errorf("after %d s, CatchingUp is %v", seconds.Load(), got)
		}
		box.mu.Unlock()
		seconds.Add(100) // the link fails without closing
		defer conn.Close()
	}
}

func TestAStopMayBeToldAfterTheHubHasBegunASession(t *testing.T) {
	calls := map[string][2]string{
		"hub": {"StartTransaction", `{"idTag":"` + idTag + `"}`}, "card": {"StartTransaction", `{"idTag":"home"}`},
		"hand": {"StopTransaction", `{"transactionId":7,"reason":"Local"}`}, "other": {"StopTransaction", `{"transactionId":7,"reason":"Other"}`},
		"this":     {"StopTransaction", `{"transactionId":1000000000,"reason":"Remote"}`},
		"charging": {"StatusNotification", `{"connectorId":1,"status":"Charging"}`}, "empty": {"StatusNotification", `{"connectorId":1,"status":"Available"}`},
	}
	for story, want := range map[string]bool{
		"hand charging hub": true, "charging hand hub": true, "hub charging hand": true, "hand hub this": true,
		"other hub": false, "hub other": false, "hub this": false, "hand card": false, "hand hub this card": false, "hand empty hub": false, "hand hub empty": false,
	} {
		clock := func() time.Time { return time.Unix(1e9, 0) }
		box := &charger{server: &Server{now: clock, wall: clock}}
		for word := range strings.FieldsSeq(story) {
			_, _ = box.answer(calls[word][0], []byte(calls[word][1]))
		}
		if got := box.present().Unwanted; got != want {
			t.Errorf("after %s, Unwanted is %v", story, got)
		}
	}
}

func TestASessionIsStoppedByItsNumber(t *testing.T) {
	stops := make(chan string, 1)
	box := played(t, func(call frame) object {
		if call.name == "RemoteStopTransaction" {
			stops <- string(call.payload)
		}
		return object{"status": "Accepted"}
	}).(*charger)
	begun, _ := box.answer("StartTransaction", []byte("{}"))
	err := box.Write(t.Context(), driver.Order{Serial: 1, Stop: true})
	if err != nil || len(stops) == 0 || <-stops != fmt.Sprintf(`{"transactionId":%d}`, begun.(object)["transactionId"]) {
		t.Errorf("it was not stopped: %v", err)
	}
}

func TestALateStopsCardIsComparedWithItsOwnSessions(t *testing.T) {
	for _, c := range []struct {
		began []string
		ended string
		want  bool
	}{
		{[]string{"home", idTag}, "HOME", false},
		{[]string{"home", idTag}, "guest", true},
		{[]string{"", idTag}, "home", false}, // the hub has restarted since the first began
		{[]string{"home", idTag, idTag}, "home", false},
	} {
		now := time.Unix(1e9, 0)
		clock := func() time.Time { return now }
		box := &charger{server: &Server{now: clock, wall: clock}}
		for _, card := range c.began {
			if card != "" {
				_, _ = box.answer("StartTransaction", fmt.Appendf(nil, `{"idTag":%q}`, card))
			}
			now = now.Add(time.Minute)
		}
		_, _ = box.answer("StopTransaction", fmt.Appendf(nil, `{"transactionId":1000000000,"idTag":%q}`, c.ended))
		if got := box.present().Unwanted; got != c.want {
			t.Errorf("after %q, a stop of the first by %q leaves Unwanted %v", c.began, c.ended, got)
		}
	}
}
