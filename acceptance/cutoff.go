package main

import (
	"sync"
	"sync/atomic"
	"time"
)

// A barrier holds up all that one node sends or is sent over wires, as a router that drops its packets would.
// The product can block only the links between servers.
type barrier struct{ down atomic.Pointer[blockade] }

// A blockade is one time for which a barrier is down.
type blockade struct {
	victim string
	pid    int
	lifted chan struct{}

	known     atomic.Pointer[sockets]
	surveying sync.Mutex // calls that are already known never wait for it
}

// sockets are the connections that a process had made, as of a time.
type sockets struct {
	asOf time.Time
	made map[ports]bool
}

type ports struct{ from, to int }

// A call is one connection over a wire.
type call struct {
	called string // the node's name
	ports
	accepted time.Time
}

func (b *barrier) drop(victim *node) (func() error, error) {
	down := &blockade{victim: victim.name, pid: victim.cmd.Process.Pid, lifted: make(chan struct{})}
	err := down.survey()
	b.down.Store(down)
	return func() error {
		b.down.Store(nil)
		close(down.lifted)
		return nil
	}, err
}

// pass waits for as long as a call is cut off. A nil barrier stops nothing.
func (b *barrier) pass(c call) {
	if b == nil {
		return
	}
	if down := b.down.Load(); down != nil && (c.called == down.victim || down.made(c)) {
		<-down.lifted
	}
}

func (b *blockade) made(c call) bool {
	if c.accepted.After(b.known.Load().asOf) {
		b.surveying.Lock()
		if c.accepted.After(b.known.Load().asOf) {
			_ = b.survey() // it worked as the barrier was dropped
		}
		b.surveying.Unlock()
	}
	return b.known.Load().made[c.ports]
}

func (b *blockade) survey() error {
	asOf := time.Now()
	made, err := connectionsOf(b.pid)
	b.known.Store(&sockets{asOf, made})
	return err
}
