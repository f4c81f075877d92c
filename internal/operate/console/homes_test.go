package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func (b browser) text(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression))
	if err != nil {
		b.t.Fatal(err)
	}
	return text
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// notKept reports, for each of some minutes, whether the ledger lists it as lost to a change of owner.
func notKept(t *testing.T, town apitest.Town, transformer string, from time.Time, minutes int) (lost []bool) {
	until := from.Add(time.Duration(minutes) * time.Minute)
	ledger, err := town.Admin.Ledger(t.Context(), transformer, schema.Span{From: from, Until: until})
	must(t, err)
	for at := from; at.Before(until); at = at.Add(time.Minute) {
		lost = append(lost, slices.ContainsFunc(ledger.NotKept, func(gap schema.Gap) bool { return !at.Before(gap.From) && at.Before(gap.Until) }))
	}
	return lost
}

// The event is in the west, behind t0 to t2. Behind t3 to t5, which h50 is among, nothing is called.
func TestHomesTransformersAndAlarmsInTheBrowser(t *testing.T) {
	t.Parallel()
	town, shared := atTheConsole(t)
	step := func(name string, run func(t *testing.T, b browser)) {
		t.Run(name, func(t *testing.T) { run(t, browser{t, shared.ctx}) })
	}
	for _, id := range []string{"t3", "t4", "t5"} { // the alarms take a quarter of an hour
		must(t, town.Admin.Derate(t.Context(), id, schema.Derate{LimitKW: 10}))
	}

	step("an absurd limit is challenged", func(_ *testing.T, b browser) {
		b.visit("/transformers/t0")
		b.click("button", "Change limit")
		b.fill("[name=limit]", "0.0001")
		b.click("dialog button", "Set 0.0001 kW")
		b.await("dialog .problem", "under one watt")
		b.fill("[name=limit]", "637")
		b.click("dialog button", "Set 637 kW")
		b.await("dialog .problem", "637 kW is 13 times the 49 kW nameplate")
		b.await("dialog button:disabled", "Set 637 kW")
		b.click("dialog label:not([hidden])", "I have checked")
		b.click("dialog button", "Set 637 kW")
		b.await("body:not(:has(dialog)) h1", "limit set by an operator; imported as 68.6 kW")
		b.await(".limits", "Limit 637 kW from")
		b.await(".limits", "Limit 68.6 kW from")
		b.click("button", "Use the imported limit")
		b.click("dialog button", "Set 68.6 kW")
		b.await("body:not(:has(dialog)) h1:not(:has(.warning))", "t0")
	})

	step("two opt-outs are both kept, in local time", func(t *testing.T, b browser) {
		b.visit("/homes/h50")
		for _, week := range [][3]string{{"2027-01-25", "2027-02-01", "from Jan 25, 00:00 EST until Feb 1, 00:00 EST"}, {"2027-02-08", "2027-02-15", "from Feb 8, 00:00 EST"}} {
			b.click("body:not(:has(dialog)) main button", "Add an opt-out")
			b.fill("[name=from]", week[0])
			b.fill("[name=until]", week[1])
			b.fill("[name=until_time]", "00:00")
			b.await("dialog .consequences p", week[2])
			b.click("dialog button", "Add an opt-out")
			b.await("body:not(:has(dialog)) dd", week[2])
		}
		b.await("h1", "will be opted out from Jan 25, 00:00 EST until Feb 1, 00:00 EST")
		b.await(".story", "opted out from 25 Jan 2027 00:00 EST until 1 Feb 2027 00:00 EST")
		b.visit("/record")
		b.await("td", "from 25 Jan 2027 00:00 EST until 1 Feb 2027 00:00 EST")
	})

	step("a home outside the event has no part in it, and nothing to release", func(_ *testing.T, b browser) {
		b.visit("/homes/h50?event=1")
		b.await(".absent", "not in this event")
		b.await("main:not(:has(.story .plan)) .now-of-home", "under no plan")
		b.click("button", "Release this home")
		b.await("dialog:has(.confirm:disabled)", "is under no plan, so there is nothing to release")
	})

	step("a held home says when its heat returns", func(t *testing.T, b browser) {
		var held schema.DeviceState
		apitest.Eventually(t, "a home is held", func() bool {
			ledger, _ := town.Admin.Ledger(t.Context(), "t1", schema.Span{})
			i := slices.IndexFunc(ledger.Devices, func(d schema.DeviceState) bool {
				return d.Kind != "battery" && d.Course.Held && !d.Course.NextTurn.IsZero()
			})
			if i >= 0 {
				held = ledger.Devices[i]
			}
			return i >= 0 && ledger.AsOf.Minute() >= 47
		})
		b.visit("/homes/" + held.Home)
		for _, words := range []string{"is held now", "Its next turn is from", "It runs normally from", "for event 1"} {
			b.await(".now-of-home", words)
		}
	})

	step("an overridden home is not drawn as held", func(_ *testing.T, b browser) {
		b.visit("/transformers/t1")
		b.await("svg g[transform]:has(.end):not(:has(rect))", "override")
	})

	step("every alarm can be read, and only what is read is acknowledged", func(t *testing.T, b browser) {
		count := func(test func(schema.Alarm) bool) int {
			alarms, _ := town.Admin.Alarms(t.Context())
			return len(slices.DeleteFunc(alarms, func(a schema.Alarm) bool { return a.Feeder != "quarry" || !test(a) }))
		}
		seen := func(a schema.Alarm) bool { return a.AcknowledgedBy != "" }
		apitest.Eventually(t, "each overload is a critical alarm", func() bool {
			return count(func(a schema.Alarm) bool { return a.Code == "overload" && a.Severity == schema.Critical }) == 3
		})
		const group = "[data-key=quarry] "
		b.visit("/")
		b.await(group+"summary", "3 overload")
		b.click(group+"summary", "quarry")

		// The second click comes once the next alarm has taken the place of the first.
		b.await(group+"tbody button", "Acknowledge")
		b.script(`window.first = document.querySelector('` + group + `tbody button'); first.dispatchEvent(new MouseEvent('click', {detail: 1, bubbles: true}))`)
		b.find(group+"tbody button", "", "found.dataset.key !== first.dataset.key && (found.dispatchEvent(new MouseEvent('click', {detail: 2, bubbles: true})), true)")
		time.Sleep(time.Second)
		if n := count(seen); n != 1 {
			t.Fatalf("a double click acknowledged %d alarms", n)
		}
		b.click(group+"a", "Read all")
		b.await("h1", "Alarms of feeder quarry")
		b.await("tbody:has(tr:nth-child(6))", "against a limit of 10.0 kW")
		b.click("button", "Acknowledge these")
		b.await("tbody:not(:has(button))", "ana")
	})

	step("a past ledger has its bookings and meter, and says what is not kept", func(t *testing.T, b browser) {
		b.visit("/transformers/t1")
		b.await("main", "Turns ahead")
		b.fill("[name=from]", "2027-01-18T16:45")
		b.fill("[name=until]", "2027-01-18T16:50")
		b.click("button", "Show")
		b.await("tbody:has(tr:nth-child(5):last-child)", "Jan 18, 16:45 EST")
		lost := notKept(t, town, "t1", time.Date(2027, time.January, 18, 21, 45, 0, 0, time.UTC), 5)
		if !slices.Contains(lost, false) {
			t.Error("none of the minutes is kept")
		}
		for i, listed := range lost {
			if figures := b.text(fmt.Sprintf(`document.querySelector('tbody').rows[%d].textContent`, i)); strings.Contains(figures, "–") != listed {
				t.Errorf("the minute is listed as not kept: %t; its figures are %s", listed, figures)
			}
		}
		b.click("a", "Last night")
		b.await(".limits", "Jan 17, 12:00 EST to Jan 18, 12:00 EST")
		b.visit("/transformers/t1?from=2027-01-02T12:00")
		b.await(".problem", "from Jan 2, 12:00 EST until Jan 3, 12:00 EST is not kept")
		b.visit("/transformers/t1?from=2027-01-02T12:00&until=2027-01-01T12:00")
		b.await("main:has(form) .problem", "Until must be after from")
		b.visit("/transformers/t1?from=2026-11-01T01:30")
		b.await("main:has(form) .problem", "change then")
	})

	step("a shed is not offered in a freeze", func(t *testing.T, b browser) {
		b.visit("/transformers/t2")
		b.await("h1", "t2")
		must(t, town.Admin.SetFreeze(t.Context(), schema.Freeze{Frozen: true}))
		b.click("button", "Emergency cut")
		b.await("dialog:has(.confirm:disabled)", "would be refused")
	})
}

