package host

import (
	"context"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Owners hear from devices on a beat of the wall clock, the same for all. The acknowledgements of every shard
// then reach the log together and share messages and syncs, where each would otherwise start a round of its own.
const (
	beatEvery protocol.Millis = 50
	// restingBeat serves while devices send only telemetry, for which nobody waits.
	restingBeat  protocol.Millis = 500
	shortestBeat                 = 5 * time.Millisecond // for a sped-up clock
)

// input is work for the owner, which is nil if this server does not own the shard.
type input func(o *owner.Owner, now protocol.Instant)

// run gives the owner a turn whenever there is input, and on every beat.
func (g *Shard) run(ctx context.Context) {
	h := g.host
	if h.AwaitReady(ctx) != nil {
		return
	}
	const hurried sched.Woken = 1
	next := sched.Forever // while there is no owner
	for hurry := g.hurry; ; {
		switch h.Wait(ctx, next-h.Elapsed(), g.wake, hurry) {
		case sched.Ended:
			return
		case hurried:
			next, hurry = min(next, g.nextBeat(beatEvery)), nil
			continue
		}
		onBeat := h.Elapsed() >= next
		if onBeat {
			next, hurry = sched.Forever, g.hurry
		}
		owned, worked := g.admittedTurn(ctx, onBeat)
		if owned && next == sched.Forever {
			next = g.nextBeat(restingBeat)
		}
		if worked {
			h.Worked(ctx, sched.Step)
			signal(g.wake)
		}
	}
}

func (g *Shard) nextBeat(every protocol.Millis) time.Duration {
	h := g.host
	return h.Elapsed() + h.UntilBeat(max(h.with.Pace.Real(every), shortestBeat))
}

// hear queues what devices have said for the next beat, and reports whether there was room.
func (g *Shard) hear(queue *backlog, work input, bytes int) bool {
	added, filling := queue.add(work, bytes)
	if queue == &g.urgent || filling {
		signal(g.hurry)
	}
	return added
}

// Turn passes on what was waiting when it began, and lets the owner take one step. It reports
// whether there is an owner, and whether more may be due at once.
func (g *Shard) Turn(onBeat bool) (owned, worked bool) {
	if due, _ := g.takeoverDue(); due {
		g.readEstate()
	}
	return g.takeTurn(onBeat, true)
}

func (g *Shard) takeTurn(onBeat, viewing bool) (owned, worked bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.survive()
	g.checkLease()
	if g.term != 0 && g.unsettled(g.owner == nil && g.entitlement() != 0) {
		if g.owner != nil {
			g.dismiss()
		}
		g.settle()
	} else if g.owner == nil && g.entitlement() != 0 {
		g.takeOver()
	}
	if g.term != 0 && g.mayDateDoubt() {
		g.settle()
	}
	if g.owner != nil {
		trusted, unproven := g.clock.Trusted() && !g.state.DoubtUndated, g.host.Unproven()
		if g.jumps != g.host.clockJumps() {
			return true, false
		}
		g.owner.TrustClock(trusted)
		g.owner.SetTimeZone(g.host.control.timeZone.Load())
		g.owner.SetUnproven(unproven)
		g.owner.SetWary(g.host.wary())
	}
	hold := g.host.with.Trace.Hold(int(g.id))
	for g.turn = g.waiting(onBeat); len(g.turn) > 0; {
		g.nextInput()(g.owner, g.now())
	}
	if g.owner != nil {
		g.flush() // so that no answer waits for a plan
		hold.For("inputs")
		worked = g.owner.Tick(g.now())
		g.flush()
		hold.For("tick")
		g.host.with.Trace.Delivering(int(g.id), g.owner.Stats().PlansSent, g.owner.Unanswered())
	}
	defer hold.For("views")
	served := g.serveOptional(&g.brief, worked)
	if viewing {
		served = g.serveOptional(&g.optional, worked) || served
	}
	return g.owner != nil, worked || served
}

// takeOver gives the shard an owner, unless its models are not yet there to read.
func (g *Shard) takeOver() {
	g.jumps, g.lastNow = g.host.clockJumps(), g.clock.Now()
	began, span := g.host.Elapsed(), g.host.with.Trace.Begin("takeover", int(g.id))
	if from, ready := g.inherit(); ready {
		g.epoch = g.entitlement()
		g.owner = owner.New(g.state, g.epoch, g.now(), from)
		g.noteTenure()
		g.runErrands()
		g.owner.SetTimers(ownersTimers{g.host})
		g.host.with.Link.Own(g.id, g.epoch)
		span.End()
		g.host.log.Info("took over a shard", "shard", g.id, "epoch", g.epoch, "format", g.state.Level, "took", g.host.Elapsed()-began)
	}
}

// waiting takes a turn's inputs from their queues, the most pressing first.
func (g *Shard) waiting(onBeat bool) (inputs []input) {
	if onBeat {
		inputs = g.urgent.take()
	}
	for range len(g.inputs) {
		inputs = append(inputs, <-g.inputs)
	}
	inputs, g.errands = append(inputs, g.errands...), nil
	if onBeat {
		inputs = append(inputs, g.telemetry.take()...)
	}
	return inputs
}

func (g *Shard) nextInput() input {
	next := g.turn[0]
	g.turn[0], g.turn = nil, g.turn[1:]
	return next
}

// Report gives the owner a report at once, if there is one. It takes no lock,
// so it is only for a caller that gives the shard its turns and its entries too.
func (g *Shard) Report(slot grid.Slot, report *protocol.Report) bool {
	if g.owner != nil {
		g.owner.Report(g.now(), slot, report)
	}
	return g.owner != nil
}

// Meter gives the owner transformers' readings at once, if there is one.
func (g *Shard) Meter(readings []grid.MeterReading) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.meter(readings)(g.owner, g.now())
}

// HouseMeters gives the owner billing meters' readings at once, if there is one. Nobody hears its answer.
func (g *Shard) HouseMeters(streets []grid.Street) (taken bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.owner != nil {
		g.lastID++
		g.open[g.lastID] = &openRequest{done: make(chan struct{})}
		g.owner.Request(g.now(), &owner.Request{ID: g.lastID, Houses: streets})
	}
	return g.owner != nil
}

// Requests returns how many wait for the next turn, and how many more for the owner's answer.
func (g *Shard) Requests() (queued, open int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.inputs) + len(g.brief.queue) + len(g.optional.queue), len(g.open)
}
