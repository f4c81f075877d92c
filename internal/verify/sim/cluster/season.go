package cluster

import (
	"context"
	_ "embed"
	"fmt"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed season.yaml
var seasonScenario []byte

// The parts of a season's run, in the homes' minutes. Nothing happens between them but the wait for final rows.
const (
	callsUntil millis = 3 * 60
	payFrom    millis = 13 * 60
	payUntil   millis = 19 * 60
)

// RunSeason runs a programme from its first call to its last statement, under outages or a storm.
// No home may serve more than its limits, and no issued statement may change, or pay other than its events' rows earn.
func RunSeason(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		f := newFleet(s, seasonScenario)
		f.watch = newInForce(f) // for the plans that it sees; it is given no duty
		m := &manager{fleet: f, rows: f.world.Fleet(f.world.TransformersIn(nil)), issued: map[string]*issued{}}
		s.assemble(m, pick(s, 3, 3, 5))
		m.start()
		s.faults = faults{simulation: s}
		m.underOutages(m.moment(callsUntil))
		s.runUntil(func() bool { return s.now >= m.moment(payFrom) })
		if s.chance(0.7) {
			m.underOutages(m.moment(payUntil))
			return
		}
		s.faults.start(s)
		s.runUntil(func() bool { return s.now >= m.moment(payUntil) })
	})
}

// manager is the workload of a programme's office.
type manager struct {
	*fleet
	rows     grid.Fleet
	terms    schema.Programme
	requests int
	events   []protocol.EventID
	issued   map[string]*issued // by id
}

func (m *manager) moment(minute millis) millis { return m.origin + minute*protocol.OneMinute/speedUp }

func (m *manager) time(minute millis) time.Time {
	return m.world.Start.Add(minute * protocol.OneMinute).Time()
}

func (m *manager) underOutages(until millis) {
	new(outages).start(m.simulation, until)
	m.runUntil(func() bool { return m.now >= until })
}

func (m *manager) start() millis {
	m.beat()
	m.office.load()
	m.terms = schema.Programme{
		Name: "winter", From: m.time(0), Until: m.time(3 * 24 * 60), Currency: "USD", RatePerKWh: "0.55",
		MaxEvents: pick(m.simulation, 0, 2, 3), MaxHours: pick(m.simulation, 0, 1, 1.5),
		MaxEventsPerDay: pick(m.simulation, 0, 1, 2), MaxHoursPerDay: pick(m.simulation, 0, 0.75, 1),
	}
	m.office.insist("the programme", setTerms(m.terms))
	m.origin = m.now
	m.office.at(2, 10, m.call)
	for range pick(m.simulation, 8, 16) {
		m.office.at(5, callsUntil-20, pick(m.simulation, m.call, m.call, m.call, m.extend, m.extend, m.cut, m.amend, m.retarget, m.optOut, m.move, m.correctAccount))
	}
	for range 24 {
		m.office.at(payFrom, payUntil, m.closeEvents)
		m.office.at(payFrom, payUntil, pick(m.simulation, m.issue, m.issue, m.reread, m.reread, m.changeTerms, m.correctAccount, m.move, m.unenrol))
	}
	return m.moment(payUntil)
}

// ask makes a request until it is answered, and perhaps once more, long after.
func (m *manager) ask(kind string, ask func(ctx context.Context, b *backend.Backend, id string) error) {
	m.requests++
	id := fmt.Sprint(kind, "-", m.requests)
	once := under(schema.Conditions{RequestID: id}, func(ctx context.Context, b *backend.Backend) error { return ask(ctx, b, id) })
	m.note("ask", id)
	m.office.submit(id, once, func(err error) {
		if err == nil && m.chance(0.3) {
			m.after(m.between(0, 30*second), func() { m.office.send(once, func(error) {}) })
		}
	})
}

// twice sometimes has a second person do the like at the same moment.
func (m *manager) twice(act func()) {
	if act(); m.chance(0.4) {
		act()
	}
}

func (m *manager) soon() time.Time {
	return (m.clock().Minute() + pick[protocol.Minute](m.simulation, 10, 25, 60)).Start().Time()
}

func (m *manager) home() string { return pick(m.simulation, m.rows.Homes...).ID }

func (m *manager) call() {
	m.twice(func() {
		call := schema.Call{
			Start: m.soon(), DurationMin: pick(m.simulation, 15, 30, 45), AskKWPerHome: pick(m.simulation, 0.2, 0.5, 3),
			Scope: pick(m.simulation, nil, schema.Scope{pick(m.simulation, m.rows.Transformers...).Feeder}),
		}
		m.ask("call", func(ctx context.Context, b *backend.Backend, id string) error {
			call.RequestID = id
			event, err := b.Call(ctx, operatorName, call)
			if err == nil && event.Decision != schema.Refused {
				m.events = append(m.events, event.ID)
			}
			return err
		})
	})
}

