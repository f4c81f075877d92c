package control

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Close keeps the final figures of an event, whose rows are in a book that has been filed. The first for an event stands.
//
//wire:kind 1063 needs5
type Close struct {
	Event protocol.EventID `wire:"1"`
	Book  Paper            `wire:"2"`
	// Sum has no amount, since the rate may yet change.
	Sum        season.Sum `wire:"3"`
	MeanKW     float64    `wire:"4"`
	FirmKW     float64    `wire:"5"`
	CutKWh     float64    `wire:"6"`
	ReboundKWh float64    `wire:"7"`
}

func (k *Close) apply(s *State, _ *Command) (Outcome, error) {
	if _, err := s.findEvent(k.Event); err != nil || s.books.closing(k.Event) != nil {
		return Outcome{}, err
	}
	if err := s.books.checkFiled(k.Book); err != nil {
		return Outcome{}, err
	}
	s.books.closed = append(s.books.closed, *k)
	return Outcome{}, nil
}

func (b *books) closing(event protocol.EventID) *Close {
	if i := slices.IndexFunc(b.closed, func(c Close) bool { return c.Event == event }); i >= 0 {
		return new(b.closed[i])
	}
	return nil
}

// Entry is an event as its programme's books have it.
type Entry struct {
	schema.Event
	Start protocol.Minute
	// Cuts is false if it was refused or has no minutes, and so will never have rows. Closed is nil until it has final ones.
	Cuts   bool
	Closed *Close
	// Held means that it lacks only an operator's ruling for that.
	Held bool
	// Rate is the programme's, or that of the Statement which pays for the event.
	Rate      season.Rate
	Statement string
}

// Final reports whether the event's earnings can change no more.
func (e *Entry) Final() bool { return !e.Cuts || e.Closed != nil }

// Entries returns the events that start in a span and in some programme's season, in order of their starts.
func (s *State) Entries(span grid.Span, now protocol.Instant) (entries []Entry) {
	for _, e := range s.events {
		start := e.currentOrder().Start
		p, found := s.ProgrammeAt(start)
		if !found || start < span.From || start >= span.Until {
			continue
		}
		entry := Entry{Event: s.describe(e, now), Start: start, Closed: s.books.closing(e.order.Event), Held: len(e.held) > 0, Rate: p.Rate}
		entry.Cuts = e.verdict().Stage != shard.Refused && (e.latest().end > start || e.undated() || e.latest().suspends && s.SuspensionsUndated())
		for i := range s.books.statements {
			if issued := &s.books.statements[i]; slices.Contains(issued.Events, entry.ID) {
				entry.Rate, entry.Statement = issued.Rate, issued.ID()
			}
		}
		entries = append(entries, entry)
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Start, b.Start) })
	return entries
}

// Statement issues one, whose lines have been filed.
//
//wire:kind 1064 needs5
type Statement struct {
	Programme string             `wire:"1"`
	From      protocol.Minute    `wire:"2"`
	Until     protocol.Minute    `wire:"3"`
	Rate      season.Rate        `wire:"4"`
	Events    []protocol.EventID `wire:"5"`
	Paper     Paper              `wire:"6"`
	Lines     int                `wire:"7"`
	Total     season.Sum         `wire:"8"`

	at protocol.Instant `wire:"9"`
	by string           `wire:"10"`
}

// Heading is what, with its lines, makes a statement's digest.
func (t *Statement) Heading() string {
	return fmt.Sprintln(t.Programme, t.From, t.Until, t.Rate, t.Rate.Currency, t.Events)
}

// ID follows from the content, so a restore that forgets one statement cannot give its id to a different one.
func (t *Statement) ID() string { return hex.EncodeToString(t.Paper.Digest[:6]) }

// Describe puts a statement in the API's terms.
func (t *Statement) Describe() schema.Statement {
	return schema.Statement{
		ID: t.ID(), Programme: t.Programme, From: t.From.Start().Time(), Until: t.Until.Start().Time(), IssuedAt: t.at.Time(), IssuedBy: t.by,
		Currency: t.Rate.Currency, RatePerKWh: t.Rate.String(), Events: append([]protocol.EventID{}, t.Events...), Lines: t.Lines, Earnings: Earnings(t.Total, t.Rate),
	}
}

// Earnings puts a sum in the API's terms.
func Earnings(sum season.Sum, rate season.Rate) schema.Earnings {
	return schema.Earnings{Rows: int(sum.Rows), Overrides: int(sum.Overrides), SettledKWh: sum.KWh(), PaidKWh: sum.PaidKWh(), Amount: rate.Write(sum.Amount)}
}

