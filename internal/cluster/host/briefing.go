package host

import (
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// Briefing is a server's answer to a worker's check-in. It has the little that an owner needs of the control state,
// which a worker is not given: that is as large as the fleet, and holds the cluster's keys.
type Briefing struct {
	Server replica.ServerID `wire:"1"`
	// InTouch means that it has a majority. Servers are the addresses of all.
	InTouch bool                `wire:"2"`
	Servers []string            `wire:"3"`
	Leads   []lead              `wire:"4"`
	Verdict *timekeeper.Verdict `wire:"5"`
	// ClockOrigin is for a simulation's clock.
	ClockOrigin protocol.Instant `wire:"6"`
	TimeZone    string           `wire:"7"`
	Revocations []revocation     `wire:"8"`
}

// lead is a shard that the server leads. If the lease is in the worker's name, it has that too.
type lead struct {
	Shard grid.Shard `wire:"1"`
	Term  uint64     `wire:"2"`
	Epoch uint64     `wire:"3"`
	Run   uint64     `wire:"4"`
}

// revocation is the invitations in a name that are still good.
type revocation struct {
	Name   string `wire:"1"`
	Oldest uint64 `wire:"2"`
	Newest uint64 `wire:"3"`
}

// ValidInvitations returns what control.State.Revocations did.
func (b *Briefing) ValidInvitations() map[string]control.Invitations {
	valid := map[string]control.Invitations{}
	for _, r := range b.Revocations {
		valid[r.Name] = control.Invitations{Oldest: r.Oldest, Newest: r.Newest}
	}
	return valid
}

// noteForWorkers keeps what briefings need, so that they never wait for an import to be applied. The caller holds mu.
func (g *controlGroup) noteForWorkers(command *control.Command) {
	if command != nil && !control.ChangesNodes(command.Change) && !is[*control.StartClock](command.Change) {
		return
	}
	b, valid := &Briefing{ClockOrigin: g.state.ClockOrigin()}, g.state.Revocations()
	for _, name := range slices.Sorted(maps.Keys(valid)) {
		b.Revocations = append(b.Revocations, revocation{name, valid[name].Oldest, valid[name].Newest})
	}
	g.briefing.Store(b)
	g.draining.Store(new(g.state.DrainedWorkers()))
	g.anyWorkers.Store(len(g.state.Workers()) > 0)
}

// brief takes no shard's lock, so a long turn costs no worker its lease.
func (h *Host) brief(worker string) answer {
	b := *h.control.briefing.Load()
	b.Server, b.InTouch = h.Node.ID(), h.HasMajority()
	if zone := h.control.timeZone.Load(); zone != nil {
		b.TimeZone = zone.String()
	}
	status := h.Node.Status() // before any tenure, which is then at least as fresh
	for _, m := range status.Members {
		b.Servers = append(b.Servers, m.Address)
	}
	for _, g := range h.shards {
		t := g.tenure.Load()
		l := lead{Shard: g.id, Term: t.term}
		// A new leader may take many seconds over its backlog. It knows the lease once no entry that could change that is left.
		if group := status.Groups[g.id]; group.Informed {
			l.Term = group.Term
		}
		if l.Term == 0 {
			continue
		}
		if t.holder.Worker == worker && !h.wentBackSince(t.overruled, l.Term) {
			l.Epoch, l.Run = t.epoch, t.holder.Run
		}
		b.Leads = append(b.Leads, l)
	}
	a := answer{Briefing: &b, Timer: h.readTimer()}
	if k := h.with.Keeper; k != nil {
		b.Verdict, a.Undated = k.Verdict(), h.control.timers.tell(a.Timer.Elapsed)
	}
	return a
}

// report is a worker's answer to a visit.
func (h *Host) report() answer {
	a := answer{Report: &workerReport{Name: h.with.Worker, Run: h.with.Incarnation, Description: *h.describe(), Willing: h.Ready() && h.with.Willing() && !h.stuck()}}
	a.Report.Strength, a.Report.Cost = h.strength.Load(), h.cost.Load()
	for _, g := range h.shards {
		var epoch uint64
		if t := g.tenure.Load(); t.owned {
			epoch = t.epoch
		}
		a.Report.Owning = append(a.Report.Owning, epoch)
	}
	if k := h.with.Keeper; k != nil {
		a.Time, a.Timer = k.Reading(), h.readTimer()
	}
	return a
}

// stuck reports whether some shard's turn has taken longer than a worker may take to begin an owner. Check-ins go on regardless.
func (h *Host) stuck() bool {
	return slices.ContainsFunc(h.shards, func(g *Shard) bool {
		began := time.Duration(g.turnBegan.Load())
		return began != 0 && h.Elapsed()-began > startLimit
	})
}
