package console_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// cutOff makes requests whose address matches a pattern fail unsent, until the returned function is called.
func (b browser) cutOff(pattern string) (mend func()) {
	b.t.Helper()
	b.script(`const whole = fetch;
		window.mend = () => { window.fetch = whole; };
		window.fetch = (url, options) => new RegExp('` + pattern + `').test(url) ? Promise.reject(new TypeError()) : whole(url, options)`)
	return func() { b.t.Helper(); b.script("mend()") }
}

func TestOnlyWhatWasConfirmedIsDone(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	night := time.Date(2027, 1, 19, 4, 0, 0, 0, time.UTC)
	const tonight = "/plan?scope=east&mw=15&start=2027-01-18T23:00"
	available := func(t *testing.T) (kW float64) {
		t.Helper()
		preview, err := town.Admin.Preview(t.Context(), schema.PreviewRequest{Scope: schema.Scope{"east"}, Start: night, DurationsMin: []int{120}})
		must(t, err)
		return preview.Offers[0].FirmKW
	}
	rivalCall := func(t *testing.T, b browser) (cancel func()) {
		t.Helper()
		before := available(t)
		rival, err := town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: night, DurationMin: 120, AskKW: 25})
		must(t, err)
		b.click("dialog button", "of 45 homes")
		b.await("dialog .problem", "shown")
		b.await("dialog .beside", "It comes on top of")
		return func() {
			_, err := town.Admin.Change(t.Context(), rival.ID, schema.ChangeRequest{Cancel: true})
			must(t, err)
			// Shards hear of a cancel just after it is confirmed, and until then a dialog shows what is left beside the rival.
			apitest.Eventually(t, "the rival's kW are on offer again", func() bool { return available(t) > before-rival.AdmittedKW/2 })
		}
	}

	b.step("a call whose figure has moved asks again", func(t *testing.T, b browser) {
		b.visit(tonight)
		b.click("button", "Call this event")
		b.await("dialog button:enabled", "of 45 homes")
		rivalCall(t, b)()
	})
	b.step("so does one that is sent again", func(t *testing.T, b browser) {
		b.click("button", "Call this event")
		b.await("dialog button:enabled", "of 45 homes")
		mend := b.cutOff("/events$")
		b.confirmCall("of 45 homes", "dialog .problem", "Confirming again is safe")
		mend()
		rivalCall(t, b)()
	})
	b.step("a change that is sent again says how old it is", func(_ *testing.T, b browser) {
		b.visit("/homes/h51")
		b.await("h1", "Home h51")
		b.click("main button", "Exclude…")
		b.script(`const plain = fetch;
			window.fetch = (url, options) => { window.age ??= options.headers['Request-Age-Ms']; return plain(url, options); }`)
		mend := b.cutOff("/medical")
		b.click("dialog button", "Exclude")
		b.await("dialog .problem", "Confirming again is safe")
		b.script("window.age = undefined")
		mend()
		b.click("dialog button", "Exclude")
		b.find("body:not(:has(dialog)) main", "yes, by an operator", "Number(window.age) > 0")
	})
	b.step("an answer that breaks off is no refusal", func(t *testing.T, b browser) {
		before := newestEvent(t, town).ID
		b.visit("/plan?scope=east&mw=0.002&start=2027-01-19T14:00")
		b.click("button", "Call this event")
		b.script(`const whole = fetch;
			window.fetch = async (url, options) => {
				const answer = await whole(url, options);
				if (options.method !== 'POST' || !url.endsWith('/events')) return answer;
				window.fetch = whole;
				return new Response(new ReadableStream({ start: body => body.error(new TypeError('Failed to fetch')) }));
			}`)
		b.click("dialog button", "of 45 homes")
		b.await("dialog .problem", "Confirming again is safe")
		b.click("dialog button", "of 45 homes")
		b.await("body:not(:has(dialog)) h1", "scheduled")
		if made := newestEvent(t, town).ID - before; made != 1 {
			t.Errorf("it made %d events", made)
		}
	})
	b.step("an extension is bound to the figure that it showed", func(_ *testing.T, b browser) {
		b.script(`const plain = fetch;
			window.fetch = async (url, options) => {
				const answer = await plain(url, options);
				if (!url.includes('/changes')) return answer;
				const sent = JSON.parse(options.body), result = await answer.clone().json();
				if (sent.dry_run) window.tried = result.booked_kw + result.moving_kw;
				else window.bound = sent.shown_kw === window.tried;
				return answer;
			}`)
		b.click("button", "Extend")
		b.click("dialog button", "Extend by 30 min")
		b.find("body:not(:has(dialog)) main", "Extended by 30 min", "window.bound === true")
	})
	b.step("an unknown scope is not the whole fleet", func(_ *testing.T, b browser) {
		b.visit("/plan?scope=nowhere")
		b.await("#outlook .problem", "nowhere")
	})
	b.step("a dialog outlasts the network", func(_ *testing.T, b browser) {
		b.visit("/homes/h50")
		b.await("h1", "Home h50")
		mend := b.cutOff("/homes/h50$")
		b.click("main button", "Exclude…")
		b.await("dialog .problem", "does not answer")
		mend()
		b.click("dialog button", "Exclude")
		b.await("body:not(:has(dialog)) main", "yes, by an operator")
	})
	b.step("an opt-out's dates are whole, ahead, and of a plain year", func(_ *testing.T, b browser) {
		b.click("main button", "Add an opt-out")
		b.fill("[name=until]", "2026-01-31")
		b.await("dialog:has(.confirm:disabled) .problem", "already over")
		b.fill("[name=until]", "2028-01-31")
		b.await("dialog:has(.confirm:enabled)", "Feb 1, 2028")
		b.do(chromedp.SendKeys(chromedp.CSS("[name=from]"), "0125"))
		b.await("dialog:has(.confirm:disabled) .problem", "only partly filled in")
	})
	b.step("an opt-out that another has joined is not ended unseen", func(t *testing.T, b browser) {
		optOut := func(fromDay, untilDay int) {
			must(t, town.Admin.OptOut(t.Context(), "h50", schema.OptOut{From: night.AddDate(0, 0, fromDay), Until: night.AddDate(0, 0, untilDay)}))
		}
		optOut(7, 14)
		b.click("main button", "End this opt-out")
		b.await("dialog:has(.confirm:enabled)", "no longer opted out from Jan 25, 23:00 EST until Feb 1, 23:00 EST.")
		optOut(10, 20)
		b.click("dialog button", "End this opt-out")
		b.await("dialog:has(.confirm:disabled) .problem", "ended or changed meanwhile")
		b.click("dialog button", "Go back")
		optOut(30, 31)
		b.click("main button", "End all opt-outs")
		b.await("dialog", "It stays medically excluded")
	})
	b.step("an imported opt-out and an operator's that overlap are shown and ended as one", func(t *testing.T, b browser) {
		const homes = "home_id,opt_out_from,opt_out_until\nh52,2027-02-01T12:00Z,2027-02-10T12:00Z\n"
		_, err := town.Admin.ImportFleet(t.Context(), map[string][]byte{schema.TableHomes: []byte(homes)}, schema.ImportOptions{})
		must(t, err)
		must(t, town.Admin.OptOut(t.Context(), "h52", schema.OptOut{From: night.AddDate(0, 0, 17), Until: night.AddDate(0, 0, 30)}))
		b.visit("/homes/h52")
		b.await("h1", "Home h52")
		b.click("main button", "End this opt-out")
		b.await("dialog:has(.confirm:enabled)", "no longer opted out from Feb 1, 07:00 EST until Feb 17, 23:00 EST.")
		b.click("dialog button", "End this opt-out")
		b.await("body:not(:has(dialog))", "Home h52")
		home, err := town.Admin.Home(t.Context(), "h52")
		if must(t, err); len(home.OptOuts) > 0 {
			t.Errorf("it still has %v", home.OptOuts)
		}
	})
}

func TestAServerThatIsCutOffLinksToTheOthers(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	b.await("header", "3 of 3")
	alone, err := town.Client(town.Servers()[0])
	must(t, err)
	defer alone.Close()
	must(t, alone.InjectFault(t.Context(), schema.Fault{Block: &[]string{"server2", "server3"}}))
	b.await("header", "1 of 3")
	b.script(`const plain = fetch;
		window.asked = 0;
		window.fetch = (url, options) => plain(url, options).finally(() => { window.asked += url.endsWith('/status'); })`)
	b.find(".banner.critical", "cannot tell whether the others are up", "window.asked > 1 && Boolean(found.querySelector('a'))")
}
