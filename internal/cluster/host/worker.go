package host

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// Uplink is a worker's way to the servers.
type Uplink struct {
	// Address is where they reach its Handle.
	Address string
	// Servers returns addresses to start from. One that answers names the rest.
	Servers func() []string
	// Call reaches Host.HandleWorker on a server. Fetch, if set, takes its place for a shard's copy.
	Call, Fetch func(ctx context.Context, address string, request []byte) ([]byte, error)
	// Briefed, if set, sees each briefing that the worker goes by, before it does.
	Briefed func(*Briefing)
}

// Worker is a Host with no log, no vote and no control state. It owns the shards that it is leased, on copies in memory.
type Worker struct {
	*Host
	servers *servers
}

// FaultyCopyMessage is what a worker logs when its copy of a shard has gone wrong.
const FaultyCopyMessage = "dropped a faulty copy of a shard; check this worker's memory"

var errCopyDiffers = errors.New("an entry had another outcome here than on the servers")

// NewWorker returns one that holds nothing. Its surroundings must have Worker, Willing and Incarnation.
func NewWorker(with Surroundings, uplink Uplink) *Worker {
	h := New(with)
	w := &Worker{Host: h, servers: newServers(h, uplink)}
	h.Attach(w.servers)
	return w
}

func (h *Host) isWorker() bool { return h.with.Worker != "" }

// Run does the worker's work until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	work := []func(context.Context){w.servers.keepFinding, w.watchPauses}
	for _, g := range w.shards {
		work = append(work, g.run, func(ctx context.Context) { w.takeLeases(ctx, g) })
	}
	sched.Each(w, len(work), func(i int) { work[i](ctx) })
}

// Served reports whether a server with a majority has lately answered.
func (w *Worker) Served() bool { return w.Ready() && w.HasMajority() }

// Holding reports whether a leader still counts on it for some shard.
func (w *Worker) Holding() bool {
	return slices.ContainsFunc(w.shards, func(g *Shard) bool { return w.servers.offerFor(g.id).epoch != 0 })
}

// takeLeases holds each lease of a shard that the worker is given, for as long as it lasts.
func (w *Worker) takeLeases(ctx context.Context, g *Shard) {
	if w.AwaitReady(ctx) != nil {
		return
	}
	for spent := uint64(0); ctx.Err() == nil; {
		changed := w.Node.Changed()
		switch epoch := w.servers.offerFor(g.id).epoch; epoch {
		case 0:
			w.pause(ctx, sched.Forever, changed)
		case spent:
			limited, cancel := w.WithTimeout(ctx, leaseLasts)
			g.release(limited, epoch)
			cancel()
			w.pause(ctx, leaseCheck, changed)
		default:
			why := w.hold(ctx, g, epoch)
			w.log.Info("gave up a shard", "shard", g.id, "epoch", epoch, "why", why)
			w.discard(g)
			spent = epoch
		}
	}
}

// hold fetches a copy and keeps it up to date, and returns why that has ended.
func (w *Worker) hold(ctx context.Context, g *Shard, epoch uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	g.confirmed.Store(int64(w.servers.offerFor(g.id).asked))
	w.Go(func() { cancel(w.watchLease(ctx, g, epoch)) })
	f := following{Holder: w.holder(), Epoch: epoch, Whole: true, Seeks: true}
	span := w.with.Trace.Begin("fetch", int(g.id))
	for ctx.Err() == nil {
		changed := w.Node.Changed()
		a, err := w.fetch(ctx, g, f)
		switch {
		case schema.CodeOf(err) == schema.Conflict:
			return err
		case err != nil:
			w.pause(ctx, retryPause, changed)
			continue
		case f.Whole:
			span.Step(trace.Copy)
			g.aheadOfPlanning(ctx, func() {
				span.Step(trace.Processor)
				err = w.install(g, a.Copy)
			})
			span.Step(trace.Work)
			span.End()
		default:
			err = w.follow(g, a.Entries)
		}
		if err != nil {
			w.log.Error(FaultyCopyMessage, "shard", g.id, "error", err)
			return err
		}
		if g.tenure.Load().owned {
			w.servers.rows[g.id].Store(nil)
		}
		w.PeekShard(g.id, func(s *shard.State) { f.Whole, f.Applied = false, s.Lease.Applied })
	}
	return context.Cause(ctx)
}

// copying marks the context of a call for a shard's copy.
type copying struct{}

func (w *Worker) fetch(ctx context.Context, g *Shard, f following) (answer, error) {
	patience := leaseLasts
	if f.Whole {
		patience, ctx = startLimit, context.WithValue(ctx, copying{}, true)
	}
	ctx, cancel := w.WithTimeout(ctx, patience)
	defer cancel()
	return g.askLeader(ctx, &call{Shard: g.id, Follow: &f})
}

// watchLease renews a lease from the briefings, which no work on the shard can hold up, and returns why it is over.
func (w *Worker) watchLease(ctx context.Context, g *Shard, epoch uint64) error {
	for {
		changed, offer, t := w.Node.Changed(), w.servers.offerFor(g.id), g.tenure.Load()
		switch {
		case offer.leader != 0 && offer.epoch != epoch:
			return errLeaseEnded
		case t.epoch == epoch && t.spent:
			return errors.New("its owner had to go")
		case offer.epoch == epoch:
			g.confirmed.Store(max(g.confirmed.Load(), int64(offer.asked)))
		}
		if w.Elapsed()-time.Duration(g.confirmed.Load()) > leaseLasts {
			return errors.New("no leader has confirmed the lease")
		}
		if !w.pause(ctx, w.UntilBeat(leaseCheck), changed) {
			return ctx.Err()
		}
	}
}

func (w *Worker) install(g *Shard, c *shardCopy) error {
	w.servers.rows[g.id].Store(&c.Rows)
	for _, loan := range c.Loans {
		g.loans.take(loan)
	}
	return g.Restore(func(visit func([]byte) error) error {
		for _, piece := range c.State {
			if err := visit(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *Worker) follow(g *Shard, entries []fedEntry) error {
	for _, e := range entries {
		command := new(shard.Command)
		if err := decodeEntry(e.Data, command); err != nil {
			return err
		}
		w.logged.Add(uint64(len(e.Data)))
		if result := g.applyEntry(command, e); outcomeOf(result) != e.Outcome {
			return errCopyDiffers
		}
	}
	return nil
}

// discard frees all that a lease has left. What its devices said of the time goes with the last shard, as it does when a server stops.
func (w *Worker) discard(g *Shard) {
	g.replace(shard.New())
	g.ForgetLoans()
	w.servers.rows[g.id].Store(nil)
	if k := w.with.Keeper; k != nil && !slices.ContainsFunc(w.shards, func(g *Shard) bool { return g.tenure.Load().epoch != 0 }) {
		k.Forget()
	}
}

// modelRows are those that came with a shard's copy. They are kept until its owner has read them.
type modelRows = atomic.Pointer[[]row]

// Scan implements Replica for the rows of the saved models, which are all that an owner reads.
func (s *servers) Scan(group replica.GroupID, from, until []byte, visit func(key, value []byte) bool) error {
	if rows := s.rows[group].Load(); rows != nil {
		for _, r := range *rows {
			if bytes.Compare(from, r.Key) <= 0 && bytes.Compare(r.Key, until) < 0 && !visit(r.Key, r.Value) {
				break
			}
		}
	}
	return nil
}
