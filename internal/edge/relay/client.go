package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/model/grid"
)

const redialInterval = 250 * time.Millisecond

// Upstream says how a gateway reaches its cluster.
type Upstream struct {
	// Servers are relay addresses to start from. One that answers names the rest.
	Servers []string
	// Reread, if set, returns Servers as it should be now. It is called whenever a server cannot be reached.
	Reread func() []string
	// Learned, if set, is told the servers whenever a ready one names others than before.
	Learned func(servers []string)
	// TLS is the node's DialTLS.
	TLS *tls.Config
	// WorkersTLS is its DialWorkersTLS. Without it, no worker is called.
	WorkersTLS *tls.Config
	// Dial, if set, takes the place of the network's own.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Local is the hub in this process, if any. It is reached through memory.
	Local *Hub
	// Post is told to each server.
	Post Post
	// Revoked, if set, is called when a server says that this node's certificate is revoked.
	Revoked func()
	// Rotated, if set, is called when passwords that were accepted may no longer be good. It must not wait.
	Rotated func()
	// Forgotten, if set, is called when a server that is lost may not have recorded logins with new passwords. It must not wait.
	Forgotten func()
	// Renewed, if set, is kept fresh by the servers.
	Renewed *identity.Credentials
}

// Devices is what a client needs of its gateway. It is called with no lock of the client held.
type Devices interface {
	// Deliver sends a downlink to the device. It must not keep payload.
	Deliver(route grid.Route, payload []byte)
	// Kick closes the device's connections.
	Kick(route grid.Route)
}

// Client is a gateway's end of the relay. Its methods are safe for concurrent
// use, and only Authenticate waits for the network.
type Client struct {
	upstream Upstream
	devices  Devices
	drops    *Drops

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// renewing is held while a certificate is saved, since every server offers one.
	renewing sync.Mutex

	mu sync.Mutex
	// roster is the servers as a ready one last named them.
	roster      []string
	dialling    map[string]bool
	workers     map[string]bool // the addresses that a server has last named as a worker's
	servers     []*serverStream // those that have sent a status, with the workers
	shards      map[grid.Shard]*shardQueue
	speed       float64
	secret      uint64 // as a server last named it
	lastLogin   uint64
	detourDue   map[string]time.Time // by address
	silent      map[string]bool      // likewise
	cutOffSince atomic.Pointer[time.Time]
}

// Dial starts a client, which keeps trying to reach every server until it is closed.
func Dial(upstream Upstream, devices Devices, drops *Drops) *Client {
	if upstream.Dial == nil {
		upstream.Dial = quiet.Dial
	}
	if upstream.Local != nil {
		upstream.Servers = append(slices.Clip(upstream.Servers), upstream.Local.address)
	}
	c := &Client{upstream: upstream, devices: devices, drops: drops, dialling: map[string]bool{}, workers: map[string]bool{}, silent: map[string]bool{}, detourDue: map[string]time.Time{}, shards: map[grid.Shard]*shardQueue{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.discover(upstream.Servers)
	return c
}

// Close ends every stream. No call reaches the gateway after it returns.
func (c *Client) Close() {
	c.cancel()
	c.running.Wait()
}

// Servers returns how many servers are within reach.
func (c *Client) Servers() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.serversReached()
}

func (c *Client) serversReached() (n int) {
	for _, s := range c.servers {
		if !s.worker {
			n++
		}
	}
	return n
}

// Served reports whether any server within reach can serve devices.
func (c *Client) Served() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.served()
}

// Speed returns how many times faster than real time the cluster's clock runs.
func (c *Client) Speed() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(1, c.speed)
}

func (c *Client) discover(addresses []string) {
	for _, address := range addresses {
		if !c.dialling[address] {
			c.dialling[address] = true
			c.running.Go(func() { c.keepStream(address) })
		}
	}
}

func (c *Client) discoverWorkers(s *status) {
	for _, address := range s.Servers {
		delete(c.workers, address)
	}
	if c.upstream.WorkersTLS == nil {
		return
	}
	for _, address := range s.Workers {
		if !slices.Contains(s.Servers, address) {
			c.workers[address] = true
		}
	}
	c.discover(s.Workers)
}

