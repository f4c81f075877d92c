package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/peer"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// inboxDepth bounds the inputs waiting for the core. Beyond it their senders wait.
const inboxDepth = 4096

// Node is one running server. Its methods may be called from any goroutine.
type Node struct {
	config    Config
	database  *store.Pebble
	disk      *store.Store
	transport *peer.Transport

	// inbox holds inputs, which run on the goroutine that owns the core.
	inbox chan func(*core.Core)
	// started is closed once the node has an identity, and with it appliers and a core.
	started  chan struct{}
	appliers []*core.Applier
	queues   []*taskQueue // by group, like appliers
	turns    *turns
	picture  atomic.Pointer[picture]
	cluster  atomic.Uint64
	// caller is the address of a server that has called this one while its disk was empty.
	caller   atomic.Pointer[string]
	diskFree atomic.Uint64
	// compactFrom is the end of the latest burst. See Postpone.
	compactFrom atomic.Pointer[time.Time]
	// Any of these has the core give up its groups. resigned is for good.
	unwilling, choked, resigned atomic.Bool

	ctx     context.Context // ends when the node stops, with the reason as its cause
	stop    context.CancelCauseFunc
	running sync.WaitGroup
	// reading is held by callers that have a view of the database, to keep it open.
	reading sync.RWMutex
	// spooling guards the name under which spools are made.
	spooling sync.Mutex
	closing  func() error
}

// Open starts a server. It does not wait for any other: until Status says
// Ready, the node refuses proposals and reads. It closes the listener if it fails.
func Open(config Config) (_ *Node, err error) {
	defer func() {
		if err != nil {
			config.Listener.Close()
		}
	}()
	if err := config.complete(); err != nil {
		return nil, err
	}
	n := &Node{config: config, inbox: make(chan func(*core.Core), inboxDepth), started: make(chan struct{}), turns: newTurns(cmp.Or(config.Cores, runtime.GOMAXPROCS(0)))}
	n.picture.Store(&picture{changed: make(chan struct{})})
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	c, err := n.openDisk()
	if err != nil {
		n.stop(err)
		return nil, explain(config.Dir, err)
	}
	n.closing = sync.OnceValue(n.close)
	n.transport = peer.New(peer.Config{
		Listener: config.Listener, ServerTLS: config.ServerTLS, ClientTLS: config.ClientTLS,
		Dial: config.Dial, Log: config.Log,
		Receive:      n.receive,
		Disconnected: func(from core.Sender) { _ = n.post(func(c *core.Core) { c.Disconnected(from) }) },
		Probed:       n.probed,
		Handlers:     n.handlers(),
		WorkerOf:     config.WorkerOf, HandleWorker: config.HandleWorker,
	})
	n.spawn(n.transport.Serve)
	n.spawn(n.watchDisk)
	n.spawn(func() error { return n.run(c) })
	return n, nil
}

// explain adds the way out to an error about the data directory.
func explain(dir string, err error) error {
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%s: %w; if the other servers are sound, move this directory aside and start again to copy their data", dir, err)
	}
	if errors.Is(err, ErrOtherHistory) {
		return fmt.Errorf("%s: %w; move this directory aside and start again", dir, err)
	}
	return fmt.Errorf("%s: %w", dir, err)
}

