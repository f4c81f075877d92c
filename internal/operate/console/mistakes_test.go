package console_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

const winter = "programme set winter --from 2027-01-01 --until 2027-04-01 --rate 0.55 --currency USD"

func TestAMistakeIsNamedAndCanBePutRight(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 20*time.Minute, 1)
	b := signedIn(t, town, "ada", schema.RoleAdmin)
	says(t, town, winter, "pays 0.55")
	takeAll(t, town, january(19, 16))

	for route, problem := range map[string]string{
		"/capacity?starts=six":                              "whole starting hours",
		"/capacity?degrees=-99":                             "from -60 to 30",
		"/protection/wear?from=2027-01-10&until=2027-01-01": "must begin before it ends",
		"/protection/pickup?scope=nowhere":                  "nowhere",
		"/season?first=2027-02-10&last=2027-02-01":          ".",
	} {
		b.step("the form stays at "+route, func(_ *testing.T, b browser) {
			b.visitAfresh(route)
			b.await("main:has(h1):has(form input) .problem", problem)
		})
	}
	b.step("an hour may be typed as a time", func(_ *testing.T, b browser) {
		b.visit("/capacity?starts=07:00")
		b.await("td", "07:00")
	})
	for _, c := range [][5]string{
		{"/plan", "Call a series", "minutes", "9999", "Length, minutes: "},
		{"/plan", "Call a series", "days", "0", "Days running: "},
		{"/plan", "Call a series", "shape", "9999=1", "lasts at most 12 h"},
		{"/events/2", "Amend", "mw", "-1", "Ask, MW: "},
		{"/protection", "Protect…", "hours", "0", "Hours, unless it is to stand: "},
		{"/protection", "Protect…", "limit", "0", "Limit in kW"},
		{"/season", "Change terms", "max_events", "1.5", "Most events for a home: "},
		{"/season", "Change terms", "rate", "0,55", "A kWh earns: "},
	} {
		b.step(c[1]+" names a bad "+c[2], func(_ *testing.T, b browser) {
			b.visitAfresh(c[0])
			b.click("main button", c[1])
			b.fillIn(c[2], c[3])
			b.await("dialog:has(.confirm:disabled) .problem", c[4])
		})
	}
	b.step("a long name leaves the End button in sight", func(t *testing.T, b browser) {
		good(town.Admin.Protect(t.Context(), schema.Protect{Name: strings.Repeat("W", 122), Scope: schema.Scope{"t4"}}))(t)
		b.do(chromedp.EmulateViewport(1280, 800))
		b.visitAfresh("/protection")
		b.find("td button", "End…", inSight)
	})
	b.step("buttons act on the programme that is chosen", func(t *testing.T, b browser) {
		says(t, town, "programme set spring --from 2027-04-01 --until 2027-06-01 --rate 0.2 --currency USD", "pays 0.2")
		b.visit("/season")
		b.await("h1", "Season winter")
		b.fillIn("programme", "spring")
		b.await("h1", "Season spring")
		b.click("main button", "Remove")
		b.await("dialog h2", "spring")
	})
	b.step("a lower limit names the events that it puts at risk", func(_ *testing.T, b browser) {
		b.visitAfresh("/season?programme=winter")
		b.click("main button", "Change terms")
		b.await("dialog:not(:has(.at-risk)) .confirm:enabled", "Save")
		b.fillIn("max_hours", "1")
		b.await("dialog .at-risk li", "Event 2: ")
		b.fillIn("max_hours", "0")
		b.await("dialog", "leave it blank for none")
		b.fillIn("max_hours", "", "first", "2027-03-01", "last", "2027-03-02")
		b.await("dialog .dropped li", "Event 2")
		says(t, town, "programme set winter --from 2027-03-01", "would be paid nothing", "Event 2", "nothing was changed")
	})
}

// visitAfresh waits until the screen before has gone.
func (b browser) visitAfresh(route string) {
	b.t.Helper()
	b.visit("/residents")
	b.await("main [name=find]", "")
	b.visit(route)
}

func TestAnAgentIsToldWhoCalledAndWhatCannotBeUndone(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 20*time.Minute, 1)
	b := signedIn(t, town, "cal", schema.RoleAgent)
	takeAll(t, town, january(22, 16))
	b.visit("/homes/h50")
	b.await(".now-of-home", "The event was called by admin.")
	b.click("main button", "Exclude…")
	b.await("dialog", "You cannot undo this")

	devices := good(town.Admin.Ledger(t.Context(), "t1", schema.Span{}))(t).Devices
	held := devices[slices.IndexFunc(devices, func(d schema.DeviceState) bool { return d.Course.FreeFrom.After(january(18, 18)) })]
	b.visit("/homes/" + held.Home)
	b.await(".now-of-home", "Event 1 was called by day-shift.")
	b.script(`const plain = fetch, refusal = { code: 'conflict', message: 'wait for earlier releases to catch up, or force it' };
		window.fetch = async (url, options) => (url.endsWith('/release') ? Response.json(refusal, { status: 409 }) : plain(url, options))`)
	b.click("main button", "Release this home")
	b.click("dialog button", "Release")
	b.await("dialog .problem", "or ask an operator to force it")
}
