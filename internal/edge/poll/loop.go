package poll

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// loopSize is how many descriptors share a loop: few enough that their acknowledgements of a plan are read in 0.2 s.
	loopSize = 1 << 15
	// A turn serves at most this many connections, each with one read, so a flood cannot starve the rest.
	// That is more than a full gateway gathers in its longest rest.
	turnSize = 2048
	// To find that a socket is ready, the kernel fetches much of it. A small group is read while that is still in the cache.
	groupSize = 32
	readBytes = 16 << 10
	idleWait  = 100 * time.Millisecond
)

// loop serves one range of descriptors. Only its goroutine reads or closes them.
type loop struct {
	queue     *kernelQueue
	afterTurn AfterTurn
	wake      chan struct{}
	stopping  atomic.Bool
	count     atomic.Int64
	conns     [loopSize]atomic.Pointer[Conn]
	// tickDue counts from started. It is kept here so that a sweep touches few connections.
	tickDue [loopSize]time.Duration
	started time.Time

	encrypted, plain [readBytes]byte
}

func newLoop(afterTurn AfterTurn) (*loop, error) {
	queue, err := newKernelQueue()
	return &loop{queue: queue, afterTurn: afterTurn, wake: make(chan struct{}, 1), started: time.Now()}, err
}

func (l *loop) add(c *Conn) error {
	fd := c.socket.fd
	if err := l.queue.watch(fd); err != nil {
		return err
	}
	// Until this store the loop puts the descriptor off.
	l.count.Add(1)
	l.conns[fd%loopSize].Store(c)
	return nil
}

func (l *loop) run() {
	defer l.queue.close()
	for lastTick := time.Now(); !l.stopping.Load(); {
		// With a backlog, silence proves nothing yet, and there is no time to rest.
		caughtUp := l.turn()
		now := time.Now()
		if since := now.Sub(lastTick); caughtUp && since >= TickInterval || since >= 10*TickInterval {
			lastTick = now
			l.tick(now)
		}
		rest := l.afterTurn(min(maxRest, time.Duration(l.count.Load())*restPerConnection))
		if caughtUp {
			select {
			case <-time.After(rest):
			case <-l.wake:
			}
		}
	}
	for i := range l.conns {
		if c := l.conns[i].Load(); c != nil {
			l.remove(c, net.ErrClosed)
		}
	}
}

// turn serves the connections that can be read, and reports whether it reached the last of them.
func (l *loop) turn() (caughtUp bool) {
	var room [groupSize]int
	patience := idleWait
	for range turnSize / groupSize {
		group := l.queue.wait(room[:0], patience)
		now := time.Now()
		for _, fd := range group {
			l.serve(fd, now)
		}
		if len(group) < groupSize {
			return true
		}
		patience = 0
	}
	return false
}

func (l *loop) serve(fd int, now time.Time) {
	c := l.conns[fd%loopSize].Load()
	if c == nil {
		l.queue.again(fd)
		return
	}
	err := c.socket.fill(l.encrypted[:])
	if len(c.socket.arrived) == len(l.encrypted) {
		l.queue.again(fd)
	}
	if err == nil {
		err = c.decrypt(l.plain[:], now)
	}
	if err != nil {
		l.remove(c, err)
	}
}

func (l *loop) remove(c *Conn, cause error) {
	l.conns[c.socket.fd%loopSize].Store(nil)
	l.tickDue[c.socket.fd%loopSize] = 0
	l.count.Add(-1)
	l.queue.unwatch(c.socket.fd)
	c.finish(cause)
}

func (l *loop) tick(now time.Time) {
	elapsed := now.Sub(l.started)
	for i := range l.conns {
		if l.tickDue[i] > elapsed {
			continue
		}
		if c := l.conns[i].Load(); c != nil {
			l.tickDue[i] = elapsed + c.handler.Tick(now)
		}
	}
}
