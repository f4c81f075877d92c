// Package poll holds many mostly idle TLS connections cheaply. After its
// handshake a connection leaves the Go runtime's poller, and has no goroutine
// and no buffer of its own beyond those of crypto/tls. One loop reads thousands.
//
// A wake-up costs more than the message that caused it, so a loop rests between
// turns and lets messages gather: three microseconds for each connection it holds,
// and at most 50 ms, unless its user asks for longer. That delay is the price of this package.
package poll

import (
	"net"
	"sync"
	"time"
)

const (
	restPerConnection = 3 * time.Microsecond
	maxRest           = 50 * time.Millisecond
	// TickInterval is the precision of calls to Tick.
	TickInterval = time.Second
)

// Handler serves one connection. Its methods are called one at a time, and must not block.
type Handler interface {
	// Receive gets the bytes that it has not yet used, and returns how many it
	// now has. It must not keep data, and must bound how much it leaves unused.
	Receive(data []byte, now time.Time) (used int, err error)
	// Tick is for timeouts. It is first called soon after Attach, and returns how long until the next call.
	Tick(now time.Time) time.Duration
	// Closed is the last call. Its cause is the first error, or the one given to Close.
	Closed(cause error)
}

// Poller serves attached connections.
type Poller struct {
	afterTurn AfterTurn
	running   sync.WaitGroup

	mu     sync.Mutex
	loops  map[int]*loop
	closed bool
}

// AfterTurn is called by each loop when it has served a batch, and when idle.
// It is given the loop's usual rest, and returns the one to take.
type AfterTurn func(usual time.Duration) time.Duration

// New returns a poller. afterTurn may be nil.
func New(afterTurn AfterTurn) *Poller {
	if afterTurn == nil {
		afterTurn = func(usual time.Duration) time.Duration { return usual }
	}
	return &Poller{afterTurn: afterTurn, loops: map[int]*loop{}}
}

// Attach hands a connection to a handler once its handshake is over. The
// handler's Closed is always called in the end, perhaps before Attach returns.
func (p *Poller) Attach(c *Conn, handler Handler) {
	c.handler = handler
	if err := p.attach(c); err != nil {
		c.finish(err)
	}
}

func (p *Poller) attach(c *Conn) error {
	if err := c.socket.detach(); err != nil {
		return err
	}
	// The read that ended the handshake may have brought more than was asked for.
	var room [512]byte
	if err := c.decrypt(room[:], time.Now()); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return net.ErrClosed
	}
	// The system hands out the lowest free descriptor, so loops fill one after another.
	number := c.socket.fd / loopSize
	if p.loops[number] == nil {
		l, err := newLoop(p.afterTurn)
		if err != nil {
			return err
		}
		p.loops[number] = l
		p.running.Go(l.run)
	}
	return p.loops[number].add(c)
}

// Wake ends the present rest of every loop.
func (p *Poller) Wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.loops {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

// Close closes every connection, and returns when their handlers have been told.
func (p *Poller) Close() {
	p.mu.Lock()
	p.closed = true
	for _, l := range p.loops {
		l.stopping.Store(true)
	}
	p.mu.Unlock()
	p.running.Wait()
}
