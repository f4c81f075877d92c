package server_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

func TestAHomeThatTheReceiverRefusesHoldsUpNoOther(t *testing.T) {
	u, m := simulated(t, 1), &messaging{key: strings.Repeat("a", 32), last: map[string]string{}}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // a short one fails its signature
		if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"f0-t0-h0"`)) {
			w.WriteHeader(http.StatusUnprocessableEntity)
			return
		}
		m.ServeHTTP(w, r)
	}))
	defer receiver.Close()
	u.load()
	u.connect(u.Servers()...)
	u.check(u.admin.SetNoticeWebhook(u.ctx, schema.NoticeWebhook{URL: receiver.URL, Secret: secretOf(m.key)}))
	for _, feeder := range []string{"f0", "f1"} {
		call := smallCall(feeder, feeder)
		call.Start = call.Start.Add(20 * time.Hour)
		u.call(u.admin, call)
	}
	u.eventually("the other homes are told", m.knows(map[string]int{"event.booked 1h0m0s": 39}))
	u.eventually("the refusal is an alarm", func() bool { return u.hasAlarm("notices_failing") })
}
