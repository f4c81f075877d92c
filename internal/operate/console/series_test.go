package console_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// january is an hour on the town's clocks.
func january(day, hour int) time.Time { return time.Date(2027, 1, day, hour+5, 0, 0, 0, time.UTC) }

// takeAll calls all that the east can give for two hours.
func takeAll(t *testing.T, town apitest.Town, start time.Time) schema.Event {
	t.Helper()
	event := good(town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: start, DurationMin: 120, AllAvailable: true}))(t)
	if event.AdmittedKW == 0 {
		t.Fatal(event.Reason)
	}
	return event
}

func (b browser) openSeries(query string) {
	b.t.Helper()
	b.visit("/plan?scope=east&" + query)
	b.await("#call", "Call this event")
	b.click("main button", "Call a series")
}

func TestASeriesIsWhatItsDialogShows(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 20)

	b.step("what was typed on the page is used, and the figures shown are booked", func(t *testing.T, b browser) {
		b.openSeries("name=snap&mw=5&least_mw=0.002&ceiling=110")
		b.fillIn("date", "2027-01-24")
		b.await("dialog .confirm:enabled", "Call 2 peaks")
		b.await("dialog .decision", "This would be scaled down. Only")
		b.confirmSeries("Call 2 peaks")
		shown := good(strconv.ParseFloat(b.text(`lastFigure.replace(' MW', '')`), 64))(t)
		e := newestEvent(t, town)
		if e.Call.Name != "snap 2" || e.Call.MinKW != 2 || e.Call.ReboundCeilingPct != 110 || e.Homes != 45 || math.Abs(e.AdmittedKW-1000*shown) > 1e-6 {
			t.Errorf("%v MW were shown, and the cluster has %+v", shown, e)
		}
	})
	b.step("a refused peak says why, and is not called", func(t *testing.T, b browser) {
		before := takeAll(t, town, january(22, 6)).ID
		b.openSeries("mw=0.025&least_mw=0.025")
		b.fillIn("date", "2027-01-22", "second", "20:00")
		b.await("dialog .decision", "This would be refused. ")
		b.confirmSeries("Call 1 of 2 peaks")
		if e := newestEvent(t, town); e.ID != before+1 || !e.Call.Start.Equal(january(22, 20)) || e.AdmittedKW != 25 {
			t.Errorf("the cluster has %+v", e)
		}
	})
	b.step("a peak in booked hours says so, and two peaks cannot overlap", func(_ *testing.T, b browser) {
		b.openSeries("mw=0.002&start=2027-01-22T20:00")
		b.await("dialog:has(.confirm:enabled) .beside", "It comes on top of")
		b.fillIn("second", "20:00")
		b.await("dialog:has(.confirm:disabled) .problem", "would begin before the one before it ends")
	})
	b.step("a colleague's call stops it", func(t *testing.T, b browser) {
		b.openSeries("mw=0.025")
		b.fillIn("date", "2027-01-20")
		b.await("dialog:not(:has(.decision)) .confirm:enabled", "Call 2 peaks")
		rival := takeAll(t, town, january(20, 6))
		b.click("dialog button", "Call 2 peaks")
		b.await("dialog:has(.decision) > .problem", "o peak was called")
		if id := newestEvent(t, town).ID; id != rival.ID {
			t.Errorf("event %d has been called", id)
		}
	})
	b.step("so does one that comes at the last moment", func(t *testing.T, b browser) {
		for id := newestEvent(t, town).ID; id > 1; id-- {
			good(town.Admin.Change(t.Context(), id, schema.ChangeRequest{Cancel: true}))(t)
		}
		b.openSeries("mw=0.024")
		b.fillIn("date", "2027-01-21", "days", "2", "second", "")
		b.script(`const plain = fetch, held = new Promise(resolve => { window.send = resolve; });
			window.fetch = async (url, options) => (url.endsWith('/series') && !options.body.includes('dry_run') && await held, plain(url, options))`)
		b.click("dialog button", "Call 2 peaks")
		b.await("dialog", "Sending")
		rival := takeAll(t, town, january(21, 6))
		b.script("send()")
		b.await("dialog > .problem", "o peak was called, since peak 1 would be refused.")
		if id := newestEvent(t, town).ID; id != rival.ID {
			t.Errorf("event %d has been called", id)
		}
		b.click("dialog button", "Go back")
	})
	b.step("a half-typed start is pointed out", func(_ *testing.T, b browser) {
		b.visit("/plan")
		b.await("#call", "Call this event")
		b.press("[name=start]", "01")
		b.find("main button", "Call a series", "(found.focus(), found.click(), true)")
		b.await("body:not(:has(dialog)):has([name=start]:focus) #call .problem", "only partly filled in")
	})
	b.step("the week's series is for the region that is chosen, and its grid is in the unit of an ask", func(_ *testing.T, b browser) {
		b.visit("/week")
		b.await("h1", "Week ahead")
		b.fillIn("scope", "east")
		b.await("[name=scope] [selected]", "east")
		b.await("h2", "Firm MW for 4 h")
		b.find("table.week a", "0.0", `/^0\.\d{3}$/.test(found.textContent)`)
		b.click("button", "Book a series")
		b.await("dialog h2", "in east")
	})
}

// confirmSeries confirms a series, once.
func (b browser) confirmSeries(verb string) {
	b.t.Helper()
	b.script(`document.querySelector('dialog').addEventListener('click', () => { window.lastFigure = document.querySelector('dialog tr:last-child td.number').textContent; }, true)`)
	b.click("dialog .confirm", verb)
	b.await("body:not(:has(.notice)) h1", "Events")
}

func TestAnAmendmentAndARefusalHaveOneFigure(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 20)
	good(town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: january(19, 16), DurationMin: 120, AskKW: 12, MinKW: 2}))(t)

	b.step("the button, the reason and the event agree", func(_ *testing.T, b browser) {
		b.visit("/events/2")
		b.click("main button", "Amend")
		// Some of these lengths give a figure that would be rounded up.
		for _, minutes := range []string{"70", "80", "90", "100", "110", "120"} {
			b.fillIn("mw", "5", "minutes", minutes, "start", "2027-01-19T17:00")
			b.find("dialog:has(.confirm:enabled)", "Amend to", `found.textContent.includes('Only ' + found.textContent.match(/Amend to (.*)$/)[1])`)
		}
		b.await("dialog dl", "Refused below2.0 kW")
		b.confirmCall("Amend to", "h1", "Event 3")
	})
	b.step("each event says what became of it", func(_ *testing.T, b browser) {
		b.await("td", "Called for 2 h, in place of event 2")
		b.click("td a", "event 2")
		b.await("td", "Replaced by event 3")
		b.visit("/")
		b.await("td", "was to be Jan 19, 16:00 EST to 18:00")
	})
	b.step("a refusal is in sight, with no firm figure", func(_ *testing.T, b browser) {
		b.do(chromedp.EmulateViewport(1280, 600))
		b.visit("/plan?scope=east&start=2027-01-20T06:00")
		b.await("#call", "Call this event")
		b.fill("[name=least_mw]", "5")
		b.find("#preview", "", "(found.scrollIntoView(), found.click(), true)")
		b.await(".tile", "Firm for 2 hnone")
		b.find("main .decision", "refused", inSight)
	})
}

// inSight says that nothing hides the middle of what was found.
const inSight = `(box => found.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2)))(found.getBoundingClientRect())`
