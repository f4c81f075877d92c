package virtual

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func must[T any](t *testing.T) func(T, error) T {
	return func(value T, err error) T {
		if t.Helper(); err != nil {
			t.Error(err)
		}
		return value
	}
}

func collect[T any](t *testing.T, each func(yield func(T) error) error) (all []T) {
	t.Helper()
	return must[[]T](t)(func() ([]T, error) {
		err := each(func(item T) error { all = append(all, item); return nil })
		return all, err
	}())
}

func winter(b *backend.Backend, limits schema.Programme) schema.Programme {
	limits.Name, limits.Currency, limits.RatePerKWh = "winter", "USD", "0.555"
	limits.From, limits.Until = b.Now().Add(-time.Hour), b.Now().AddDate(0, 1, 0)
	return limits
}

func settledHomes(t *testing.T, b *backend.Backend, event protocol.EventID) (homes []string) {
	for _, row := range collect(t, func(yield func(schema.Settlement) error) error { return b.Settlement(t.Context(), event, yield) }) {
		homes = append(homes, row.Home)
	}
	return homes
}

// The west uses up its day in the morning, so the evening is left to the east. The next day is fresh, and the last of the season.
func TestNoHomeServesMoreThanItsProgrammeAllows(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	result := watch(t, `
run: {start: d1 05:00, end: d2 12:00}
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: west, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}
  - {name: east, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}
timeline:
- {at: d1 05:20, do: call_event, event: morning, scope: west, start: d1 07:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 06:00, do: call_event, event: evening, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 22:00, do: call_event, event: next, start: d2 07:00, duration_min: 60, ask_kw_per_home: 1.5}
`, func(minutes protocol.Minute, b *backend.Backend) {
		ctx := t.Context()
		switch minutes {
		case 5:
			must[int](t)(0, b.SetProgramme(ctx, "ana", winter(b, schema.Programme{MaxEvents: 2, MaxHoursPerDay: 2.5})))
		case 150:
			for _, dryRun := range []bool{true, false} {
				_, err := b.Change(ctx, "ana", 1, schema.ChangeRequest{RequestID: "longer", ByMin: 31, DryRun: dryRun})
				if schema.CodeOf(err) != schema.Conflict || !strings.Contains(err.Error(), "30 minutes to spare") {
					t.Errorf("an extension past the day's hours: %v", err)
				}
			}
			must[schema.ChangeResult](t)(b.Change(ctx, "ana", 1, schema.ChangeRequest{RequestID: "enough", ByMin: 30}))
			if home := must[schema.Home](t)(b.Home(ctx, "h0")); home.Season == nil || home.Season.Events != 1 || !slices.Equal(home.SparedFrom, []protocol.EventID{2}) {
				t.Errorf("a home in the west has used %+v, and is spared %v", home.Season, home.SparedFrom)
			}
			must[int](t)(0, b.UnenrolHome(ctx, "ana", "h59"))
		case 160:
			if stays, left := must[schema.Home](t)(b.Home(ctx, "h58")).Season, must[schema.Home](t)(b.Home(ctx, "h59")).Season; stays.BookedEvents != 1 || stays.BookedHours != 2 || left.Events != 0 {
				t.Errorf("a home in the east has used %+v, and one that was unenrolled %+v", stays, left)
			}
		case 18 * 60: // the event that it replaces must not count against it
			moved := must[schema.ChangeResult](t)(b.Change(ctx, "ana", 3, schema.ChangeRequest{RequestID: "later", Amend: &schema.Amendment{Start: b.Now().Add(8*time.Hour + 30*time.Minute)}})).Event
			if moved.AdmittedKWPerHome < 0.3 {
				t.Errorf("the last event of the season, moved, is %s: %s", moved.Decision, moved.Reason)
			}
			if old := must[schema.SeasonReport](t)(b.SeasonReport(ctx, "winter", schema.Period{})).Events[2]; old.ContinuedAs != moved.ID {
				t.Errorf("the season's report does not say what became of it: %+v", old)
			}
		case 30 * 60:
			morning, evening, next := settledHomes(t, b, 1), settledHomes(t, b, 2), settledHomes(t, b, 4)
			if len(morning) < 24 || len(evening) < 24 || len(next) < 48 || slices.ContainsFunc(morning, func(home string) bool { return slices.Contains(evening, home) }) {
				t.Errorf("the morning had %q, the evening %q and the next day %d homes", morning, evening, len(next))
			}
			third := must[schema.Event](t)(b.Call(ctx, "ana", schema.Call{RequestID: "third", Start: b.Now().Add(6 * time.Hour), DurationMin: 30, AskKWPerHome: 1, MinKWPerHome: 0.3}))
			if third.Decision != schema.Refused || !strings.Contains(third.Reason, "programme's limit") {
				t.Errorf("a third event of the season is %s: %s", third.Decision, third.Reason)
			}
		}
	})
	if len(result.GuardsFailed) > 0 {
		t.Errorf("guards failed: %q", result.Findings)
	}
}

