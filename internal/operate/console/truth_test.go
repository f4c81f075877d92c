package console_test

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func TestScreensTellWhatWasDone(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	tomorrow := time.Date(2027, 1, 19, 21, 0, 0, 0, time.UTC)

	b.step("ids are found in any case, and by a part", func(t *testing.T, b browser) {
		b.visit("/record?home=H18")
		b.await("h1", "Home h18")
		b.visit("/record?home=18")
		b.await(".matches a", "h18")
		b.visit("/transformers?id=T4")
		b.await("h1", "Transformer t4")
		says(t, town, "home story H18", "ids like it: h18")
	})
	b.step("a ledger with no event has a forecast, and its peak a time", func(t *testing.T, b browser) {
		b.find("path.baseline", "", "found.getAttribute('d').split('H').length > 20")
		b.find(".tile", "Peak ahead", `/of the limit, at \d\d:\d\d/.test(found.textContent)`)
		says(t, town, "transformer ledger t4", "FORECAST KW")
	})
	b.step("a limit below the load gets a warning", func(t *testing.T, b browser) {
		b.click("button", "Change limit")
		b.fill("[name=limit]", "5")
		b.await("dialog:has(.confirm:enabled)", "below its present load")
		says(t, town, "transformer derate t5 --limit-kw 5", "now, which is more")
	})
	b.step("a shed is in kW, and in its ledger", func(t *testing.T, b browser) {
		b.click("button", "Emergency cut")
		b.click("dialog button", "Cut for")
		b.find("main", "that can be cut", "!found.textContent.includes('MW')")
		b.visit("/transformers/t4")
		b.await(".remarks", "It has an emergency cut as Event 2")
		says(t, town, "transformer ledger t4", "It has an emergency cut as event 2")
	})
	b.step("tomorrow's event is named, and has no homes or settlement yet", func(t *testing.T, b browser) {
		_, err := town.Admin.Call(t.Context(), schema.Call{Name: "late", Scope: schema.Scope{"east"}, Start: tomorrow, DurationMin: 120, AskKW: 5})
		must(t, err)
		b.visit("/events/3")
		b.await(".tile", "Armed homesnot yet")
		b.await(".tile", "At risk0.0 kW")
		says(t, town, "event show 3", "nearer the time")
		b.visit("/record?event=3")
		b.await("form:not(:has(.small))", "its cut has not begun")
		says(t, town, "event settlement 3", "has no settlement yet")
		b.visit("/homes/h50")
		b.await(".now-of-home", "in the scope of event 3 (late), from Tue 16:00 EST to Tue 18:00 EST. It has no plan for it so far")
		says(t, town, "home story h50", "in the scope of event 3 (late)")
	})
	b.step("an opt-out within another changes nothing", func(t *testing.T, b browser) {
		says(t, town, "home opt-out h50 --yes --from 2027-01-19 --until 2027-01-26", "is opted out")
		says(t, town, "home opt-out h50 --yes --from 2027-01-21 --until 2027-01-22", "is opted out")
		b.await(".story li", "until 22 Jan 2027 00:00 EST. That was so already, and nothing changed.")
		b.await(".now-of-home", "It is opted out for the time of the cut")
	})
	b.step("a home's export has its name", func(_ *testing.T, b browser) {
		b.script("const click = HTMLElement.prototype.click; HTMLAnchorElement.prototype.click = function () { this.download ? window.saved = this.download : click.call(this); }")
		b.click("button", "CSV")
		b.find("main", "", "window.saved === 'record-home-h50.csv'")
	})
	b.step("an event's actions are all that was done in it, once each and in order", func(t *testing.T, b browser) {
		var twoDevices string
		apitest.Eventually(t, "a home has two devices under plans", func() bool {
			for i := range 45 {
				home, _ := town.Admin.Home(t.Context(), fmt.Sprint("h", i))
				if len(home.Devices) == 2 && !home.Devices[0].Course.FreeFrom.IsZero() && !home.Devices[1].Course.FreeFrom.IsZero() {
					twoDevices = home.ID
				}
			}
			return twoDevices != ""
		})
		says(t, town, "home release --yes "+twoDevices+" --force", "is released")
		_, err := town.Admin.ImportFleet(t.Context(), map[string][]byte{schema.TableHomes: []byte("home_id,transformer_id,medical\nbare,t0,no\n")}, schema.ImportOptions{})
		must(t, err)
		says(t, town, "home release bare", "nothing to release")
		must(t, town.Admin.SetMedical(t.Context(), "bare", true))
		b.visit("/record?event=1&kind=action")
		b.await("tr:has([href='#/homes/bare'])", "release refused")
		b.await("tr:has([href='#/homes/bare'])", "medical")
		b.await("main:not(:has([href='#/homes/h50']))", "Event 1: ")
		b.visit("/record")
		b.await("tr:has([href='#/events/1'])", "release: forced for home "+twoDevices)

		var last time.Time
		verbs := map[schema.Verb]int{}
		must(t, town.Admin.Record(t.Context(), schema.RecordQuery{Event: 1, Kind: schema.AllKinds}, func(entry schema.Entry) error {
			if entry.At.Before(last) {
				t.Errorf("%+v comes after an entry of %v", entry, last)
			}
			if last = entry.At; entry.Action != nil {
				verbs[entry.Action.Verb]++
			}
			return nil
		}))
		if verbs[schema.VerbRelease] != 1 || verbs[schema.VerbReleaseRefused] != 1 || verbs[schema.VerbCall] != 1 {
			t.Errorf("the export has these actions: %v", verbs)
		}
	})
	b.step("a new transformer's load and ageing are not known", func(t *testing.T, b browser) {
		_, err := town.Admin.ImportFleet(t.Context(), map[string][]byte{
			schema.TableTransformers: []byte("transformer_id,feeder,weather_zone,kva\nnew,oak,default,25\n"),
			schema.TableHomes:        []byte("home_id,transformer_id,medical\nlone,new,no\n"),
		}, schema.ImportOptions{})
		must(t, err)
		b.visit("/transformers/new")
		b.await(".heading", "1 enrolled home ·")
		b.await(".tile", "Load nowunknown")
		says(t, town, "transformer heating new", "new,,,,,24.500,", "Its heating is not known")
		says(t, town, "status", "only forecast for 1 transformer\n")
	})

	// The rest last a few seconds, or need a rare plan, so their answers are staged.
	b.step("a turn with no cap is drawn, and an outstanding home is named", func(_ *testing.T, b browser) {
		b.alter("/ledger", `const m = Math.ceil(Date.parse(answer.as_of) / 60000), device = answer.devices[0];
			answer.devices = [{...device, mode: 1, held: 1, outstanding: true, plans: [{version: 1, caps: [0, -1, 0, -1].map((watts, i) => ({from: m + 10 * i, watts}))}]}]`)
		b.visit("/transformers/t0")
		b.await("rect.granted:nth-of-type(2) title", "no cap")
		b.await(".remarks .problem", "not yet in force in h0")
	})
	b.step("a dark transformer, and one from which nothing is heard", func(_ *testing.T, b browser) {
		b.alter("^/v1/transformers[?]", `Object.assign(answer[0], {meter_state: 'dark', load_kw: 0, peak_at: undefined});
			Object.assign(answer[1], {meter_state: 'frozen', meter_stale: true, load_source: 'forecast'})`)
		b.visit("/transformers")
		b.find("tr", "outage", "found.cells[5].textContent === '0%' && found.cells[7].textContent === 'return'")
		b.find("tr", "frozen meter", "found.cells[5].textContent === 'unknown'")
	})
	b.step("part of an extension is not shown for the whole", func(_ *testing.T, b browser) {
		b.alter("^/v1/events/1$", "answer.event.promises.push({from: answer.event.end, until: '2027-01-19T01:00:00Z', admitted_kw: 1, pending: true})")
		b.visit("/events/1")
		b.await(".tile", "still being planned from 18:44 to 20:00")
	})
}
