//go:build goroutines

// This file takes the place of internal/edge/poll's poller and loop, through
// overlay.json, to build the gateway with a goroutine for each connection.
// Everything else, the batching towards the servers included, stays the same.
// It is fit only for the benchmark: it has no Close, and its writes can block.
package poll

import (
	"sync/atomic"
	"time"
)

const (
	TickInterval = time.Second
	groupSize    = 0
)

type Handler interface {
	Receive(data []byte, now time.Time) (used int, err error)
	Tick(now time.Time) time.Duration
	Closed(cause error)
}

type Poller struct {
	count atomic.Int64
}

func New(afterTurn func(rest time.Duration) time.Duration) *Poller {
	p := new(Poller)
	go func() {
		for afterTurn != nil {
			rest := min(50*time.Millisecond, time.Millisecond+time.Duration(p.count.Load())*3*time.Microsecond)
			time.Sleep(rest)
			afterTurn(rest)
		}
	}()
	return p
}

// Attach starts a fresh goroutine, so as not to keep the stack that the handshake grew.
func (p *Poller) Attach(c *Conn, handler Handler) {
	c.handler = handler
	p.count.Add(1)
	go func() {
		defer p.count.Add(-1)
		room := make([]byte, 256)
		for {
			// The read deadline stands in for the keep-alive sweep.
			_ = c.socket.transport.SetDeadline(time.Now().Add(90 * time.Second))
			n, err := c.tls.Read(room)
			if err == nil {
				err = c.deliver(room[:n], time.Now())
			}
			if err != nil {
				c.finish(err)
				return
			}
		}
	}()
}

func (p *Poller) Wake() {}

func (p *Poller) Close() {}
