package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"northmere.example/rebound/internal/server/setup"
)

// Free ports are drawn from below the range that the kernel gives to outgoing
// connections, one of which could otherwise take a server's port while it is down.
const (
	lowestPort   = 10_000
	highestPort  = 32_000
	portsPerNode = 10
	portAttempts = 100
)

// ports hands out loopback addresses for nodes.
type ports struct {
	mu    sync.Mutex
	next  int // zero to draw at random
	drawn map[int]bool
}

func (p *ports) take() (setup.Addresses, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next != 0 {
		p.next += portsPerNode
		return claim(p.next - portsPerNode)
	}
	if p.drawn == nil {
		p.drawn = map[int]bool{}
	}
	for range portAttempts {
		first := lowestPort + rand.N((highestPort-lowestPort)/portsPerNode)*portsPerNode
		if addresses, err := claim(first); err == nil && !p.drawn[first] {
			p.drawn[first] = true
			return addresses, nil
		}
	}
	return setup.Addresses{}, errors.New("found no free ports on loopback")
}

// claim returns a node's addresses from the given port on, if it can listen on all of them.
func claim(first int) (setup.Addresses, error) {
	addresses, err := setup.AddressesFrom(fmt.Sprintf("127.0.0.1:%d", first))
	if err != nil {
		return addresses, err
	}
	for _, address := range []string{addresses.Peer, addresses.Relay, addresses.API, addresses.MQTT} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return addresses, fmt.Errorf("choose other ports: %w", err)
		}
		listener.Close()
	}
	return addresses, nil
}
