// Package vtn reaches thermostats through a maker's cloud that is an OpenADR 2.0b client, or VEN. It is the server, or VTN,
// for that one client, by simple HTTP and polling. docs/bridge.md has what must be agreed with the maker.
//
// Each hold is an event for one resource, and moving its end modifies that event. The client takes an event that a distribution
// leaves out as cancelled, so what has been distributed is stored first (events.go), and checked with the dispatcher (stale.go).
package vtn

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/protocol"
)

// Looks and surveys ask nothing of the client, so they can be large and frequent.
const (
	Batch       = 1000
	SurveyEvery = 10 * protocol.Second
)

const (
	// The client is asked to poll every pollEvery, and is down once it has not for silentAfter.
	pollEvery   = 10 * protocol.Second
	silentAfter = protocol.OneMinute
	// A thermostat is offline once its last reading is older than offlineAfter.
	offlineAfter = 35 * protocol.OneMinute
)

// Config describes an account.
type Config struct {
	Listen string
	// Certificate is the server's own, and Client the SHA-256 digest of the only one that it accepts.
	Certificate tls.Certificate
	Client      [sha256.Size]byte
	// Resources are the thermostats' ids.
	Resources []string
	// StatePath is the file that has the registration and the events.
	StatePath string
	// Now gives zero until the time is known.
	Now func() protocol.Instant
	Log *slog.Logger
}

// Server implements driver.Driver.
type Server struct {
	config   Config
	listener net.Listener
	http     *http.Server

	mu        sync.Mutex
	state     state
	resources []resource
	positions map[string]int
	// heardAt is when the client last sent a message that could be read, and garbled why its last could not, or nil.
	heardAt protocol.Instant
	garbled error
	// distributedAt is when it was last sent the events.
	distributedAt protocol.Instant
	inquiry
}

type resource struct {
	// revision counts its changes.
	revision int
	// vouched says that the dispatcher has given its word on it in the present inquiry.
	vouched bool
	readings
}

// Open begins to listen.
func Open(config Config) (*Server, error) {
	s := &Server{config: config, resources: make([]resource, len(config.Resources)), positions: map[string]int{}}
	for i, id := range config.Resources {
		s.positions[id] = i
	}
	if err := s.state.load(config.StatePath); err != nil {
		return nil, err
	}
	var err error
	s.listener, err = tls.Listen("tcp", config.Listen, &tls.Config{
		Certificates: []tls.Certificate{config.Certificate}, MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAnyClientCert,
		// OpenADR 2.0b requires the last of these, with its certificates on elliptic curves.
		CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA256},
		VerifyConnection: func(c tls.ConnectionState) error {
			if digest := sha256.Sum256(c.PeerCertificates[0].Raw); digest != config.Client {
				return fmt.Errorf("the client's certificate has the fingerprint %X, which is not the account's", digest)
			}
			return nil
		},
	})
	if err != nil {
		return nil, fmt.Errorf("listening for the maker's cloud: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /OpenADR2/Simple/2.0b/{service}", s.serve)
	s.http = &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, WriteTimeout: time.Minute, ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelWarn)}
	go func() { _ = s.http.Serve(s.listener) }() // it ends with Close
	return s, nil
}

// Addr returns the address at which it listens.
func (s *Server) Addr() string { return s.listener.Addr().String() }

// Close implements driver.Driver.
func (s *Server) Close() {
	_ = s.http.Close() // it has nothing to flush
	s.mu.Lock()        // a message that is being stored ends first
	defer s.mu.Unlock()
}

// now returns the time, or zero. The client's silence counts from when that was first known.
func (s *Server) now() protocol.Instant {
	now := s.config.Now()
	s.heardAt = cmp.Or(s.heardAt, now)
	return now
}

// failure returns why the client cannot be counted on, or nil.
func (s *Server) failure(now protocol.Instant) error {
	switch {
	case now == 0:
		return nil
	case now < s.state.MuteUntil:
		return driver.Refused(protocol.FaultCloudLogin, "%s is lost or stale, or a second bridge serves the client; no events are distributed until %s, since that would cancel those that it has",
			s.config.StatePath, s.state.MuteUntil.Time().Format(time.RFC3339))
	case now.Sub(s.heardAt) < silentAfter:
		return nil
	case s.garbled != nil:
		return driver.Refused(protocol.FaultCloudGarbled, "%w", s.garbled)
	}
	return driver.Refused(protocol.FaultCloudDown, "the client has not polled for a minute")
}

// Survey implements driver.Driver.
func (s *Server) Survey(context.Context) ([]account.Shown, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, shown := s.now(), make([]account.Shown, len(s.resources))
	for i := range shown {
		shown[i] = s.resources[i].survey(now)
	}
	return shown, s.failure(now)
}

func (r *resource) survey(now protocol.Instant) account.Shown {
	if r.unreadable != nil {
		return account.Shown{Fault: protocol.FaultCloudGarbled, Cause: r.unreadable, Doubted: !r.vouched}
	}
	return account.Shown{Online: len(r.last) > 0 && now.Sub(r.last[len(r.last)-1].At) < offlineAfter, Revision: strconv.Itoa(r.revision), Doubted: !r.vouched}
}

// Look implements driver.Driver.
func (s *Server) Look(_ context.Context, thermostats []int) ([]account.Shown, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, shown := s.now(), make([]account.Shown, len(thermostats))
	for i, position := range thermostats {
		r := &s.resources[position]
		if shown[i] = r.survey(now); !shown[i].Online {
			continue
		}
		shown[i].Readings = r.last
		if entries, sure := s.state.entries(s.config.Resources[position], now); sure && s.mayDistribute(now) {
			// No write waits for a thermostat that is away, since there is no view until the client has answered it.
			shown[i].View = &device.View{Online: protocol.Hour, Entries: entries, Setpoint: r.last[len(r.last)-1].Setpoint}
			shown[i].View.Lowest = s.state.Lowest[s.config.Resources[position]].ofWeek()
		}
	}
	return shown, s.failure(now)
}

// Write implements driver.Driver.
func (s *Server) Write(_ context.Context, thermostat int, e device.Entry) error {
	return s.change(func(now protocol.Instant) { s.state.write(s.config.Resources[thermostat], e, now) })
}

// Remove implements driver.Driver.
func (s *Server) Remove(_ context.Context, thermostat int, e device.Entry) error {
	return s.change(func(now protocol.Instant) { s.state.cancel(s.config.Resources[thermostat], e.Ref, now) })
}

func (s *Server) change(do func(now protocol.Instant)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	err := s.failure(now)
	if err == nil {
		do(now)
	}
	return err
}
