package host

import (
	"context"
	"fmt"
	"hash/fnv"
	"sync"
	"sync/atomic"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Shard is one shard as a replica.StateMachine, and its owner while this node holds the lease.
//
// The replica calls it on a goroutine of the group's own, so a long turn delays
// only this shard's entries, and never an election or a heartbeat. A second
// goroutine feeds the owner. They take turns under mu.
type Shard struct {
	host  *Host
	id    grid.Shard
	clock Clock

	// state is written with both locks held, so either is enough to read it.
	// Logins take only stateMu, and so never wait for the owner.
	stateMu sync.RWMutex
	state   *shard.State

	mu    sync.Mutex
	term  uint64       // zero unless this server leads
	owner *owner.Owner // nil until the lease's first turn
	// epoch is the owner's, and owning ends with it. spent is that of the last lease which this node has given up.
	epoch, spent uint64
	owning       context.Context
	// outbox has the owner's proposals, in order, and forwarding means that a task is sending them to the leader.
	outbox     []*outgoing
	forwarding bool
	tenure     atomic.Pointer[tenure]
	// confirmed is the timer's reading at the last sign of a leader, and released the last epoch that a holder has given back.
	confirmed atomic.Int64
	released  atomic.Uint64
	// begun is the last epoch in which the holder was seen to have an owner.
	begun   atomic.Uint64
	tending atomic.Bool
	// watched is the tenure that keepLeases last saw, and blamed the last epoch that it held against a worker.
	watched *tenure
	blamed  uint64
	tail    tail
	// settling means that an entry is on its way which must precede any owner.
	settling bool
	// failed lasts from an owner's panic until all that it proposed is applied. failedAt is the timer's reading at the last one.
	failed   bool
	failedAt atomic.Int64
	spoiling atomic.Bool
	// turnBegan is the timer's reading at the start of the present turn, or zero.
	turnBegan atomic.Int64
	// turn holds the inputs of the present turn that have yet to be passed on.
	turn []input
	// errands holds the steps of errands that wait for the next turn. endErrands ends those of the present owner.
	errands    []input
	endErrands func()
	// open holds the requests that the owner has yet to answer.
	open   map[uint64]*openRequest
	lastID uint64
	// jumps is how often the time had leapt when the owner began, and lastNow the last time that it was given.
	jumps   uint64
	lastNow protocol.Instant
	// estate is nil unless a takeover is under way, or its owner is a stand-in.
	estate *estate
	loans  loans
	// retired sums the counters of earlier owners.
	retired owner.Stats

	// What devices say waits for the beat. Other inputs do not.
	urgent, telemetry backlog
	inputs            chan input
	optional, brief   optional
	taken             takenReadings
	// wake asks for a turn at once, and hurry for one on the next quick beat.
	wake, hurry chan struct{}
}

func newShard(h *Host, id grid.Shard) *Shard {
	clock := h.Clock
	if h.with.ShardClock != nil {
		clock = h.with.ShardClock(id)
	}
	state := shard.New()
	state.Level = firstLevel
	g := &Shard{
		host: h, id: id, clock: clock, state: state, open: map[uint64]*openRequest{}, endErrands: func() {},
		urgent: backlog{limit: urgentBytes}, telemetry: backlog{limit: telemetryBytes},
		inputs: make(chan input, inputDepth), optional: optional{queue: make(chan input, inputDepth)}, brief: optional{queue: make(chan input, inputDepth)},
		wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1),
	}
	g.tenure.Store(new(tenure))
	return g
}

// Apply implements replica.StateMachine.
func (g *Shard) Apply(e replica.Entry, rows replica.Rows) any {
	g.host.logged.Add(uint64(len(e.Data)))
	command := new(shard.Command)
	if err := decodeEntry(e.Data, command); err != nil {
		g.host.log.Error("refused a malformed command", "shard", g.id, "index", e.Index, "error", err)
		return err
	}
	g.applyEntry(command, fedEntry{Term: e.Term, Index: e.Index, Data: e.Data}).Record.WriteTo(rows)
	return nil
}

// ApplyCommand applies a committed command. Its caller stores the result's record.
func (g *Shard) ApplyCommand(command *shard.Command, term, index uint64) *shard.Result {
	return g.applyEntry(command, fedEntry{Term: term, Index: index})
}

