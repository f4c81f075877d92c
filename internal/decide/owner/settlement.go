package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// measureEvents tells the book of every commitment that has yet to be settled.
func (o *Owner) measureEvents() {
	for _, e := range slices.Concat(o.recent, o.active) {
		for i := range e.Commitments {
			if c := &e.Commitments[i]; !slices.Contains(e.Settled, c.Section) {
				o.book.SetEvent(o.measured(e, c))
			}
		}
	}
}

// measured puts a commitment in the book's terms. Its scope keeps the transformers that have left the section, with what they gave there.
func (o *Owner) measured(e *shard.Event, c *shard.Commitment) settle.Event {
	peak, _ := c.Promised.Peak()
	measured := settle.Event{ID: e.Event, Feeder: o.state.Sections[c.Section].Feeder, Start: e.Start, End: e.End, Admitted: narrow(peak), Shed: e.Shed != ""}
	if e.Shed != "" {
		measured.Only = []string{e.Shed}
	} else if !e.Lists(measured.Feeder) {
		for _, t := range e.Carried {
			measured.Only = append(measured.Only, o.state.Transformers[t].ID)
		}
		measured.Outside = len(e.Carried) == 0
	}
	return measured
}

// roll is the book's window on the state. It implements settle.Roll.
type roll struct{ *Owner }

func (r roll) Serves(slot grid.Slot, event protocol.EventID) bool {
	plan := r.held(slot)
	return plan != nil && slices.Contains(r.state.EventsOf(slot, plan.Version), event)
}

func (r roll) Planned(slot grid.Slot, event protocol.EventID) bool {
	e := r.state.Event(event)
	return e != nil && e.Planned.Has(slot)
}

func (r roll) Excused(slot grid.Slot, event protocol.EventID, m protocol.Minute) bool {
	return r.state.Excluded(slot, []protocol.EventID{event}, m, m+1)
}

func (r roll) Released(slot grid.Slot, m protocol.Minute) bool {
	return r.state.Devices[slot].ReleasedUntil > m
}

func (r roll) Arrived(slot grid.Slot) protocol.Instant { return r.state.Devices[slot].Arrived }

func (r roll) Unanswered(slot grid.Slot) []*protocol.Plan {
	if r.contacts[slot].offered == nil {
		return nil
	}
	return r.state.Account(slot).Unanswered()
}

// archiveEvents moves final figures to the record, and forgets them once they are there.
func (o *Owner) archiveEvents() {
	for _, id := range o.book.Events() {
		e := o.state.Event(id)
		if e == nil || len(e.Settled) >= len(e.Commitments) {
			o.book.Forget(id)
			continue
		}
		if !o.book.Final(id) {
			continue
		}
		for _, c := range e.Commitments {
			if s := o.sections[c.Section]; !slices.Contains(e.Settled, s.index) {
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
