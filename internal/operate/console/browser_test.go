package console_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// mostAtOnce bounds the tests that run side by side, unless -parallel is given. Each has a browser and three servers.
const mostAtOnce = 8

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(min(runtime.GOMAXPROCS(0), mostAtOnce))); err != nil {
		panic(err)
	}
	apitest.Main(m)
}

// markup would change the page's title if it were ever taken for HTML.
const markup = `<img src=x onerror="document.title='run'">=1+1`

func TestAnOperatorsEveningInTheBrowser(t *testing.T) {
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	town := apitest.Start(t)
	b := openBrowser(t, chromium)

	b.do(chromedp.Navigate(town.Profile.Servers[0]))
	b.signIn("a wrong token")
	b.await(".sign-in .problem", "token")
	b.signIn(tokenFor(t, town, "ana", schema.RoleOperator))
	for _, shown := range []string{"MW", "EST", "ago", "3 of 3", "ana"} {
		b.await("header", shown)
	}

	b.click("nav a", "Plan and call")
	b.await("#call", "Call this event")
	b.do(chromedp.SendKeys(chromedp.CSS("[name=name]"), markup), chromedp.SendKeys(chromedp.CSS("[name=mw]"), "0.02"))
	b.click(".choices label", "east")
	b.await("#call", "Update the preview")
	b.click("button", "Update the preview")
	b.click("button", "Call this event")
	b.await("dialog button:enabled", "of 45 homes")
	b.click("dialog button", "Call 0.020 MW from ")
	b.await("h1", "Event 2 · "+markup)

	b.click("button", "Extend")
	b.await("dialog", "In the added minutes")
	if changes := newestEvent(t, town).Changes; len(changes) > 0 {
		t.Fatalf("showing the consequences changed the event: %+v", changes)
	}
	b.click("dialog button", "Extend by 30 min")
	b.await("main", "Extended by 30 min")
	b.click("button", "Cancel event")
	b.click("dialog button", "Cancel the event")
	b.await("h1", "cancelled")
	event := newestEvent(t, town)
	if event.CalledBy != "ana" || event.Call.Name != markup || event.Homes != 45 || len(event.Changes) != 2 || event.Changes[0].ByMin != 30 || !event.Cancelled {
		t.Fatalf("the cluster has %+v", event)
	}

	apitest.Eventually(t, "an override is recorded", func() (found bool) {
		_ = town.Admin.Record(t.Context(), schema.RecordQuery{Event: 1, Kind: "override"}, func(schema.Entry) error { found = true; return nil })
		return found
	})
	b.click("nav a", "Events")
	b.click("td a", "Evening peak")
	b.click(".tile a", "find them")
	b.await("main", "Resident’s override")
	b.click("td a[href^='#/homes']", "")
	b.await(".story .action", "day-shift called event 1 (Evening peak), from 16:44 EST")
	b.await(".story .override", "The resident overrode the plan")
	correctTheHome(b, town)
	b.click(".heading a", "")
	b.await("main", "Ledger by minute")
	b.click("button", "Change limit")
	b.click("dialog button", "Set ")
	b.await("h1", "limit set by an operator")
	b.click("button", "Use the imported limit")
	b.click("dialog button", "Set ")
	b.await("body:not(:has(dialog)) .heading .actions:not(:has(button + button + button))", "Change limit")
	b.click("nav a", "Cluster")
	b.await("main", "server3")
	_, err = town.Add(t.Context(), "spare", identity.Worker)
	must(t, err)
	b.await("main", "1 of 1 up")

	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[1], "vic", schema.RoleViewer)))
	b.await("button:disabled", "Freeze new plans")
	if !b.evaluate(`document.title === 'rebound' && !location.href.includes('token')`) {
		t.Error("markup was run, or the token stayed in the address")
	}
	town.Servers()[1].Kill()
	b.await(".banner", "What you see is not current")
}

func tokenFor(t *testing.T, town apitest.Town, name string, role schema.Role) string {
	t.Helper()
	added, err := town.Admin.PutOperator(t.Context(), schema.Operator{Name: name, Role: role})
	if err != nil {
		t.Fatal(err)
	}
	return added.Token
}

func newestEvent(t *testing.T, town apitest.Town) schema.Event {
	t.Helper()
	events, err := town.Admin.Events(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return events[0]
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

// openBrowser starts a browser. A script error, or anything that the page's policy blocks, fails the test.
func openBrowser(t *testing.T, program string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.WindowSize(1600, 1000), chromedp.IgnoreCertErrors)
	ctx, closeAllocator := chromedp.NewExecAllocator(t.Context(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := browser{t, ctx}
	b.do(chromedp.Navigate("about:blank"))
	messages, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for message, err := range messages {
			// Refused requests are expected, and the page reports them itself.
			if err == nil && !strings.HasPrefix(message.Text, "Failed to load resource") {
				t.Errorf("the browser logged: %s", message.Text)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		closeAllocator()
		<-heard
	})
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) evaluate(expression string) bool {
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
	return result && err == nil
}

// await waits for an element that matches selector and holds text.
func (b browser) await(selector, text string) { b.t.Helper(); b.find(selector, text, "true") }

// click waits for such an element to be enabled, and clicks it.
func (b browser) click(selector, text string) {
	b.t.Helper()
	b.find(selector, text, "!found.disabled && (found.click(), true)")
}

func (b browser) find(selector, text, then string) {
	b.t.Helper()
	arguments, _ := json.Marshal([]string{selector, text})
	script := fmt.Sprintf(`((selector, text) => {
		const found = [...document.querySelectorAll(selector)].find(each => each.textContent.includes(text));
		return Boolean(found) && %s;
	})(...%s)`, then, arguments)
	for giveUp := time.Now().Add(time.Minute); !b.evaluate(script); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Fatalf("found no %s with %q on this page:\n%s", selector, text, page)
		}
	}
}

func (b browser) signIn(token string) {
	b.t.Helper()
	b.await("h1", "Sign in")
	b.do(chromedp.SendKeys(chromedp.CSS("[name=token]"), token))
	b.click("button", "Sign in")
}

// correctTheHome works the enrolment panel of the home that is shown.
func correctTheHome(b browser, town apitest.Town) {
	b.t.Helper()
	confirm := func(verb, then string) {
		b.t.Helper()
		b.click("main button", verb+"…")
		b.click("dialog button", verb)
		b.await("body:not(:has(dialog)) main", then)
	}
	confirm("Exclude", "yes, by an operator")
	b.click("main button", "Add an opt-out")
	b.await("dialog", "Until")
	b.evaluate(`(input => (input.value = '2027-01-31', input.dispatchEvent(new Event('change', {bubbles: true}))))(document.querySelector('[name=until]'))`)
	b.click("dialog button", "Add an opt-out")
	b.await("h1", "until Feb 1, 00:00 EST")
	confirm("End this opt-out", "no longer opted out from")

	// Someone else changes the home while the dialog is open.
	b.click("main button", "Unenrol")
	b.await("dialog button:enabled", "Unenrol")
	home, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`location.hash.match(/homes\/([^?]+)/)[1]`))
	if err == nil {
		err = town.Admin.SetMedical(b.t.Context(), home, false)
	}
	if err != nil {
		b.t.Fatal(err)
	}
	b.click("dialog button", "Unenrol")
	b.await("dialog .problem", "last changed by admin")
	b.click("dialog button", "Go back")
	b.await("main", "medical was yes and is now no")
	confirm("Unenrol", "no import changes that")
	confirm("Enrol again", "ana enrolled the home again")
}
