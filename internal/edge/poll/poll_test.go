package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// echo sends back whole lines.
type echo struct {
	conn   *Conn
	closed chan error
}

func (e *echo) Receive(data []byte, _ time.Time) (int, error) {
	used := bytes.LastIndexByte(data, '\n') + 1
	return used, e.conn.Send(data[:used])
}

func (e *echo) Tick(time.Time) time.Duration { return time.Hour }
func (e *echo) Closed(cause error)           { e.closed <- cause }

// dribble writes in small pieces, so that TLS records arrive in parts.
type dribble struct {
	net.Conn
	random *rand.Rand
}

func (d dribble) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; time.Sleep(50 * time.Microsecond) {
		n, err := d.Conn.Write(rest[:1+d.random.IntN(min(len(rest), 200))])
		if err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(b), nil
}

func connect(t *testing.T, poller *Poller) (*tls.Conn, *echo) {
	credentials := must(gatewaytest.NewCredentials(t.TempDir()))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := tls.Client(dribble{must(net.Dial("tcp", listener.Addr().String())), rand.New(rand.NewPCG(1, 2))}, credentials.DialTLS())
	t.Cleanup(func() { client.Close() })
	server := &echo{NewConn(must(listener.Accept()).(*net.TCPConn), tls.Server, credentials.PublicTLS()), make(chan error, 2)}
	go func() {
		must(server.conn.Read(make([]byte, 1)))
		poller.Attach(server.conn, server)
	}()
	must(client.Write([]byte("-left over\n")))
	expectEcho(t, client, []byte("left over\n"))
	return client, server
}

func expectEcho(t *testing.T, client io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %q, %v; want %q", got, err, want)
	}
}

func TestRecordsAndMessagesMayBeSplitAnywhere(t *testing.T) {
	poller := New(nil)
	defer poller.Close()
	client, _ := connect(t, poller)
	for _, size := range []int{1, 600, 20000} {
		line := append(bytes.Repeat([]byte("x"), size), '\n')
		must(client.Write(line))
		expectEcho(t, client, line)
	}
}

func TestAHandlerIsToldOnceWhyItsConnectionClosed(t *testing.T) {
	poller, reason := New(nil), errors.New("some reason")
	leaving, left := connect(t, poller)
	_, kicked := connect(t, poller)
	_, stayed := connect(t, poller)
	leaving.Close()
	kicked.conn.Close(reason)
	causes := []error{<-left.closed, <-kicked.closed}
	poller.Close()
	causes = append(causes, <-stayed.closed)
	for i, want := range []error{io.EOF, reason, net.ErrClosed} {
		if !errors.Is(causes[i], want) {
			t.Errorf("got %v, want %v", causes[i], want)
		}
	}
	if len(left.closed)+len(kicked.closed)+len(stayed.closed) > 0 || kicked.conn.Send([]byte("x")) == nil {
		t.Error("a closed connection lived on")
	}
}

// collector keeps all that arrives.
type collector struct {
	echo
	got []byte
}

func (c *collector) Receive(data []byte, _ time.Time) (int, error) {
	c.got = append(c.got, data...)
	return len(data), nil
}

func TestNothingThatGatheredInARestIsLeftUnread(t *testing.T) {
	credentials := must(gatewaytest.NewCredentials(t.TempDir()))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, size := range []int{10, 2 * readBytes} {
		resting, resume := make(chan struct{}), make(chan struct{})
		restOnce := sync.OnceFunc(func() { close(resting); <-resume })
		poller := New(func(time.Duration) time.Duration { restOnce(); return 0 })
		tcp := must(net.Dial("tcp", listener.Addr().String()))
		client := tls.Client(tcp, credentials.DialTLS())
		server := &collector{echo: echo{NewConn(must(listener.Accept()).(*net.TCPConn), tls.Server, credentials.PublicTLS()), make(chan error, 1)}}
		go func() {
			must(server.conn.Read(make([]byte, 1)))
			poller.Attach(server.conn, server)
		}()
		must(client.Write([]byte("-")))
		<-resting
		must(client.Write(make([]byte, size)))
		tcp.Close() // with no farewell in TLS, so that only the socket shows the end
		close(resume)
		if cause := <-server.closed; !errors.Is(cause, io.EOF) || len(server.got) != size {
			t.Errorf("got %d bytes of %d, and then %v", len(server.got), size, cause)
		}
		poller.Close()
	}
}
