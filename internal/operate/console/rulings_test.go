package console_test

import (
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// Only a restore leaves rows like these, so the servers' answers are staged. Package server tests the real ones.
func TestHeldRowsAreRuledOnForTheFigureThatWasShown(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	town := apitest.Run(t, `
run: {start: d1 16:40, end: d2 16:40, clock_speedup_x: 100, servers: 1}
grid:
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, transformers: [{count: 2, kva: 75, homes_each: 12}]}
timeline:
- {at: d1 16:41, do: call_event, event: E1, operator: ann, scope: all, start: d1 16:55, duration_min: 30, ask_kw_per_home: 0.5}
`)
	b := signedIn(t, town, "bea", schema.RoleBilling)
	b.alter("settlement/total$", `answer.held = [{doubt: 'lost_plans', question: 'Was the cut made?', pays: 'made', drops: 'cancelled', by_home: false, rows: 20, held_kwh: 41}]`)
	b.script(`const staged = fetch;
		window.fetch = async (url, options) => {
			if (!url.includes('/rulings')) return staged(url, options);
			const {answer, kwh, shown_kwh} = JSON.parse(options.body);
			if (url.includes('dry_run=false')) window.ruled = answer + ' ' + shown_kwh;
			return Response.json({answer, rows: 20, held_kwh: 41, paid_kwh: kwh, sized_by: 'operator', by: 'bea'});
		}`)
	b.click("a", "E1")
	b.await(".held-rows", "41.0 kWh more, in 20 rows, are held out of statements")
	b.click(".held-rows button", "Rule")
	b.fill("dialog select[name=answer]", "made")
	b.fill("dialog input[name=kwh]", "0")
	b.await("dialog", "the answer is “cancelled”")
	b.fill("dialog input[name=kwh]", "30")
	b.await("dialog .consequences", "pays 30.0 of the 41.0 kWh held in 20 rows, as the operator says")
	b.click("dialog button.confirm", "Rule")
	apitest.Eventually(t, "the ruling is sent", func() bool { return b.evaluate("window.ruled === 'made 30'") })
}
