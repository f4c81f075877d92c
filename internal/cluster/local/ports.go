package local

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"northmere.example/rebound/internal/cluster/setup"
)

// Free ports are drawn from below the range that the kernel gives to outgoing
// connections, one of which could otherwise take a server's port while it is down.
const (
	lowestPort   = 10_000
	highestPort  = 32_000
	portsPerNode = 10
	portAttempts = 100
)

// ports hands out blocks of loopback ports for nodes. It listens on the last
// port of each block, so that no other local cluster takes it while its node is down.
type ports struct {
	mu    sync.Mutex
	next  int // zero to draw at random
	holds []net.Listener
}

func (p *ports) take() (addresses setup.Addresses, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next != 0 {
		p.next += portsPerNode
		return p.claim(p.next - portsPerNode)
	}
	for range portAttempts {
		if addresses, err = p.claim(lowestPort + rand.N((highestPort-lowestPort)/portsPerNode)*portsPerNode); err == nil {
			break
		}
	}
	return addresses, err
}

// claim holds the block from the given port on, if all that a node needs of it is free.
func (p *ports) claim(first int) (setup.Addresses, error) {
	loopback := func(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
	addresses, err := setup.AddressesFrom(loopback(first))
	if err != nil {
		return addresses, err
	}
	hold, err := net.Listen("tcp", loopback(first+portsPerNode-1))
	if err != nil {
		return addresses, fmt.Errorf("choose other ports: %w", err)
	}
	for _, address := range []string{addresses.Peer, addresses.Relay, addresses.API, addresses.MQTT} {
		probe, err := net.Listen("tcp", address)
		if err != nil {
			hold.Close()
			return addresses, fmt.Errorf("choose other ports: %w", err)
		}
		probe.Close()
	}
	p.holds = append(p.holds, hold)
	return addresses, nil
}

func (p *ports) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, hold := range p.holds {
		hold.Close()
	}
	p.holds = nil
}
