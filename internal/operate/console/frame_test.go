package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func setZone(t *testing.T, town apitest.Town, zone string) {
	t.Helper()
	says(t, town, "settings --time-zone "+zone, zone)
}

func TestThePageFollowsWhatChangesAroundIt(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)

	b.step("a used link says who is still signed in", func(t *testing.T, b browser) {
		link := linkFor(t, town, town.Profile.Servers[0], "ben", schema.RoleOperator)
		b.script(fmt.Sprintf("location.href = %q", link))
		b.await("header .operator", "ben")
		b.script(fmt.Sprintf("location.href = %q", linkFor(t, town, town.Profile.Servers[0], "ana", schema.RoleOperator)))
		b.await("header .operator", "ana")
		b.script(fmt.Sprintf("location.href = %q", link))
		b.await(".notice", "That link did not sign you in")
		b.await(".notice", "still signed in as ana")
		b.click(".notice button", "Dismiss")
		b.await("body:not(:has(.notice))", "")
	})
	b.step("an unfreeze enables the shed that the freeze barred", func(t *testing.T, b browser) {
		freeze(t, town, true)
		b.await(".banner", "frozen")
		b.visit("/transformers/t4")
		b.click("button", "Emergency cut")
		b.await("dialog:has(.confirm:disabled)", "Unfreeze first")
		freeze(t, town, false)
		b.await("dialog:has(.confirm:enabled)", "holds back up to 15 homes")
	})
	b.step("dates with no times are whole days, in the zone of the moment", func(t *testing.T, b browser) {
		b.visit("/homes/h50")
		b.click("button", "Add an opt-out")
		b.fill("[name=from]", "2027-03-14")
		b.fill("[name=until]", "2027-03-14")
		b.await("dialog:has(.confirm:enabled)", "from Mar 14, 00:00 EST until Mar 15, 00:00 EDT")
		setZone(t, town, "America/Santiago") // where that day has no midnight
		b.await("dialog label", "Until, in America/Santiago")
		b.fill("[name=until]", "2027-09-05")
		b.fill("[name=from]", "2027-09-05")
		b.await("dialog:has(.confirm:enabled)", "from Sep 5, 01:00 -03 until Sep 6, 00:00 -03")
		b.click("dialog button", "Add an opt-out")
		b.await("body:not(:has(dialog)) dd", "from Sep 5, 01:00 -03 until Sep 6, 00:00 -03")
	})
	b.step("a call's label follows the zone", func(t *testing.T, b browser) {
		b.visit("/plan?scope=east&start=2027-01-18T23:00")
		b.await("#call", "Call this event")
		setZone(t, town, "America/Chicago")
		b.await("main label", "Start, in America/Chicago")
		b.await(".notice", "from America/Santiago to America/Chicago")
		b.await(".tile", "CST") // the preview is worked out afresh, and would take the focus from a later step
		b.click("button", "Call this event")
		b.await("dialog", "Jan 18, 23:00 CST")
	})
	b.step("regions are told from feeders, and limits are in words", func(_ *testing.T, b browser) {
		b.await(".choices .region", "eastregion of 1 feeder")
		b.await(".choices .region + .within", "quarryfeeder")
		b.find(".reasons li", "", `/^On \d transformers?, \w+ \w+ \w+ /.test(found.textContent)`)
	})
	b.step("a length chosen by keyboard keeps the focus", func(_ *testing.T, b browser) {
		b.await("#lengths:not(:has(p))", "1 h")
		b.script(`window.plain = fetch;
			const rest = new Promise(open => { window.open3h = open; });
			window.fetch = async (url, options) => (options.body?.includes('[180]') && await rest, plain(url, options))`)
		defer b.script("window.fetch = plain")
		b.press("#outlook [data-column='1 h']", kb.Enter)
		b.await(".tile", "Firm for 1 h")
		b.await("#outlook a:focus:has(.chosen)", "1 h")
		b.find("#outlook svg a", "2 h", "(found.focus(), open3h(), true)")
		b.await("#lengths:not(:has(p)) a:focus", "2 h")
	})
	b.step("too large an ask is named by its label", func(_ *testing.T, b browser) {
		b.visit("/plan?mw=1e7")
		b.await("main .problem", "Ask, MW: ")
	})
	b.step("an event is found by its name, or as the latest", func(_ *testing.T, b browser) {
		for _, name := range []string{"latest", "Evening peak"} {
			b.visit("/events/" + name)
			b.find("h1", "Event 1", "location.hash === '#/events/1'")
		}
	})
	b.step("figures age once their server has gone", func(t *testing.T, b browser) {
		b.visit("/homes/h50")
		b.await("td", " ago")
		town.Servers()[0].Kill()
		b.await(".banner", "not current")
		b.await("body:has(main.old) header", "Fleet loadunknown")
		b.await("header", "no contact")
		b.script("const real = performance.now.bind(performance); performance.now = () => real() + 100_000")
		b.find("td", " ago", "found.textContent.startsWith('1 h ')")
	})
}
