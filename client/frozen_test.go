package client_test

import (
	"net"
	"net/http"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/short"
)

func noEvents(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write([]byte("[]"))
}

func TestTheNextRequestPassesAServerThatUsedUpTheLast(t *testing.T) {
	t.Parallel()
	s := start(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, noEvents)
	s.config.Patience = s.config.AttemptTimeout
	c := s.client(t)
	_, _ = c.Events(t.Context())
	if _, err := c.Events(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestARequestPassesThreeFrozenServers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	s, address := start(t, noEvents), "https://"+frozen.Addr().String()
	s.config.Servers = append([]string{address, address, address}, s.config.Servers...)
	s.config.AttemptTimeout, s.config.Patience = 4*time.Second, 12*time.Second
	if _, err := s.client(t).Events(t.Context()); err != nil {
		t.Error(err)
	}
}
