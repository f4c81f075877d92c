package host

import (
	"context"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// Servers compare their clocks at every clockCheck while something is amiss, and otherwise at every clockRest.
	clockCheck = 200 * time.Millisecond
	clockRest  = 2 * time.Second
	// clockTimeout bounds the wait for a peer's reading, and for the trust that a call needs.
	clockTimeout = time.Second
	// heardInABatch is how many of a batch's reports or readings are heard on the time.
	heardInABatch = 8
)

var errClockDoubted = schema.Errorf(schema.Unavailable, "the leader is not sure of the time; 'rebound cluster show' says why, and what to do")

var errUnwitnessed = schema.Errorf(schema.Unavailable, "plans may be in force, and no device has spoken for the time since the servers restarted; try again once devices report, or give the time with 'rebound cluster set-time'")

// MachineClock is the cluster's time on a real machine.
type MachineClock struct {
	*timekeeper.Keeper
	base   clock.Clock
	origin atomic.Int64 // protocol.Instant at which a simulation's clock started, or zero
	step   atomic.Int64 // time.Duration added to the wall clock by an injected fault
	// Claims is whether a simulation's clock claims to be synchronised. The host's time service knows nothing of that clock.
	Claims atomic.Bool
}

func newClock(base clock.Clock) *MachineClock {
	c := &MachineClock{base: base}
	c.Keeper = timekeeper.New(timekeeper.Machine{
		Wall: c.wall, Synchronised: c.synchronised, Timer: sched.Machine{}.Elapsed,
		Calendar: func() clock.Clock { return startedAt(base, protocol.Instant(c.origin.Load())) },
	})
	return c
}

// Step moves this server's wall clock by d of the cluster's time. It is for simulations.
func (c *MachineClock) Step(d protocol.Millis) { c.step.Add(int64(c.base.Real(d))) }

func (c *MachineClock) wall() time.Time { return time.Now().Round(0).Add(time.Duration(c.step.Load())) }

func (c *MachineClock) synchronised() (bound time.Duration, ok bool) {
	if c.base.Simulated() {
		return 0, c.Claims.Load()
	}
	return clock.Synchronised()
}

func startedAt(base clock.Clock, origin protocol.Instant) clock.Clock {
	if origin != 0 {
		base.Origin = origin.Time()
	}
	return base
}

// Unproven returns how much of the time on Clock may not have passed.
func (h *Host) Unproven() protocol.Millis {
	if h.with.Keeper == nil {
		return 0
	}
	return h.with.Keeper.Unproven()
}

// wary reports whether plans may be in force, and devices have not had their chance to veto the time.
func (h *Host) wary() bool { return h.with.Keeper != nil && h.with.Keeper.Wary() }

// Unwitnessed is zero if the time is good enough to date a change by. Otherwise it is Unproven, and above zero.
func (h *Host) Unwitnessed() protocol.Millis {
	if !h.wary() && h.Clock.Trusted() {
		return 0
	}
	return max(1, h.Unproven())
}

// WallError returns how far this server's wall clock is ahead of the cluster's time, or zero if it is within tolerance.
func (h *Host) WallError() protocol.Millis {
	if k := h.with.Keeper; k != nil {
		if off := k.WallError(); max(off, -off) > protocol.ClockTolerance {
			return off
		}
	}
	return 0
}

// commandTime dates the control group's commands. A guess that is far beyond the log must make no time pass.
func (h *Host) commandTime() protocol.Instant {
	now, unproven := h.Clock.Now(), h.Unproven()
	if h.Ready() && unproven > timekeeper.RoutineGap && !h.Clock.Trusted() {
		return now.Add(-unproven)
	}
	return now
}

func (h *Host) clockJumps() uint64 {
	if h.with.Keeper == nil {
		return 0
	}
	return h.with.Keeper.Jumps()
}

