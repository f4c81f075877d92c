package host

import (
	"cmp"
	"context"
	"sync"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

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
		if h.needsRaising() {
			g.raiseOldLevel(ctx, term)
			h.pause(ctx, rollCallEvery, g.wake)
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
	if g.host.needsRaising() {
		return control.Outcome{}, errNotReady
	}
	command.At, command.TrustedAt, command.Proposed = g.host.commandTime(), g.host.Clock.Trusted(), g.host.readTimer()
	if command.Unproven, command.Unwitnessed = g.host.Unproven(), g.host.Unwitnessed(); command.NeedsTrustedClock() && !command.TrustedAt {
		return control.Outcome{}, errClockDoubted
	}
	command.Salt = g.host.with.Devices.Salt()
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
