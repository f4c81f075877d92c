package host

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
)

// A worker's copy of a shard lasts for one lease. The leader gives it the state, and then each entry as that is applied.
// Every server keeps the latest of those entries, so the next leader can go on where the last left off.

const (
	// A worker that is further behind than tailLasts or tailBytes gives its lease back.
	tailLasts = 30 * time.Second
	tailBytes = 2 * replica.MaxEntryBytes
	// feedWait is how long a worker's question is held while there is no entry for it.
	feedWait = time.Second
)

// following asks a shard's leader for the entries after so many, or for a copy.
type following struct {
	Holder  shard.Holder `wire:"1"`
	Epoch   uint64       `wire:"2"`
	Applied uint64       `wire:"3"`
	Whole   bool         `wire:"4"`
	_       struct{}     `wire:"5"`
	// Seeks means that the worker asks for any models that its copy lacks, and saves nothing over them.
	Seeks bool `wire:"6,since8"`
}

// fedEntry is a committed entry, and what came of it on the server. A worker that finds otherwise has a faulty copy, and must not act on it.
type fedEntry struct {
	Term    uint64        `wire:"1"`
	Index   uint64        `wire:"2"`
	Data    []byte        `wire:"3"`
	Outcome uint64        `wire:"4"`
	at      time.Duration `wire:"-"`
}

// outcomeOf sums up which parts of a command were refused, and whose accounts it changed. An owner sends plans by those.
func outcomeOf(result *shard.Result) (sum uint64) {
	if result.Err != nil {
		return 1
	}
	// The lists may come in any order, so each item is scrambled by itself.
	mix := func(n uint64) uint64 {
		n *= 0x9e3779b97f4a7c15
		return (n ^ n>>32) * n
	}
	for _, r := range result.Refused {
		sum += mix(2*uint64(r.Transformer) + 2)
	}
	for _, slot := range result.Devices {
		sum += mix(2*uint64(slot) + 3)
	}
	return sum
}

// shardCopy is all that an owner starts from. Rows has those of the saved models, in order.
type shardCopy struct {
	State [][]byte      `wire:"1"`
	Rows  []row         `wire:"2"`
	Loans []*owner.Loan `wire:"3"`
}

type row struct {
	Key   []byte `wire:"1"`
	Value []byte `wire:"2"`
}

// bulk is a little more than an answer's copy or entries take. A buffer that grew to that in steps would cost five times as much.
func (a *answer) bulk() (bytes int) {
	const framing = 48
	for _, e := range a.Entries {
		bytes += framing + len(e.Data)
	}
	if c := a.Copy; c != nil {
		for _, piece := range c.State {
			bytes += framing + len(piece)
		}
		for _, r := range c.Rows {
			bytes += framing + len(r.Key) + len(r.Value)
		}
		for _, loan := range c.Loans {
			bytes += framing + len(loan.Patch.Columns)
		}
	}
	return bytes
}

// tail is the entries that end with the last one applied.
type tail struct {
	entries []fedEntry
	bytes   int
	// grown, unless nil, is closed at the next entry.
	grown chan struct{}
}

func (t *tail) dropFirst(n int) {
	for _, e := range t.entries[:n] {
		t.bytes -= len(e.Data)
	}
	clear(t.entries[:n])
	t.entries = t.entries[n:]
}

func (t *tail) growth() <-chan struct{} {
	if t.grown == nil {
		t.grown = make(chan struct{})
	}
	return t.grown
}

// keepForWorker follows each entry. The caller holds mu.
func (g *Shard) keepForWorker(e fedEntry, result *shard.Result) {
	t, lease := &g.tail, &g.state.Lease
	if t.grown != nil {
		close(t.grown)
		t.grown = nil
	}
	if lease.Holder.Worker == "" || lease.Applied == 0 || g.host.isWorker() {
		*t = tail{}
		return
	}
	e.Outcome, e.at = outcomeOf(result), g.host.Elapsed()
	t.entries, t.bytes = append(t.entries, e), t.bytes+len(e.Data)
	for t.bytes > tailBytes || e.at-t.entries[0].at > tailLasts {
		t.dropFirst(1)
	}
}

// entriesFor waits a little for any that a worker lacks.
func (g *Shard) entriesFor(ctx context.Context, f *following) ([]fedEntry, error) {
	entries, grown, err := g.tailAfter(f)
	if err == nil && len(entries) == 0 && g.host.pause(ctx, feedWait, grown) {
		entries, _, err = g.tailAfter(f)
	}
	return entries, err
}

func (g *Shard) tailAfter(f *following) (entries []fedEntry, grown <-chan struct{}, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.vouch(f.Holder, f.Epoch); err != nil {
		return nil, nil, err
	}
	t, applied := &g.tail, g.state.Lease.Applied
	if f.Applied > applied || applied-f.Applied > uint64(len(t.entries)) {
		return nil, nil, errLeaseEnded
	}
	// Nothing is dropped for having been asked past, since a late repeat of an earlier question would then end the lease.
	size := 0
	for _, e := range t.entries[len(t.entries)-int(applied-f.Applied):] {
		if entries, size = append(entries, e), size+len(e.Data); size > batchBytes {
			break
		}
	}
	return entries, t.growth(), nil
}

var errRowsMissing = errors.New("some rows of the saved models could not be read")

// copyFor returns the shard as it stands. Its rows are read with no lock held: only the worker's owner could replace them.
func (g *Shard) copyFor(f *following) (*shardCopy, error) {
	c, saves, err := g.copyState(f)
	if err != nil {
		return nil, err
	}
	for _, s := range saves {
		had := len(c.Rows)
		err := s.Chain.Scan(g.host.Record(g.id), s.Section, func(key, value []byte) error {
			c.Rows = append(c.Rows, row{slices.Clone(key), slices.Clone(value)})
			return nil
		})
		if len(c.Rows)-had != int(s.Chain.Links) && !f.Seeks {
			return nil, errors.Join(err, errRowsMissing)
		}
	}
	// A save that was shelved may be the beginning of a later one's chain.
	slices.SortFunc(c.Rows, func(a, b row) int { return bytes.Compare(a.Key, b.Key) })
	c.Rows = slices.CompactFunc(c.Rows, func(a, b row) bool { return bytes.Equal(a.Key, b.Key) })
	return c, nil
}

// copyState returns a copy with no rows, and the saves that it names.
func (g *Shard) copyState(f *following) (*shardCopy, []save, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.vouch(f.Holder, f.Epoch); err != nil {
		return nil, nil, err
	}
	hold := g.host.with.Trace.Hold(int(g.id))
	defer hold.For("copy")
	c, loans := new(shardCopy), g.Loans()
	for _, section := range slices.Sorted(maps.Keys(loans)) {
		c.Loans = append(c.Loans, loans[section])
	}
	return c, savesOf(g.state), replica.Split(g.state, func(piece []byte) error {
		c.State = append(c.State, slices.Clone(piece))
		return nil
	})
}

// awaitApplied waits until this node's copy has had so many commands under a lease.
func (g *Shard) awaitApplied(ctx context.Context, epoch, applied uint64) error {
	for {
		g.mu.Lock()
		lease, grown := g.state.Lease, g.tail.growth()
		g.mu.Unlock()
		switch {
		case lease.Epoch != epoch:
			return errNotOwner
		case lease.Applied >= applied:
			return nil
		case !g.host.pause(ctx, leaseCheck, grown):
			return ctx.Err()
		}
	}
}
