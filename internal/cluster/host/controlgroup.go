package host

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	idleStep = time.Second
	// askTimeout frees the task of a request that the coordinator has long since repeated.
	askTimeout = 30 * time.Second
	// armingTime outlasts a call to the largest fleet. Erring high costs only what followers then have to catch up.
	armingTime = 10 * protocol.Second
)

// controlGroup is the control state as a replica.StateMachine, and its coordinator while this server leads.
type controlGroup struct {
	host *Host

	mu    sync.RWMutex
	state *control.State
	// applied is closed and replaced at each change of the state.
	applied chan struct{}
	// importing means that a staged import is on its way to the shards.
	importing bool

	// index is the state's, for readers that must not wait for the lock.
	index atomic.Uint64
	// overruled, undated, forcedTerm and timeZone are the state's too.
	undated    atomic.Bool
	overruled  atomic.Uint32
	forcedTerm atomic.Uint64
	timeZone   atomic.Pointer[time.Location]
	times      indexTimes
	timers     peerTimers
	// inherited is the index at which this server last began to lead.
	inherited atomic.Uint64
	unnamed   atomic.Uint64 // counts the commands that came with no request id
	term      atomic.Uint64 // zero unless this server leads
	wake      chan struct{}
}

// applied is the result of a control command.
type applied struct {
	outcome control.Outcome
	err     error
	costly  bool
	index   uint64
}

var _ replica.Costly = applied{}

func (a applied) Costly() bool { return a.costly }

func newControlGroup(h *Host) *controlGroup {
	state := control.New(h.with.Shards)
	state.Level = firstLevel
	return &controlGroup{host: h, state: state, applied: make(chan struct{}), wake: make(chan struct{}, 1), timers: peerTimers{run: h.with.Run}}
}

// limitsKey is the row that holds an event's limits.
func limitsKey(id protocol.EventID) []byte {
	return binary.BigEndian.AppendUint32([]byte{'l'}, uint32(id))
}

func (g *controlGroup) Apply(e replica.Entry, rows replica.Rows) any {
	var command control.Command
	if err := decodeEntry(e.Data, &command); err != nil {
		g.host.log.Error("refused a malformed control command", "index", e.Index, "error", err)
		return applied{err: schema.Errorf(schema.Internal, "the command could not be read back: %v", err)}
	}
	return g.host.ApplyControl(&command, rows)
}

// ApplyControl applies a committed command, and returns the result for whoever proposed it.
func (h *Host) ApplyControl(command *control.Command, rows replica.Rows) any {
	g := h.control
	g.mu.Lock()
	defer g.mu.Unlock()
	oldest := g.state.OldestEvent()
	outcome, err := g.state.Apply(command)
	g.state.WriteRows(rows)
	if decide, ok := command.Change.(*control.Decide); ok && outcome.Event != 0 {
		rows.Put(limitsKey(outcome.Event), wire.AppendAt(g.state.Level, nil, &decide.Limits))
	}
	switch command.Change.(type) {
	case *control.Call, *control.Revise, *control.Confirm, *control.CallSeries, *control.Amend:
		g.clearTheWay(outcome.Event)
	}
	if kept := g.state.OldestEvent(); kept > oldest {
		rows.DeleteRange(limitsKey(0), limitsKey(kept))
	}
	g.changed(command)
	return applied{outcome, err, g.endsLargeImport(command.Change), g.state.Index()}
}

// endsLargeImport reports whether the shards now have all of a staged import. The entries that carry one out are
// tiny, so every restart would do it again. A checkpoint before then would also list every key as owed.
func (g *controlGroup) endsLargeImport(change control.Change) bool {
	if imported, ok := change.(*control.Import); ok && imported.Parts > 0 {
		g.importing = true
	}
	ends := g.importing && !g.state.Importing() && g.state.DeliveredThrough(g.state.Version())
	g.importing = g.importing && !ends
	return ends
}

// clearTheWay has this server put off what it can while an event's homes get new plans.
func (g *controlGroup) clearTheWay(id protocol.EventID) {
	shards, err := g.state.EventShards(id)
	if err != nil || !g.host.Ready() {
		return // the command was refused, or is being replayed
	}
	groups := make([]replica.GroupID, len(shards))
	for i, covered := range shards {
		groups[i] = replica.GroupID(covered)
	}
	g.host.Node.Postpone(groups, g.host.with.Pace.Real(armingTime), shard.ChangesEnrolment)
}

func (g *controlGroup) changed(command *control.Command) {
	if observe := g.host.with.ControlApplied; observe != nil {
		observe(g.state, command)
	}
	if before := g.index.Swap(g.state.Index()); command == nil || g.state.Index() > before {
		g.timers.note(g.state.Index(), command)
	}
	g.host.noteLevel(ControlGroup, g.state.Level)
	g.timers.noteUndated(ControlGroup, g.state.UndatedTimers(), g.host.Elapsed)
	g.overruled.Store(g.state.Overruled())
	g.undated.Store(g.state.SuspensionsUndated())
	g.forcedTerm.Store(g.state.ForcedTerm())
	if name, held := g.state.Settings().TimeZone, g.timeZone.Load(); held == nil || name != held.String() {
		if zone, err := localtime.Zone(name); err == nil {
			g.timeZone.Store(zone)
		}
	}
	g.times.note(g.state.Index(), g.host.Elapsed())
	close(g.applied)
	g.applied = make(chan struct{})
	signal(g.wake)
}

