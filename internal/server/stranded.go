package server

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/replica"
)

const (
	// servedCheck is how often a node that is starting looks whether it has joined.
	servedCheck = 100 * time.Millisecond
	// strandedCheck is how often it asks whose certificates the servers have, and how long it waits for them.
	strandedCheck = 5 * time.Second
)

// strandedError is an ErrRemoved with advice of its own.
type strandedError string

func (e strandedError) Error() string { return string(e) }
func (strandedError) Unwrap() error   { return ErrRemoved }

const errStranded = strandedError("this node's keys are from before a rotation of the authority, so most servers no longer accept them; " +
	"to bring its host back, invite it with 'rebound cluster add' and join into a new directory")

// stranded returns a channel that is closed if the node cannot join because a rotation has left it behind. No server could tell it so, since
// neither trusts the other. So it takes a majority of the servers, and counts only until the node is first served: a stranger stops none that works.
func (n *node) stranded(ctx context.Context, served func() bool, servers func() []string) <-chan struct{} {
	found := make(chan struct{})
	go func() {
		for asked := time.Now(); clock.Sleep(ctx, servedCheck) && !served(); {
			if time.Since(asked) < strandedCheck {
				continue
			}
			if n.supersededAtMost(ctx, servers()) && !served() {
				close(found)
				return
			}
			asked = time.Now()
		}
	}()
	return found
}

// supersededAtMost reports whether most of some addresses answer under a later authority than this node's.
func (n *node) supersededAtMost(ctx context.Context, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, strandedCheck)
	defer cancel()
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	var later atomic.Int32
	var asking sync.WaitGroup
	for _, address := range addresses {
		asking.Go(func() {
			conn, err := n.dialRelay(ctx, "tcp", address)
			if err != nil {
				return
			}
			defer conn.Close()
			if n.credentials.Superseded(tls.Client(conn, n.credentials.DialTLS()).HandshakeContext(ctx)) {
				later.Add(1)
			}
		})
	}
	asking.Wait()
	return 2*int(later.Load()) > len(addresses)
}

// fellowServers returns the addresses of the members, or with an empty store, those in the server's invitation.
func (n *node) fellowServers(status replica.Status) (addresses []string) {
	if len(status.Members) == 0 {
		return n.invitedPeers()
	}
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
