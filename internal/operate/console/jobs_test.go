package console_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// strained has two transformers that are too small, six that turns can save, and two with room. Its night is played before the servers start.
const strained = `
name: strained
run: {start: d1 14:00, end: d3 14:00, clock_speedup_x: 1, servers: 3}
grid:
  feeders:
  - {name: elm, region: west, home_mix: heat_pumps, transformers: [{count: 2, kva: 18, homes_each: 10}, {count: 6, kva: 32, homes_each: 10}]}
  - {name: oak, region: west, home_mix: heat_pumps, transformers: [{count: 2, kva: 75, homes_each: 10}]}
timeline:
- {at: d1 14:00, do: protect, operator: night-shift, for_min: 540}
`

func TestAnOrdersLimitIsChangedAndItsNightIsLookedBackOn(t *testing.T) {
	t.Parallel()
	town := apitest.RunAfter(t, strained, 17*time.Hour)
	b, ctx := signedIn(t, town, "ana", schema.RoleOperator), t.Context()

	b.step("the morning after", func(t *testing.T, b browser) {
		var result schema.ProtectionResult
		apitest.Eventually(t, "every shard answers", func() bool {
			result, _ = town.Admin.ProtectionResult(ctx, 1, schema.ProtectionResultQuery{})
			return result.Transformers > 0
		})
		if result.TooSmall != 2 || result.Saved == 0 || result.FreeOverMin <= result.OverMin {
			t.Fatalf("the result is %+v", result)
		}
		b.visit("/protection")
		b.await(".last-result", fmt.Sprintf("From Jan 18, 14:00 EST until Jan 18, 23:00 EST, order 1 saved %d transformer", result.Saved))
		b.await(".last-result", "2 need a larger unit")
		b.click("td a", "Result")
		b.await(".tile", fmt.Sprint("Saved", result.Saved))
		b.find("tr", "Needs a larger unit", "/^t[01]elm/.test(found.textContent)")
		b.await("td .badge.good", "Saved")
		says(t, town, "protect result 1", "Need a larger unit: 2", "needs a larger unit")
		var rows bytes.Buffer
		must(t, town.Admin.ExportProtectionResult(ctx, 1, schema.ProtectionResultQuery{}, client.CSV, &rows))
		if strings.Count(rows.String(), ",too_small,") != 2 {
			t.Errorf("the export is\n%s", &rows)
		}
		b.visit("/protection/orders/1?from=2027-01-19")
		b.await(".problem", "not in force for any of that time")
	})

	b.step("a late result is shown though the rest of its screen is later still", func(_ *testing.T, b browser) {
		// Tonight's list is asked for once the screen has stopped waiting for the result, which then comes at once.
		b.script(`window.plain = fetch;
			const givenUp = Promise.withResolvers(), drawn = Promise.withResolvers();
			window.fetch = async (url, options) => {
				if (url.endsWith('/overloads')) {
					givenUp.resolve();
					addEventListener('drawn', drawn.resolve, { once: true });
					await drawn.promise;
				}
				const answer = await plain(url, options);
				if (url.includes('/result?')) await givenUp.promise;
				return answer;
			}`)
		defer b.script("window.fetch = plain")
		b.visitAfresh("/protection")
		b.await(".last-result", "2 need a larger unit")
	})

	b.step("a second, higher limit is told that it does nothing", func(t *testing.T, b browser) {
		good(town.Admin.Protect(ctx, schema.Protect{RequestID: "low", Name: "cap", Scope: schema.Scope{"elm"}, LimitKW: 200, DurationMin: 600}))(t)
		b.visitAfresh("/protection")
		b.click("main button", "Protect…")
		b.fillIn("scope", "Elm", "limit", "260")
		b.await("dialog .problem", "Order 2 already holds this load under 200.0 kW")
		b.fillIn("limit", "150")
		b.await("dialog:not(:has(.consequences .problem:not(:empty))) dt", "under 150.0 kW")
		says(t, town, "protect --scope elm --limit-kw 260", "rebound protect change 2")
	})

	b.step("the limit is changed in its place", func(t *testing.T, b browser) {
		b.click("td button", "Change limit…")
		b.fillIn("limit", "260")
		b.click("dialog .confirm", "Hold it under 260.0 kW")
		b.await("td", "3 · cap")
		orders := good(town.Admin.Protections(ctx))(t)
		if now, was := orders[0], orders[1]; now.LimitKW != 260 || was.EndedBy != "ana" || !now.Start.Equal(was.End) || !now.End.Equal(was.Start.Add(10*time.Hour)) {
			t.Errorf("%+v took the place of %+v", now, was)
		}
		b.await(".last-result", "2 need a larger unit")
		b.click("td button", "Change limit…")
		b.refusedAfter(func() { says(t, town, "protect change 3 --limit-kw 240 --yes", "under 240 kW") })
		b.await("dialog > .problem", "ended or changed by admin")
	})

	b.step("a region's pickup is set against each of its feeders' ratings", func(t *testing.T, b browser) {
		rate(t, town, "elm", 150)
		rate(t, town, "oak", 140)
		b.visit("/protection/pickup?scope=West&out=120")
		b.await(".problem", "would pass the rating of elm, which is 150.0 kW")
		b.await("p.muted", "The rating of oak is 140.0 kW")
		says(t, town, "protect pickup west --out-for 2h", "pass its rating of 150 kW")
		if some := good(town.Admin.Pickup(ctx, schema.PickupRequest{Scope: schema.Scope{"t0", "oak"}, OutMin: 120}))(t); len(some.Ratings) != 1 {
			t.Errorf("with only part of elm, the ratings are %+v", some.Ratings)
		}
	})
}

