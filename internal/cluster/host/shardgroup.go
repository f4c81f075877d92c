package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// inputDepth bounds the requests and meter readings that wait for an owner.
const inputDepth = 1024

// Owners hear from devices on a beat of the wall clock, the same for all. The acknowledgements of every shard
// then reach the log together and share messages and syncs, where each would otherwise start a round of its own.
const (
	beatEvery protocol.Millis = 50
	// restingBeat serves while devices send only telemetry, for which nobody waits.
	restingBeat  protocol.Millis = 500
	shortestBeat                 = 5 * time.Millisecond // for a sped-up clock
)

// shardGroup is one shard as a replica.StateMachine, and its owner while this server leads.
//
// The replica calls it on a goroutine of the group's own, so a long plan delays
// only this shard's entries, and never an election or a heartbeat. A second
// goroutine feeds the owner. They take turns under mu.
type shardGroup struct {
	host *Host
	id   grid.Shard

	// state is written with both locks held, so either is enough to read it.
	// Logins take only stateMu, and so never wait for the planner.
	stateMu sync.RWMutex
	state   *shard.State
	// snapshotBytes is the size of the last, which spares the next from growing by steps.
	snapshotBytes int

	mu    sync.Mutex
	term  uint64       // zero unless this server leads
	owner *owner.Owner // nil until the term's first turn
	// open holds the requests that the owner has yet to answer.
	open   map[uint64]chan<- owner.Reply
	lastID uint64
	// retired sums the counters of earlier owners.
	retired owner.Stats

	// What devices say waits for the beat. Other inputs do not.
	urgent, telemetry backlog
	inputs            chan input
	// wake asks for a turn at once, and hurry for one on the next quick beat.
	wake, hurry chan struct{}
}

// input is work for the owner, which is nil if this server does not own the shard.
type input func(o *owner.Owner, now protocol.Instant)

var errNotOwner = schema.Errorf(schema.Unavailable, "the shard is changing owner; try again")

func newShardGroup(h *Host, id grid.Shard) *shardGroup {
	return &shardGroup{
		host: h, id: id, state: shard.New(), open: map[uint64]chan<- owner.Reply{},
		urgent: backlog{limit: urgentBytes}, telemetry: backlog{limit: telemetryBytes},
		inputs: make(chan input, inputDepth), wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1),
	}
}