// openDisk opens the database, and returns the core if the disk has an identity.
func (n *Node) openDisk() (c *core.Core, err error) {
	if err := n.config.FS.MkdirAll(n.config.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := n.checkRoom(); err != nil {
		return nil, err
	}
	damaged := func(err error) { n.stop(explain(n.config.Dir, err)) }
	if n.database, err = store.OpenPebble(yieldingFS{n.config.FS, n}, n.config.Dir, n.config.Log, damaged); err != nil {
		return nil, err
	}
	n.disk = store.New(n.database)
	n.disk.NewSpool = n.newSpool
	identity, err := n.convertDisk()
	switch {
	case err != nil:
	case identity != nil && n.config.MemberOf != 0 && n.config.MemberOf != identity.Cluster:
		err = fmt.Errorf("%w: it belongs to another cluster, or to the one before a restore", ErrOtherHistory)
	case identity != nil && n.config.RestoreFrom != "" && !bytes.Equal(identity.Origin, n.config.Origin):
		err = fmt.Errorf("%w: it was here before the restore", ErrOtherHistory)
	case identity != nil:
		c, err = n.startCore(*identity)
	case len(n.config.Founders) == 0:
		err = errors.New("the directory is empty; name the servers to found or join a cluster with")
	}
	if err != nil {
		return nil, errors.Join(err, n.database.Close())
	}
	return c, nil
}

// convertDisk brings the disk to this release's format, and returns its identity if it has one.
func (n *Node) convertDisk() (*store.Identity, error) {
	version, err := n.disk.Version()
	if err == nil && version != 0 && version < store.FormatVersion && n.config.Converter != nil {
		err = n.config.Converter.Directory(version, n.database, n.checkRoom)
	}
	if err != nil {
		return nil, err
	}
	return n.disk.Identity()
}

// RaiseVersion makes releases of an earlier format refuse this server's disk, and then lets it hold what they could not use.
func (n *Node) RaiseVersion(to int64) error {
	release, err := n.keepOpen()
	if err != nil {
		return err
	}
	defer release()
	if err := n.disk.RaiseVersion(to); err != nil || to < int64(wire.Format8) {
		return err
	}
	return n.database.AllowBlobs()
}

func (n *Node) startCore(identity store.Identity) (*core.Core, error) {
	if identity.Name != n.config.Name {
		return nil, fmt.Errorf("the data belongs to server %s, not %s; check the name and the directory", identity.Name, n.config.Name)
	}
	if err := n.checkGroups(identity.Groups); err != nil {
		return nil, err
	}
	var hints []string
	for _, founder := range n.config.Founders {
		hints = append(hints, founder.Address)
	}
	c, appliers, err := core.Start(core.Config{
		Hints:    hints,
		Identity: identity, Address: n.config.Address, Incarnation: rand.Uint64(),
		CheckpointBytes: n.config.CheckpointBytes, ApplyingBytes: n.config.ApplyingBytes,
		AuditEvery: n.config.AuditEvery, Pressing: n.config.Pressing, Log: n.config.Log,
	}, n.disk, n.config.Machines)
	if err != nil {
		return nil, err
	}
	n.appliers = appliers
	for range appliers {
		n.queues = append(n.queues, newTaskQueue())
	}
	n.cluster.Store(identity.Cluster)
	n.publish(c, true)
	close(n.started)
	return c, nil
}

func (n *Node) checkGroups(founded int) error {
	if founded != len(n.config.Machines) {
		return fmt.Errorf("the cluster was founded with %d groups and this server is set up for %d; the number cannot change", founded, len(n.config.Machines))
	}
	return nil
}

// spawn runs work on a goroutine. An error stops the node.
func (n *Node) spawn(work func() error) {
	n.running.Go(func() {
		if err := work(); err != nil {
			n.stop(err)
		}
	})
}

// Done is closed when the node stops, by Close or by itself. Close must still be called.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns why the node has stopped, or nil while it runs.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Close stops the node. Once it returns, no state machine or callback is called again.
func (n *Node) Close() error { return n.closing() }

func (n *Node) close() error {
	n.stop(ErrClosed)
	n.transport.Close()
	n.running.Wait()
	n.reading.Lock()
	defer n.reading.Unlock()
	return n.database.Close()
}

// usable returns an error unless the node has a core and is running.
func (n *Node) usable() error {
	select {
	case <-n.started:
		return n.Err()
	default:
		return ErrNotJoined
	}
}

// post queues an input for the core.
func (n *Node) post(input func(*core.Core)) error {
	if err := n.usable(); err != nil {
		return err
	}
	select {
	case n.inbox <- input:
		return nil
	case <-n.Done():
		return n.Err()
	}
}

func (n *Node) receive(e *core.Envelope) {
	if err := n.post(func(c *core.Core) { c.Receive(e) }); err != nil && e.Beacon != nil {
		n.caller.Store(&e.Beacon.Address)
	}
}
