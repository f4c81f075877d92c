package host

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// This file is the workers as a server sees them. Each checks in with every server, which then keeps visiting it.
// So a worker counts as up only where calls pass both ways.

const (
	// workerExpiry is the silence after which a worker's shards go to others. While most nodes are slow it is leaseLasts.
	workerExpiry = 2 * time.Second
	// One that only stood still is waited for about as long as others would take to replace it, which at worst doubles the delay.
	takeoverPerDevice, mostLeeway = 4 * time.Microsecond, 2 * time.Second
	// A new worker is given shards that have owners after newWorkerSettles, and one that has failed after workerSettles.
	newWorkerSettles, workerSettles = time.Second, 10 * time.Second
	longestProbation                = 5 * time.Minute
	// workerForgotten is the silence after which it is no longer visited.
	workerForgotten = time.Minute
	// askingAtOnce bounds the check-ins, or the visits, that are open between two nodes.
	askingAtOnce = 8
)

// workerReport is a worker's answer to a visit.
type workerReport struct {
	Name        string      `wire:"1"`
	Run         uint64      `wire:"2"`
	Description Description `wire:"3"`
	// Willing is false while it is stopping or stuck, or has no gateway.
	Willing bool `wire:"4"`
	// Owning has, by shard, the epoch of its running owner, or zero.
	Owning []uint64 `wire:"5"`
	// Strength is in hundredths of a core. Cost is the nanoseconds that such a core has lately taken to simulate a device, or zero.
	Strength uint32 `wire:"4250"`
	Cost     uint32 `wire:"4251"`
}

// sighted is what a server knows of one worker. Times are readings of its timer.
type sighted struct {
	address string
	said    workerReport
	// evidence is what its devices and meters say of the time.
	evidence timekeeper.Peer
	// heard is its last check-in, and visited the start of the last visit that it answered.
	heard, visited time.Duration
	// refused is the start of the last visit at which nothing was listening, as when its process has died.
	refused time.Duration
	// sure is the last visit at which it knew the time, or this server did not either.
	sure time.Duration
	// settled is when it may be given shards that have owners, and shunned when it may be given any.
	settled, shunned time.Duration
	// probation is how long it had to wait after it last failed, which was at failedAt.
	probation, failedAt time.Duration
}

type sightedWorkers struct {
	mu     sync.Mutex
	byName map[string]*sighted
}

func (w *sightedWorkers) all() map[string]sighted {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := make(map[string]sighted, len(w.byName))
	for name, s := range w.byName {
		all[name] = *s
	}
	return all
}

func (w *sightedWorkers) update(name string, change func(*sighted)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.byName[name]; s != nil {
		change(s)
	}
}

// noteFailure follows a restart, a silence or a start that failed. Each round of a worker that keeps failing costs its shards two takeovers, so it waits longer each time.
func (s *sighted) noteFailure(now time.Duration) {
	if now-s.settled > longestProbation {
		s.probation = 0
	}
	if s.probation == 0 || now-s.failedAt > leaseLasts { // one failure may show in several ways
		s.probation, s.failedAt = min(max(2*s.probation, workerSettles), longestProbation), now
	}
	s.settled = now + s.probation
}

// hear applies a sign of life. The end of any silence that could have cost it its leases, of check-ins or of answers, counts as a failure.
func (s *sighted) hear(now time.Duration, sign func()) {
	run, answered := s.said.Run, s.answers(now)
	if sign(); run != 0 && (run != s.said.Run || !answered && s.answers(now)) {
		s.noteFailure(now)
	}
}

func (s *sighted) lastSign() time.Duration { return min(s.heard, s.visited) }

func (s *sighted) answers(now time.Duration) bool {
	return s.said.Run != 0 && s.refused < s.visited && now-s.lastSign() < workerExpiry
}

// HandleWorker answers a worker, whose name its certificate has shown. It may ask only what its own shards need.
func (h *Host) HandleWorker(ctx context.Context, name string, request []byte) ([]byte, error) {
	var c call
	if err := wire.Decode(request, &c); err != nil {
		return nil, err
	}
	var a answer
	var err error
	switch g := h.Shard(c.Shard); {
	case !h.Ready():
		err = errNotReady
	case c.CheckIn != "":
		h.noteCheckIn(name, c.CheckIn)
		a = h.brief(name)
	case g == nil || g.tenure.Load().holder.Worker != name:
		err = errNotOwner
	case c.Follow != nil && c.Follow.Whole:
		a.Copy, err = g.copyFor(c.Follow)
	case c.Save != nil:
		a.Saved, err = g.findSave(ctx, *c.Save)
	case c.Follow != nil:
		a.Entries, err = g.entriesFor(ctx, c.Follow)
	default:
		a, err = h.serve(ctx, &call{Shard: c.Shard, Proposals: c.Proposals, Release: c.Release, Loan: c.Loan, Taken: c.Taken, Recall: c.Recall})
	}
	if err != nil {
		a.Err = *public(err)
	}
	return wire.Append(make([]byte, 0, a.bulk()), &a), nil
}