// keepTime checks the time until ctx ends. A server that stays unsure of the time hands its shards to the others.
func (h *Host) keepTime(ctx context.Context) {
	if h.standAsideUntilReady(ctx) != nil {
		return
	}
	willing, checkedAt, trustedAt := true, h.Elapsed(), h.Elapsed()
	var compared []replica.ServerID
	for h.pause(ctx, h.UntilBeat(clockCheck), nil) {
		if anyUncompared(&compared, h.Node.Status().Members, h.Node.ID()) || !h.Clock.Trusted() || h.WallError() != 0 || h.with.Keeper.Hearing() || h.Elapsed()-checkedAt >= clockRest {
			checkedAt = h.Elapsed()
			compared = h.checkTime(ctx)
			h.requireSynchronised(ctx)
		}
		if h.Clock.Trusted() {
			trustedAt = h.Elapsed()
		}
		if willing == (h.Elapsed()-trustedAt < clockTimeout) {
			continue
		}
		willing = !willing
		if h.with.SetWilling(willing); willing {
			h.log.Info("this server is sure of the time again")
		} else {
			h.log.Warn("this server is not sure of the time, so it grants nothing and tells no device the time", "why", doubts[h.with.Keeper.Doubt()])
		}
	}
}

// anyUncompared reports whether a peer has come within reach since timers were compared with it, and forgets those that are
// out of reach, which may restart. Were such a peer to lead and die, nobody could place a retry among its commands.
func anyUncompared(compared *[]replica.ServerID, members []replica.MemberStatus, self replica.ServerID) (found bool) {
	for _, m := range members {
		if !m.Reachable {
			*compared = slices.DeleteFunc(*compared, func(id replica.ServerID) bool { return id == m.ID })
		}
		found = found || m.Reachable && m.ID != self && !slices.Contains(*compared, m.ID)
	}
	return found
}

// checkTime returns the peers that answered.
func (h *Host) checkTime(ctx context.Context) (compared []replica.ServerID) {
	ctx, cancel := h.WithTimeout(ctx, clockTimeout)
	defer cancel()
	members, k := h.Node.Status().Members, h.with.Keeper
	peers := make([]timekeeper.Peer, len(members))
	sched.Each(h, len(members), func(i int) {
		if asked := h.Elapsed(); members[i].Reachable && members[i].ID != h.Node.ID() {
			if a, err := h.call(ctx, members[i].ID, &call{Time: true}); err == nil {
				peers[i] = timekeeper.Peer{Reading: a.Time, Asked: asked, Answered: h.Elapsed()}
				h.control.timers.compare(a.Timer, asked, peers[i].Answered)
				h.control.timers.hear(a.Undated, peers[i].Answered)
			}
		}
	})
	for i, p := range peers {
		if p.Answered != 0 {
			compared = append(compared, members[i].ID)
		}
	}
	peers = slices.DeleteFunc(peers, func(p timekeeper.Peer) bool { return p.Reading == nil })
	voters, _ := CountVoters(h.Node.Status(), "")
	jumps, before, evidence := k.Jumps(), k.Now(), h.workersEvidence()
	h.PeekControl(func(s *control.State) { k.Check(slices.Concat(peers, evidence), voters, h.timeLog(s)) })
	h.control.timers.noteSpread(spreadOf(peers, k.MachineTime().Add(-h.Elapsed())))
	if k.Jumps() != jumps {
		h.log.Warn("this server's time has moved", "from", before.Time(), "to", k.Now().Time(), "unproven", k.Unproven().Duration())
	}
	return compared
}

// awaitTrust gives a clock that is being checked a moment to be found good enough for a command.
func (h *Host) awaitTrust(ctx context.Context, command *control.Command) error {
	for giveUp := h.Elapsed() + clockTimeout; ; {
		if err := h.checkClock(command); err == nil || h.Elapsed() > giveUp || !h.pause(ctx, retryPause, nil) {
			return err
		}
	}
}