func (g *controlGroup) Snapshot(put func([]byte) error) error { return replica.Split(g.state, put) }

func (g *controlGroup) Restore(pieces replica.Pieces) error {
	state := new(control.State)
	if err := replica.Join(pieces, state); err != nil {
		return fmt.Errorf("reading the control state: %w", err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.state = state
	g.changed(nil)
	return nil
}

func (g *controlGroup) Lead(term uint64) {
	g.inherited.Store(max(g.index.Load(), 1))
	g.term.Store(term)
	signal(g.wake)
}

func (g *controlGroup) Follow() { g.Lead(0) }

func (g *controlGroup) run(ctx context.Context) {
	for ctx.Err() == nil {
		if term := g.term.Load(); term != 0 {
			g.coordinate(ctx, term)
		} else {
			g.host.pause(ctx, sched.Forever, g.wake)
		}
	}
}

// coordination is a coordinator, which takes its steps and the shards' replies in turn.
type coordination struct {
	sync.Mutex
	*coordinator.Coordinator
}

// coordinate runs a coordinator for one term, and one generation.
func (g *controlGroup) coordinate(ctx context.Context, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h, k := g.host, new(coordination)
	h.PeekControl(func(s *control.State) { k.Coordinator = coordinator.New(s, h.ageOf) })
	for overruled := g.overruled.Load(); ctx.Err() == nil && g.term.Load() == term && g.overruled.Load() == overruled; {
		if forced := g.forcing(term); forced != nil {
			h.submit(ControlGroup, term, forced, func(any, error) {})
			h.pause(ctx, idleStep, g.wake)
			continue
		}
		effects, idle := g.step(k)
		for _, command := range effects.Proposals {
			h.submit(ControlGroup, term, command, func(any, error) {})
		}
		for _, request := range effects.Requests {
			h.Go(func() { g.ask(ctx, k, request) })
		}
		wait := coordinator.RetryAfter.Duration()
		switch {
		case idle && h.with.ShardClock != nil:
			wait = sched.Forever // each turn would stop all the shards
		case idle:
			wait = idleStep
		}
		h.pause(ctx, wait, g.wake)
	}
}

// Prompt gives the coordinator a turn.
func (h *Host) Prompt() { signal(h.control.wake) }

// timer is for the coordinator's deadlines, which wait for machines.
func (h *Host) timer() protocol.Millis { return protocol.Millis(h.Elapsed().Milliseconds()) }

func (g *controlGroup) step(k *coordination) (effects coordinator.Effects, idle bool) {
	k.Lock()
	defer k.Unlock()
	g.mu.RLock()
	defer g.mu.RUnlock()
	if found := g.host.with.Found; found != nil && !g.state.Founded() {
		return coordinator.Effects{Proposals: []*control.Command{{Level: cmp.Or(g.host.with.FoundLevel, wire.CurrentFormat), At: g.host.Clock.Now(), Change: found}}}, true
	}
	k.TrustClock(g.host.Clock.Trusted(), g.host.Unproven())
	k.SetWary(g.host.wary())
	return k.Step(g.host.commandTime(), g.host.timer()), k.Idle()
}

func (g *controlGroup) ask(ctx context.Context, k *coordination, request coordinator.Request) {
	h := g.host
	limited, cancel := h.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := h.Ask(limited, request.Shard, *request.Request)
	if err != nil {
		reply = &owner.Reply{Err: public(err)}
	}
	reply.ID = request.ID
	k.Lock()
	defer k.Unlock()
	k.Reply(h.commandTime(), h.timer(), reply)
	signal(g.wake)
}

// propose stamps a command with the leader's time, and commits it.
func (g *controlGroup) propose(ctx context.Context, command control.Command) (control.Outcome, error) {
	if command.NeedsTrustedClock() {
		if err := g.host.awaitTrust(ctx, &command); err != nil {
			return control.Outcome{}, err
		}
	}
	term := g.term.Load()
	if term == 0 {
		return control.Outcome{}, replica.ErrNotLeader
	}
	if core.ForcedSince(g.forcedTerm.Load(), term) {
		return control.Outcome{}, errForced
	}
	command.At, command.TrustedAt, command.Proposed = g.host.commandTime(), g.host.Clock.Trusted(), g.host.readTimer()
	if command.Unproven, command.Unwitnessed = g.host.Unproven(), g.host.Unwitnessed(); command.NeedsTrustedClock() && !command.TrustedAt {
		return control.Outcome{}, errClockDoubted
	}
	var result applied
	done := make(chan struct{})
	g.host.submit(ControlGroup, term, &command, func(value any, err error) {
		if result.err = err; err == nil {
			result = value.(applied)
		}
		close(done)
	})
	proposed := g.host.Elapsed()
	if err := g.host.await(ctx, done); err != nil {
		return control.Outcome{}, err
	}
	g.times.backdate(result.index, proposed)
	return result.outcome, result.err
}