func (h *Host) noteCheckIn(name, address string) {
	w, now := &h.workers, h.Elapsed()
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.byName[name]
	if s == nil {
		s = &sighted{address: address, settled: now + newWorkerSettles}
		w.byName[name] = s
		h.Go(func() { h.keepVisiting(name) })
	}
	if s.address == address || !s.answers(now) { // of two that share a name, the one that came first stays
		s.hear(now, func() { s.address, s.heard = address, now })
	}
}

// keepAsking starts a question on every beat for as long as it is wanted. They overlap, so that one which is held up is not taken for silence.
func (h *Host) keepAsking(ctx context.Context, wanted func() bool, ask func(context.Context)) {
	var open atomic.Int32
	for ; ctx.Err() == nil && wanted(); h.pause(ctx, h.UntilBeat(leaseCheck), nil) {
		if open.Load() == askingAtOnce {
			continue
		}
		open.Add(1)
		h.Go(func() {
			defer open.Add(-1)
			ctx, cancel := h.WithTimeout(ctx, leaseLasts)
			defer cancel()
			ask(ctx)
		})
	}
}

func (h *Host) keepVisiting(name string) {
	wanted := func() (wanted bool) {
		h.workers.update(name, func(s *sighted) {
			if wanted = h.Elapsed()-s.heard < workerForgotten; !wanted {
				delete(h.workers.byName, name)
			}
		})
		return wanted
	}
	h.keepAsking(h.life, wanted, func(ctx context.Context) { h.visit(ctx, name) })
}

func (h *Host) visit(ctx context.Context, name string) {
	asked := h.Elapsed()
	a, err := h.callWorker(ctx, name, &call{Visit: true})
	if errors.Is(err, syscall.ECONNREFUSED) {
		h.workers.update(name, func(s *sighted) { s.refused = max(s.refused, asked) })
		signal(h.leasing)
	}
	if err != nil || a.Report == nil || a.Report.Name != name {
		return
	}
	answered, doubts := h.Elapsed(), a.Report.Description.ClockDoubted && h.Clock.Trusted()
	if a.Time != nil {
		h.control.timers.compare(a.Timer, asked, answered)
	}
	h.workers.update(name, func(s *sighted) {
		if asked < s.visited {
			return
		}
		s.hear(answered, func() { s.said, s.visited = *a.Report, asked })
		s.evidence = timekeeper.Peer{Reading: a.Time, Asked: asked, Answered: answered, Worker: true}
		if !doubts {
			s.sure = asked
		}
	})
}

func (h *Host) callWorker(ctx context.Context, name string, c *call) (answer, error) {
	var address string
	h.workers.update(name, func(s *sighted) { address = s.address })
	if address == "" {
		return answer{}, errNotOwner
	}
	return readAnswer(h.with.CallWorker(ctx, address, wire.Append(nil, c)))
}

// workersEvidence returns what the workers that answer have lately heard of the time.
func (h *Host) workersEvidence() (evidence []timekeeper.Peer) {
	all := h.workers.all()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if s := all[name]; s.evidence.Reading != nil && h.Elapsed()-s.evidence.Answered < workerExpiry {
			evidence = append(evidence, s.evidence)
		}
	}
	return evidence
}

// WorkerStatus is one worker as this server sees it.
type WorkerStatus struct {
	Name, Address string
	// Description is what it last said, if it is Up.
	Description Description
	Up          bool
	Draining    bool
	// Hindrance says why one that is up is given no shards, or is empty.
	Hindrance string
}

// Workers lists, by name, those that have been invited or have checked in.
func (h *Host) Workers() (workers []WorkerStatus) {
	c := h.newCensus()
	names := slices.Collect(maps.Keys(c.sighted))
	h.PeekControl(func(s *control.State) {
		names = append(slices.DeleteFunc(names, s.KnowsNode), s.Workers()...)
	})
	for _, name := range slices.Sorted(slices.Values(names)) {
		s := c.sighted[name]
		w := WorkerStatus{Name: name, Address: s.address, Up: s.answers(c.now), Draining: slices.Contains(c.draining, name)}
		if w.Up {
			w.Description, w.Hindrance = s.said.Description, c.hindrance(name)
		}
		workers = append(workers, w)
	}
	return workers
}

// workerNamed returns the present run of a worker that may be given a shard.
func (c *census) workerNamed(name string) (sighted, error) {
	s := c.sighted[name]
	if why := c.hindrance(name); !s.answers(c.now) || why != "" {
		return s, schema.Errorf(schema.Conflict, "worker %s cannot own a shard now: %s", name, cmp.Or(why, "it does not answer"))
	}
	return s, nil
}
