package console_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// atTheConsole starts the town, and signs the operator ana in to it.
func atTheConsole(t *testing.T) (apitest.Town, browser) {
	t.Helper()
	town := apitest.Start(t)
	return town, signedIn(t, town, "ana", schema.RoleOperator)
}

// atTheSlowConsole is atTheConsole at real speed, so many minutes after 16:40.
func atTheSlowConsole(t *testing.T, minutes int, scenario ...string) (apitest.Town, browser) {
	t.Helper()
	town := apitest.StartAfter(t, time.Duration(minutes)*time.Minute, 1, scenario...)
	return town, signedIn(t, town, "ana", schema.RoleOperator)
}

func signedIn(t *testing.T, town apitest.Town, name string, role schema.Role) browser {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	b := openBrowser(t, chromium)
	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[0], name, role)))
	b.await("body:has(nav) h1", "")
	return b
}

// confirmCall confirms a call until an element appears. A quote may lapse before the click, and if its figure
// has moved by then, the dialog rightly asks again. Only that is answered with another click.
func (b browser) confirmCall(verb, selector, text string) {
	b.t.Helper()
	b.click("dialog .confirm", verb)
	b.find("body", "", fmt.Sprintf(`([...document.querySelectorAll(%q)].some(each => each.textContent.includes(%q)) ||
		(/would now give.*(Read it again|call it again)/.test(document.querySelector('dialog > .problem')?.textContent) &&
			[...document.querySelectorAll('dialog .confirm')].find(each => each.textContent.includes(%q))?.click(), false))`, selector, text, verb))
}

// step is one part of a test, which may rely on those before it.
func (b browser) step(name string, run func(t *testing.T, b browser)) {
	b.t.Run(name, func(t *testing.T) {
		b := browser{t, b.ctx}
		b.script("document.querySelectorAll('dialog').forEach(dialog => dialog.close())")
		run(t, b)
	})
}

// script runs statements in the page.
func (b browser) script(statements string) {
	b.t.Helper()
	if _, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("{"+statements+"}; true")); err != nil {
		b.t.Fatal(err)
	}
}

// visit goes to a route of the console.
func (b browser) visit(route string) { b.t.Helper(); b.script("location.hash = '#" + route + "'") }

// fill replaces what a field holds, as typing does.
func (b browser) fill(selector, value string) {
	b.t.Helper()
	b.find(selector, "", "(found.value = '"+value+"', found.dispatchEvent(new Event('input', {bubbles: true})), true)")
}

// delay holds up the answers to POSTs whose address matches a pattern, until the returned function is called.
func (b browser) delay(pattern string) (resume func()) {
	b.t.Helper()
	b.script(`const prompt = fetch, resumed = new Promise(resolve => { window.resume = resolve; });
		window.fetch = (url, options) => prompt(url, options).then(answer =>
			options.method === 'POST' && new RegExp('` + pattern + `').test(url) ? resumed.then(() => answer) : answer)`)
	return func() { b.t.Helper(); b.script("resume()") }
}

func TestTheDialogShowsWhatWillHappen(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)

	b.step("Go back waits for a call that is being sent", func(t *testing.T, b browser) {
		b.visit("/plan?scope=east&mw=0.01&name=sent&start=2027-01-18T23:00")
		b.click("button", "Call this event")
		resume := b.delay("/events$")
		b.click("dialog button", "Call 0.010 MW")
		b.await("dialog button:disabled", "Go back")
		b.script("document.querySelector('dialog').close(); history.back()")
		b.await("dialog[open]", "Sending")
		resume()
		b.await("body:not(:has(dialog)) h1", newestEvent(t, town).Call.Name)
	})

	b.step("it does not outlive its screen", func(_ *testing.T, b browser) {
		b.click("button", "Extend")
		b.await("dialog button:enabled", "Extend by")
		b.script("history.back()")
		b.await("body:not(:has(dialog))", "")
	})
}
