// Package host runs the pure state machines on a replica. It applies entries to packages control and
// shard, gives owners and the coordinator their turns, carries out their effects, and lets any server
// reach whichever one leads a group.
//
// A Host is given its clock, log, network, devices and scheduling, so the simulators run the same
// code as a Server, which gives it real ones.
//
// A Worker runs only owners, on copies of the shards that it is leased.
//
// Every server holds every group, so whatever is replicated is read locally,
// after a barrier. Only changes and an owner's soft state need the leader.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// ControlGroup is the control group's number. Shard n is group n.
const ControlGroup replica.GroupID = 0

// Clock is the cluster's time on one server.
type Clock interface {
	Now() protocol.Instant
	// Trusted reports whether the server may grant, and tell devices the time.
	Trusted() bool
}

// Replica is the log and the other servers. Each method is described on replica.Node.
type Replica interface {
	ID() replica.ServerID
	Leader(replica.GroupID) replica.ServerID
	Changed() <-chan struct{}
	Status() replica.Status
	Astray() bool
	Submit(group replica.GroupID, term uint64, data []byte, done func(result any, err error))
	Barrier(context.Context, replica.GroupID) error
	Skim(context.Context, replica.GroupID) error
	Scan(group replica.GroupID, from, until []byte, visit func(key, value []byte) bool) error
	Postpone([]replica.GroupID, time.Duration, replica.Pressing)
	// Call reaches Host.Handle on another server.
	Call(ctx context.Context, to replica.ServerID, request []byte) ([]byte, error)
}

// Link is the way to devices. Each method is described on relay.Hub.
type Link interface {
	Own(shard grid.Shard, epoch uint64)
	Disown(grid.Shard)
	Send(grid.Route, *protocol.Downlink)
	Flush()
	Kick(...grid.Route)
}

// Surroundings is what a host runs in. The fields from Keeper on are optional.
type Surroundings struct {
	Shards    int
	Scheduler sched.Scheduler
	Clock     Clock
	// Pace says how fast Clock runs against the scheduler's timer.
	Pace    clock.Clock
	Link    Link
	Devices identity.Secret
	Log     *slog.Logger
	// Found, on a founding server, gives a new cluster its first admin.
	Found *control.Found

	// Keeper is what Clock reads, unless that is always right. The host tells it what peers, devices and meters say.
	// SetWilling goes with it, and is described on replica.Node.
	Keeper     *timekeeper.Keeper
	SetWilling func(bool)
	// Run goes with it too. It is drawn at random at each start, and names the scheduler's timer to other servers.
	Run uint64
	// Boot and Began are as in a control.Timer.
	Boot  uint64
	Began time.Duration
	// Incarnation, drawn at random at each start, names this run in leases. Without one there are none, and leaders own their shards.
	// HandOver goes with it, and is described on replica.Node.
	Incarnation uint64
	HandOver    func(replica.GroupID, replica.ServerID)
	// CallWorker reaches Handle on a worker that has checked in. Its error is syscall.ECONNREFUSED if nothing listens there.
	CallWorker func(ctx context.Context, address string, request []byte) ([]byte, error)
	// Worker is the name of a host that is one, and Willing whether it wants shards.
	Worker  string
	Willing func() bool
	// FoundLevel is the format level of a new cluster, if that is not the latest.
	FoundLevel wire.Level
	// Describe returns what this server tells its peers, and RenewCertificate replaces its certificate.
	Describe         func() Description
	RenewCertificate func() error
	// ControlApplied sees each command straight after it is applied, and a nil one after a snapshot.
	ControlApplied func(*control.State, *control.Command)
	// ShardApplied sees each result before the owner does.
	ShardApplied func(grid.Shard, *shard.State, *shard.Result)
	// Propose takes the place of Replica.Submit for a log that holds commands as they
	// are, and gives them to ApplyControl and Shard.ApplyCommand. It saves encoding them.
	Propose func(group replica.GroupID, term uint64, command any, done func(result any, err error))
	// ShardClock is for shards that each run in a time of their own. Their caller gives them their turns, and calls Prompt.
	ShardClock func(grid.Shard) Clock
	// ShardErrand goes with it, and takes their owners' errands to run.
	ShardErrand func(grid.Shard, *owner.Errand)
	// SurvivePanics drops an owner that panics, and not the process. Simulators leave it off, so that they fail.
	SurvivePanics bool
	// Processors returns how many sections may be planned at once. The default is one.
	Processors func() int
	// SideBySide does pieces of work that never wait, while its caller holds a lock. The default does them in turn.
	SideBySide owner.Each
	// Takeovers is how many shards may read their models at once, or zero for any number.
	Takeovers int
	// Viewers is the same for work on views and upkeep. If those had every processor, each step of a change would wait for one.
	Viewers int
	// Trace records where the time goes.
	Trace *trace.Recorder
}

// Host is one server's running state machines. It is safe for concurrent use.
type Host struct {
	sightings sightings

	sched.Scheduler
	Node  Replica
	Clock Clock

	with    Surroundings
	log     *slog.Logger
	control *controlGroup
	shards  []*Shard        // by shard, less one
	levels  []atomic.Uint32 // by group
	logged  atomic.Uint64
	peers   peers
	pauses  pauses
	// whyAside holds a string.
	whyAside atomic.Value

	takeovers, viewers line
	// previews are the places for those that operators ask of this server.
	previews   slots
	processors processors
	// strength and cost are a worker's, as in its report.
	strength, cost atomic.Uint32
	efforts        efforts

	// leasing asks for a look at the leases.
	leasing chan struct{}
	workers sightedWorkers
	// startedAt and readyAt are readings of the timer. Until calmFrom, no lease moves only to even the load.
	startedAt, readyAt time.Duration
	calmFrom           atomic.Int64
	// life is the context of Run.
	life context.Context

	// opened is closed once Node is set, and synced once the control state has first caught up.
	opened, synced chan struct{}
}

