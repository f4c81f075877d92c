package console_test

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestEveryDayCanBePaidForAndAnAccountAddsUp(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	days := `
run: {start: d1 15:00, end: d6 15:00, clock_speedup_x: 1, servers: 1}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: oak, home_mix: heat_pumps, transformers: [{count: 7, kva: 75, homes_each: 20}]}]
links: {report_interval_s: 60}
timeline:
`
	for day := 1; day <= 3; day++ {
		days += fmt.Sprintf("- {at: d%d 15:30, do: call_event, start: d%[1]d 16:00, event: day %[1]d, duration_min: 60, ask_kw_per_home: 2}\n", day)
	}
	town, ctx := apitest.RunAfter(t, days, 3*24*time.Hour+3*time.Hour), t.Context()
	b := signedIn(t, town, "bea", schema.RoleBilling)
	giveAccounts := func(rows string) {
		good(town.Admin.ImportFleet(ctx, map[string][]byte{schema.TableHomes: []byte("home_id,account_number,account_from\n" + rows)}, schema.ImportOptions{Confirm: true}))(t)
	}
	var homes strings.Builder
	for i := range 140 {
		fmt.Fprintf(&homes, "h%d,%s,\n", i, map[bool]string{true: "street", false: "landlord"}[i < 25])
	}
	giveAccounts(homes.String())
	says(t, town, "programme set winter --from 2027-01-01 --until 2027-04-01 --rate 2 --currency USD", "pays 2")
	apitest.Eventually(t, "the days are final", func() bool {
		return good(town.Admin.SeasonReport(ctx, "winter", schema.Period{}))(t).Pending == 0
	})

	b.step("a day that is passed over is warned of, and has its own statement", func(t *testing.T, b browser) {
		const unpaid = "Unpaid: 1 event from "
		says(t, town, "statement issue winter --until 2027-01-19 --yes", "for 1 event")
		says(t, town, "statement issue winter --from 2027-01-20 --until 2027-01-21", unpaid+"19 Jan 2027 00:00 EST until 20 Jan 2027 00:00 EST")
		b.visit("/season?first=2027-01-20&last=2027-01-20")
		b.click("button", "Issue a statement")
		b.await("dialog .problem", unpaid)
		b.click("dialog .confirm", "Issue for")
		b.await(".skipped", unpaid+"Jan 19")
		says(t, town, "programme report winter", "rebound statement issue winter --from 2027-01-19T00:00:00-05:00 --until 2027-01-20T00:00:00-05:00")
		says(t, town, "statement issue winter --until 2027-01-20", "It pays for 1 event, from 19 Jan 2027 00:00 EST until 20 Jan")
		says(t, town, "statement issue winter --until 2027-01-21", "has paid for the time from 20 Jan")
		b.click(".skipped button", "Issue its statement")
		b.click("dialog .confirm", "Issue for")
		b.await("body:not(:has(dialog)) main:not(:has(.skipped))", "Statements")
		if statements := good(town.Admin.Statements(ctx))(t); len(statements) != 3 || len(statements[2].Events) != 1 || statements[2].Events[0] != 2 {
			t.Errorf("the statements are %+v", statements)
		}
	})
	b.step("an account's rows add up to each statement, however many homes it has", func(t *testing.T, b browser) {
		cents := func(amount string) int { return int(math.Round(100 * good(strconv.ParseFloat(amount, 64))(t))) }
		for _, number := range []string{"street", "landlord"} {
			account, inRows := good(town.Admin.Account(ctx, number))(t), map[string]int{}
			for _, row := range account.Events {
				inRows[row.Statement] += cents(row.Amount)
			}
			for _, paid := range account.Payments {
				if inRows[paid.Statement] != cents(paid.Amount) || cents(paid.Amount) == 0 {
					t.Errorf("%s was paid %s, and its rows have %d cents", number, paid.Amount, inRows[paid.Statement])
				}
			}
			if len(account.Payments) != 3 {
				t.Errorf("%s has the payments %+v", number, account.Payments)
			}
		}
		says(t, town, "account landlord", " other homes")
		b.visit("/accounts/landlord")
		b.await("td", " other homes")
	})
	b.step("an account that is dated ahead is not yet paid", func(t *testing.T, b browser) {
		giveAccounts("h1,tenant,2027-01-28\n")
		b.visit("/homes/h1")
		b.await("dd", "street has its earnings")
		b.await("dd", "tenant will have them")
		says(t, town, "home show h1", "Its account is street.", "From 28 Jan 2027 00:00 EST its account will be tenant.")
		b.click("dd a", "tenant")
		b.await("dl", "NownoneLaterh1")
		says(t, town, "account tenant", "none now", "Coming homes")
	})
	b.step("a search finds former accounts, and says when it fails or has more", func(_ *testing.T, b browser) {
		giveAccounts("h2,moved-out,2027-01-19\n")
		giveAccounts("h2,moved-in,2027-01-20\n")
		b.visit("/residents?find=moved")
		b.await(".matches", "moved-inmoved-out")
		b.visit("/residents?find=h1-")
		b.await("main .problem", "No account or home has")
		b.visit("/residents?find=h")
		b.await(".matches", "and more")
		mend := b.cutOff("/v1/accounts")
		b.visit("/residents?find=gone")
		b.await(".banner", "does not answer")
		mend()
		b.await("main .problem", `No account or home has "gone"`)
	})
	b.step("of two who add one programme, the second is refused", func(t *testing.T, b browser) {
		from := time.Date(2028, 1, 1, 5, 0, 0, 0, time.UTC)
		b.visit("/season")
		b.click("button", "New programme")
		b.fillIn("name", "next", "first", "2028-01-01", "last", "2028-01-31", "rate", "9", "currency", "USD")
		b.await("dialog .confirm:enabled", "Save")
		b.alter("^/v1/programmes$", "answer.length = 1") // as if it had been read just before the other's change
		first := town.Admin.WithRequestID("first")
		terms := schema.Programme{Name: "next", From: from, Until: from.AddDate(0, 1, 0), RatePerKWh: "1", Currency: "USD", New: true}
		must(t, first.SetProgramme(ctx, terms))
		must(t, first.SetProgramme(ctx, terms))
		b.click("dialog .confirm", "Save")
		b.await("dialog .problem", "is already named")
		if programmes := good(town.Admin.Programmes(ctx))(t); !strings.HasPrefix(programmes[1].RatePerKWh, "1") {
			t.Errorf("the programmes are %+v", programmes)
		}
		must(t, town.Admin.RemoveProgramme(ctx, "next"))
		refusals := make(chan error)
		for range 8 {
			go func() { refusals <- town.Admin.SetProgramme(ctx, terms) }()
		}
		codes := map[schema.Code]int{}
		for range 8 {
			codes[schema.CodeOf(<-refusals)]++
		}
		if codes[schema.Conflict] != 7 || codes[schema.CodeOf(nil)] != 1 {
			t.Errorf("eight who add it at once get %v", codes)
		}
	})
}