// Either extension fits in the day's hours, and the two together do not.
func TestOfTwoExtensionsAtOnceOnlyOneTakesTheHoursThatAreLeft(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, events := range [][]protocol.EventID{{1, 1}, {1, 2}} {
		s := newSimulation(world.New(parse(t, `
run: {start: d1 05:00, end: d1 06:00}
grid:
  limit_x_nameplate: 1.4
  feeders: [{name: west, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 15}]}]
timeline:
- {at: d1 05:20, do: call_event, event: morning, start: d1 07:00, duration_min: 60, ask_kw_per_home: 0.5}
- {at: d1 05:25, do: call_event, event: evening, start: d1 17:00, duration_min: 60, ask_kw_per_home: 0.5}
`)), ledger)
		next, answers := protocol.Minute(5), make([]error, len(events))
		s.options.Progress = func(now protocol.Instant) {
			if now.Minute() < s.world.Start.Minute()+next {
				return
			}
			b := s.strategy.(*product).backend
			if next += 40; next == 45 {
				s.tasks.Go(func() {
					must[int](t)(0, b.SetProgramme(t.Context(), "ana", winter(b, schema.Programme{MaxHoursPerDay: 2.5})))
				})
				return
			}
			for i, event := range events {
				s.tasks.Go(func() {
					_, answers[i] = b.Change(t.Context(), "ana", event, schema.ChangeRequest{RequestID: fmt.Sprint("longer-", i), ByMin: 20})
				})
			}
		}
		if _, _, err := s.run(t.Context()); err != nil {
			t.Fatal(err)
		}
		if refused := slices.DeleteFunc(answers, func(err error) bool { return err == nil }); len(refused) != 1 || !strings.Contains(refused[0].Error(), "10 minutes to spare") {
			t.Errorf("extensions of events %v were refused with %v, want one refusal", events, refused)
		}
	}
}

