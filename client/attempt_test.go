package client_test

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

func TestARetrySaysHowOldItIs(t *testing.T) {
	ages := make(chan string, 1)
	s := start(t, hangs, func(w http.ResponseWriter, r *http.Request) {
		ages <- r.Header.Get(schema.AgeHeader)
		w.WriteHeader(http.StatusNoContent)
	})
	c := s.client(t)
	for least, sender := range map[time.Duration]*client.Client{s.config.AttemptTimeout: c, time.Hour: c.FirstSent(time.Now().Add(-time.Hour))} {
		c.Prefer(s.config.Servers[0])
		if err := sender.SetFreeze(t.Context(), schema.Freeze{}); err != nil {
			t.Fatal(err)
		}
		if age, _ := strconv.ParseInt(<-ages, 10, 64); age < least.Milliseconds() {
			t.Errorf("it was %d ms old, and not %v", age, least)
		}
	}
}

func TestASignInPageIsNoSuccess(t *testing.T) {
	page := answers(http.StatusOK, "<html><p>Sign in</p></html>")
	for name, proxy := range map[string]http.HandlerFunc{
		"a page": page,
		"a redirect": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/login" {
				fmt.Fprint(w, "{}")
				return
			}
			http.Redirect(w, r, "/login", http.StatusFound)
		},
	} {
		c := start(t, proxy).client(t)
		if c.SetMedical(t.Context(), "h", true) == nil || c.Backup(t.Context(), io.Discard) == nil {
			t.Errorf("%s passed for an answer", name)
		}
	}
}

func TestAReleaseGoesUnderTheClientsRequestID(t *testing.T) {
	s := start(t, answers(http.StatusOK, "{}"))
	if _, err := s.client(t).WithRequestID("ticket-7").Release(t.Context(), "h", schema.Release{}); err != nil || s.seen()[0] != "ticket-7" {
		t.Errorf("got %v, under %q", err, s.seen())
	}
}

func TestNoAttemptBeginsOncePatienceIsSpent(t *testing.T) {
	s := start(t, hangs, hangs, hangs, hangs, hangs)
	s.config.AttemptTimeout, s.config.Patience = 300*time.Millisecond, 900*time.Millisecond
	if err := s.client(t).SetFreeze(t.Context(), schema.Freeze{}); schema.CodeOf(err) != schema.Unavailable || len(s.seen()) > 3 {
		t.Errorf("got %v, after %d attempts", err, len(s.seen()))
	}
}

func TestAnExportWaitsForASlowServerAndNotForAStalledOne(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		var probes atomic.Int32
		probed := make(chan struct{})
		s := start(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != "/healthz":
				fmt.Fprintln(w, "{}")
				w.(http.Flusher).Flush()
				select {
				case <-probed:
				case <-r.Context().Done():
				}
			case stalls:
				hangs(w, r)
			case probes.Add(1) == 3: // by when an ordinary answer would be overdue
				close(probed)
			}
		})
		if err := s.client(t).ExportHomes(t.Context(), client.JSONLines, io.Discard); (schema.CodeOf(err) == schema.Unavailable) != stalls {
			t.Errorf("the server stalls: %t, and the export got %v", stalls, err)
		}
	}
}
