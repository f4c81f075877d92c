package owner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// measureEvents tells the book of every section's part in an event that has yet to be settled.
func (o *Owner) measureEvents() {
	events := slices.Concat(o.recent, o.active)
	for _, id := range o.book.Events() { // an old one may only now be dated
		if e := o.state.Event(id); e != nil && !slices.Contains(events, e) {
			events = append(events, e)
		}
	}
	for _, e := range events {
		for _, section := range e.Measured() {
			if e.Unsettled(section) {
				o.book.SetEvent(o.measured(e, section))
				o.sections[section].fixStrata(e)
			}
		}
	}
}

// measured puts a section's part in the book's terms. Its scope keeps the transformers that have left the section, with what they gave there.
func (o *Owner) measured(e *shard.Event, section int32) settle.Event {
	var promised commitment.Profile
	if len(e.Eased) > 0 {
		promised = e.Owed(section)
	} else if c := e.Commitment(section); c != nil {
		promised = c.Promised
	}
	peak, _ := promised.Peak()
	measured := settle.Event{ID: e.Event, Feeder: o.state.Sections[section].Feeder, Start: e.Start, End: e.End, Admitted: narrow(peak), Promised: promised, Shed: e.Shed != ""}
	measured.Undated, measured.Void = e.Undated, e.Void()
	measured.Holds, measured.AskPerHome = !e.Denied, e.Asked()
	measured.Stores, measured.StandsIn = o.state.Level.Has(wire.Format8), o.sections[section].standsIn()
	measured.Compares, measured.ActsFrom, measured.WantsMeters = e.Seed != 0, e.ActsFrom, e.Draw(section) != nil
	if e.Shed != "" {
		measured.Only = []string{e.Shed}
	} else if !e.Lists(measured.Feeder) {
		for _, t := range e.Carried {
			measured.Only = append(measured.Only, o.state.Transformers[t].ID)
		}
		for _, t := range o.state.Sections[section].Transformers {
			if id := o.state.Transformers[t].ID; e.Names(id) && !slices.Contains(e.Carried, t) {
				measured.Only = append(measured.Only, id)
			}
		}
		measured.Outside = len(measured.Only) == 0
	}
	return measured
}

// measureProtection tells the models which limits orders now hold homes for.
func (s *section) measureProtection() {
	o, whole, since := s.owner, protocol.Free, s.owner.now.Minute()
	var transformers []string
	for _, l := range s.protectingLimits() {
		watts := l.Watts.At(o.now.Minute() - 1)
		if !l.Holds || watts == protocol.Free {
			continue
		}
		if since = min(since, l.Watts[0].From); l.Only == nil && (whole == protocol.Free || watts < whole) {
			whole = watts
		}
		for _, position := range l.Only {
			transformers = append(transformers, o.state.Transformers[s.members[position]].ID)
		}
	}
	o.models.Protect(s.stored().Feeder, whole, transformers)
	o.book.SetProtectedSince(s.stored().Feeder, since)
	for _, e := range o.active {
		if e.Start <= o.now.Minute() && o.now.Minute() <= e.End {
			o.book.SetApart(s.stored().Feeder, e.Event, s.leftToProtection(whole != protocol.Free, transformers))
		}
	}
}

// leftToProtection returns the protected transformers on which no home is being cut, or is recovering from a cut. Under a limit on the whole section, that is all or none.
func (s *section) leftToProtection(whole bool, protected []string) map[string]bool {
	if !whole && len(protected) == 0 {
		return nil
	}
	o, now, apart := s.owner, s.owner.now.Minute(), map[string]bool{}
	events := slices.DeleteFunc(slices.Concat(o.recent, o.active), func(e *shard.Event) bool { return !commitment.Claim(e.Cut()).Has(now) })
	serves := func(a ledger.Account) bool {
		d := &o.state.Devices[a.Slot] // a restore may have lost its plan
		return d.UnsureUntil != 0 || slices.ContainsFunc(events, func(e *shard.Event) bool { return e.Planned.Has(a.Slot) || d.Traces.Get().LostUntil > e.Start })
	}
	for _, index := range s.members {
		switch t := o.state.Transformers[index]; {
		case !whole && !slices.Contains(protected, t.ID):
		case !slices.ContainsFunc(t.Ledger.Accounts, serves):
			apart[t.ID] = true
		case whole:
			return nil
		}
	}
	return apart
}

// roll is the book's window on the state. It implements settle.Roll.
type roll struct{ *Owner }

