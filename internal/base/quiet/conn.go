package quiet

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
)

// Conn is a TCP connection whose reads and writes leave the runtime's monitor asleep.
// They wait, time out and end with Close as usual.
type Conn struct {
	net.Conn
	raw syscall.RawConn
}

// Wrap takes over a connection.
func Wrap(tcp *net.TCPConn) *Conn {
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	return &Conn{tcp, raw}
}

// Dial is net.Dialer.DialContext for a TCP network.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return Wrap(conn.(*net.TCPConn)), nil
}

// Listener wraps each connection that it accepts.
type Listener struct{ *net.TCPListener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return Wrap(conn), nil
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *Conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	n, err := c.await("read", c.raw.Read, Receive, b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(b []byte) (written int, err error) {
	for written < len(b) {
		n, err := c.await("write", c.raw.Write, Send, b[written:])
		if err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}

// await repeats a call, whenever the runtime finds the socket ready, until it need not wait.
func (c *Conn) await(name string, whenReady func(func(uintptr) bool) error, call func(int, []byte) (int, error), b []byte) (n int, err error) {
	if stopped := whenReady(func(fd uintptr) bool {
		n, err = call(int(fd), b)
		return !errors.Is(err, syscall.EAGAIN)
	}); stopped != nil {
		err = errors.Unwrap(stopped)
	}
	if err != nil {
		return 0, &net.OpError{Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	return n, nil
}
