package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/poll"
	"northmere.example/rebound/protocol"
)

// Errors that a caller may want to tell apart.
var (
	// ErrOffline means that there is no connection. Nothing is queued: send a fresh report after Up.
	ErrOffline = errors.New("link: not connected")
	// ErrRefused means that the device is not enrolled, or that its password is wrong or revoked.
	ErrRefused = errors.New("link: the dispatcher refused the device's id or password")
)

// The wait before an attempt is random, up to a ceiling that doubles as attempts fail.
const (
	firstCeiling   = 500 * time.Millisecond
	lastCeiling    = 16 * time.Second
	refusedCeiling = 5 * time.Minute
	// A connection that lasted this long was a success, and the ceiling starts again.
	steadyAfter = 10 * time.Second
	// A gateway has connectTimeout to answer. On a link that proves slower it gets more, up to longestTimeout.
	connectTimeout = 15 * time.Second
	longestTimeout = 8 * time.Minute
	// A site that has lost its power or its network answers nothing, not even with a reset. So while other gateways
	// are untried, a host has quickTimeout to answer at all, and what is sent must be taken within unacknowledgedFor.
	quickTimeout      = 3 * time.Second
	quickTries        = 6
	unacknowledgedFor = 20 * time.Second
)

// Handler is told what happens on a link. Any field may be nil. Calls for one
// link come one at a time, on a goroutine that other links share, so they
// should be brief. They may use the link's methods.
type Handler struct {
	// Up is called when the link can send and receive. The device should report at once.
	Up func()
	// Receive gets an encoded protocol.Downlink. It must not keep payload.
	Receive func(payload []byte)
	// Down is called when a connection, or an attempt at one, has failed. Another attempt follows.
	Down func(cause error)
}

// Link is one device's connection, remade as often as needed. It is safe for concurrent use.
type Link struct {
	dialer                    *Dialer
	device, password, upTopic string
	handler                   Handler

	// Only the present attempt uses these.
	gateway  int
	failures int
	timeout  time.Duration // if above connectTimeout

	mu      sync.Mutex
	session *session // nil between attempts
	retry   *time.Timer
	closed  bool
}

// Send publishes an encoded protocol.Report without waiting. Success does not mean that it arrived.
func (l *Link) Send(payload []byte) error {
	if len(payload) > protocol.MaxMessageBytes {
		return fmt.Errorf("link: message of %d bytes; the limit is %d", len(payload), protocol.MaxMessageBytes)
	}
	if s := l.present(); s != nil && s.up.Load() && s.publish(payload) == nil {
		return nil
	}
	return ErrOffline
}

// Connected reports whether the link is up.
func (l *Link) Connected() bool {
	s := l.present()
	return s != nil && s.up.Load()
}

// Close ends the link for good. A call to its handler that has begun may still finish.
func (l *Link) Close() {
	l.mu.Lock()
	s := l.session
	l.session, l.closed = nil, true
	l.mu.Unlock()
	if s != nil {
		_ = s.conn.Send(mqtt.AppendEmpty(nil, mqtt.TypeDisconnect)) // it is closed either way
		s.conn.Close(net.ErrClosed)
	}
}

func (l *Link) present() *session {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.session
}

// setSession returns false if the link has been closed.
func (l *Link) setSession(s *session) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.dialer.ctx.Err() != nil {
		l.session = nil
		return false
	}
	l.session = s
	return true
}

// connect makes one attempt. However that ends, and whenever, lost is called once.
func (l *Link) connect() {
	d := l.dialer
	d.attempts.RLock()
	defer d.attempts.RUnlock()
	g := l.awaitTurn()
	defer func() { <-g.dials }()
	if !l.setSession(nil) {
		return
	}
	began := time.Now()
	conn, err := l.dial(g)
	if err != nil {
		l.lost(err, 0)
		return
	}
	s := newSession(l, conn, began)
	if !l.setSession(s) {
		conn.Close(net.ErrClosed)
		return
	}
	d.poller.Attach(conn, s)
}

// awaitTurn takes one of a gateway's dials. It leaves a queue that is slow, as that of a frozen gateway is.
func (l *Link) awaitTurn() gateway {
	for gateways := l.dialer.gateways; ; l.gateway = another(l.gateway, len(gateways)) {
		select {
		case gateways[l.gateway].dials <- struct{}{}:
			return gateways[l.gateway]
		case <-time.After(quickTimeout):
		}
	}
}

// dial shakes hands, and sends CONNECT and SUBSCRIBE together to save a round trip.
func (l *Link) dial(g gateway) (*poll.Conn, error) {
	choice, timeout := len(l.dialer.gateways) > 1, connectTimeout
	if choice && l.failures < quickTries && l.patience() == connectTimeout {
		timeout = quickTimeout
	}
	ctx, cancel := context.WithTimeout(l.dialer.ctx, timeout)
	defer cancel()
	tcp, err := l.dialer.config.Dial(ctx, "tcp", g.address)
	if err != nil {
		return nil, err
	}
	transport, ok := tcp.(poll.Transport)
	if !ok {
		tcp.Close()
		return nil, fmt.Errorf("link: Dial returned a %T, which has no file descriptor", tcp)
	}
	if choice {
		limitUnacknowledged(transport, max(unacknowledgedFor, l.patience()))
	}
	ctx, cancel = context.WithTimeout(l.dialer.ctx, l.patience())
	defer cancel()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	hello := mqtt.AppendConnect(nil, mqtt.Connect{
		UserName: l.device, Password: l.password, KeepAliveSeconds: uint16(l.dialer.config.KeepAlive / time.Second),
	})
	conn := poll.NewConn(transport, tls.Client, g.tls)
	if err := conn.Send(mqtt.AppendSubscribe(hello, 1, protocol.DownTopic(l.device))); err != nil {
		if ctx.Err() != nil {
			err = errSilent
		}
		return nil, fmt.Errorf("link: connecting to %s: %w", g.address, err)
	}
	return conn, nil
}

// patience returns how long the present attempt waits for each answer.
func (l *Link) patience() time.Duration { return max(l.timeout, connectTimeout) }

// lost schedules the next attempt, at another gateway.
func (l *Link) lost(cause error, lasted time.Duration) {
	if !l.setSession(nil) {
		return
	}
	if l.handler.Down != nil {
		l.handler.Down(cause)
	}
	if errors.Is(cause, errSilent) && lasted == 0 {
		l.timeout = min(2*l.patience(), longestTimeout)
	}
	if lasted >= steadyAfter {
		l.failures = 0
	}
	gateways := len(l.dialer.gateways)
	ceiling := retryCeiling(l.failures, gateways, errors.Is(cause, ErrRefused))
	l.failures++
	l.gateway = another(l.gateway, gateways)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retry = time.AfterFunc(rand.N(ceiling), l.connect)
}

// Hurry cuts short the wait for the next attempt. Call it when the device's network comes back.
func (l *Link) Hurry() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retry != nil && l.retry.Stop() {
		l.retry.Reset(rand.N(firstCeiling))
	}
}

// another picks at random, so that a failed gateway's devices do not all descend on its neighbour.
func another(gateway, gateways int) int {
	if gateways == 1 {
		return 0
	}
	return (gateway + 1 + rand.IntN(gateways-1)) % gateways
}

// retryCeiling is the longest wait after some failures. A dead gateway says
// little about the others, so with several the first few attempts come quickly.
func retryCeiling(failures, gateways int, refused bool) time.Duration {
	limit := lastCeiling
	if refused {
		limit = refusedCeiling
	}
	doublings := max(0, failures-min(gateways-1, 3))
	return min(limit, firstCeiling<<min(doublings, 16))
}
