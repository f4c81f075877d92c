package console_test

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func TestScreensSayWhatAChangeDoes(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 10)
	ctx := t.Context()

	b.step("an excluded home is being let go", func(t *testing.T, b browser) {
		// At this speed its plan may be ended at once, so only what is never said can be demanded.
		for i := range 45 {
			id := fmt.Sprint("h", i)
			if home := good(town.Admin.Home(ctx, id))(t); len(home.Devices) > 0 && len(home.Devices[0].HeldFor) > 0 && home.Devices[0].Course.Held {
				must(t, town.Admin.SetMedical(ctx, id, true))
				b.visit("/homes/" + id)
				b.find(".now-of-home", "", `/being let go|under no plan/.test(found.textContent) && !found.textContent.includes("serves the cut")`)
				return
			}
		}
		t.Fatal("no home is held")
	})
	b.step("a moved target is the ask", func(t *testing.T, b browser) {
		b.visit("/events/1")
		b.click("main button", "Move target")
		b.await("dialog", "It asks for 0.027 MW")
		b.fill("dialog [name=mw]", "0.011")
		b.click("dialog button:enabled", "Move the target to 0.011 MW")
		b.find(".tile", "at the call", "/^Asked(0.011 MW|11.0 kW)/.test(found.textContent)")
		b.visit("/")
		b.find("tr", "Evening peak", "/0.011 MW|11.0 kW/.test(found.cells[5].textContent)")
		says(t, town, "event show 1", "11.0 kW from", "27.0 kW at the call")
	})
	b.step("a ceiling and no holdout are confirmed and shown", func(t *testing.T, b browser) {
		says(t, town, "event call --scope east --start 23:00 --for 1h --mw 0.01 --rebound-ceiling-pct 150 --no-holdout", "150% of the no-event peak", "no holdout")
		b.visit("/plan?scope=east&mw=0.01&name=high&start=2027-01-18T23:00&ceiling=150&no_holdout=on")
		b.click("button", "Call this event")
		b.await("dialog dd", "150% of its no-event peak, in recovery, which allows a new peak")
		b.await("dialog dd", "only modelled")
		b.confirmCall("Call 0.010 MW", ".term", "150%")
		b.await(".term", "Holdout: none")
		says(t, town, "event show high", "150% of the no-event peak", "no holdout")
	})
	b.step("a limit names the events that it puts at stake", func(t *testing.T, b browser) {
		good(town.Admin.Protect(ctx, schema.Protect{Scope: schema.Scope{"east"}}))(t)
		b.visit("/protection")
		b.click("td button", "Set a limit…")
		b.fillIn("limit", "150")
		b.await("dialog .at-stake", "high has 0.010 MW admitted")
		b.click("dialog .confirm", "Hold it under 150.0 kW")
		b.await("td", "under 150.0 kW")
		says(t, town, "protect change 2 --limit-kw 120", "Event 2 (high) has 10.0 kW admitted", "may fall short")
		for name, request := range map[string]schema.OverloadRequest{
			"a higher limit":                {Scope: schema.Scope{"east"}, LimitKW: 200, Replaces: 2},
			"an order that is over by then": {Scope: schema.Scope{"east"}, LimitKW: 120, DurationMin: 60},
		} {
			if cuts := good(town.Admin.Overloads(ctx, request))(t).AtStake; len(cuts) > 0 {
				t.Errorf("%s puts %+v at stake", name, cuts)
			}
		}
	})
	b.step("a device that is set aside is marked", func(_ *testing.T, b browser) {
		b.alter("^/v1/homes/h70/story", "answer.home.devices[0].set_aside = 'It ignores plans.'")
		b.visit("/homes/h70")
		b.await("td .badge", "set aside")
	})
	b.step("a moved target hides no reason of a restore", func(_ *testing.T, b browser) {
		b.alter("^/v1/events/1$", "Object.assign(answer.event, { unconfirmed: true, end: answer.event.call.start, reason: 'It waits to be confirmed.' })")
		b.visit("/events/1")
		b.await("p.problem", "It waits to be confirmed.")
	})
}

const shownStart = `document.querySelector('dialog .consequences')?.textContent.match(/Cut\w+ \d+, (\d\d:\d\d)/)?.[1]`

// confirmShownStart confirms a call, and demands that it begins when the dialog said.
func (b browser) confirmShownStart(town apitest.Town) schema.Event {
	b.t.Helper()
	b.find("dialog .confirm:enabled", "", "(window.confirmed = "+shownStart+", found.click(), true)")
	b.await("body:not(:has(dialog)) h1", "Event ")
	event := newestEvent(b.t, town)
	if booked, want := event.Call.Start.In(time.FixedZone("EST", -5*3600)).Format("15:04"), b.text("confirmed"); booked != want {
		b.t.Errorf("it showed %s, and booked %s", want, booked)
	}
	return event
}

func TestABlankStartMovesOnInItsDialog(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	b.visit("/plan?scope=east&mw=0.01&name=blank")
	b.click("button", "Call this event")
	b.await("dialog .confirm:enabled", "Call 0.010 MW")
	b.script("window.first = " + shownStart)
	b.find("dialog", "", shownStart+" > first")
	b.confirmShownStart(town)
}

func TestARaiseSaysThatItWillTakeTheHoldout(t *testing.T) {
	t.Parallel()
	town := apitest.RunAfter(t, `
name: large
run: {start: d1 16:40, end: d1 23:00, clock_speedup_x: 1, servers: 3}
grid:
  feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 135, kva: 75, homes_each: 10}]}]
timeline:
- {at: d1 16:42, do: call_event, event: peak, start: d1 16:46, duration_min: 60, ask_kw_per_home: 0.3}
`, 10*time.Minute)
	b := signedIn(t, town, "ana", schema.RoleOperator)
	b.visit("/events/1")
	b.click("main button", "Move target")
	b.fill("dialog [name=mw]", "0.41")
	b.await("dialog:not(:has(.narrowing)) .confirm:enabled", "Move the target to 0.410 MW")
	b.fill("dialog [name=mw]", "9")
	b.await("dialog .narrowing", "will be lost")
	says(t, town, "event retarget 1 --mw 9", "will be lost")
}
