package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/ledger"
	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	"northmere.example/rebound/protocol"
)

// Retain says what the control group still keeps. A shard has no rule of its own, and drops
// nothing until it is told. Neither value ever falls, so a late Retain changes nothing.
type Retain struct {
	// FirstEvent is the lowest id kept. Each such event is kept whole.
	FirstEvent protocol.EventID `wire:"1"`
	// FirstDay is the first day of the record that is kept.
	FirstDay record.Day `wire:"2"`
}

func (r *Retain) apply(a *applier) error {
	a.FirstEvent, a.live = max(a.FirstEvent, r.FirstEvent), nil
	kept, _ := a.searchEvents(a.FirstEvent)
	for _, e := range a.Events[:kept] {
		if e.Stage == Reserving { // its verdict was overtaken
			a.endReservation(e, (*ledger.Account).Abort)
		}
	}
	a.Events = slices.Delete(a.Events, 0, kept)
	keep := r.FirstDay
	for _, e := range a.Events {
		keep = min(keep, e.FirstDay) // this shard's clock may have been a little behind
	}
	if keep > a.FirstDay && a.FirstDay != 0 {
		a.FirstDay, a.LastDay, a.result.Record.KeepFrom = keep, max(a.LastDay, keep), keep
	}
	return nil
}
