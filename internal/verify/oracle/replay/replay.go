// Package replay applies entries to a state, as a server would. It is compiled
// with today's code and with the last release's, so it may use only what both have.
package replay

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// Case is some entries of the control group or of a shard, and a snapshot to apply them to.
type Case struct {
	Control bool
	State   []byte
	Entries []replica.Entry
	// Digest is that of the release's Outcome.
	Digest [8]byte
}

// Blanks returns a state and a command to decode the case's into.
func (c *Case) Blanks() (state, command wire.Message) {
	if c.Control {
		return new(control.State), new(control.Command)
	}
	return new(shard.State), new(shard.Command)
}

// Outcome is what comes of a case.
type Outcome struct {
	// Digest covers the snapshot after each entry, every change to the rows, and what workers compare of each result.
	Digest [8]byte
	// State is the last snapshot, and Rows describes those changes and results.
	State, Rows []byte
	// Crash, unless empty, is why no server could get through the case.
	Crash string
}

// Put implements replica.Rows.
func (o *Outcome) Put(key, value []byte) { o.Rows = fmt.Appendf(o.Rows, "put %x %q\n", key, value) }

// DeleteRange implements replica.Rows.
func (o *Outcome) DeleteRange(from, until []byte) {
	o.Rows = fmt.Appendf(o.Rows, "delete %x %x\n", from, until)
}

// Replayer runs one case at a time. Its zero value is ready to use.
type Replayer struct {
	// Host has the state that the last case left, in its control group or in shard 1.
	Host *host.Host
	// results describes those of the running case.
	results []byte
}

// noteResult describes what a worker compares with its server's result. If they differ, it gives up its shard. There are no workers below level 7.
func (r *Replayer) noteResult(_ grid.Shard, state *shard.State, result *shard.Result) {
	if !state.Level.Has(wire.Format7) {
		return
	}
	if result.Err != nil {
		r.results = append(r.results, "refused\n"...)
		return
	}
	var refused []int
	for _, part := range result.Refused {
		refused = append(refused, int(part.Transformer))
	}
	slices.Sort(refused)
	r.results = fmt.Appendf(r.results, "refused transformers %v, changed devices %v\n", refused, slices.Sorted(slices.Values(result.Devices)))
}

// Run applies a case.
func (r *Replayer) Run(c *Case) (o Outcome) {
	defer func() {
		if cause := recover(); cause != nil {
			r.Host, o = nil, Outcome{Crash: fmt.Sprint(cause)} // it may hold a lock
		}
	}()
	if r.Host == nil {
		r.Host = host.New(host.Surroundings{Shards: 1, Scheduler: sched.Machine{}, Log: slog.New(slog.DiscardHandler), ShardApplied: r.noteResult})
	}
	machine := r.Host.Machines()[1]
	if c.Control {
		machine = r.Host.Machines()[host.ControlGroup]
	}
	if err := machine.Restore(func(put func([]byte) error) error { return put(c.State) }); err != nil {
		return Outcome{Crash: err.Error()}
	}
	sum := sha256.New()
	r.results = r.results[:0]
	for _, e := range c.Entries {
		machine.Apply(e, &o)
		o.State = o.State[:0]
		_ = machine.Snapshot(func(piece []byte) error { // only this could fail
			o.State = append(o.State, piece...)
			return nil
		})
		sum.Write(o.State)
	}
	o.Rows = append(o.Rows, r.results...)
	sum.Write(o.Rows)
	copy(o.Digest[:], sum.Sum(nil))
	return o
}

// Ruling is a release's answer to a case.
type Ruling struct {
	// Case is as the release would have stored it, without whatever that does not know.
	Case    Case
	Outcome Outcome
}

// Rule answers a case.
func (r *Replayer) Rule(c *Case) Ruling {
	var err error
	rewrite := func(data *[]byte, m wire.Message) {
		if err = errors.Join(err, wire.Decode(*data, m)); err == nil {
			*data = wire.Append(nil, m)
		}
	}
	state, command := c.Blanks()
	rewrite(&c.State, state)
	for i := range c.Entries {
		rewrite(&c.Entries[i].Data, command)
	}
	if err != nil {
		return Ruling{Outcome: Outcome{Crash: err.Error()}}
	}
	outcome := r.Run(c)
	c.Digest = outcome.Digest
	return Ruling{*c, outcome}
}