func (r roll) Facts(slot grid.Slot) settle.Facts {
	d := &r.state.Devices[slot]
	facts := settle.Facts{Episodes: d.Episodes(), Untold: r.contacts[slot].untold, Arrived: d.Arrived, Unbooked: d.Diary.Get().Unbooked, Rejoined: d.Rejoined, Undated: d.Undated != nil}
	if facts.LostUntil, facts.Unsure = d.Traces.Get().LostUntil, d.UnsureUntil != 0; facts.Unsure && r.contacts[slot].firstAskedAt != 0 {
		facts.LostUntil = r.contacts[slot].firstAskedAt.Minute()
	}
	if d.Traces.Get().LostUntil != 0 && !facts.Unsure {
		facts.SentBack = settle.SentBack(d.Traces.Get().SentBack)
	}
	if d.Standing == shard.Leaving && !facts.Undated {
		facts.Retired = cmp.Or(d.Retired, r.now)
	}
	return facts
}

func (r roll) Role(slot grid.Slot, event protocol.EventID) settle.Role {
	e := r.state.Event(event)
	if e == nil {
		return settle.Role{}
	}
	line := r.state.Line(e, slot)
	planned := line.Place == shard.Booked || line.Place == shard.Inherited
	return settle.Role{Planned: planned, Armed: line.Armed, Overrode: line.Overrode, Restored: line.Restored, LeftOut: line.Place == shard.LeftOut}
}

func (r roll) Excused(slot grid.Slot, event protocol.EventID, m protocol.Minute) bool {
	if d := &r.state.Devices[slot]; d.Standing != shard.Enrolled && d.Retired.Minute() > m {
		return false
	}
	// One at its programme's limit could not have been cut, so it loses nothing by being left out.
	if e, home := r.state.Event(event), r.state.Devices[slot].Home; e != nil && e.LeavesOut(home) && r.state.Spared(r.state.FindHome(home), e, r.now.Minute()) {
		return true
	}
	return r.state.Exempt(slot, []protocol.EventID{event}, m, m+1)
}

func (r roll) Unanswered(slot grid.Slot) []*protocol.Plan {
	if account := r.state.Account(slot); account != nil {
		return r.state.NeverAnswered(account)
	}
	return nil
}

func (r roll) Feeder(transformer string) string {
	if i, known := r.state.FindTransformer(transformer); known {
		return r.state.Transformers[i].Feeder
	}
	return ""
}

// lastPlan is held for the book, which may ask long after the ledger has let a plan go.
func (o *Owner) lastPlan(slot grid.Slot) *protocol.Plan {
	if plan := o.held(slot); plan != nil || len(o.state.Devices[slot].Ended()) == 0 || o.state.Account(slot) == nil {
		return plan
	}
	return o.state.LastPlan(o.state.Account(slot))
}

// anchorTotals commits the totals from which a new event is measured, as soon as its plans are on their way.
func (o *Owner) anchorTotals() {
	if o.arming() {
		return
	}
	if feeder, found := o.book.Anchor(o.lastPlan); found {
		o.sectionOf(feeder).totalsDue = true
	}
}

func (o *Owner) sectionOf(feeder string) *section {
	return o.sections[slices.IndexFunc(o.state.Sections, func(s *shard.Section) bool { return s.Feeder == feeder })]
}

// archiveEvents moves each section's figures to the record as it is concluded, and forgets an event once all are there.
func (o *Owner) archiveEvents() {
	for _, id := range o.book.Events() {
		e := o.state.Event(id)
		if e == nil || e.AllSettled() {
			o.book.Forget(id)
			continue
		}
		for _, index := range slices.DeleteFunc(e.Measured(), func(index int32) bool { return !e.Unsettled(index) }) {
			s := o.sections[index]
			if figures := o.book.Archive(id, s.stored().Feeder); figures != nil {
				s.saveTotals(&shard.Learn{Finals: []shard.Final{{Event: id, Figures: figures}}}, func(result *shard.Result) {
					if result.Err == nil {
						o.book.Committed(id, s.stored().Feeder)
					}
				})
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
	view.Report, view.Archived = ReportOf(o.book, q, o.lastPlan), o.archived(q.Event)
}

// Report is a shard's part of a reduction report. Either field may be nil, and only a whole event's has sums.
type Report struct {
	Reduction *schema.Reduction `json:",omitempty"`
	Sums      *holdout.Sums     `json:",omitempty"`
}

// ReportOf answers a query from a book.
func ReportOf(book *settle.Book, q *ReductionQuery, held forecast.Held) Report {
	if q.ReductionQuery == (schema.ReductionQuery{}) {
		if reduction, sums, found := book.Compared(q.Event, held); found {
			return Report{&reduction, sums}
		}
	} else if reduction, found := book.Reduction(q.Event, q.ReductionQuery, held); found {
		return Report{Reduction: &reduction}
	}
	return Report{}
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
