package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// measureEvents tells the book of every event that some section has yet to settle.
func (o *Owner) measureEvents() {
	for _, e := range slices.Concat(o.recent, o.active) {
		for _, share := range e.Shares {
			if slices.Contains(e.Settled, share.Section) {
				continue
			}
			measured := settle.Event{ID: e.Event, Feeder: o.state.Sections[share.Section].Feeder, Start: e.Start, End: e.End, Admitted: share.Firm}
			if e.Shed != "" {
				measured.Only = []string{e.Shed}
			}
			o.book.SetEvent(measured)
		}
	}
}

// unanswered returns the plans that a device may have taken without being heard to.
func (o *Owner) unanswered(slot grid.Slot) []*protocol.Plan {
	if o.contacts[slot].offered == nil {
		return nil
	}
	return o.state.Account(slot).Unanswered()
}

// archiveEvents moves final figures to the record, and forgets them once they are there.
func (o *Owner) archiveEvents() {
	for _, id := range o.book.Events() {
		e := o.state.Event(id)
		if e == nil || len(e.Settled) >= len(e.Shares) {
			o.book.Forget(id)
			continue
		}
		if !o.book.Final(id) {
			continue
		}
		for _, share := range e.Shares {
			if s := o.sections[share.Section]; !slices.Contains(e.Settled, s.index) {
				s.saveTotals(&shard.Learn{Finals: []shard.Final{{Event: id, Figures: o.book.Archive(id, s.stored().Feeder)}}}, nil)
			}
		}
	}
}

// archived reports whether an event's figures are only in the record.
func (o *Owner) archived(id protocol.EventID) bool {
	e := o.state.Event(id)
	return e != nil && len(e.Settled) > 0 && !slices.Contains(o.book.Events(), id)
}

func (o *Owner) reductionView(q *ReductionQuery, view *View) {
	if reduction, ok := o.book.Reduction(q.Event, q.ReductionQuery, o.held); ok {
		view.Reduction = &reduction
	}
	view.Archived = o.archived(q.Event)
}

// OpenArchive reads an event's final figures from a shard's record, on any
// replica and any goroutine. The selection is State.Select's for that event.
func OpenArchive(selection record.Selection, scan record.Scanner) (*settle.Book, error) {
	var archives [][]byte
	err := selection.ReadSettlements(scan, func(figures []byte) error {
		archives = append(archives, slices.Clone(figures))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return settle.Open(archives...)
}
