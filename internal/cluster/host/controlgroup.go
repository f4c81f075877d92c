package host

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	idleStep = time.Second
	// askTimeout frees the task of a request that the coordinator has long since repeated.
	askTimeout = 30 * time.Second
	// armingTime outlasts the delivery of a call's plans. Erring high costs only what followers then have to catch up.
	armingTime = 10 * protocol.Second
	// decidingTime is as long as a call's offers are waited for. Its decision cuts that short.
	decidingTime = 90 * time.Second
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
	// briefing, draining and anyWorkers are its part in workers' affairs.
	briefing   atomic.Pointer[Briefing]
	draining   atomic.Pointer[[]string]
	anyWorkers atomic.Bool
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
	g := &controlGroup{host: h, state: state, applied: make(chan struct{}), wake: make(chan struct{}, 1), timers: peerTimers{run: h.with.Run, boot: h.with.Boot, began: h.with.Began}}
	g.noteForWorkers(nil)
	return g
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
	case *control.Call, *control.Revise, *control.Confirm, *control.CallSeries, *control.Amend, *control.Retarget, *control.Decide:
		g.clearTheWay(outcome.Event)
	}
	if kept := g.state.OldestEvent(); kept > oldest {
		rows.DeleteRange(limitsKey(0), limitsKey(kept))
	}
	g.changed(command)
	h.traceControl(command)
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
	// While workers plan, servers are idle. What they put off then would come on top of the plans' answers.
	var groups []replica.GroupID
	for _, covered := range shards {
		if holder, _ := g.host.Shard(covered).Lease(); holder.Worker == "" {
			groups = append(groups, replica.GroupID(covered))
		}
	}
	arming, pending := g.host.with.Pace.Real(armingTime), g.state.Pending()
	lasts := arming
	if pending != nil {
		lasts = decidingTime
	}
	g.host.calmFrom.Store(int64(g.host.Elapsed() + lasts))
	if pending != nil && slices.ContainsFunc(shards, func(to grid.Shard) bool { return !slices.Contains(pending.Shards, to) }) {
		lasts = arming // a decision cuts short the wait of its own shards alone
	}
	g.host.Node.Postpone(groups, lasts, shard.ChangesEnrolment)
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
	g.noteForWorkers(command)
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

func (*controlGroup) Weight() int { return 0 }