func (g *shardGroup) Apply(e replica.Entry, rows replica.Rows) any {
	command := new(shard.Command)
	if err := decodeEntry(e.Data, shard.Format, command); err != nil {
		g.host.log.Error("refused a malformed command", "shard", g.id, "index", e.Index, "error", err)
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stateMu.Lock()
	result := g.state.Apply(command, e.Term, e.Index)
	g.stateMu.Unlock()
	if _, ok := command.Change.(*shard.Reports); ok && g.host.Clock.Trusted() {
		g.host.commits.add(Commit{Shard: g.id, Proposed: command.At, Applied: g.host.Clock.Now()})
	}
	if g.owner != nil {
		for _, slot := range result.Disconnect {
			g.host.Hub.Kick(grid.Route{Shard: g.id, Slot: slot})
		}
		g.owner.Applied(g.host.Clock.Now(), result)
		g.flush()
		signal(g.wake)
	}
	result.Record.WriteTo(rows)
	return nil
}

func (g *shardGroup) Snapshot() []byte {
	snapshot := wire.Append(make([]byte, 0, g.snapshotBytes+g.snapshotBytes/8), g.state)
	g.snapshotBytes = len(snapshot)
	return snapshot
}

func (g *shardGroup) Restore(snapshot []byte) error {
	state := new(shard.State)
	if err := wire.Decode(snapshot, state); err != nil {
		return fmt.Errorf("reading shard %d: %w", g.id, err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stateMu.Lock()
	defer g.stateMu.Unlock()
	g.state = state
	return nil
}

func (g *shardGroup) Lead(term uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.term = term
	signal(g.wake)
}

func (g *shardGroup) Follow() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.retired, g.term, g.owner = g.stats(), 0, nil
	g.host.Hub.Disown(g.id)
	for _, answer := range g.open {
		answer <- owner.Reply{Err: errNotOwner}
	}
	clear(g.open)
}

func (g *shardGroup) stats() owner.Stats {
	if g.owner == nil {
		return g.retired
	}
	return addStats(g.retired, g.owner.Stats())
}

// run gives the owner a turn whenever there is input, and on every beat.
func (g *shardGroup) run(ctx context.Context) {
	if g.host.AwaitReady(ctx) != nil {
		return
	}
	var next <-chan time.Time // nil while there is no owner
	for hurry := g.hurry; ctx.Err() == nil; {
		var first input
		onBeat := false
		select {
		case first = <-g.inputs:
		case <-g.wake:
		case <-hurry:
			next, hurry = g.nextBeat(beatEvery), nil
			continue
		case <-next:
			next, hurry, onBeat = nil, g.hurry, true
		case <-ctx.Done():
		}
		if g.turn(first, onBeat) && next == nil {
			next = g.nextBeat(restingBeat)
		}
	}
}

func (g *shardGroup) nextBeat(every protocol.Millis) <-chan time.Time {
	return time.After(quiet.UntilBeat(time.Now(), max(g.host.config.Clock.Real(every), shortestBeat)))
}

// hear queues what devices have said for the next beat, and reports whether there was room.
func (g *shardGroup) hear(queue *backlog, work input, bytes int) bool {
	added, filling := queue.add(work, bytes)
	if queue == &g.urgent || filling {
		signal(g.hurry)
	}
	return added
}

// turn passes on what was waiting when it began, and
// lets the owner take one step. It reports whether there is an owner.
func (g *shardGroup) turn(first input, onBeat bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	clock := g.host.Clock
	if g.owner == nil && g.term != 0 {
		g.owner = owner.New(g.state, g.term, clock.Now())
		g.host.Hub.Own(g.id, g.term)
	}
	if g.owner != nil {
		g.owner.TrustClock(clock.Trusted())
	}
	for _, work := range g.waiting(first, onBeat) {
		work(g.owner, clock.Now())
	}
	if g.owner == nil {
		return false
	}
	g.flush() // so that no answer waits for a plan
	if g.owner.Tick(clock.Now()) {
		signal(g.wake)
	}
	g.flush()
	return true
}

// waiting takes a turn's inputs from their queues, the most pressing first.
func (g *shardGroup) waiting(first input, onBeat bool) (inputs []input) {
	if first != nil {
		inputs = append(inputs, first)
	}
	if onBeat {
		inputs = append(inputs, g.urgent.take()...)
	}
	for range len(g.inputs) {
		inputs = append(inputs, <-g.inputs)
	}
	if onBeat {
		inputs = append(inputs, g.telemetry.take()...)
	}
	return inputs
}

func (g *shardGroup) reports(batch relay.Reports) input {
	return func(o *owner.Owner, now protocol.Instant) {
		if o == nil {
			return
		}
		for slot := range batch.Slots {
			o.Prefetch(slot)
		}
		batch.Each(g.valid, func(slot grid.Slot, report *protocol.Report) { o.Report(now, slot, report) })
	}
}

// valid reports whether a login still holds. The caller holds either lock.
func (g *shardGroup) valid(grant relay.Grant) bool {
	if int(grant.Slot) >= len(g.state.Devices) {
		return false
	}
	device := &g.state.Devices[grant.Slot]
	return device.Standing != shard.Gone && device.Serial == grant.Serial
}

// flush carries out the owner's effects.
func (g *shardGroup) flush() {
	effects := g.owner.Take()
	for _, command := range effects.Proposals {
		command.Format = max(g.state.Format, g.host.shardFormat())
		g.host.Node.Submit(replica.GroupID(g.id), g.term, wire.Append(nil, command), func(refusal any, err error) {
			if refusal != nil || err != nil && !errors.Is(err, replica.ErrUnknownOutcome) {
				g.dropped(command)
			}
		})
	}
	for i := range effects.Downlinks {
		d := &effects.Downlinks[i]
		g.host.Hub.Send(grid.Route{Shard: g.id, Slot: d.Slot}, &d.Downlink)
	}
	if len(effects.Downlinks) > 0 {
		g.host.Hub.Flush()
	}
	for _, reply := range effects.Replies {
		g.open[reply.ID] <- reply
		delete(g.open, reply.ID)
	}
}

func (g *shardGroup) dropped(command *shard.Command) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.owner != nil {
		g.owner.Dropped(g.host.Clock.Now(), command)
	}
}

// request has this server's owner answer.
func (g *shardGroup) request(ctx context.Context, request owner.Request) (*owner.Reply, error) {
	if request.Query != nil || request.Preview != nil {
		// A read commits nothing, so only this shows that no other server has taken over.
		if err := g.host.Node.Barrier(ctx, replica.GroupID(g.id)); err != nil {
			return nil, err
		}
	}
	answer := make(chan owner.Reply, 1)
	err := g.send(func(o *owner.Owner, now protocol.Instant) {
		if o == nil || ctx.Err() != nil {
			answer <- owner.Reply{Err: errNotOwner}
			return
		}
		g.lastID++
		request.ID, g.open[g.lastID] = g.lastID, answer
		o.Request(now, &request)
	})
	if err != nil {
		return nil, err
	}
	select {
	case reply := <-answer:
		if reply.Err != nil {
			return nil, reply.Err
		}
		return &reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// meter gives readings to this server's owner. They are soft state, so it does not wait.
func (g *shardGroup) meter(readings []grid.MeterReading) error {
	return g.send(func(o *owner.Owner, now protocol.Instant) {
		for i := 0; o != nil && i < len(readings); i++ {
			o.Meter(now, readings[i])
		}
	})
}

func (g *shardGroup) send(work input) error {
	if g.host.Node.Leader(replica.GroupID(g.id)) != g.host.Node.ID() {
		return errNotOwner
	}
	if !post(g.inputs, work) {
		return schema.Errorf(schema.Unavailable, "shard %d has too many requests in hand; try again", g.id)
	}
	return nil
}