// New returns a host with empty state machines. Give Machines and Handle to a replica, and that to Attach.
func New(with Surroundings) *Host {
	h := &Host{Scheduler: with.Scheduler, Clock: with.Clock, with: with, log: with.Log, opened: make(chan struct{}), synced: make(chan struct{})}
	h.leasing, h.workers.byName = make(chan struct{}, 1), map[string]*sighted{}
	h.takeovers.places, h.viewers.places = with.Takeovers, with.Viewers
	h.levels = make([]atomic.Uint32, 1+with.Shards)
	h.control, h.previews, h.processors.count = newControlGroup(h), newSlots(previewsAtOnce), with.Processors
	if with.Processors == nil {
		h.processors.count = func() int { return 1 }
	}
	if with.SideBySide == nil {
		h.with.SideBySide = owner.InTurn
	}
	for id := range grid.Shard(with.Shards) {
		h.shards = append(h.shards, newShard(h, id+1))
	}
	return h
}

// Machines returns the state machine of each group.
func (h *Host) Machines() []replica.StateMachine {
	machines := []replica.StateMachine{h.control}
	for _, g := range h.shards {
		machines = append(machines, g)
	}
	return machines
}

// Attach gives the host its replica.
func (h *Host) Attach(node Replica) {
	h.Node = node
	close(h.opened)
}

// Run does the host's own work until ctx ends.
func (h *Host) Run(ctx context.Context) {
	h.life, h.startedAt = ctx, h.Elapsed()
	work := []func(context.Context){h.synchronize, h.control.run}
	if h.with.ShardClock == nil {
		work = append(work, h.watchPauses)
		for _, g := range h.shards {
			work = append(work, g.run)
		}
	}
	if h.with.Keeper != nil {
		work = append(work, h.keepTime)
	}
	if h.with.Incarnation != 0 {
		work = append(work, h.keepLeases)
	}
	sched.Each(h, len(work), func(i int) { work[i](ctx) })
}

// synchronize waits for the control state to catch up. Until then this server
// may not know a simulation's time, nor which devices exist, so it owns nothing.
func (h *Host) synchronize(ctx context.Context) {
	for !h.Node.Status().Ready || h.Node.Barrier(ctx, ControlGroup) != nil {
		if !h.pause(ctx, retryPause, nil) {
			return
		}
	}
	if h.AwaitControl(ctx, (*control.State).Founded) != nil || !h.awaitRunningLevel(ctx) {
		return
	}
	if h.with.Keeper != nil {
		h.checkTime(ctx)
	}
	h.readyAt = h.Elapsed()
	close(h.synced)
}

// AwaitReady waits until Ready.
func (h *Host) AwaitReady(ctx context.Context) error { return h.await(ctx, h.synced) }

// standAsideUntilReady is AwaitReady, but has the replica lead nothing if that takes long. The replica counts as caught up once it has stored
// the control state, which for a large fleet takes many seconds more to read. Until then it could give no lease, and renew none.
func (h *Host) standAsideUntilReady(ctx context.Context) error {
	const usual = time.Second / 2
	for !h.Node.Status().Ready && h.pause(ctx, retryPause, nil) {
	}
	if h.pause(ctx, usual, h.synced) && !closed(h.synced) {
		h.with.SetWilling(false)
		defer h.with.SetWilling(true)
	}
	return h.AwaitReady(ctx)
}

// Ready reports whether this server has passed its start-up gate and caught up, and has no state that is known to be wrong.
func (h *Host) Ready() bool { return closed(h.synced) && !h.Node.Astray() }

// Logged returns how many bytes of the shards' logs this server has applied since it started.
func (h *Host) Logged() uint64 { return h.logged.Load() }

// submit proposes a *control.Command or a *shard.Command, as Replica.Submit does.
func (h *Host) submit(group replica.GroupID, term uint64, command wire.Message, done func(result any, err error)) {
	if h.setLevel(group, command); h.with.Propose != nil {
		h.with.Propose(group, term, command, done)
		return
	}
	data, err := encodeEntry(command)
	if err != nil {
		h.log.Error("did not propose a command", "group", group, "error", err)
		h.Go(func() { done(nil, err) }) // the caller may hold a lock that done takes
		return
	}
	h.Node.Submit(group, term, data, done)
}

// pause waits for d or for early, and reports whether ctx is still live.
func (h *Host) pause(ctx context.Context, d time.Duration, early <-chan struct{}) bool {
	return h.Wait(ctx, d, early) != sched.Ended
}

// await waits for a signal, and fails if ctx ends first.
func (h *Host) await(ctx context.Context, signal <-chan struct{}) error {
	if h.Wait(ctx, sched.Forever, signal) == sched.Ended {
		return ctx.Err()
	}
	return nil
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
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

// signal wakes a task that waits on a channel of capacity one.
func signal(wake chan<- struct{}) { post(wake, struct{}{}) }

// decodeEntry reads a log entry. Every replica of this release fails alike on a
// malformed entry, so that is only a refusal. An entry from a later release may
// be one that others apply, so this server must stop.
func decodeEntry(data []byte, command wire.Message) error {
	err := wire.Decode(data, command)
	if c, ok := command.(*shard.Command); ok && err == nil {
		err = c.Unpack()
	}
	if errors.Is(err, wire.ErrNewer) {
		panic(fmt.Sprint("cannot apply an entry of the log: ", err))
	}
	return err
}