// Payable returns a statement with no lines yet, and the events that it would pay for; or says why a period cannot be issued.
// Periods are over and do not overlap, so each event is paid for once.
func (s *State) Payable(programme string, span grid.Span, now protocol.Instant) (Statement, []Entry, error) {
	p, err := s.FindProgramme(programme)
	switch {
	case err != nil:
	case span.From >= span.Until || !p.Has(span.From) || !p.Has(span.Until-1):
		err = schema.Errorf(schema.Invalid, "give a period within the season, which is from %s until %s", readable(p.Season().From), readable(p.Season().Until))
	case span.Until > now.Minute():
		err = schema.Errorf(schema.Conflict, "the period is not over until %s, so more events could start in it", readable(span.Until))
	case record.DayOf(span.From.Start()) < s.retained.FirstDay, span.From < s.books.erasedUntil:
		err = schema.Errorf(schema.Conflict, "retention has erased what came before %s, so start the period there or later", readable(s.keptFrom()))
	}
	if err != nil {
		return Statement{}, nil, err
	}
	for _, issued := range s.Statements(programme) {
		if span.Overlaps(grid.Span{From: issued.From, Until: issued.Until}) {
			return Statement{}, nil, schema.Errorf(schema.Conflict, "statement %s has paid for the time from %s until %s; choose a period beside it", issued.ID(), readable(issued.From), readable(issued.Until))
		}
	}
	draft := Statement{Programme: programme, From: span.From, Until: span.Until, Rate: p.Rate}
	entries := slices.DeleteFunc(s.Entries(span, now), func(e Entry) bool { return !e.Cuts || e.Statement != "" })
	for _, e := range entries {
		if e.Held {
			return Statement{}, nil, schema.Errorf(schema.Conflict, "event %d is held for an operator's ruling, on %s Or end the period by %s", e.ID, s.event(e.ID).awaited(), readable(e.Start))
		}
		if !e.Final() {
			return Statement{}, nil, schema.Errorf(schema.Conflict, "event %d is not final, which takes 12 to 24 hours from the end of its cut; wait, or end the period by %s", e.ID, readable(e.Start))
		}
		draft.Events = append(draft.Events, e.ID)
	}
	return draft, entries, nil
}

// keptFrom is the first minute for which a statement can still be issued.
func (s *State) keptFrom() protocol.Minute {
	return max(protocol.Minute(s.retained.FirstDay)*protocol.Horizon, s.books.erasedUntil)
}

// PaidUntil returns the end of a programme's last statement that ends before a minute, or else the start of its season.
func (s *State) PaidUntil(p Programme, before protocol.Minute) protocol.Minute {
	until := p.Season().From
	for _, issued := range s.Statements(p.Name) {
		if issued.Until < before {
			until = max(until, issued.Until)
		}
	}
	return until
}

// Skipped returns the periods that a programme's statements have passed over, with the events that are yet to be paid for in each.
// Given drafts, it takes those for issued too.
func (s *State) Skipped(p Programme, now protocol.Instant, drafts ...Statement) (skipped []schema.Skipped) {
	statements := append(s.Statements(p.Name), drafts...)
	slices.SortFunc(statements, func(a, b Statement) int { return cmp.Compare(a.From, b.From) })
	gap := grid.Span{From: max(p.Season().From, s.keptFrom())}
	for _, next := range statements {
		gap.Until = next.From
		period := schema.Skipped{From: gap.From.Start().Time(), Until: gap.Until.Start().Time()}
		for _, e := range s.Entries(gap, now) {
			if e.Cuts && e.Statement == "" {
				period.Events = append(period.Events, e.ID)
			}
		}
		if len(period.Events) > 0 {
			skipped = append(skipped, period)
		}
		gap.From = max(gap.From, next.Until)
	}
	return skipped
}

func (t *Statement) apply(s *State, c *Command) (Outcome, error) {
	draft, entries, err := s.Payable(t.Programme, grid.Span{From: t.From, Until: t.Until}, c.At)
	if err = cmp.Or(err, s.books.checkFiled(t.Paper)); err != nil {
		return Outcome{}, err
	}
	owed := season.Sum{Amount: t.Total.Amount}
	for _, e := range entries {
		owed.Add(e.Closed.Sum)
	}
	if draft.Heading() != t.Heading() || owed != t.Total {
		return Outcome{}, schema.Errorf(schema.Conflict, "the programme or its events changed while the statement was drawn up; nothing was issued, so look at it again")
	}
	issued := *t
	issued.at, issued.by = c.At, c.By
	s.books.statements = append(s.books.statements, issued)
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("issued statement %s of programme %s, from %s until %s, for %s %s",
		t.ID(), t.Programme, readable(t.From), readable(t.Until), t.Rate.Write(t.Total.Amount), t.Rate.Currency)})
	return Outcome{Statement: t.ID()}, nil
}

// Statements returns those of a programme, or with no name all, in order of issue.
func (s *State) Statements(programme string) []Statement {
	return slices.DeleteFunc(slices.Clone(s.books.statements), func(t Statement) bool { return programme != "" && t.Programme != programme })
}

// FindStatement returns one by id.
func (s *State) FindStatement(id string) (Statement, error) {
	if i := slices.IndexFunc(s.books.statements, func(t Statement) bool { return t.ID() == id }); i >= 0 {
		return s.books.statements[i], nil
	}
	return Statement{}, schema.Errorf(schema.NotFound, "no statement has the id %q", id)
}
