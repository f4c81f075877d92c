// Package gateway holds devices' connections: MQTT over TLS, with the device's
// id as its user name. It is no general broker. A device may publish reports on
// its own up topic and subscribe to its own down topic, and nothing outlives a
// connection. Package relay carries the messages to and from the owners.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/poll"
	"northmere.example/rebound/internal/edge/relay"
)

// GCPercent is the collector's setting for a process that is only a gateway.
// Its heap is nearly all long-lived TLS state, so the usual room would be wasted.
const GCPercent = 30

// Config describes a gateway.
type Config struct {
	// Address is where devices connect.
	Address string
	// TLS is the node's PublicTLS.
	TLS      *tls.Config
	Upstream relay.Upstream
	// MaxConnections is the most that it holds. Zero means what the open-file limit allows.
	MaxConnections int
	// OtherFiles is how many open files the rest of the process may take, beyond a few hundred.
	OtherFiles int
}

// Gateway is a running gateway.
type Gateway struct {
	listener *net.TCPListener
	tls      *tls.Config
	poller   *poll.Poller
	relay    *relay.Client
	devices  *registry
	lobby    *lobby
	running  sync.WaitGroup
	stop     context.CancelFunc

	drops                      relay.Drops
	logins, reports, downlinks atomic.Uint64
	pacer                      pacer
	started                    time.Time
}

// Start listens for devices. It does not wait for the servers: until one answers, logins are told to retry.
func Start(config Config) (*Gateway, error) {
	connections, handshakes, err := capacity(config.MaxConnections, config.OtherFiles)
	if err != nil {
		return nil, err
	}
	// MQTT has a keep-alive of its own.
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("listening for devices: %w", err)
	}
	g := &Gateway{listener: listener.(*net.TCPListener), tls: config.TLS.Clone(), lobby: newLobby(handshakes), started: time.Now()}
	// Resuming saves little next to what a ticket costs to make, and would not work across gateways.
	g.tls.SessionTicketsDisabled = true
	g.devices = newRegistry(connections, &g.drops)
	config.Upstream.Post.Room = connections
	rotated, forgotten := make(prompt, 1), make(prompt, 1)
	config.Upstream.Rotated, config.Upstream.Forgotten = rotated.give, forgotten.give
	g.relay = relay.Dial(config.Upstream, g.devices, &g.drops)
	g.poller = poll.New(g.afterTurn)
	ctx, stop := context.WithCancel(context.Background())
	g.stop = stop
	g.running.Go(g.accept)
	g.running.Go(func() { g.followRotations(ctx, rotated) })
	g.running.Go(func() { g.remindServers(ctx, forgotten) })
	return g, nil
}

// capacity divides the open-file limit among connections, handshakes and the rest of the process.
func capacity(wanted, others int) (connections, handshakes int, err error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, 0, fmt.Errorf("reading the open-file limit: %w", err)
	}
	return divideFiles(int(min(limit.Cur, 1<<22)), wanted, others)
}

func divideFiles(files, wanted, others int) (connections, handshakes int, err error) {
	handshakes = min(max(files/40, 32), 4096)
	connections = files - others - handshakes - min(files/4, max(files/50, 400))
	switch {
	case wanted < 0 || wanted > connections:
		return 0, 0, fmt.Errorf("cannot hold %d connections: the open-file limit of %d allows %d; raise it with ulimit -n", wanted, files, connections)
	case wanted > 0:
		connections = wanted
	}
	return connections, handshakes, nil
}

// Served reports whether any server within reach can serve devices.
func (g *Gateway) Served() bool { return g.relay.Served() }

// Addr returns the address at which devices connect.
func (g *Gateway) Addr() string { return g.listener.Addr().String() }

// Close tells every device to go elsewhere, and returns when all is shut.
func (g *Gateway) Close() {
	g.stop()
	g.listener.Close()
	g.lobby.close()
	g.relay.Close()
	g.running.Wait()
	for _, s := range g.devices.sessions() {
		s.end(mqtt.ServerShuttingDown)
	}
	g.poller.Close()
}

// Why a gateway drops a message or a connection. One that it refuses or closes with
// an MQTT reason code is counted under that code's name, such as server_busy.
const (
	DropAcceptFailed    relay.Drop = "accept_failed"
	DropHandshakesFull  relay.Drop = "handshakes_full"
	DropHandshakeFailed relay.Drop = "handshake_failed"
	DropRateLimited     relay.Drop = "rate_limited"
	DropSlowDevice      relay.Drop = "slow_device"
	DropDownlinkTooBig  relay.Drop = "downlink_too_large"
)

func (g *Gateway) count(reason mqtt.Reason) {
	g.drops.Add(relay.Drop(strings.ReplaceAll(reason.Error(), " ", "_")), 1)
}

// Stats is a gateway's figures, for metrics and health checks.
type Stats struct {
	Connections, MaxConnections int
	Handshakes                  int // in progress
	Servers                     int // within reach
	// Totals since the start.
	Logins, Reports, Downlinks uint64
	PlansHeld                  uint64 // for a congested network
	Drops                      map[relay.Drop]uint64
}

// Stats returns the present figures.
func (g *Gateway) Stats() Stats {
	return Stats{
		Connections: g.devices.size(), MaxConnections: g.devices.limit, Handshakes: g.lobby.size(), Servers: g.relay.Servers(),
		Logins: g.logins.Load(), Reports: g.reports.Load(), Downlinks: g.downlinks.Load(),
		PlansHeld: g.devices.outbox.totalHeld(), Drops: g.drops.Counts(),
	}
}
