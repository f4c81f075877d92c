package relay

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Hub is a server's end of the relay. Its methods are safe for concurrent use, and never wait for the network.
type Hub struct {
	// Dial makes the connections of detours. It may be replaced before Serve.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	cluster Cluster
	address string
	renew   Renewer
	drops   Drops

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.RWMutex
	servers  []string
	workers  []string
	speed    float64
	unready  bool
	secret   uint64
	rotating bool
	tenures  uint64
	owned    map[grid.Shard]*directory
	gateways map[*gatewayStream]struct{}
	warned   time.Time // of a gateway of another release
	// unswept may still name a stream that has ended. One pass at a time holds sweeping.
	unswept  []*directory
	sweeping sync.Mutex
}

// NewHub returns the hub of the server whose relay is advertised at address.
func NewHub(cluster Cluster, address string) *Hub {
	ctx, cancel := context.WithCancel(context.Background())
	return &Hub{
		Dial: quiet.Dial, cluster: cluster, address: address, ctx: ctx, cancel: cancel,
		owned: map[grid.Shard]*directory{}, gateways: map[*gatewayStream]struct{}{},
	}
}

// Serve accepts gateways until the hub or the listener is closed. The listener
// must authenticate them: wrap it in tls.NewListener with a node's ListenTLS.
func (h *Hub) Serve(listener net.Listener) {
	defer context.AfterFunc(h.ctx, func() { listener.Close() })()
	// Each caller displaces the one that came so many before it, if that is still unknown. So idle sockets take few files, and lock nobody out.
	var greeting [mostStrangers]context.CancelFunc
	for seat := 0; ; seat = (seat + 1) % mostStrangers {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("cannot accept a gateway", "error", err)
			time.Sleep(redialInterval)
		default:
			if greeting[seat] != nil {
				greeting[seat]()
			}
			ctx, cancel := context.WithTimeout(h.ctx, silenceLimit)
			greeting[seat] = cancel
			go func() {
				defer cancel()
				h.greet(ctx, conn)
			}()
		}
	}
}

// Accept serves a gateway on an authenticated connection, in the background.
func (h *Hub) Accept(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() != nil {
		conn.Close()
		return
	}
	gateway := &gatewayStream{stream: newStream(conn), hub: h}
	gateway.pending.Status = h.status()
	h.gateways[gateway] = struct{}{}
	h.running.Go(func() {
		err := gateway.run(h.ctx, gateway.collect, gateway.receive)
		h.logDeparture(conn.RemoteAddr(), err)
		h.forget(gateway)
	})
}

// logDeparture names a gateway of another release only now and then, since it keeps redialling.
func (h *Hub) logDeparture(gateway net.Addr, cause error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if errors.Is(cause, errOtherRelease) && time.Since(h.warned) > time.Minute {
		h.warned = time.Now()
		slog.Error("refused a gateway", "address", gateway, "reason", cause)
	} else {
		slog.Debug("gateway left", "address", gateway, "error", cause)
	}
}

// forget reads through every device. A lost site ends hundreds of streams at once, so one pass serves all that have ended by then.
func (h *Hub) forget(gateway *gatewayStream) {
	gateway.ended.Store(true)
	h.mu.Lock()
	delete(h.gateways, gateway)
	h.unswept = slices.Collect(maps.Values(h.owned))
	h.mu.Unlock()

	h.sweeping.Lock()
	defer h.sweeping.Unlock()
	h.mu.Lock()
	unswept := h.unswept
	h.unswept = nil
	h.mu.Unlock()
	for _, directory := range unswept {
		directory.sweep()
	}
}

// Close ends every stream. No call reaches the cluster after it returns.
func (h *Hub) Close() {
	h.mu.Lock()
	h.cancel()
	h.mu.Unlock()
	h.running.Wait()
}

// SetCluster tells gateways the relay addresses of all servers, and the speed
// of the cluster's clock (zero for real time), which scales devices' rate limits.
func (h *Hub) SetCluster(servers []string, speed float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(servers, h.servers) || speed != h.speed {
		h.servers, h.speed = slices.Clone(servers), speed
		h.broadcastStatus()
	}
}

// SetWorkers tells gateways the relay addresses of the workers.
func (h *Hub) SetWorkers(workers []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(workers, h.workers) {
		h.workers = slices.Clone(workers)
		h.broadcastStatus()
	}
}

// SetReady tells gateways whether the server can serve their devices.
func (h *Hub) SetReady(ready bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unready == ready {
		h.unready = !ready
		h.broadcastStatus()
	}
}

// SetSecret takes a number that changes whenever passwords cease to be good. Gateways then try those of their devices again.
// rotating means that the server notes which devices log in with new passwords.
func (h *Hub) SetSecret(name uint64, rotating bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.secret != name || h.rotating != rotating {
		h.secret, h.rotating = name, rotating
		h.broadcastStatus()
	}
}

// Own claims a shard, once its owner is ready for reports. Gateways then
// announce the shard's devices, which arrive as calls to Subscribed.
func (h *Hub) Own(shard grid.Shard, epoch uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tenures++
	h.owned[shard] = &directory{claim: claim{shard, epoch, h.tenures}}
	h.broadcastStatus()
}

// Disown withdraws the claim to a shard, if there is one.
func (h *Hub) Disown(shard grid.Shard) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.owned[shard] != nil {
		delete(h.owned, shard)
		h.broadcastStatus()
	}
}

func (h *Hub) status() *status {
	s := &status{Servers: h.servers, Workers: h.workers, Speed: h.speed, Unready: h.unready, Secret: h.secret, Rotating: h.rotating}
	for _, directory := range h.owned {
		s.Claims = append(s.Claims, directory.claim)
	}
	return s
}

func (h *Hub) broadcastStatus() {
	s := h.status()
	for gateway := range h.gateways {
		gateway.tell(func(m *downward) { m.Status = s })
	}
}

func (h *Hub) directory(shard grid.Shard) *directory {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.owned[shard]
}

// Send queues a downlink for every connection on which the device listens. Call Flush after a batch.
func (h *Hub) Send(route grid.Route, downlink *protocol.Downlink) {
	gateways := h.directory(route.Shard).holders(route.Slot)
	if len(gateways) == 0 {
		h.drops.Add(DropNotConnected, 1)
		return
	}
	var room [512]byte
	payload := protocol.AppendDownlink(room[:0], downlink)
	for _, gateway := range gateways {
		gateway.send(route, payload)
	}
}

// Flush starts sending all that is queued.
func (h *Hub) Flush() {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for gateway := range h.gateways {
		if gateway.hasDownlinks.Load() {
			gateway.flush()
		}
	}
}

// Kick closes the connections of devices that were revoked, unenrolled or
// moved to another route. The owner calls it once Valid gives the new answer.
func (h *Hub) Kick(routes ...grid.Route) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, route := range routes {
		h.owned[route.Shard].clear(route.Slot)
	}
	// Every gateway hears, because the directory has only the devices that listen.
	for gateway := range h.gateways {
		gateway.kick(routes)
	}
}

// Drops counts what the hub has dropped, by reason.
func (h *Hub) Drops() map[Drop]uint64 { return h.drops.Counts() }