// checkClock keeps out of the log a call that some shard could not book yet, since it would be refused for good.
func (h *Host) checkClock(command *control.Command) (err error) {
	if !h.Clock.Trusted() {
		return errClockDoubted
	}
	unwitnessed := h.Unwitnessed()
	if unwitnessed == 0 {
		return nil
	}
	var called []grid.Shard
	h.PeekControl(func(s *control.State) { called = s.ShardsCalled(command) })
	for _, id := range called {
		h.PeekShard(id, func(s *shard.State) {
			if s.HasPlansAfter(h.Clock.Now().Add(-unwitnessed).Minute()) {
				err = errUnwitnessed
			}
		})
	}
	return err
}

// report gives the owner a report. The keeper hears it first if it is sampled, and says whether it may be told the time.
func (g *Shard) report(now protocol.Instant, slot grid.Slot, report *protocol.Report, sampled bool) {
	if k := g.host.with.Keeper; k != nil && (sampled || report.AskTime != 0) {
		// The shard is in the number's high bits, and in its low ones too, which choose the device's seat.
		who := uint32(slot) + (1<<21+7)*uint32(g.id)
		if sampled {
			k.HearDevice(who, report.At)
		}
		if report.AskTime != 0 {
			report = g.screenQuestion(slot, who, report)
		}
	}
	g.owner.Report(now, slot, report)
}

// screenQuestion keeps the owner from telling a device the time too soon. The device asks again in its next report.
func (g *Shard) screenQuestion(slot grid.Slot, who uint32, report *protocol.Report) *protocol.Report {
	k := g.host.with.Keeper
	unsure := !k.Trusted() || g.jumps != k.Jumps() // perhaps since this turn began
	if unsure {
		g.owner.TrustClock(false)
	} else if !k.Withholds(report.At) {
		return report
	}
	// A device that has rebooted adopts nothing until it has an answer. A lift names no minute, so any time will do for that.
	if at, due := k.Makeshift(who, report.At); due && g.owner.AwaitsLift(slot) {
		g.host.with.Link.Send(grid.Route{Shard: g.id, Slot: slot}, &protocol.Downlink{Time: at, TimeEcho: report.AskTime})
		g.host.with.Link.Flush()
	} else if unsure {
		return report
	}
	unasked := *report
	unasked.AskTime = 0
	return &unasked
}

// hearMeters notes the times of the last of some readings, which are most likely the latest.
func (g *Shard) hearMeters(readings []grid.MeterReading) {
	if k := g.host.with.Keeper; k != nil {
		for _, r := range readings[max(0, len(readings)-heardInABatch):] {
			k.HearMeter(crc32.ChecksumIEEE([]byte(r.Transformer)), r.End)
		}
	}
}

// now is the time for the owner, which never sees it leap: it stands still until another owner begins.
func (g *Shard) now() protocol.Instant {
	if now := g.clock.Now(); g.jumps == g.host.clockJumps() {
		g.lastNow = now
	}
	return g.lastNow
}

// MachineTime is Clock's time as a right wall clock would show it, even in a simulation. Certificates are dated by it.
func (h *Host) MachineTime() time.Time {
	if h.with.Keeper == nil {
		return h.Clock.Now().Time()
	}
	return h.with.Keeper.MachineTime()
}

// BackupDate is the time less any part that nothing speaks for, since a restore trusts it. It is given as MachineTime and Clock would.
// source is the date of the backup that the cluster was restored from, if any. This server has been started since, so that much is known.
func (h *Host) BackupDate(source time.Time) (time.Time, protocol.Instant) {
	now := h.MachineTime()
	if h.with.Keeper == nil || h.Unwitnessed() == 0 {
		return now, h.Clock.Now()
	}
	doubted := now.Sub(h.with.Keeper.PassedMachineTime())
	doubted = max(0, min(doubted, now.Sub(source.Add(h.Elapsed()-h.startedAt))))
	return now.Add(-doubted), h.Clock.Now().Add(-h.with.Pace.Scaled(doubted))
}

// AwaitsWitnesses reports whether this server has just started, and devices may yet bear its time out.
func (h *Host) AwaitsWitnesses() bool {
	return h.wary() && h.with.Pace.Scaled(h.Elapsed()-h.startedAt) < 10*protocol.OneMinute
}
