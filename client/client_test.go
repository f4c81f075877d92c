package client_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

// servers are scripted servers that note the request id of each call that they get.
type servers struct {
	config client.Config
	mu     sync.Mutex
	ids    []string
}

func start(t *testing.T, handlers ...http.HandlerFunc) *servers {
	s := &servers{config: client.Config{Token: "t", AttemptTimeout: time.Second, Patience: time.Millisecond}}
	for _, handle := range handlers {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var call schema.Call
			_ = json.NewDecoder(r.Body).Decode(&call)
			s.mu.Lock()
			if r.URL.Path != "/healthz" { // which is asked beside long work
				s.ids = append(s.ids, call.RequestID)
			}
			s.mu.Unlock()
			handle(w, r)
		}))
		t.Cleanup(server.Close)
		s.config.Servers = append(s.config.Servers, server.URL)
		s.config.CAPEM = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	}
	return s
}

func (s *servers) client(t *testing.T) *client.Client {
	c, err := client.New(s.config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func (s *servers) seen() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.ids)
}

func answers(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

func diesAfter(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, body)
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
}

func hangs(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

var (
	noMajority = answers(http.StatusServiceUnavailable, `{"code":"unavailable","message":"no majority"}`)
	admits     = answers(http.StatusOK, `{"id":7}`)
)

func TestACallFailsOverWithOneRequestID(t *testing.T) {
	s := start(t, diesAfter(`{"id":`), hangs, noMajority, admits)
	c := s.client(t)
	event, err := c.Call(t.Context(), schema.Call{})
	ids := s.seen()
	if err != nil || event.ID != 7 || len(ids) != 4 || ids[0] == "" || len(slices.Compact(ids)) != 1 {
		t.Fatalf("got event %d, %v, after ids %q", event.ID, err, s.seen())
	}
	if _, err := c.Call(t.Context(), schema.Call{}); err != nil || len(s.seen()) != 5 || s.seen()[4] == ids[0] {
		t.Fatalf("the next call must go straight to the server that answered, with a new id: %v, %q", err, s.seen())
	}
}

func TestItWaitsOutAnElection(t *testing.T) {
	var s *servers
	s = start(t, func(w http.ResponseWriter, r *http.Request) {
		if len(s.seen()) < 3 {
			noMajority(w, r)
			return
		}
		admits(w, r)
	})
	s.config.Patience = time.Minute
	if _, err := s.client(t).Call(t.Context(), schema.Call{}); err != nil {
		t.Fatal(err)
	}
}

func TestARefusalIsNotRepeated(t *testing.T) {
	s := start(t, answers(http.StatusConflict, `{"code":"conflict","message":"frozen"}`), admits)
	if _, err := s.client(t).Call(t.Context(), schema.Call{}); schema.CodeOf(err) != schema.Conflict || len(s.seen()) != 1 {
		t.Fatalf("got %v after %d attempts", err, len(s.seen()))
	}
}

func TestGivingUpSaysWhatEachServerSaid(t *testing.T) {
	s := start(t, noMajority, answers(http.StatusBadGateway, "<html>"))
	_, err := s.client(t).Call(t.Context(), schema.Call{})
	if schema.CodeOf(err) != schema.Unavailable || !strings.Contains(err.Error(), "no majority") || !strings.Contains(err.Error(), "502") {
		t.Fatalf("got %v", err)
	}
}

func TestAStreamNeverYieldsARowTwice(t *testing.T) {
	const row = `{"home":"h1"}` + "\n"
	rows := 0
	err := start(t, diesAfter(row), answers(http.StatusOK, row)).client(t).Settlement(t.Context(), 1, func(schema.Settlement) error {
		rows++
		return nil
	})
	if schema.CodeOf(err) != schema.Unavailable || rows != 1 {
		t.Fatalf("got %d rows and %v", rows, err)
	}
}

func TestTheTokenGoesOnlyToATrustedServer(t *testing.T) {
	s := start(t, admits)
	s.config.CAPEM = ""
	if _, err := s.client(t).Call(t.Context(), schema.Call{}); err == nil || !strings.Contains(err.Error(), "no server is trusted") || len(s.seen()) > 0 {
		t.Errorf("got %v after %d requests", err, len(s.seen()))
	}
	if _, err := client.New(client.Config{Servers: []string{strings.Replace(s.config.Servers[0], "https", "http", 1)}}); err == nil {
		t.Error("plain HTTP was accepted")
	}
}

func TestAProfileIsPrivateEvenOverAnOpenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ana.json")
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	want := client.Config{Servers: []string{"https://a"}, Token: "t", CAPEM: "c"}
	if err := want.Save(path); err != nil {
		t.Fatal(err)
	}
	got, err := client.LoadConfig(path)
	if info, _ := os.Stat(path); err != nil || !reflect.DeepEqual(got, want) || info.Mode().Perm() != 0o600 {
		t.Fatalf("got %+v, %v, mode %v", got, err, info.Mode())
	}
}
