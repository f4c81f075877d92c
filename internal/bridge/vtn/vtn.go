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
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/durable"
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
	// Copied says that the file may be a copy, which another server has gone on from.
	Copied bool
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
	// firstReadAt is when the first reading came, and askedAgain says that the client has been asked to offer its reports again.
	firstReadAt protocol.Instant
	askedAgain  bool
	// unsaved is why the state could not last be stored, or nil.
	unsaved error
	// savedAt is when that was last tried, and lowered says that a lowest setpoint has changed since.
	savedAt protocol.Instant
	lowered bool
	inquiry
}

type resource struct {
	// revision counts its changes.
	revision int
	// vouched says that the dispatcher has given its word on it in the present inquiry.
	vouched bool
	// excused says that it will give none, and stale that the resource's events must be rebuilt from the next.
	excused, stale bool
	// refusal is the client's last error for one of its events, until a look has told of that.
	refusal error
	readings
}

// New returns a server that does not listen. Whoever calls its ServeHTTP must have checked the client.
func New(config Config) (*Server, error) {
	s := &Server{config: config, resources: make([]resource, len(config.Resources)), positions: map[string]int{}}
	for i, id := range config.Resources {
		s.positions[id] = i
	}
	if err := s.state.load(config.StatePath); errors.Is(err, errDamaged) {
		config.Log.Error("the events will be rebuilt from what the servers have booked", "file", config.StatePath, "error", err)
	} else if err != nil {
		return nil, err
	}
	if s.state.Stale || config.Copied {
		s.markStale()
	}
	if config.Copied { // its host will not say so again
		s.save()
	}
	return s, nil
}

// save stores the state. The client is served even if it cannot be, since a hold may have to be taken away.
func (s *Server) save() {
	failed := s.unsaved != nil
	s.savedAt, s.lowered = s.heardAt, false
	if s.unsaved = durable.WriteTwice(s.config.StatePath, &s.state); s.unsaved != nil {
		_ = os.Remove(s.config.StatePath) // what is left must not pass for current, and the dispatcher's word shows that too
	}
	if failed != (s.unsaved != nil) {
		for i := range s.resources {
			s.resources[i].revision++
		}
	}
}

// Open begins to listen.
func Open(config Config) (*Server, error) {
	s, err := New(config)
	if err != nil {
		return nil, err
	}
	s.listener, err = tls.Listen("tcp", config.Listen, &tls.Config{
		Certificates: []tls.Certificate{config.Certificate}, MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAnyClientCert,
		// OpenADR 2.0b requires the last two, one for each kind of certificate. They are chosen only if the client offers nothing better.
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA256, tls.TLS_RSA_WITH_AES_128_CBC_SHA256,
		},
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
	routes.Handle("POST /OpenADR2/Simple/2.0b/{service}", s)
	s.http = &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, WriteTimeout: time.Minute, ErrorLog: slog.NewLogLogger(config.Log.Handler(), slog.LevelWarn)}
	go func() { _ = s.http.Serve(s.listener) }() // it ends with Close
	return s, nil
}

// Addr returns the address at which it listens.
func (s *Server) Addr() string { return s.listener.Addr().String() }

// Close implements driver.Driver.
func (s *Server) Close() {
	if s.http != nil {
		_ = s.http.Close() // it has nothing to flush
	}
	s.mu.Lock() // a message that is being stored ends first
	defer s.mu.Unlock()
}

// now returns the time, or zero. The client's silence counts from when that was first known.
func (s *Server) now() protocol.Instant {
	now := s.config.Now()
	s.heardAt, s.doubtedAt = cmp.Or(s.heardAt, now), cmp.Or(s.doubtedAt, now)
	return now
}

// failure returns why the client cannot be counted on, or nil.
func (s *Server) failure(now protocol.Instant) error {
	switch {
	case now == 0:
		return nil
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
		shown[i] = s.survey(i, now)
	}
	return shown, s.failure(now)
}

// survey takes a thermostat that has events to be online whatever its readings are, since those can be changed.
func (s *Server) survey(position int, now protocol.Instant) account.Shown {
	r := &s.resources[position]
	read := len(r.last) > 0 && now.Sub(r.last[len(r.last)-1].At) < offlineAfter
	shown := account.Shown{Online: read || now != 0 && len(s.state.Events[s.config.Resources[position]]) > 0, Cause: r.unreadable, Doubted: !r.vouched}
	switch sure := s.mayDistribute(now); {
	case !shown.Online && r.unreadable != nil:
		shown.Fault = protocol.FaultCloudGarbled
	case !sure && s.state.Stale && s.answeredAt != 0 && now.Sub(s.doubtedAt) >= urgentWait:
		shown.Unfit, shown.Cause = protocol.FaultCloudLogin, fmt.Errorf(
			"%s is lost or stale, and the servers have not told of every thermostat; events wait for them, since those that are left out are cancelled",
			s.config.StatePath)
	case s.unsaved != nil:
		shown.Unfit, shown.Cause = protocol.FaultBridgeStore, s.unsaved
	case r.unreadable != nil:
		shown.Unfit = protocol.FaultCloudGarbled
	case !read, !sure && s.state.Stale:
		shown.Unfit = protocol.FaultCloudQuiet
	}
	shown.Revision = strconv.Itoa(r.revision) + ":" + strconv.Itoa(int(shown.Unfit))
	return shown
}

// Look implements driver.Driver.
func (s *Server) Look(_ context.Context, thermostats []int) ([]account.Shown, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, shown := s.now(), make([]account.Shown, len(thermostats))
	if err := s.failure(now); err != nil {
		return nil, err
	}
	for i, position := range thermostats {
		r := &s.resources[position]
		if shown[i] = s.survey(position, now); !shown[i].Online {
			continue
		}
		view := s.state.view(s.config.Resources[position], now)
		view.Setpoint, view.Unsure = r.setpoint, view.Unsure || !s.mayDistribute(now) || r.stale
		if shown[i].View, shown[i].Readings = view, r.last; r.refusal != nil {
			shown[i].Rejected, shown[i].Cause, r.refusal = true, r.refusal, nil
		}
	}
	return shown, nil
}

// Write implements driver.Driver.
func (s *Server) Write(_ context.Context, thermostat int, e device.Entry) error {
	return s.change(thermostat, func(resource string, now protocol.Instant) { s.state.write(resource, e, now) })
}

// Remove implements driver.Driver.
func (s *Server) Remove(_ context.Context, thermostat int, e device.Entry, landBy protocol.Minute) error {
	return s.change(thermostat, func(resource string, now protocol.Instant) { s.state.cancel(resource, e.Ref, landBy, now) })
}

func (s *Server) change(thermostat int, do func(resource string, now protocol.Instant)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	err := s.failure(now)
	if err == nil {
		do(s.config.Resources[thermostat], now)
		s.resources[thermostat].revision++
	}
	return err
}