func (c *Client) keepStream(address string) {
	logged, mismatched := false, false // an outage is logged once, and again if it turns out to be a matter of releases
	for c.stillWanted(address) {
		reached, err := c.runStream(address)
		c.mu.Lock()
		c.noteFailure(address, err)
		c.mu.Unlock()
		if identity.IsRevoked(err) && c.upstream.Revoked != nil {
			c.upstream.Revoked()
		}
		mismatch := errors.Is(err, errOtherRelease)
		if (reached || !logged || mismatch && !mismatched) && c.ctx.Err() == nil {
			slog.Warn("gateway cannot reach a server, and will keep trying", "address", address, "error", err)
		}
		logged, mismatched = true, mismatch || mismatched && !reached
		c.reread()
		if !clock.Sleep(c.ctx, redialInterval/2+rand.N(redialInterval)) {
			return
		}
	}
}

func (c *Client) reread() {
	if c.upstream.Reread == nil || c.ctx.Err() != nil {
		return
	}
	addresses := c.upstream.Reread()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.upstream.Servers = addresses
	c.discover(addresses)
}

// stillWanted gives up on an address once the servers within reach all leave it out of the cluster.
func (c *Client) stillWanted(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	listed := func(s *serverStream) bool { return s.status.lists(address) }
	if c.serversReached() == 0 || slices.Contains(c.upstream.Servers, address) || slices.ContainsFunc(c.servers, listed) {
		return true
	}
	delete(c.dialling, address)
	delete(c.workers, address)
	delete(c.detourDue, address)
	delete(c.silent, address)
	return false
}

func (c *Client) runStream(address string) (reached bool, err error) {
	c.mu.Lock()
	worker, config := c.workers[address], c.upstream.TLS
	c.mu.Unlock()
	if worker {
		config = c.upstream.WorkersTLS
	}
	conn, detoured, err := c.connect(address, config)
	if err != nil {
		return false, err
	}
	server := &serverStream{stream: newStream(conn), client: c, address: address, detoured: detoured, worker: worker, waiting: map[uint64]chan verdict{}}
	ctx, end := context.WithCancel(c.ctx)
	if detoured {
		slog.Warn("gateway has no link to a server, and goes through another", "address", address)
		c.running.Go(func() { c.awaitLink(ctx, address, config, end) })
	}
	err = server.run(ctx, server.collect, server.receive)
	end()

	c.mu.Lock()
	defer c.mu.Unlock()
	reached = slices.Contains(c.servers, server)
	c.servers = slices.DeleteFunc(c.servers, func(s *serverStream) bool { return s == server })
	server.abandonLogins()
	// This one may have stopped before it told of the rotation. If none has yet, the first to do so prompts Rotated.
	rotating := func(s *serverStream) bool { return s.status.Rotating }
	if reached && (rotating(server) || slices.ContainsFunc(c.servers, rotating)) && c.upstream.Forgotten != nil {
		c.upstream.Forgotten()
	}
	c.chooseOwners()
	return reached, err
}

// setStatus reports whether the roster has changed.
func (c *Client) setStatus(server *serverStream, s *status) (news bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.servers, server) {
		c.servers = append(c.servers, server)
	}
	if server.worker { // it speaks only for its own shards
		s = &status{Claims: s.Claims, Unready: true}
	}
	// Each server's change counts, since one that lagged may have vouched for an old password meanwhile.
	if was := server.status.Secret; s.Secret != 0 && (s.Secret != c.secret || was != 0 && was != s.Secret) && c.upstream.Rotated != nil {
		c.secret = s.Secret
		c.upstream.Rotated()
	}
	server.status = *s
	if s.Speed > 0 {
		c.speed = s.Speed
	}
	if news = !s.Unready && len(s.Servers) > 0 && !slices.Equal(s.Servers, c.roster); news {
		c.roster = s.Servers
	}
	c.discover(s.Servers)
	c.discoverWorkers(s)
	delete(c.silent, server.address)
	c.reckonCutOff()
	c.chooseOwners()
	return news
}

// chooseOwners gives each shard to the highest claim, since a deposed owner may not know it yet.
func (c *Client) chooseOwners() {
	best := map[grid.Shard]owner{}
	for _, server := range c.servers {
		for _, claim := range server.status.Claims {
			if rival, ok := best[claim.Shard]; !ok || claim.Epoch > rival.claim.Epoch {
				best[c.queue(claim.Shard).shard] = owner{server, claim}
			}
		}
	}
	for shard, queue := range c.shards {
		queue.setOwner(best[shard], c.drops)
	}
}
