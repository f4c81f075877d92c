package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// After all servers restart, and until a device speaks, the time is known only to lie between what has surely passed and
// what the clocks say. A change to an event is taken unless the cut is surely over, and is dated by the clocks, which are
// usually right. No shard books anything meanwhile, so if they prove to have been wrong, it is not too late to date it again.

// Redate makes an event's last changes again at the present time, if they were dated later by a clock that was ahead,
// or when they were really made, if they have a Lag.
// Only a coordinator whose time devices have borne out makes one.
//
//wire:kind 560
type Redate struct {
	Event protocol.EventID `wire:"1"`
}

func (r *Redate) apply(s *State, c *Command) (Outcome, error) {
	e := s.event(r.Event)
	if e == nil {
		return Outcome{}, nil
	}
	if s.dateRevisions(e, c.At); e.cancelledLate(c.At) {
		e.latest().late = true
		detail := fmt.Sprintf("the cut was over before the cancel by %s, so there was nothing to cancel", e.latest().by)
		s.note(&Command{At: c.At, By: dispatcher}, action{verb: schema.VerbReassess, event: r.Event, detail: detail})
	}
	if !e.misdated(c.At) {
		return Outcome{}, nil
	}
	last := *e.latest()
	made := revision{by: dispatcher, at: c.At}
	made.end, made.cancel = e.redated(c.At)
	row := action{verb: schema.VerbCancel, event: r.Event}
	if !made.cancel {
		made.byMin, row.verb = made.end-last.end, schema.VerbShorten
	}
	e.revisions = append(e.revisions, made)
	s.orderChanged(e)
	s.wantYield(e)
	row.detail = fmt.Sprintf("the change by %s was dated by clocks that were ahead, so the cut ends at %v instead of %v", last.by, readable(made.end), readable(last.end))
	s.note(&Command{At: c.At, By: dispatcher}, row)
	return Outcome{}, nil
}

// redated returns what an event's last changes would have made of it, if those on an unproven time had been made no later than now.
func (e *event) redated(now protocol.Instant) (end protocol.Minute, cancels bool) {
	sound := len(e.revisions)
	// Servers' right clocks differ a little too.
	for e.revisions[sound-1].unproven > 0 && e.revisions[sound-1].at.Sub(now) > protocol.OneMinute {
		sound--
	}
	end, cancels = e.revisions[sound-1].end, e.revisions[sound-1].cancel
	for _, r := range e.revisions[sound:] {
		end, cancels = e.effect(&r, end, max(now, r.at.Add(-r.unproven)).Minute())
	}
	return end, cancels
}

func (e *event) misdated(now protocol.Instant) bool {
	end, _ := e.redated(now)
	return end < e.latest().end
}

// cancelledLate reports whether a cancel was taken only because the cut might not be over, and the cut has run its whole length.
func (e *event) cancelledLate(now protocol.Instant) bool {
	r, n := e.latest(), len(e.revisions)
	return r.cancel && !r.late && r.unproven > 0 && r.end > e.order.Start && r.end == e.revisions[n-2].wholeEnd() && min(r.at, now).Minute() >= r.end
}

// Misdated lists the events whose cuts would end sooner, or would not be cancelled, if they were dated again at the given time.
func (s *State) Misdated(now protocol.Instant) (ids []protocol.EventID) {
	for _, e := range s.events {
		if e.misdated(now) || e.cancelledLate(now) {
			ids = append(ids, e.order.Event)
		}
	}
	return ids
}

// ShardsCalled returns the shards in which a command would have new plans reserved.
func (s *State) ShardsCalled(c *Command) []grid.Shard {
	if _, answered, _ := s.Answered(c); answered {
		return nil
	}
	switch change := c.Change.(type) {
	case *Call:
		reach, _ := s.reachOf(*change) // a scope that is wrong is refused when it is applied
		return slices.Clone(reach.Shards)
	case *CallSeries:
		var shards []grid.Shard
		for _, call := range change.Calls {
			reach, _ := s.reachOf(call)
			shards = append(shards, reach.Shards...)
		}
		return slices.Compact(slices.Sorted(slices.Values(shards)))
	case *Amend:
		shards, _ := s.EventShards(change.Event)
		return shards
	case *Confirm:
		shards, _ := s.EventShards(change.Event)
		return shards
	}
	return nil
}