func TestAStatementPaysTheEventsRowsAndNeverChanges(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var issued schema.Statement
	var lines []schema.StatementLine
	watch(t, `
run: {start: d1 14:00, end: d2 19:00}
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: west, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 12}]}
  - {name: east, home_mix: typical, transformers: [{count: 1, kva: 50, homes_each: 12}]}
timeline:
- {at: d1 14:30, do: call_event, event: first, start: d1 15:00, duration_min: 60, ask_kw_per_home: 1}
- {at: d1 15:10, do: override_wave, scope: west, pct_of_homes: 30, within_min: 5}
- {at: d1 16:30, do: call_event, event: second, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1}
- {at: d2 04:05, do: kill_servers, which: {pick: busiest}, restart_after_s: 600}
`, func(minutes protocol.Minute, b *backend.Backend) {
		ctx := t.Context()
		giveAccounts := func(account func(home int) string) {
			var rows grid.Rows
			for i := range 30 {
				rows.Homes = append(rows.Homes, grid.HomeRow{Home: grid.Home{ID: fmt.Sprint("h", i), Account: account(i)}, Blank: math.MaxUint32})
			}
			must[schema.ImportResult](t)(b.ImportFleet(ctx, "ana", rows, schema.ImportOptions{Confirm: true}))
		}
		issue := func(shown string) (schema.Statement, error) {
			return b.IssueStatement(ctx, "ana", schema.Issue{Programme: "winter", Until: b.Now().Add(-time.Minute), ShownAmount: shown}, false)
		}
		linesOf := func(id string) []schema.StatementLine {
			return collect(t, func(yield func(schema.StatementLine) error) error { return b.StatementLines(ctx, id, yield) })
		}
		must[int](t)(0, b.CloseEvents(ctx))
		switch minutes {
		case 5:
			must[int](t)(0, b.SetProgramme(ctx, "ana", winter(b, schema.Programme{})))
			giveAccounts(func(home int) string { return fmt.Sprintf("%03d", home/2) })
		case 140: // the first two homes change hands between the events
			giveAccounts(func(home int) string { return map[int]string{0: "new", 1: "new"}[home] })
		case 600:
			if _, err := issue(""); schema.CodeOf(err) != schema.Conflict || !strings.Contains(err.Error(), "event 1 is not final") {
				t.Errorf("provisional figures were issued: %v", err)
			}
		case 28*60 + 30:
			if _, err := issue("0.01"); schema.CodeOf(err) != schema.Conflict {
				t.Errorf("another amount than was shown was issued: %v", err)
			}
			issued = must[schema.Statement](t)(issue(""))
			lines = linesOf(issued.ID)
			checkStatement(t, b, issued, lines)
		case 28*60 + 40:
			terms := must[[]schema.Programme](t)(b.Programmes(ctx))[0]
			terms.RatePerKWh = "9"
			must[int](t)(0, b.SetProgramme(ctx, "ana", terms))
			giveAccounts(func(int) string { return "other" })
			report := must[schema.SeasonReport](t)(b.SeasonReport(ctx, "winter", schema.Period{}))
			if !reflect.DeepEqual(linesOf(issued.ID), lines) || report.Earnings != issued.Earnings || !reflect.DeepEqual(report.Statements, []schema.Statement{issued}) {
				t.Errorf("the statement changed; the season now has %+v", report)
			}
			_, again := b.IssueStatement(ctx, "ana", schema.Issue{Programme: "winter", From: issued.From, Until: issued.Until}, false)
			terms.Currency = "EUR"
			for _, err := range []error{again, b.SetProgramme(ctx, "ana", terms), b.RemoveProgramme(ctx, "ana", "winter")} {
				if schema.CodeOf(err) != schema.Conflict {
					t.Errorf("an issued statement was not defended: %v", err)
				}
			}
		}
	})
	if issued.Rows < 50 || issued.Overrides == 0 || len(issued.Events) != 2 {
		t.Errorf("the statement is %+v", issued)
	}
}

// checkStatement works each account's pay out afresh from the events' own rows.
func checkStatement(t *testing.T, b *backend.Backend, issued schema.Statement, lines []schema.StatementLine) {
	cents, total, kWh := map[string]int{}, 0, 0.0
	for _, event := range issued.Events {
		kWh += must[schema.SettlementTotal](t)(b.SettlementTotal(t.Context(), event)).SettledKWh
		for _, row := range collect(t, func(yield func(schema.Settlement) error) error { return b.Settlement(t.Context(), event, yield) }) {
			var home int
			must[int](t)(fmt.Sscanf(row.Home, "h%d", &home))
			payee := fmt.Sprintf("%03d", home/2)
			if home >= 30 {
				payee = row.Home
			} else if home < 2 && event == 2 {
				payee = "new"
			}
			earned := (max(0, int(math.Round(1000*row.ReductionKWh)))*555 + 5000) / 10_000
			cents[payee], total = cents[payee]+earned, total+earned
		}
	}
	dollars := func(cents int) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }
	if issued.Amount != dollars(total) || math.Abs(issued.SettledKWh-kWh) > 1e-6 || len(lines) != 15+1+6 {
		t.Errorf("the statement is %+v, and the rows come to %s for %.3f kWh", issued, dollars(total), kWh)
	}
	for _, line := range lines {
		if payee := map[bool]string{true: line.Homes[0], false: line.Account}[line.Account == ""]; line.Amount != dollars(cents[payee]) {
			t.Errorf("the line %+v is owed %s", line, dollars(cents[payee]))
		}
	}
	account := must[schema.Account](t)(b.Account(t.Context(), "000"))
	if len(account.Homes) > 0 || len(account.FormerHomes) != 2 || len(account.Events) == 0 || account.Events[0].Event != 1 || account.Events[0].Statement != issued.ID {
		t.Errorf("the account that moved out is %+v", account)
	}
}