// overflowing lists what runs off the side of the page. On a wide screen, a table that scrolls sideways counts too.
const overflowing = `[...document.querySelectorAll('body *')].filter(each => {
	if (each.matches('.scroll')) return innerWidth >= 1200 && each.scrollWidth > each.clientWidth + 1;
	return !each.closest('svg, .scroll') && each.getBoundingClientRect().right > document.documentElement.clientWidth + 1;
}).map(each => each.tagName + '.' + each.className + ' ' + each.textContent.slice(0, 60)).slice(0, 3).join('; ')`

func TestTheFrameInTheBrowser(t *testing.T) {
	t.Parallel()
	town, shared := atTheConsole(t)
	step := func(name string, run func(t *testing.T, b browser)) {
		t.Run(name, func(t *testing.T) { run(t, browser{t, shared.ctx}) })
	}
	long := strings.Repeat("W", 64)

	step("a token in curly quotes is a wrong token", func(t *testing.T, b browser) {
		b.click("button", "Freeze new plans")
		b.await("dialog", "Reason")
		b.click("header button", "sign out")
		token := tokenFor(t, town, long, schema.RoleOperator)
		b.signIn("“" + token + "”")
		b.await("body:not(:has(dialog, .banner)) .sign-in .problem", "token")
		b.signIn(token)
		b.await("header", long)
	})

	step("a zone that the browser does not know stops no updates", func(t *testing.T, b browser) {
		b.evaluate(`{ const whole = window.fetch; window.mend = () => { window.fetch = whole; };
			window.fetch = async (url, options) => {
				const answer = await whole(url, options);
				return /status/.test(url) ? Response.json({ ...await answer.json(), time_zone: 'localtime' }) : answer;
			}; true }`)
		b.await(".banner", "localtime")
		b.evaluate(`window.mend(), true`)
		b.await("body:not(:has(.banner)) header", "healthy")
	})

	step("everything fits", func(t *testing.T, b browser) {
		status, err := town.Admin.Status(t.Context())
		must(t, err)
		must(t, town.Admin.Derate(t.Context(), "t3", schema.Derate{LimitKW: 30}))
		must(t, town.Admin.OptOut(t.Context(), "h1", schema.OptOut{From: status.Now.Add(7 * 24 * time.Hour), Until: status.Now.Add(14 * 24 * time.Hour)}))
		_, err = town.Admin.Call(t.Context(), schema.Call{Name: long + long, Scope: schema.Scope{"east"}, Start: status.Now.Add(time.Hour), DurationMin: 60, AskKWPerHome: 0.2})
		must(t, err)
		must(t, town.Admin.SetProgramme(t.Context(), schema.Programme{Name: long[:60], From: status.Now.AddDate(0, -1, 0), Until: status.Now.AddDate(0, 1, 0), Currency: "USD", RatePerKWh: "0.55"}))
		for _, width := range []int64{1400, 1280, 1200, 360} {
			b.do(chromedp.EmulateViewport(width, 800))
			fits := func(where string) {
				if wide := b.text(overflowing); wide != "" {
					t.Errorf("at %d pixels, in %s, these do not fit: %s", width, where, wide)
				}
			}
			for _, screen := range [][2]string{
				{"/plan", "Call this event"}, {"/", long + long}, {"/transformers", "t3"}, {"/transformers/t3", "Last night"}, {"/quality", "Data"}, {"/alarms", "critical ones"},
				{"/record?event=2", "Settlement"}, {"/homes/h1", "Enrolment"}, {"/season", "Statements"}, {"/week", "Booked"}, {"/capacity", "Firm"}, {"/residents?find=h", "closest"},
				{"/cluster", "Shards"}, {"/events/2", "Cancel event"},
			} {
				b.visit(screen[0])
				b.await("main", screen[1])
				fits(screen[0])
			}
			b.click("button", "Extend")
			b.await("dialog button:enabled", "Extend by")
			fits("a dialog")
			// It has one row of readouts and one of tabs, and the banners stick just below them.
			const twoRows = `['header .readout', 'nav a'].every(row => new Set([...document.querySelectorAll(row)].map(each => each.offsetTop)).size === 1) &&
				(header => header.scrollHeight <= header.offsetHeight && header.offsetHeight < 90)(document.querySelector('header'))`
			if width >= 1200 && !b.evaluate(twoRows) {
				t.Error("the header wraps")
			}
		}
	})

	step("the warning of a lost server stays in view, and leads to another", func(t *testing.T, b browser) {
		b.visit("/events/1")
		b.await("h1", "Evening peak")
		town.Servers()[0].Kill()
		b.await(fmt.Sprintf(".banner a[href='%s/#/events/1']", town.Servers()[1].URL()), "server2")
		for _, width := range []int64{1280, 360} {
			b.do(chromedp.EmulateViewport(width, 500))
			b.script("scrollTo(0, 1e6)")
			b.find(".banner", "not current", `scrollY > 0 && found.contains(document.elementFromPoint(5, found.getBoundingClientRect().top + 5))`)
		}
	})
}
