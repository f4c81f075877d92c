package cluster

import (
	"context"
	"math"
	"math/big"
	"reflect"
	"slices"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// issued is a statement as it was first seen.
type issued struct {
	schema.Statement
	lines []schema.StatementLine // nil until they are read
}

// see requires a statement, and its lines if they are given, to be as they have always been.
func (m *manager) see(statement schema.Statement, lines []schema.StatementLine) {
	if m.issued[statement.ID] == nil {
		m.issued[statement.ID] = &issued{Statement: statement}
		m.note("statement issued", statement)
	}
	first := m.issued[statement.ID]
	if first.lines == nil {
		first.lines = lines
	}
	if !reflect.DeepEqual(first.Statement, statement) || lines != nil && !reflect.DeepEqual(first.lines, lines) {
		fail("an issued statement has changed: it was %+v, and is %+v %+v", *first, statement, lines)
	}
}

func (m *manager) reread() { m.office.submit("reading the statements", m.readStatements, must) }

func (m *manager) readStatements(ctx context.Context, b *backend.Backend) error {
	known := len(m.issued)
	statements, err := b.Statements(ctx)
	if err == nil && len(statements) < known {
		fail("%d statements were issued, and %d are listed", known, len(statements))
	}
	for i := 0; err == nil && i < len(statements); i++ {
		var lines []schema.StatementLine
		if err = b.StatementLines(ctx, statements[i].ID, gather(&lines)); err == nil {
			m.see(statements[i], lines)
			m.counts["statement read"]++
		}
	}
	return err
}

func gather[T any](all *[]T) func(T) error {
	return func(item T) error {
		*all = append(*all, item)
		return nil
	}
}

// settled is an event with its rows, as the shards have them.
type settled struct {
	schema.Event
	rows []schema.Settlement
}

func (m *manager) finished() bool { return m.office.finished() }

// closeAll waits for every event to be closed. The homes' time lasts for over a day after the last cut, which is as long as that may take.
func (m *manager) closeAll() {
	for pending := -1; pending != 0; {
		if m.clock() == m.world.End {
			fail("%d events never became final", pending)
		}
		m.office.insist("closing", func(ctx context.Context, b *backend.Backend) error {
			_ = b.CloseEvents(ctx) // the report says whether it could
			report, err := b.SeasonReport(ctx, m.terms.Name, schema.Period{})
			if err == nil {
				pending = report.Pending
			}
			return err
		})
		next := m.now + 10*second
		m.runUntil(func() bool { return pending == 0 || m.now >= next })
	}
}

func (m *manager) conclude() {
	m.closeAll()
	m.issueUntil(m.time(payFrom))
	m.demand("the last statement", m.office.finished)
	m.office.insist("the statements", m.readStatements)
	var events []settled
	m.office.insist("the rows", func(ctx context.Context, b *backend.Backend) error {
		called, err := b.Events(ctx)
		read := make([]settled, len(called))
		for i := 0; err == nil && i < len(called); i++ {
			if read[i].Event = called[i]; read[i].cuts() {
				err = b.Settlement(ctx, called[i].ID, gather(&read[i].rows))
			}
		}
		if err == nil {
			events = read
		}
		return err
	})
	m.checkLimits(events)
	m.checkPay(events)
}

func (e settled) cuts() bool { return e.Decision != schema.Refused && e.End.After(e.Call.Start) }

// mayHaveEnded reports whether the event's cut can ever have ended in some minute.
func (e settled) mayHaveEnded(at protocol.Minute) bool {
	latest := minuteOf(e.Call.Start) + protocol.Minute(e.Call.DurationMin)
	for _, change := range e.Changes {
		latest += protocol.Minute(max(0, change.ByMin))
	}
	return e.Decision != schema.Refused && minuteOf(e.CalledAt) <= at && at <= latest
}

// checkLimits counts an event for a home that has a row in it, or was sent a cut that can be no other's.
func (m *manager) checkLimits(events []settled) {
	for _, d := range m.watch.devices {
		served := map[string][]settled{} // by day, and for the season under ""
		for _, e := range events {
			cutFor := func(p sentPlan) bool {
				return p.CutEnd == minuteOf(e.End) && p.Caps.At(p.CutEnd-1) == 0 &&
					!slices.ContainsFunc(events, func(other settled) bool { return other.ID != e.ID && other.mayHaveEnded(p.CutEnd) })
			}
			if e.cuts() && (slices.ContainsFunc(d.sent, cutFor) || slices.ContainsFunc(e.rows, func(r schema.Settlement) bool { return r.Home == d.home })) {
				day := e.Call.Start.In(m.world.Location).Format(time.DateOnly)
				served[""], served[day] = append(served[""], e), append(served[day], e)
				m.checkServed(d.home, served[""], m.terms.MaxEvents, m.terms.MaxHours)
				m.checkServed(d.home, served[day], m.terms.MaxEventsPerDay, m.terms.MaxHoursPerDay)
			}
		}
	}
}

func (m *manager) checkServed(home string, events []settled, mostEvents int, mostHours float64) {
	var ids []protocol.EventID
	var length time.Duration
	for _, e := range events {
		ids, length = append(ids, e.ID), length+e.End.Sub(e.Call.Start)
	}
	if mostEvents != 0 && len(ids) > mostEvents || mostHours != 0 && length.Hours() > mostHours {
		fail("a home passed its programme's limits: %s served events %v for %v, under %+v", home, ids, length, m.terms)
	}
	if len(ids) == mostEvents || length.Hours() == mostHours {
		m.counts["limit reached"]++
	}
}

// checkPay prices the shards' rows afresh, and requires one statement to have paid that for each event.
func (m *manager) checkPay(events []settled) {
	paid := map[protocol.EventID]int{}
	for _, s := range m.issued {
		rate, _ := new(big.Rat).SetString(s.RatePerKWh)
		var earned, inLines int64
		for _, e := range events {
			if !slices.Contains(s.Events, e.ID) {
				continue
			}
			paid[e.ID]++
			for _, row := range e.rows {
				cents := new(big.Rat).Mul(rate, big.NewRat(int64(math.Round(1000*max(0, row.ReductionKWh))), 10))
				cents.Add(cents, big.NewRat(1, 2))
				earned += new(big.Int).Quo(cents.Num(), cents.Denom()).Int64()
				m.counts["row paid"]++
			}
		}
		for _, line := range s.lines {
			inLines += centsOf(line.Amount)
		}
		if earned != centsOf(s.Amount) || earned != inLines {
			fail("a statement pays other than its rows earn: they earn %d cents, and its lines have %d: %+v", earned, inLines, s.Statement)
		}
	}
	for _, e := range events {
		if e.cuts() && paid[e.ID] != 1 {
			fail("event %d is paid for %d times", e.ID, paid[e.ID])
		}
	}
}

func centsOf(amount string) int64 {
	whole, _ := new(big.Rat).SetString(amount)
	return whole.Mul(whole, big.NewRat(100, 1)).Num().Int64()
}
