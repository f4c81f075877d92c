package relay

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
)

// A gateway that has no link to a server asks another to pass its connection on. It says so by the name in its
// handshake, and then sends length (2) | address. The other only copies bytes, so the far server still checks the gateway itself.

const (
	detourName = "detour"
	// detourAfter is the start that a direct connection is given.
	detourAfter = 500 * time.Millisecond
	// detourEvery spares the other servers while one is simply down.
	detourEvery = 2 * time.Second
	// linkCheck is how often a link is tried while there is a detour.
	linkCheck = time.Second
)

var errNoDetour = errors.New("there is no other server to go through")

// connect reaches a server directly if it can, and otherwise through another.
func (c *Client) connect(address string, config *tls.Config) (conn net.Conn, detoured bool, err error) {
	if local := c.upstream.Local; local != nil && address == local.address {
		near, far := net.Pipe()
		local.Accept(far)
		return near, false, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, silenceLimit)
	defer cancel()
	var around net.Conn
	done := make(chan struct{})
	late := time.AfterFunc(detourAfter, func() {
		defer close(done)
		if around, _ = c.dialAround(ctx, address, config); around != nil { // the direct attempt's error says more
			cancel()
		}
	})
	if conn, err = c.dialTLS(ctx, address, config); err == nil {
		cancel()
	}
	if !late.Stop() {
		<-done
	} else if err != nil {
		around, _ = c.dialAround(ctx, address, config)
	}
	switch {
	case around == nil:
		return conn, false, err
	case err == nil:
		around.Close()
		return conn, false, nil
	}
	return around, true, nil
}

func (c *Client) dialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	tcp, err := c.upstream.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return shakeHands(ctx, tcp, config)
}

func shakeHands(ctx context.Context, over net.Conn, config *tls.Config) (net.Conn, error) {
	conn := tls.Client(over, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		over.Close()
		return nil, err
	}
	return conn, nil
}

func (c *Client) dialAround(ctx context.Context, address string, far *tls.Config) (net.Conn, error) {
	third := c.chooseThird(address)
	if third == "" {
		return nil, errNoDetour
	}
	config := c.upstream.TLS.Clone()
	config.ServerName = detourName
	conn, err := c.dialTLS(ctx, third, config)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(address))), address...)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return shakeHands(ctx, conn, far)
}

// chooseThird returns a server to which there is a link, and that has the other on its list, unless one was tried lately.
func (c *Client) chooseThird(address string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	thirds := slices.DeleteFunc(slices.Clone(c.servers), func(s *serverStream) bool {
		return s.detoured || c.upstream.Local != nil && s.address == c.upstream.Local.address || !s.status.lists(address)
	})
	if len(thirds) == 0 || time.Now().Before(c.detourDue[address]) {
		return ""
	}
	c.detourDue[address] = time.Now().Add(detourEvery)
	return thirds[rand.IntN(len(thirds))].address
}

// awaitLink ends a detoured stream once its server can be reached directly.
func (c *Client) awaitLink(ctx context.Context, address string, config *tls.Config, end func()) {
	for clock.Sleep(ctx, linkCheck) {
		attempt, cancel := context.WithTimeout(ctx, silenceLimit)
		conn, err := c.dialTLS(attempt, address, config)
		if cancel(); err == nil {
			conn.Close()
			c.mu.Lock()
			c.detourDue[address] = time.Now().Add(silenceLimit) // or a slow link would lose to it again
			c.mu.Unlock()
			end()
		}
	}
}

// mostStrangers bounds the handshakes under way.
const mostStrangers = 256

// greet serves a caller as a gateway, or passes it on.
func (h *Hub) greet(ctx context.Context, conn net.Conn) {
	secure, isTLS := conn.(*tls.Conn)
	if !isTLS {
		h.Accept(conn)
		return
	}
	switch err := secure.HandshakeContext(ctx); {
	case err != nil:
		conn.Close()
	case secure.ConnectionState().ServerName == detourName:
		h.passOn(conn)
	default:
		h.Accept(conn)
	}
}

// passOn joins a caller to another server's relay, and to nothing else.
func (h *Hub) passOn(caller net.Conn) {
	defer caller.Close()
	defer context.AfterFunc(h.ctx, func() { caller.Close() })()
	var length uint16
	if binary.Read(patient{caller}, binary.BigEndian, &length) != nil {
		return
	}
	address := make([]byte, length)
	_, err := io.ReadFull(patient{caller}, address)
	h.mu.RLock()
	listed := slices.Contains(h.servers, string(address)) || slices.Contains(h.workers, string(address))
	h.mu.RUnlock()
	if err != nil || !listed {
		return
	}
	ctx, cancel := context.WithTimeout(h.ctx, silenceLimit)
	defer cancel()
	server, err := h.Dial(ctx, "tcp", string(address))
	if err != nil {
		return
	}
	// Both ends send heartbeats, so silence from either ends it. The ends see why.
	pump := func(to, from net.Conn) {
		_, _ = io.Copy(to, patient{from})
		server.Close()
		caller.Close()
	}
	go pump(server, caller)
	pump(caller, server)
}
