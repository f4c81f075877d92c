package console_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

func TestAPreviewItsDialogAndItsCallGiveOneFigure(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	const tonight = "/plan?scope=east&start=2027-01-18T23:00"
	const figure = `found.textContent.match(/[\d.]+ [kM]W/)[0]`
	cancel := func(t *testing.T, e schema.Event) {
		t.Helper()
		_, err := town.Admin.Change(t.Context(), e.ID, schema.ChangeRequest{Cancel: true})
		must(t, err)
	}
	// The homes live on meanwhile, so the dialog may say that the figure has moved. It is then confirmed again.
	confirm := func(b browser) {
		b.t.Helper()
		b.find("body", "", `(found => {
			if (!found) return location.hash.startsWith('#/events/');
			if (/This has changed/.test(document.querySelector('dialog').textContent)) return false;
			window.confirmed = `+figure+`;
			found.click();
			return false;
		})(document.querySelector('dialog .confirm:enabled'))`)
	}
	b.script("const real = performance.now.bind(performance); window.skipped = 0; performance.now = () => real() + skipped")

	b.step("all that is available is admitted, at the figure on the button", func(t *testing.T, b browser) {
		b.visit(tonight)
		b.click("button", "Call this event")
		confirm(b)
		e := newestEvent(t, town)
		defer cancel(t, e)
		if e.Decision != schema.Admitted || e.AskedKW != e.AdmittedKW || e.Reason != "" {
			t.Errorf("it was %s, with %v of %v kW: %s", e.Decision, e.AdmittedKW, e.AskedKW, e.Reason)
		}
		b.find("h1", "", fmt.Sprintf("Math.abs(parseFloat(confirmed) * (confirmed.endsWith('MW') ? 1000 : 1) - %v) < 1e-6", e.AdmittedKW))
	})
	b.step("no figure is rounded up, so it can be typed as the minimum", func(_ *testing.T, b browser) {
		b.script(`window.plain = fetch;
			window.fetch = async (url, options) => {
				const answer = await plain(url, options);
				if (!url.endsWith('/previews')) return answer;
				const preview = await answer.json();
				preview.offers[0].firm_kw = window.firm;
				return Response.json(preview);
			};
			window.firm = 149.6`)
		defer b.script("window.fetch = plain")
		b.visit(tonight)
		b.await("main .tile", "0.149 MW")
		b.script("window.firm = 120")
		b.click("button", "Call this event")
		b.await("dialog .moved", "The preview said 0.149 MW")
	})
	b.step("a large fleet's estimate comes first, and cannot be called", func(_ *testing.T, b browser) {
		b.script(`window.fetch = async (url, options) => {
				if (url.endsWith('/previews') && !JSON.parse(options.body).estimate) await new Promise(open => { window.exact = open; });
				const answer = await plain(url, options);
				return url.endsWith('/fleet') ? Response.json({ ...await answer.json(), homes: 600000 }) : answer;
			}`)
		defer b.script("window.fetch = plain")
		b.visit("/plan?scope=west")
		b.await("main .tile", "about ")
		b.find("#call", "Working out the preview", "!found.querySelector('button') && Boolean(window.exact)")
		b.script("exact()")
		b.await("#call", "Call this event")
		b.await("#lengths", "≈ marks an estimate")
	})
	b.step("each length is drawn as it comes, and none holds up the call", func(_ *testing.T, b browser) {
		b.script(`window.gates = [];
			window.fetch = async (url, options) => {
				if (url.endsWith('/previews')) await new Promise(open => gates.push(open));
				return plain(url, options);
			};
			window.timeout = AbortSignal.timeout;
			AbortSignal.timeout = ms => (new Error().stack.includes('previewOf') ? AbortSignal.abort() : timeout.call(AbortSignal, ms))`)
		defer b.script("window.fetch = plain; AbortSignal.timeout = timeout")
		answer := func() { b.find("body", "", "gates.length > 0 && (gates.splice(0).forEach(open => open()), true)") }
		b.visit(tonight + "&name=slow")
		b.await("#call", "Working out the preview, which was asked for")
		answer()
		b.await("#call button", "Call this event")
		b.await("#lengths", "Still to come: 1 h, 3 h, 4 h.")
		answer()
		b.await("#lengths svg", "1 h")
		b.await("#lengths", "Still to come: 3 h, 4 h.")
	})
	b.step("an old dialog says what has changed, and calls nothing", func(t *testing.T, b browser) {
		b.visit(tonight + "&mw=15")
		b.click("button", "Call this event")
		b.await("dialog button:enabled", "of 45 homes")
		rival, err := town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: time.Date(2027, 1, 19, 4, 0, 0, 0, time.UTC), DurationMin: 120, AskKW: 25})
		must(t, err)
		defer cancel(t, rival)
		b.find("dialog button", "of 45 homes", "(skipped += 25_000, found.click(), skipped = 0, true)")
		b.await("dialog .problem", "that was shown, so nothing was done")
		if id := newestEvent(t, town).ID; id != rival.ID {
			t.Errorf("event %d has been called", id)
		}
	})
	b.step("a dialog whose blank start has passed unseen asks again, and calls what it then shows", func(t *testing.T, b browser) {
		b.visit("/plan?scope=east&mw=0.005")
		b.click("button", "Call this event")
		// The clock runs fast, so the notice is measured as the dialog asks again, and not once that has been read and confirmed.
		b.script(`import('./session.js').then(({ now }) => {
				window.fetch = (url, options) => {
					if (url.endsWith('/previews')) window.noticeMin = (Date.parse(JSON.parse(options.body).start) - now()) / 60_000;
					return plain(url, options);
				};
				window.watching = true;
			})`)
		defer b.script("window.fetch = plain")
		b.find("dialog button:enabled", "Call 5.0 kW", "Boolean(window.watching) && (skipped += 70_000, found.click(), true)")
		b.await("dialog .problem", "It would now begin at")
		if notice, _ := strconv.ParseFloat(b.text("String(noticeMin)"), 64); notice < 9.5 || notice > 11 {
			t.Errorf("its new start gives %.1f minutes' notice", notice)
		}
		if e := b.confirmShownStart(town); e.AdmittedKW != 5 || !e.Call.Start.After(e.CalledAt) {
			t.Errorf("the cluster has %+v", e)
		}
	})
}
