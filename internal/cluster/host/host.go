// Package host runs the pure state machines on a replica. It gives packages
// control, shard and owner their goroutines, their clock and their network, and
// lets any server reach whichever one leads a group.
//
// Every server holds every group, so whatever is replicated is read locally,
// after a barrier. Only changes and an owner's soft state need the leader.
package host

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
)

// ControlGroup is the control group's number. Shard n is group n.
const ControlGroup replica.GroupID = 0

// Config describes a host.
type Config struct {
	// Replica is complete but for its machines, its handler, its clock and Rebase.
	Replica replica.Config
	Shards  int
	Clock   clock.Clock
	Devices identity.Secret
	// Revocations is kept in step with the control state.
	Revocations *identity.Revocations
	// Found, on a founding server, gives a new cluster its first admin.
	Found *control.Found
	// Restore goes with Replica.RestoreFrom.
	Restore Restore
	// Relays are the relay addresses to offer gateways until the servers have named their own.
	Relays []string
	// Describe returns what this server tells its peers, and RenewCertificate replaces its certificate.
	Describe         func() Description
	RenewCertificate func() error
}

// Host is one server's running state machines. It is safe for concurrent use.
type Host struct {
	Node  *replica.Node
	Hub   *relay.Hub
	Clock *Clock

	config  Config
	log     *slog.Logger
	control *controlGroup
	shards  []*shardGroup // by shard, less one
	peers   peers
	commits commits

	// opened is closed once Node is set, and synced once the control state has first caught up.
	opened, synced chan struct{}
	stop           context.CancelFunc
	running        sync.WaitGroup
}

// Open starts a host. It does not wait for other servers.
func Open(config Config) (*Host, error) {
	h := &Host{config: config, log: config.Replica.Log, Clock: newClock(config.Clock), opened: make(chan struct{}), synced: make(chan struct{})}
	h.Hub = relay.NewHub(devices{h}, config.Describe().Relay)
	h.control = newControlGroup(h)
	setup := config.Replica
	setup.Handle = h.handle
	setup.Now = h.Clock.machine
	setup.Rebase = config.Restore.rebase(config.Clock)
	setup.Machines = []replica.StateMachine{h.control}
	for id := range grid.Shard(config.Shards) {
		g := newShardGroup(h, id+1)
		h.shards, setup.Machines = append(h.shards, g), append(setup.Machines, g)
	}
	var err error
	if h.Node, err = replica.Open(setup); err != nil {
		h.Hub.Close()
		return nil, err
	}
	close(h.opened)
	var ctx context.Context
	ctx, h.stop = context.WithCancel(context.Background())
	for _, work := range []func(context.Context){h.synchronize, h.watchClock, h.watchPeers, h.control.run} {
		h.running.Go(func() { work(ctx) })
	}
	for _, g := range h.shards {
		h.running.Go(func() { g.run(ctx) })
	}
	return h, nil
}

// synchronize waits for the control state to catch up. Until then this server
// may not know a simulation's time, nor which devices exist, so it owns nothing.
func (h *Host) synchronize(ctx context.Context) {
	for !h.Node.Status().Ready || h.Node.Barrier(ctx, ControlGroup) != nil {
		if !pause(ctx, retryPause, nil) {
			return
		}
	}
	if h.AwaitControl(ctx, (*control.State).Founded) == nil {
		close(h.synced)
	}
}

// AwaitReady waits until Ready.
func (h *Host) AwaitReady(ctx context.Context) error {
	select {
	case <-h.synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Ready reports whether this server has passed its start-up gate and caught up.
func (h *Host) Ready() bool {
	select {
	case <-h.synced:
		return true
	default:
		return false
	}
}

// Close stops the host. It hands nothing over: call Node.Resign first for that.
func (h *Host) Close() error {
	h.Hub.Close()
	h.stop()
	err := h.Node.Close()
	h.running.Wait()
	return err
}

// pause waits for d or for early, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// post queues an item, and reports whether there was room.
func post[T any](queue chan<- T, item T) bool {
	select {
	case queue <- item:
		return true
	default:
		return false
	}
}

// signal wakes a goroutine that sleeps on a channel of capacity one.
func signal(wake chan<- struct{}) { post(wake, struct{}{}) }

// decodeEntry reads a log entry, which starts with its format. Every replica of
// this release fails alike on a malformed entry, so that is only a refusal. An
// entry of a later format may be one that others apply, so this server must stop.
func decodeEntry(data []byte, format int64, command wire.Coder) error {
	if written, _ := binary.Varint(data); written > format {
		panic(fmt.Sprintf("the log has an entry of format %d, and this release reads up to %d; upgrade this server", written, format))
	}
	return wire.Decode(data, command)
}