func (m *manager) extend() {
	m.twice(func() { m.change("extend", schema.ChangeRequest{ByMin: pick(m.simulation, 10, 15, 30)}) })
}

func (m *manager) cut() {
	m.change("cut", pick(m.simulation, schema.ChangeRequest{ByMin: -10}, schema.ChangeRequest{Cancel: true}))
}

func (m *manager) amend() {
	m.change("amend", schema.ChangeRequest{Amend: &schema.Amendment{Start: m.soon(), DurationMin: pick(m.simulation, 0, 45)}})
}

func (m *manager) retarget() {
	m.twice(func() {
		m.change("retarget", schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: pick(m.simulation, 0.1, 0.5, 3)}})
	})
}

func (m *manager) change(kind string, change schema.ChangeRequest) {
	if event := pick(m.simulation, m.events[max(0, len(m.events)-3):]...); event != 0 {
		m.ask(fmt.Sprint(kind, "-", event), func(ctx context.Context, b *backend.Backend, id string) error {
			change.RequestID = id
			_, err := b.Change(ctx, operatorName, event, change)
			return err
		})
	}
}

// optOut is soon taken back, so that the home returns to events that were called without it.
func (m *manager) optOut() {
	home, span := m.home(), schema.OptOut{From: m.soon(), Until: m.time(24 * 60)}
	m.ask("opt-out-"+home, func(ctx context.Context, b *backend.Backend, _ string) error {
		return b.OptOut(ctx, operatorName, home, span)
	})
	m.after(m.between(second, 20*second), func() {
		m.ask("opt-in-"+home, func(ctx context.Context, b *backend.Backend, _ string) error {
			return b.EndOptOut(ctx, operatorName, home, time.Time{})
		})
	})
}

func (m *manager) move() {
	home, move := m.home(), schema.Move{Transformer: pick(m.simulation, m.rows.Transformers...).ID}
	m.ask("move-"+home+"-"+move.Transformer, func(ctx context.Context, b *backend.Backend, _ string) error {
		return b.MoveHome(ctx, operatorName, home, move)
	})
}

func (m *manager) unenrol() {
	home := m.home()
	m.ask("unenrol-"+home, func(ctx context.Context, b *backend.Backend, _ string) error {
		return b.UnenrolHome(ctx, operatorName, home)
	})
}

func (m *manager) correctAccount() {
	row := grid.HomeRow{Home: pick(m.simulation, m.rows.Homes...), AccountFrom: pick(m.simulation, 0, minuteOf(m.time(0)), minuteOf(m.time(90)))}
	row.Account = pick(m.simulation, "a", "b", "c", grid.NoAccount)
	m.ask("account-"+row.ID, func(ctx context.Context, b *backend.Backend, _ string) error {
		_, err := b.ImportFleet(ctx, operatorName, grid.Rows{Homes: []grid.HomeRow{row}}, schema.ImportOptions{Confirm: true})
		return err
	})
}

func setTerms(terms schema.Programme) request {
	return func(ctx context.Context, b *backend.Backend) error { return b.SetProgramme(ctx, operatorName, terms) }
}

func (m *manager) changeTerms() {
	terms := m.terms
	terms.RatePerKWh, terms.Currency = pick(m.simulation, "0.55", "0.125", "2"), pick(m.simulation, "USD", "USD", "EUR")
	m.ask("terms", func(ctx context.Context, b *backend.Backend, _ string) error { return setTerms(terms)(ctx, b) })
}

// closeEvents is the chore of control's leader. Any server may still believe that it is that.
func (m *manager) closeEvents() {
	m.twice(func() {
		m.office.send(func(ctx context.Context, b *backend.Backend) error { return b.CloseEvents(ctx) }, func(error) {})
	})
}

func (m *manager) issue() {
	m.twice(func() { m.issueUntil(m.time(30 * m.between(1, 9))) })
	if m.chance(0.3) {
		m.after(m.between(0, second/10), pick(m.simulation, m.changeTerms, m.correctAccount))
	}
}

func (m *manager) issueUntil(until time.Time) {
	m.ask("issue", func(ctx context.Context, b *backend.Backend, _ string) error {
		told, err := b.IssueStatement(ctx, operatorName, schema.Issue{Programme: m.terms.Name, Until: until}, false)
		if err == nil {
			m.see(told, nil)
		}
		return err
	})
}
