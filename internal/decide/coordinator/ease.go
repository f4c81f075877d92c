package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// Every change gives homes new plans, so sections are let off only easePct more at a time. They are asked again before the event would be short.
const easePct = 10

// ease has sections make up for a recovery only as far as it is still expected. It shrinks when the cut before it is cancelled, shortened or amended.
// It reports whether it proposed a change.
func (k *Coordinator) ease(e *control.Task, balance *owner.Balance) bool {
	rest := commitment.Span{From: max(e.Order.Start, k.now.Minute()+soonest), Until: e.Order.End}
	if balance.Unsure || rest.Until-k.now.Minute() < nearEnd {
		return false
	}
	eased := unneeded(e, balance)
	more, _ := eased.Over(e.Order.Eased).Within(rest).Peak()
	less, _ := e.Order.Eased.Over(eased).Within(rest).Peak()
	if 100*more > easePct*shard.WholeStep || 100*less > control.WholePct*shard.WholeStep {
		k.propose(&control.Ease{Event: e.Order.Event, Revision: e.Order.Revision, Eased: eased})
		return true
	}
	return false
}

// unneeded returns the share of the sections' promises that stood in for a recovery, and that the operator's promise can now do without.
func unneeded(e *control.Task, balance *owner.Balance) commitment.Profile {
	cut, committed := e.Order.Cut(), balance.Committed.Over(balance.Copied)
	then, _ := balance.Drag.Peak()
	now, _ := balance.ExpectedDrag.Peak()
	spare := committed.Over(e.Promised).Over(commitment.Flat(cut, now)).Under(commitment.Flat(cut, max(0, then-now)))
	return spare.Per(committed, shard.WholeStep)
}
