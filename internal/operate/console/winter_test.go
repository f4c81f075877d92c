package console_test

import (
	"fmt"
	"math"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// A week takes minutes even on a fast clock, so here its peaks have run in virtual time.
func TestAWeekThatHasRunIsPaidForAndLookedInto(t *testing.T) {
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	week := `
run: {start: d1 15:00, end: d9 15:00, clock_speedup_x: 1, servers: 1}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: oak, home_mix: heat_pumps, transformers: [{count: 2, kva: 25, homes_each: 6}]}]
links: {report_interval_s: 60}
residents: {override_pct_per_event_hour: 20}
timeline:
`
	for day := 1; day <= 7; day++ {
		week += fmt.Sprintf("- {at: d%d 15:30, do: call_event, event: day %[1]d, start: d%[1]d 16:00, duration_min: 60, ask_kw_per_home: 1}\n", day)
	}
	town, b, ctx := apitest.RunAfter(t, week, 7*24*time.Hour+3*time.Hour), openBrowser(t, chromium), t.Context()
	giveAccounts := func(rows string) {
		good(town.Admin.ImportFleet(ctx, map[string][]byte{schema.TableHomes: []byte("home_id,account_number,account_from\n" + rows)}, schema.ImportOptions{Confirm: true}))(t)
	}
	giveAccounts("h1,0042,\n")
	says(t, town, "programme set winter --from 2027-01-01 --until 2027-04-01 --rate 2 --currency USD", "pays 2")
	var report schema.SeasonReport
	apitest.Eventually(t, "the week is final", func() bool {
		report = good(town.Admin.SeasonReport(ctx, "winter", schema.Period{}))(t)
		return report.Pending == 0
	})
	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[0], "bea", schema.RoleBilling)))

	b.step("Issue follows the period that is shown, and is bound to its amount", func(t *testing.T, b browser) {
		b.visit("/season?first=2027-01-19&last=2027-01-19")
		b.await(".tile", "Earned, USD"+report.Events[1].Amount)
		b.click("button", "Issue a statement")
		b.await("dialog .confirm:enabled", "Issue for "+report.Events[1].Amount+" USD")
		b.refusedAfter(func() { says(t, town, strings.Replace(winter, "0.55", "3", 1), "pays 3") })
		says(t, town, strings.Replace(winter, "0.55", "2", 1), "pays 2")
		b.visit("/events/2")
		b.await(".tile", "under its plans, in the cut or around it")
	})
	b.step("the amount is the rate times the kWh that are shown", func(t *testing.T, b browser) {
		b.click("nav a", "Season")
		b.await(".tile", fmt.Sprintf("Paid for%.0f.", math.Floor(report.PaidKWh+0.05)))
		b.click("button", "Issue a statement")
		b.fillIn("last", "2027-01-24")
		b.click("dialog button", "Issue for "+report.Amount+" USD")
		b.await("tr:nth-child(7) .badge", "issued")
		if amount := good(strconv.ParseFloat(report.Amount, 64))(t); math.Abs(amount-2*report.PaidKWh) > 0.005*float64(report.Rows) || report.PaidKWh <= report.SettledKWh {
			t.Errorf("the week, in which some rows are negative, earned %+v", report.Earnings)
		}
	})
	b.step("an account says what its statement paid, also after a correction", func(t *testing.T, b browser) {
		var paid string
		good(0, town.Admin.StatementLines(ctx, good(town.Admin.Statements(ctx))(t)[0].ID, func(line schema.StatementLine) error {
			if line.Account == "0042" {
				paid = line.Amount
			}
			return nil
		}))(t)
		b.visit("/accounts/0042")
		b.await("tr:not(:has(.badge))", paid+" USD")
		giveAccounts("h1,0043,2027-01-01\n")
		b.visit("/accounts/0043")
		b.await("tr", "0.00 USD"+paid+" USD with accounts as corrected since")
		says(t, town, "account 0042", paid+" USD")
		says(t, town, "account 0042", "it would be 0.00")
	})
	b.step("a statement keeps its own rate in sight, and a draft says what it includes", func(t *testing.T, b browser) {
		says(t, town, "programme set winter --from 2027-01-01 --until 2027-04-01 --rate 0.7 --currency USD", "pays 0.7")
		b.visit("/season")
		b.await(".heading", "0.7")
		b.await("td[data-title='A kWh']", "2")
		b.await("main", "Draft of this period, including what has been issued")
		b.await("th", "Overrides in the cut")
	})
	b.step("the latest comes first", func(_ *testing.T, b browser) {
		b.visit("/homes/h1")
		b.await(".story", "called event 7")
		b.find(".story", "", "!found.textContent.includes('called event 1')")
		b.click("a", "From the beginning")
		b.await(".story", "called event 1")
		b.visit("/")
		b.click("a", "All 7")
		b.click("td a", "day 1")
		b.await(".settlement", "all final")
	})
	b.step("a large event's record is listed by transformer", func(t *testing.T, b browser) {
		b.alter("/v1/events$", "answer.forEach(event => { event.homes = 600000; })")
		b.visit("/record?event=3")
		b.await(".narrowed", "one transformer at a time")
		b.await("td", "Plan issued")
		var parts int
		for _, transformer := range []string{"t0", "t1"} {
			parts += good(town.Admin.RecordPage(ctx, schema.RecordQuery{Event: 3, Transformer: transformer, Kind: "plan"}, ""))(t).Total
		}
		if whole := good(town.Admin.RecordPage(ctx, schema.RecordQuery{Event: 3, Kind: "plan"}, ""))(t).Total; parts != whole || whole == 0 {
			t.Errorf("the event has %d plans, and its transformers %d", whole, parts)
		}
	})
	b.step("orders to protect do not wait for tonight's list", func(_ *testing.T, b browser) {
		resume := b.delay("/v1/overloads")
		b.visit("/protection")
		b.await("main", "No transformer is protected")
		b.await("main", "Working out the next 24 hours")
		resume()
		b.await(".tile", "Likely to pass a limit")
	})
	b.step("no figure is off the edge of a phone", func(_ *testing.T, b browser) {
		b.do(chromedp.EmulateViewport(390, 800))
		for _, route := range strings.Fields("/season /accounts/0043 /events /homes/h1 /protection/wear /events/2") {
			b.visit(route)
			b.find("table.cards", "", "[...document.querySelectorAll('.scroll, html')].every(each => each.scrollWidth <= each.clientWidth)")
		}
	})
}
