package console_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func rate(t *testing.T, town apitest.Town, feeder string, kW float64) {
	t.Helper()
	good(town.Admin.Rate(t.Context(), schema.Ratings{Feeders: []schema.FeederRating{{Name: feeder, LimitKW: &kW}}}, schema.ImportOptions{Confirm: true}))(t)
}

// refusedAfter has a colleague act while the dialog is open, and checks that confirming it then changes nothing.
func (b browser) refusedAfter(meanwhile func()) {
	b.t.Helper()
	b.await("dialog .confirm:enabled", "")
	meanwhile()
	b.script(`const plain = window.unwatched ??= fetch;
		window.made = '';
		window.fetch = async (url, options) => {
			const [answer, sent] = [await plain(url, options), url + options.body];
			if (answer.ok && sent.includes('request_id') && !sent.includes('dry_run') && !(await answer.clone().text()).includes('"refused"')) window.made += sent;
			return answer;
		}`)
	b.click("dialog .confirm", "")
	b.await("body:not(:has(dialog)), dialog:not([aria-busy=true]) > .problem:not(:empty)", "")
	if made := b.text("made"); made != "" {
		b.t.Errorf("it made %s", made)
	}
}

// Each dialog is either tried here, or listed with the reason why not.
func TestEveryDialogIsBoundToWhatItShowed(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 20*time.Minute, 1)
	b, admin, ctx := signedIn(t, town, "ada", schema.RoleAdmin), town.Admin, t.Context()
	says(t, town, winter, "pays 0.55")
	must(t, admin.Derate(ctx, "t0", schema.Derate{LimitKW: 66}))
	good(admin.Call(ctx, schema.Call{Scope: schema.Scope{"east"}, Start: january(20, 6), DurationMin: 120, AskKW: 5}))(t)
	tokenFor(t, town, "zoe", schema.RoleViewer)

	type colleague = func(t *testing.T)
	calls := func(day int) colleague { return func(t *testing.T) { takeAll(t, town, january(day, 6)) } }
	extends := func(t *testing.T) { good(admin.Change(ctx, 2, schema.ChangeRequest{ByMin: 5}))(t) }
	derates := func(kW float64) colleague {
		return func(t *testing.T) { must(t, admin.Derate(ctx, "t0", schema.Derate{LimitKW: kW})) }
	}
	pays := func(rate string) colleague {
		return func(t *testing.T) { says(t, town, strings.Replace(winter, "0.55", rate, 1), "pays "+rate) }
	}
	known := map[string]int{}
	for _, c := range []struct {
		file, route, button string
		fields              []string
		meanwhile           colleague
	}{
		{"plan.js", "/plan?scope=east&start=2027-01-22T06:00", "Call this event", nil, calls(22)},
		{"series.js", "/plan?scope=east&start=2027-01-24T06:00&mw=0.03", "Call a series", nil, calls(24)},
		{"peaks.js", "/events/2", "Amend", []string{"mw", "0.006"}, extends},
		{"changes.js", "/events/2", "Shorten", nil, extends},
		{"changes.js", "/events/2", "Cancel event", nil, extends},
		{"corrections.js", "/homes/h50", "Unenrol", nil, func(t *testing.T) { must(t, admin.SetMedical(ctx, "h50", true)) }},
		{"ledger.js", "/transformers/t0", "Change limit", []string{"limit", "67"}, derates(65)},
		{"ledger.js", "/transformers/t0", "Use the imported limit", nil, derates(64)},
		{"ledger.js", "/transformers/t5", "Emergency cut", nil, func(t *testing.T) { good(admin.Shed(ctx, "t5", schema.Shed{DurationMin: 30}))(t) }},
		{"ratings.js", "/protection/ratings", "Change…", []string{"limit", "140"}, func(t *testing.T) { rate(t, town, "oak", 130) }},
		{"terms.js", "/season", "Change terms", nil, pays("0.6")},
		{"terms.js", "/season", "Remove", nil, pays("0.7")},
		{"pastoverrides.js", "/quality", "Enter a count", nil, func(t *testing.T) {
			must(t, admin.SetPastOverrides(ctx, schema.PastOverrides{Overrides: 5, HomeHours: 1000}))
		}},
		{"settings.js", "/settings", "Change…", nil, func(t *testing.T) { must(t, admin.SetSignOn(ctx, schema.SignOn{})) }},
		{"settings.js", "/settings", "End…", nil, func(t *testing.T) { tokenFor(t, town, "zoe", schema.RoleOperator) }},
		{"settings.js", "/settings", "Begin a rotation", nil, func(t *testing.T) { must(t, admin.RotateKey(ctx, schema.KeyStep{Key: "authority", Step: "begin"})) }},
		{"overview.js", "/", "Freeze new plans", nil, func(t *testing.T) { freeze(t, town, true) }},
	} {
		known[c.file]++
		b.step(c.route+" "+c.button, func(t *testing.T, b browser) {
			b.visitAfresh(c.route)
			if c.button == "End…" {
				b.find("tr", "zoe", "(found.querySelector('button').click(), true)")
			} else {
				b.click("main button", c.button)
			}
			b.fillIn(c.fields...)
			b.refusedAfter(func() { c.meanwhile(t) })
		})
	}
	known["protection.js"]++
	b.step("an order's forecasts promise nothing, but a freeze is news", func(t *testing.T, b browser) {
		freeze(t, town, false)
		b.await("body:not(:has(.banner b))", "")
		b.visit("/protection")
		b.click("main button", "Protect…")
		b.refusedAfter(func() {
			freeze(t, town, true)
			b.await(".banner", "New plans are frozen")
		})
	})
	known["protection.js"]++ // a change of limit: see TestAnOrdersLimitIsChangedAndItsNightIsLookedBackOn
	known["protection.js"]++ // an order never changes under its number, so ending it has nothing to bind
	known["retarget.js"]++   // it sends the event's revision and the figure shown, as an extension does
	known["home.js"]++       // a release shows no figure, and is safe whatever has changed
	known["terms.js"]++      // a statement needs final events: see TestAWeekThatHasRunIsPaidForAndLookedInto
	known["rulings.js"]++    // a ruling needs held rows: see TestHeldRowsAreRuledOnForTheFigureThatWasShown
	known["changes.js"]++    // a confirmation needs a restore; it sends the event's revision as the other changes do

	found := map[string]int{}
	for _, path := range good(filepath.Glob("web/screens/*.js"))(t) {
		if n := strings.Count(string(good(os.ReadFile(path))(t)), "confirmAction({"); n > 0 {
			found[filepath.Base(path)] = n
		}
	}
	if !maps.Equal(found, known) {
		t.Errorf("the screens have the dialogs %v, and this test knows %v", found, known)
	}
}