func TestTheControlRoomsOtherJobs(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 20*time.Minute, 1)
	b, admin, ctx := signedIn(t, town, "ada", schema.RoleAdmin), town.Admin, t.Context()

	b.step("an emergency cut says what it will give", func(t *testing.T, b browser) {
		b.visit("/transformers/t4")
		b.click("main button", "Emergency cut")
		b.await("dialog .gives", "It would take off about")
		var expected, promised float64
		good(fmt.Sscanf(b.text("document.querySelector('.gives').textContent"), "It would take off about %f kW, and promise %f kW", &expected, &promised))(t)
		b.click("dialog .confirm", "Cut for")
		b.await("h1", "Event 2")
		if got := newestEvent(t, town).AdmittedKW; promised <= 0 || expected < promised || math.Abs(got/promised-1) > 0.3 {
			t.Errorf("it foresaw %g kW and %g firm, and was admitted %g", expected, promised, got)
		}
	})

	b.step("homes' hours stand beside the cap", func(t *testing.T, b browser) {
		says(t, town, winter+" --max-hours 2.5", "pays 0.55")
		use := good(admin.SeasonUse(ctx, "winter"))(t)
		if top := use.List[0]; use.Homes != 90 || use.Spent == 0 || use.Spent > 45 || top.Hours != 2 || *top.HoursLeft != 0.5 || top.Feeder != "oak" {
			t.Fatalf("the use is %+v", use)
		}
		b.visit("/season")
		b.await(".problem.use", "have reached a limit of the season")
		b.find("tr", "oak12.00.0–0.5", "true")
		var rows bytes.Buffer
		must(t, admin.ExportSeasonUse(ctx, "winter", client.CSV, &rows))
		if text := rows.String(); strings.Count(text, "\n") != 91 || !strings.Contains(text, "\nh60,quarry,0,0") {
			t.Errorf("the export is\n%s", text)
		}
		says(t, town, "programme use winter", "90 homes average", "HOURS LEFT")
	})

	b.step("terms are checked before they are offered, and can be saved after a colleague's change", func(t *testing.T, b browser) {
		b.click("main button", "Change terms")
		b.fillIn("last", "2026-12-01")
		b.await("dialog:has(.confirm:disabled) > .problem", "The last day is before the first")
		b.fillIn("last", "2027-03-30")
		b.refusedAfter(func() { says(t, town, "programme set winter --rate 0.65", "pays 0.65") })
		b.await("dialog > .problem", "changed after it was read")
		b.await("dialog .meanwhile", "to 0.65 USD a kWh")
		b.click("dialog .confirm", "Save")
		b.await("body:not(:has(dialog)) .heading", "to Mar 30, 2027")
	})

	b.step("rows that add up to more than the report say why", func(t *testing.T, b browser) {
		b.alter("/programmes/winter/report", "Object.assign(answer, {rows: 9, delivered_kwh: 3693.7, settled_kwh: 3694.6, paid_kwh: 3700})")
		b.visitAfresh("/season")
		b.await(".reconciled", "The reports add up to 3,693.7 kWh, and the homes’ rows to 3,694.6 kWh")
		b.await(".reconciled", "drew 0.9 kWh more than expected")
	})

	b.step("an amendment starts from the event's start, and the event leads to its successor", func(t *testing.T, b browser) {
		event := good(admin.Call(ctx, schema.Call{Scope: schema.Scope{"east"}, Start: january(20, 6), DurationMin: 60, AskKW: 5}))(t)
		b.visit(fmt.Sprint("/events/", event.ID))
		b.click("main button", "Amend")
		b.find("dialog [name=start]", "", "found.value === '2027-01-20T06:00'")
		b.await("dialog p", "Fill in what is to change")
		good(admin.Change(ctx, event.ID, schema.ChangeRequest{Amend: &schema.Amendment{AskKW: 4}}))(t)
		b.click(".successor a", "")
		b.await("h1", fmt.Sprint("Event ", event.ID+1))
	})

	b.step("a preview that a freeze refused is worked out again after it", func(t *testing.T, b browser) {
		freeze(t, town, true)
		b.await(".banner", "New plans are frozen")
		b.visit("/plan?transformers=T5&start=2027-01-21T06:00")
		b.await("#outlook > .problem", "frozen")
		freeze(t, town, false)
		b.await("#outlook .tile", "of 15 in scope")
	})

	b.step("the week has its temperatures, and a ledger both its dates", func(_ *testing.T, b browser) {
		b.visit("/week")
		b.await(".week .coldest td", "13")
		b.visit("/transformers/t0?from=2027-01-17T22:00&until=2027-01-18T17:00")
		b.await(".limits", "Jan 17, 22:00 EST to Jan 18, 17:00 EST")
	})

	b.step("the record is narrowed by day and person, and found by account", func(t *testing.T, b browser) {
		good(admin.ImportFleet(ctx, map[string][]byte{"homes": []byte("home_id,account_number,floor_below_c\nh3,A-77,2\n")}, schema.ImportOptions{}))(t)
		b.visit("/record?operator=Day-Shift")
		b.find("main tbody", "day-shift", "found.rows.length === 1")
		b.visit("/record?operator=day-shift&from=2027-01-19")
		b.await("main", "Nothing of this kind is recorded")
		b.visit("/record?transformer=T0&kind=action&from=2027-01-18&until=2027-01-18")
		b.await("td", "the comfort floor was 2.5 and is now 2 °C below the setpoint")
		b.visit("/record?home=a-77")
		b.await("h1", "h3")
		says(t, town, "record --operator ada --from 2027-01-18", ",ada,")
		for _, query := range []schema.RecordQuery{{Transformer: "t0"}, {Kind: "override"}, {Kind: "plan"}} {
			var text bytes.Buffer
			must(t, admin.ExportRecord(ctx, query, client.CSV, &text))
			rows := good(csv.NewReader(&text).ReadAll())(t)[1:]
			committed := func(row []string) time.Time { return good(time.Parse(time.RFC3339, row[0]))(t) }
			if len(rows) < 5 || !slices.IsSortedFunc(rows, func(x, y []string) int { return committed(x).Compare(committed(y)) }) {
				t.Errorf("%+v gives %d rows, which should be in order of time", query, len(rows))
			}
		}
	})

	b.step("a cancel that was read for a while goes through at the first click", func(t *testing.T, b browser) {
		b.visit("/events/1")
		b.click("main button", "Cancel event")
		b.await("dialog .confirm:enabled", "Cancel the event")
		b.script("const real = performance.now.bind(performance); performance.now = () => real() + 21_000")
		b.alter("/events/1/changes", "answer.homes++")
		b.click("dialog .confirm", "Cancel the event")
		b.await("h1", "cancelled")
	})

	b.step("a token of spaces is told so", func(_ *testing.T, b browser) {
		b.script("sessionStorage.clear(); location.hash = '#/'")
		b.signIn("   ")
		b.await(".sign-in .problem", "only spaces")
	})
}
