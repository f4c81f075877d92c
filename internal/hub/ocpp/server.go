// Package ocpp is the central system of a home's car chargers, in OCPP 1.6J. A charger connects to it, and must sign in.
package ocpp

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"northmere.example/rebound/internal/hub/driver"
)

const subprotocol = "ocpp1.6"

// Settings say where chargers connect.
type Settings struct {
	Listen string `json:"listen"`
	// Certificate and Key, in PEM, make it wss.
	Certificate string `json:"certificate,omitempty"`
	Key         string `json:"key,omitempty"`
	// Without them, the hub's own Authority vouches for it, and ws is served too, to chargers that are paired for it.
	Authority    string `json:"authority,omitempty"`
	AuthorityKey string `json:"authority_key,omitempty"`
}

// URL returns the address that a charger is given. It adds its identity itself.
func (s *Settings) URL() string {
	host, port, _ := net.SplitHostPort(s.Listen)
	if ip := net.ParseIP(host); ip != nil && ip.IsUnspecified() {
		host = "THIS-COMPUTER"
	}
	return map[bool]string{false: "ws://", true: "wss://"}[s.Certificate != "" || s.Authority != ""] + net.JoinHostPort(host, port) + "/ocpp"
}

// Server is a driver.Driver.
type Server struct {
	settings Settings
	tls      *tls.Config
	// now is never stepped, and need not be true. Wall is the computer's time, which serves until an order brings a better.
	now, wall func() time.Time
	http      http.Server

	mu        sync.Mutex
	listening bool
	closed    bool
	chargers  map[string]*charger
	// stranger is the last identity that tried to connect and is not paired.
	stranger string
}

// New checks the settings. Nothing listens until a charger is read.
func New(settings Settings, now func() time.Time) (*Server, error) {
	host, port, err := net.SplitHostPort(settings.Listen)
	if number, _ := net.LookupPort("tcp", port); err != nil || number == 0 || net.ParseIP(host) == nil {
		return nil, errors.New("--ocpp must be this computer's address in the home and a port, like 192.168.1.20:9000")
	}
	s := &Server{settings: settings, now: now, wall: time.Now, chargers: map[string]*charger{}}
	s.http = http.Server{Handler: s, ReadHeaderTimeout: driver.Patience, IdleTimeout: driver.Patience, MaxHeaderBytes: 8 << 10, ErrorLog: log.New(io.Discard, "", 0), ConnContext: withConn}
	s.tls, err = settings.tls()
	return s, err
}

// listen is tried at every reading, since the address may come long after the computer has started.
func (s *Server) listen() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listening {
		return nil
	}
	listener, err := net.Listen("tcp", s.settings.Listen)
	if err != nil {
		return fmt.Errorf("--ocpp: %w", err)
	}
	if s.listening = true; s.settings.Certificate != "" {
		listener = tls.NewListener(listener, s.tls)
	} else if s.tls != nil {
		listener = eitherWay{listener, s.tls}
	}
	go func() { _ = s.http.Serve(listener) }() // it ends when closed
	return nil
}

// List implements driver.Driver. A charger is paired before it connects, so there are none to find.
func (s *Server) List(context.Context) ([]driver.Found, error) {
	host, _, _ := net.SplitHostPort(s.settings.Listen)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, fmt.Errorf("--ocpp: %s is not an address of this computer", host)
	}
	return nil, listener.Close()
}

// Open implements driver.Driver.
func (s *Server) Open(target driver.Target) driver.Port {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &charger{server: s, target: target, gate: gate{Access: target.Access, learned: target.Learned}}
	s.chargers[target.Address] = c
	return c
}

// Close implements driver.Driver.
func (s *Server) Close() {
	_ = s.http.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, c := range s.chargers {
		c.attach(nil)
	}
}

// ServeHTTP lets a paired charger in. Its identity is the last part of the path, and also its user name.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	identity := r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]
	s.mu.Lock()
	c := s.chargers[identity]
	if c == nil {
		s.stranger = identity
	}
	s.mu.Unlock()
	if c == nil || !signedIn(r, c.target) {
		if c != nil {
			c.refuse("it came without its password; set that as its AuthorizationKey")
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="rebound"`)
		http.Error(w, "sign in", http.StatusUnauthorized)
		return
	}
	if !c.admit(secure(r)) {
		c.refuse("it came by ws, which sends its password in the clear; pair it again for a new password, and give it the wss address or add --allow-ws")
		http.Error(w, "use wss", http.StatusForbidden)
		return
	}
	// Some chargers send an Origin of their own invention. The password is what keeps a web page out.
	upgrader := websocket.Upgrader{Subprotocols: []string{subprotocol}, CheckOrigin: func(*http.Request) bool { return true }}
	conn, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return
	}
	if conn.Subprotocol() == "" { // the standard has the handshake finish first
		c.refuse("it must be set to OCPP 1.6J")
		_ = conn.Close()
		return
	}
	session := newSession(conn)
	s.mu.Lock()
	if c.attach(session); s.closed {
		c.attach(nil)
	}
	s.mu.Unlock()
	session.serve(c.answer, c.heard)
}

// signedIn accepts the password as text, or as the bytes that it spells in hexadecimal. Chargers differ in which they send.
func signedIn(r *http.Request, target driver.Target) bool {
	user, password, _ := r.BasicAuth()
	is := func(secret []byte) bool { return subtle.ConstantTimeCompare([]byte(password), secret) == 1 }
	spelt, notHex := hex.DecodeString(target.Secret)
	return user == target.Address && password != "" && (is([]byte(target.Secret)) || notHex == nil && is(spelt))
}