func (g *Shard) applyEntry(command *shard.Command, e fedEntry) *shard.Result {
	g.mu.Lock()
	defer g.mu.Unlock()
	hold := g.host.with.Trace.Hold(int(g.id))
	g.stateMu.Lock()
	g.spoilIfAsked()
	result := g.state.Apply(command, e.Term, e.Index)
	g.stateMu.Unlock()
	if g.host.with.Trace != nil {
		hold.For("apply " + kindOf(command.Change))
	}
	if g.keepForWorker(e, result); g.host.isWorker() && outcomeOf(result) != e.Outcome {
		g.spent = g.state.Lease.Epoch // before its owner can act on it
	}
	g.host.noteLevel(replica.GroupID(g.id), g.state.Level)
	if command.Undated != nil || is[*shard.Date](command.Change) {
		g.noteUndated()
	}
	if observe := g.host.with.ShardApplied; observe != nil {
		observe(g.id, g.state, result)
	}
	if g.checkLease(); g.owner != nil {
		g.applied(result)
		hold.For("follow")
	}
	return result
}

func (g *Shard) applied(result *shard.Result) {
	defer g.survive()
	for _, slot := range result.Disconnect {
		g.host.with.Link.Kick(grid.Route{Shard: g.id, Slot: slot})
	}
	g.concluded(result.Command)
	g.owner.Applied(g.now(), result)
	g.flush()
	signal(g.wake)
}

// Snapshot implements replica.StateMachine.
func (g *Shard) Snapshot(put func([]byte) error) error { return replica.Split(g.state, put) }

// Restore implements replica.StateMachine.
func (g *Shard) Restore(pieces replica.Pieces) error {
	state := new(shard.State)
	if err := replica.Join(pieces, state); err != nil {
		return fmt.Errorf("reading shard %d: %w", g.id, err)
	}
	g.replace(state)
	return nil
}

// replace gives the shard another state, which no owner that it has can follow.
func (g *Shard) replace(state *shard.State) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.owner != nil {
		g.dismiss()
	}
	g.tail.dropFirst(len(g.tail.entries))
	g.stateMu.Lock()
	defer g.stateMu.Unlock()
	g.state, g.estate = state, nil
	g.noteTenure()
	g.host.noteLevel(replica.GroupID(g.id), state.Level)
	g.noteUndated()
}

// Weight implements replica.StateMachine. A shard that is on a worker is little work to lead.
func (g *Shard) Weight() int {
	g.stateMu.RLock()
	defer g.stateMu.RUnlock()
	if g.state.Lease.Holder.Worker != "" {
		return 0
	}
	return len(g.state.Devices)
}

// Lead implements replica.StateMachine.
func (g *Shard) Lead(term uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.term = term
	g.noteTenure()
	signal(g.wake)
}

// Follow implements replica.StateMachine.
func (g *Shard) Follow() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.term = 0
	g.confirmed.Store(int64(g.host.Elapsed()))
	g.checkLease()
	signal(g.wake) // it may be waiting to take over
}

// retire drops the owner, if there is one.
func (g *Shard) retire() {
	g.endErrands()
	g.retired, g.owner, g.outbox = g.stats(), nil, nil
	for _, open := range g.open {
		open.answer(owner.Reply{Err: errNotOwner})
	}
	clear(g.open)
}

func (g *Shard) stats() owner.Stats {
	if g.owner == nil {
		return g.retired
	}
	return addStats(g.retired, g.owner.Stats())
}

func (g *Shard) reports(batch relay.Reports) input {
	return func(o *owner.Owner, now protocol.Instant) {
		if o == nil {
			return
		}
		heard := 0
		batch.Each(g.valid, func(slot grid.Slot, report *protocol.Report) {
			heard++
			g.report(now, slot, report, heard <= heardInABatch)
		})
	}
}

// valid reports whether a login still holds. The caller holds either lock.
func (g *Shard) valid(grant relay.Grant) bool {
	if int(grant.Slot) >= len(g.state.Devices) {
		return false
	}
	device := &g.state.Devices[grant.Slot]
	return device.Standing != shard.Gone && device.Serial == grant.Serial && markOf(device) == grant.Mark
}

// markOf returns what a device's grants carry of its identity.
func markOf(device *shard.Device) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(device.ID))
	return hash.Sum64() + uint64(device.RevokedIn)
}

// flush carries out the owner's effects.
func (g *Shard) flush() {
	effects := g.owner.Take()
	for _, command := range effects.Proposals {
		g.host.setLevel(replica.GroupID(g.id), command)
		g.outbox = append(g.outbox, &outgoing{command: command, span: g.traceCommit(command)})
	}
	g.offer()
	for i := range effects.Downlinks {
		d := &effects.Downlinks[i]
		g.host.with.Link.Send(grid.Route{Shard: g.id, Slot: d.Slot}, &d.Downlink)
	}
	if len(effects.Downlinks) > 0 {
		g.host.with.Link.Flush()
	}
	g.logPeaks(effects.BookedPeaks)
	for _, loan := range effects.Loans {
		g.lend(loan)
	}
	for _, reply := range effects.Replies {
		g.open[reply.ID].answer(reply)
		delete(g.open, reply.ID)
	}
}
