package fault

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/quiet"
)

// Network dials connections that can be cut without a sign, as by a partition.
// It cuts only what its own server starts. Raft's messages always travel on the
// sender's connection, so blocking on one side makes a one-way partition.
type Network struct {
	// Underlying makes the real connections.
	Underlying func(ctx context.Context, network, address string) (net.Conn, error)

	mu          sync.Mutex
	blocked     []string
	connections map[*connection]struct{}
}

// NewNetwork returns a network in which nothing is blocked.
func NewNetwork() *Network {
	return &Network{Underlying: quiet.Dial, connections: map[*connection]struct{}{}}
}

// Block drops all traffic to the given addresses from now on, and restores it to all others.
func (n *Network) Block(addresses ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blocked = slices.Clone(addresses)
	for c := range n.connections {
		if slices.Contains(addresses, c.address) {
			c.severed = true
		} else if c.severed {
			// It may have lost bytes, so it cannot go on.
			c.Conn.Close()
			delete(n.connections, c)
		}
	}
}

// Dial has the signature of net.Dialer.DialContext.
func (n *Network) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := n.Underlying(ctx, network, address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if slices.Contains(n.blocked, address) {
		conn.Close()
		return nil, fmt.Errorf("dial %s: cut off by a simulated partition", address)
	}
	c := &connection{Conn: conn, network: n, address: address}
	n.connections[c] = struct{}{}
	return c, nil
}

type connection struct {
	net.Conn
	network *Network
	address string
	severed bool // guarded by network.mu
}

func (c *connection) Write(b []byte) (int, error) {
	c.network.mu.Lock()
	severed := c.severed
	c.network.mu.Unlock()
	if severed {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// Close of a severed connection only ends its reads. The other side hears of it when the partition heals.
func (c *connection) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.severed {
		return c.SetDeadline(time.Now())
	}
	delete(c.network.connections, c)
	return c.Conn.Close()
}
