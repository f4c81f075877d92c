package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"
)

// Transport is a connection with a descriptor of its own, such as a *net.TCPConn.
type Transport interface {
	net.Conn
	syscall.Conn
}

// Conn is a TLS connection. Until it is attached it blocks like any other, under its transport's deadlines.
type Conn struct {
	tls     *tls.Conn
	socket  socket
	handler Handler
	unused  []byte // the start of a message
}

// NewConn wraps a transport, taking the side of tls.Server or tls.Client. The first Read or Write shakes hands.
func NewConn(transport Transport, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *Conn {
	c := &Conn{socket: socket{transport: transport, fd: -1}}
	c.tls = side(&c.socket, config)
	return c
}

// Read must not be called once c is attached.
func (c *Conn) Read(b []byte) (int, error) { return c.tls.Read(b) }

// Send writes b. It is safe for concurrent use, and never waits once c is
// attached: the system's send buffer is the only queue, and a peer that lets
// it fill is closed with ErrSlowPeer. Any failure closes c.
func (c *Conn) Send(b []byte) error {
	_, err := c.tls.Write(b)
	if err != nil {
		c.socket.shutdown(err)
	}
	return err
}

// Close ends the connection from any goroutine. Its handler, if any, learns the cause later.
func (c *Conn) Close(cause error) {
	c.socket.blame(cause)
	_ = c.tls.CloseWrite() // a courtesy to a peer that may have gone
	c.socket.shutdown(cause)
}

// decrypt passes all that has arrived to the handler, using room as a buffer.
func (c *Conn) decrypt(room []byte, now time.Time) error {
	for {
		n, err := c.tls.Read(room)
		if n > 0 {
			if err := c.deliver(room[:n], now); err != nil {
				return err
			}
		}
		switch {
		case errors.Is(err, errDrained):
			return nil
		case err != nil:
			return err
		}
	}
}

func (c *Conn) deliver(data []byte, now time.Time) error {
	if len(c.unused) > 0 {
		data = append(c.unused, data...)
	}
	used, err := c.handler.Receive(data, now)
	c.unused = nil
	if used < len(data) {
		c.unused = bytes.Clone(data[used:])
	}
	return err
}

func (c *Conn) finish(cause error) { c.handler.Closed(c.socket.release(cause)) }
