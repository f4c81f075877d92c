package peer

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/verify/short"
)

// forgettable is a connection whose writes vanish once a firewall has forgotten it.
type forgettable struct {
	net.Conn
	written   atomic.Int64
	forgotten atomic.Bool
}

func (c *forgettable) Write(b []byte) (int, error) {
	if c.written.Add(int64(len(b))); c.forgotten.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// loop is a transport that talks to itself.
type loop struct {
	*Transport
	address  string
	received chan *core.Envelope

	mu          sync.Mutex
	connections []*forgettable
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newLoop(t testing.TB, handler Handler) *loop {
	dir := t.TempDir()
	must(0, must(must(identity.NewAuthority("test")).Issue(identity.Node{Name: "a", Role: identity.Server})).Save(dir))
	credentials := must(identity.Load(dir))
	listener, serverTLS := new(identity.Revocations).Guard(must(net.Listen("tcp", "127.0.0.1:0")), credentials.ListenTLS(identity.Server))
	l := &loop{address: listener.Addr().String(), received: make(chan *core.Envelope, laneDepth)}
	l.Transport = New(Config{
		Listener: listener, ServerTLS: serverTLS, ClientTLS: credentials.DialTLS(), Log: slog.New(slog.DiscardHandler), Dial: l.dial,
		Receive: func(e *core.Envelope) { l.received <- e }, Disconnected: func(core.Sender) {}, Probed: func(error) {},
		Handlers: map[string]Handler{"test": handler},
	})
	go func() { _ = l.Serve() }() // a failure shows in the test
	t.Cleanup(l.Close)
	return l
}

func (l *loop) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connections = append(l.connections, &forgettable{Conn: conn})
	return l.connections[len(l.connections)-1], nil
}

func (l *loop) dialled() []*forgettable {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.connections
}

func TestAStreamWhoseConnectionHasDiedIsOpenedAgain(t *testing.T) {
	short.Skip(t)
	const large = 1 << 20
	l := newLoop(t, nil)
	l.Send(core.Outbound{Address: l.address, Lane: 1, Envelope: &core.Envelope{Beacon: &core.Beacon{Address: string(make([]byte, large))}}})
	<-l.received
	for _, c := range l.dialled() {
		c.forgotten.Store(c.written.Load() > large)
	}
	for deadline := time.Now().Add(time.Minute); len(l.received) == 0; time.Sleep(100 * time.Millisecond) {
		if l.Send(core.Outbound{Address: l.address, Lane: 1, Envelope: new(core.Envelope)}); time.Now().After(deadline) {
			t.Fatal("nothing more has arrived")
		}
	}
}

func TestCallsShareAFewConnections(t *testing.T) {
	const calls = 300
	var arrived, answered sync.WaitGroup
	arrived.Add(calls)
	l := newLoop(t, func(context.Context, io.Reader) ([]byte, error) {
		arrived.Done()
		arrived.Wait()
		return nil, nil
	})
	for range calls {
		answered.Go(func() {
			if _, err := l.Call(t.Context(), l.address, "test", nil); err != nil {
				t.Error(err)
			}
		})
	}
	if answered.Wait(); len(l.dialled()) > 10 {
		t.Errorf("%d calls at once took %d connections", calls, len(l.dialled()))
	}
}