// besideTheDaysOnlyEvent calls a second event on homes that may serve one a day. It returns the kW a home that it was admitted, and that they gave.
func besideTheDaysOnlyEvent(t *testing.T, start string, from int) (admitted, cut float64) {
	result := watch(t, `
run: {start: d1 13:00, end: d1 20:00}
grid: {limit_x_nameplate: 1.4, feeders: [{name: west, home_mix: typical, transformers: [{count: 4, kva: 50, homes_each: 15}]}]}
timeline:
- {at: d1 13:20, do: call_event, event: first, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.5}
- {at: d1 14:00, do: call_event, event: second, start: d1 `+start+`, duration_min: 60, ask_kw_per_home: 1}
`, func(minutes protocol.Minute, b *backend.Backend) {
		if minutes == 5 {
			must[int](t)(0, b.SetProgramme(t.Context(), "ana", winter(b, schema.Programme{MaxEventsPerDay: 1})))
		}
	})
	for m := from; m < from+60; m++ {
		cut += (result.Charts.Twin[m] - result.Charts.Load[m]) / 60
	}
	return result.Events[1].Admitted, cut
}

func TestHomesAtTheirLimitAreNotCutSoonerForAnEventThatJoinsTheirs(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	if admitted, cut := besideTheDaysOnlyEvent(t, "16:00", 180); admitted > 0 || cut > 0.1 {
		t.Errorf("%.2f kW a home were admitted, and homes gave %.2f", admitted, cut)
	}
}

func TestHomesAtTheirLimitServeNoEventInsideTheirOwn(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	if admitted, cut := besideTheDaysOnlyEvent(t, "17:30", 270); admitted > 0 || cut >= 0.9 {
		t.Errorf("%.2f kW a home were admitted, and homes gave %.2f", admitted, cut)
	}
}

func TestAnExtensionAndACallAtOnceDoNotTakeTheSameHours(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s, next := newSimulation(world.New(parse(t, "run: {start: d1 05:00, end: d1 06:00}"+unequalFeeders+`
timeline: [{at: d1 05:20, do: call_event, event: morning, start: d1 07:00, duration_min: 60, ask_kw_per_home: 2}]
`)), ledger), protocol.Minute(5)
	var refusal error
	s.options.Progress = func(now protocol.Instant) {
		if now.Minute() < s.world.Start.Minute()+next {
			return
		}
		b := s.strategy.(*product).backend
		if next += 40; next == 45 {
			s.tasks.Go(func() {
				must[int](t)(0, b.SetProgramme(t.Context(), "ana", winter(b, schema.Programme{MaxHoursPerDay: 2})))
			})
			return
		}
		s.tasks.Go(func() {
			must[schema.Event](t)(b.Call(t.Context(), "ana", schema.Call{RequestID: "evening", Start: b.Now().Add(11 * time.Hour), DurationMin: 60, AskKWPerHome: 2}))
		})
		s.tasks.Go(func() {
			must[int](t)(0, b.Host.AwaitControl(t.Context(), func(s *control.State) bool { return s.NextEvent() > 2 }))
			_, refusal = b.Change(t.Context(), "ana", 1, schema.ChangeRequest{RequestID: "longer", ByMin: 20})
		})
	}
	if _, _, err := s.run(t.Context()); err != nil || schema.CodeOf(refusal) != schema.Conflict {
		t.Errorf("the extension got %v, and the run %v", refusal, err)
	}
}
