package replica_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/verify/short"
)

// narrowConn counts what is written, and slows large writes, so that heartbeats overtake entries.
type narrowConn struct {
	net.Conn
	written *atomic.Int64
}

func (c narrowConn) Write(b []byte) (int, error) {
	if c.written.Add(int64(len(b))); len(b) > 4096 {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(b)
}

func TestAReturningServerIsSentItsBacklogOnce(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const groups, entries, size = 6, 8, 256 << 10
	c := newCluster(t, 3, groups)
	c.adjust = func(config *replica.Config) { config.CheckpointBytes = 64 << 20 }
	away, rest, written := c.servers[2], c.servers[:2], new(atomic.Int64)
	for _, s := range rest {
		dial := s.network.Underlying
		s.network.Underlying = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err == nil && address == away.address {
				conn = narrowConn{conn, written}
			}
			return conn, err
		}
	}
	c.start(c.servers...)
	c.awaitReady()
	c.isolate(away)
	for _, s := range rest {
		s.network.Block(away.address)
	}
	for i := range groups * entries {
		c.await("a write", func() bool {
			return slices.ContainsFunc(rest, func(s *server) bool {
				_, err := s.Propose(c.ctx, replica.GroupID(i%groups), bytes.Repeat([]byte("x\n"), size/2))
				return err == nil
			})
		})
	}

	// Each read adds a heartbeat, and each answer to one lets Raft probe again.
	reading, stop := context.WithCancel(c.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for group := range replica.GroupID(groups) {
		readers.Go(func() {
			for ; reading.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_ = rest[0].Barrier(reading, group) // only its heartbeats matter
			}
		})
	}
	before := written.Load()
	for _, s := range c.servers {
		s.network.Block()
	}
	c.await("the server catches up", func() bool {
		return !slices.ContainsFunc(away.lists, func(l *list) bool {
			items, _ := l.read()
			return len(items) < entries
		})
	})
	if times := float64(written.Load()-before) / (groups * entries * size); times > 1.5 {
		t.Errorf("it was sent %.1f times its backlog", times)
	}
}
