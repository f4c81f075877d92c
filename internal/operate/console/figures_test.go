package console_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// firmKW reads the figure of the preview that a route leads to.
func (b browser) firmKW(route string) (kW float64) {
	b.t.Helper()
	b.visit("/cluster")
	b.await("h1", "Cluster")
	b.visit(route)
	b.await(".tile", "Firm for")
	var unit string
	_, err := fmt.Sscan(b.text(`document.querySelector('.tile .value').textContent`), &kW, &unit)
	must(b.t, err)
	if unit == "MW" {
		kW *= 1000
	}
	return kW
}

// This is in the east, since the west's overrides take nearly all that is available there within a minute.
func TestAnAskGetsWhatAPreviewShowsAsAvailable(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	compare := func(route string) {
		for _, share := range []float64{0.5, 0.55, 1.5} {
			available := b.firmKW(route)
			if available < 10 {
				t.Fatalf("%s: only %g kW are available", route, available)
			}
			ask := math.Ceil(available * share)
			// The clock runs between the two previews, and figures are shown to the kilowatt.
			if got := b.firmKW(fmt.Sprintf("%s&mw=%g", route, ask/1000)); !schema.AsShown(new(min(ask, available)), got) {
				t.Errorf("%s: %g kW are available, and an ask of %g gets %g", route, available, ask, got)
			}
		}
	}
	compare("/plan?scope=east&start=2027-01-18T23:00")
	_, err := town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: time.Date(2027, 1, 19, 2, 45, 0, 0, time.UTC), DurationMin: 120, AskKW: 15})
	must(t, err)
	compare("/plan?scope=east&start=2027-01-18T23:00")
}

func TestAPreviewShowsWhatCanBeHad(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	const tonight = "/plan?scope=east&start=2027-01-18T23:00"

	b.step("it ages, and its bars have one unit", func(t *testing.T, b browser) {
		b.firmKW(tonight + "&minutes=720")
		b.await("#preview-age", "min ago")
		if bars := b.text(`[...document.querySelectorAll('svg a')].map(bar => bar.textContent).join()`); strings.Contains(bars, "kW") == strings.Contains(bars, "MW") {
			t.Errorf("the bars are %s", bars)
		}
	})
	b.step("its load goes on until the last plan ends", func(t *testing.T, b browser) {
		for _, minutes := range []int{20, 120} {
			preview, err := town.Admin.Preview(t.Context(), schema.PreviewRequest{Scope: schema.Scope{"east"}, Start: time.Date(2027, 1, 19, 4, 0, 0, 0, time.UTC), DurationsMin: []int{minutes}})
			must(t, err)
			offer := preview.Offers[0]
			want := slices.MaxFunc([]time.Time{offer.RecoveredBy, preview.Start.Add(8*time.Hour + time.Duration(minutes)*time.Minute)}, time.Time.Compare)
			if until := offer.Load[len(offer.Load)-1].At.Add(15 * time.Minute); until.Before(want) || until.Sub(want) >= 15*time.Minute {
				t.Errorf("the load goes on until %v, and the last plan until %v", until, offer.RecoveredBy)
			}
		}
		b.firmKW(tonight)
		// The axis is marked every few hours, and the cut ends at 01:00.
		b.find(".panel", "Load through recovery", `(hour => Math.max(...found.textContent.match(/(0\d|1[0-8]):00/g).map(mark => parseInt(mark))) > hour - 4)(
			parseInt([...document.querySelectorAll('.tile')].map(tile => tile.textContent).join().match(/last plan ends.*?(\d\d):\d\d/)[1]))`)
	})
	b.step("a wrong field is named by its label", func(_ *testing.T, b browser) {
		b.visit(tonight + "&ceiling=5000")
		b.await("#outlook .problem", "Feeder ceiling in recovery, %: ")
	})
	b.step("a ceiling that leaves no room is named", func(_ *testing.T, b browser) {
		b.visit(tonight + "&ceiling=1&mw=0.03")
		b.await("main .decision", "ceiling")
		b.click("button", "Call this event")
		b.await("dialog .decision", "ceiling")
	})
	b.step("its button counts the homes that get a plan", func(t *testing.T, b browser) {
		for _, home := range []string{"h50", "h51", "h52", "h53", "h54", "h55", "h56", "h57", "h58", "h59"} {
			must(t, town.Admin.OptOut(t.Context(), home, schema.OptOut{From: time.Date(2027, 1, 18, 0, 0, 0, 0, time.UTC), Until: time.Date(2027, 1, 19, 2, 0, 0, 0, time.UTC)}))
		}
		b.firmKW("/plan?scope=east&start=2027-01-18T19:00&minutes=30&mw=0.01")
		b.click("button", "Call this event")
		b.await("dialog button:enabled", "of 45 homes")
		var shown int
		_, err := fmt.Sscanf(b.text(`document.querySelector('dialog .confirm').textContent`), "Call 0.010 MW from %d of 45 homes", &shown)
		must(t, err)
		b.await("dialog", fmt.Sprint("Homes given a plan", shown))
		if shown > 35 {
			t.Errorf("with ten homes opted out, it counts %d", shown)
		}
	})
	b.step("a blank ask is admitted whole", func(t *testing.T, b browser) {
		b.firmKW(tonight)
		b.click("button", "Call this event")
		b.await("dialog:not(:has(.decision))", "all that is available")
		b.confirmCall("of 45 homes", "h1", "scheduled")
		if e := newestEvent(t, town); e.Decision != schema.Admitted || e.Homes != 45 {
			t.Errorf("it is %s for %d homes: %s", e.Decision, e.Homes, e.Reason)
		}
	})
}

func TestScreensShowTrueFigures(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	first := newestEvent(t, town)
	call := func(t *testing.T, b browser, after time.Duration) schema.Event {
		t.Helper()
		event, err := town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: first.Call.Start.Add(after), DurationMin: 60, AskKW: 15})
		must(t, err)
		b.visit(fmt.Sprint("/events/", event.ID))
		b.await("h1", fmt.Sprint("Event ", event.ID))
		return event
	}

	b.step("nothing of tomorrow's event is moving", func(t *testing.T, b browser) {
		call(t, b, 23*time.Hour)
		if page := b.text("document.body.innerText"); strings.Contains(page, "still moving") {
			t.Error(page)
		}
	})
	b.step("a cancel before the start leaves no home armed", func(t *testing.T, b browser) {
		call(t, b, time.Hour)
		b.find(".tile", "Armed homes", "found.querySelector('.value').textContent !== '0'")
		b.click("button", "Cancel event")
		b.click("dialog button", "Cancel the event")
		b.await("main:has(h1 .warning) .tile", "Armed homes00%")
		b.find(".panel-title", "Orders", "!found.textContent.includes('last plan ends')")
	})
	b.step("a shed has its figure, outlasts a freeze, and warns of a second", func(t *testing.T, b browser) {
		b.visit("/transformers/t4")
		b.click("button", "Emergency cut")
		b.click("dialog button", "Cut for")
		b.await(".tile", "that can be cut")
		shed := newestEvent(t, town)
		if shed.AdmittedKW < 5 {
			t.Errorf("%.1f kW are admitted", shed.AdmittedKW)
		}
		b.visit("/transformers/t4")
		b.click("button", "Emergency cut")
		b.await("dialog .problem", "t4 already has an emergency cut")

		awaitTime(t, town, shed.Call.Start.Add(4*time.Minute))
		freeze(t, town, true)
		defer freeze(t, town, false)
		awaitTime(t, town, shed.Call.Start.Add(12*time.Minute))
		b.visit(fmt.Sprint("/events/", shed.ID))
		b.await("h1", "cutting")
		if short := b.text("document.querySelector('.shortfall')?.textContent ?? ''"); short != "" {
			t.Error(short)
		}
	})
	b.step("headroom is less than is granted, by what is at risk", func(t *testing.T, b browser) {
		must(t, town.Admin.Derate(t.Context(), "t1", schema.Derate{LimitKW: 10}))
		b.visit("/transformers/t1")
		b.find("details tbody", "", `(rows => rows.length > 0 && rows.every(([headroom, granted, atRisk]) => Math.abs(granted - headroom - atRisk) < 0.2))(
			[...found.rows].map(row => [...row.cells].slice(5, 8).map(cell => Number(cell.textContent))).filter(row => row[2] > 0))`)
	})
	b.step("the alarms panel is not clipped", func(_ *testing.T, b browser) {
		b.visit("/")
		b.await("[data-key=oak]", "at risk")
		b.script("document.querySelectorAll('details').forEach(each => { each.open = true; })")
		b.find(".panel:has(.alarms)", "", "[...found.querySelectorAll('div')].every(each => getComputedStyle(each).maxHeight === 'none')")
		b.await("[data-key=oak] td", "minutes in all")
	})
	b.step("a shortening says what it took off", func(t *testing.T, b browser) {
		b.visit("/events/1")
		b.click("button", "Shorten")
		b.fill("dialog select", "120")
		b.await("dialog button:enabled", "Shorten by 1 h ")
		b.click("dialog button", "Shorten by 1 h ")
		b.await("body:not(:has(dialog)) td", "Shortened by")
		status, err := town.Admin.EventStatus(t.Context(), 1)
		must(t, err)
		b.await("td", fmt.Sprintf("Shortened by 1 h %.0f min", (first.End.Sub(status.Event.End)-time.Hour).Minutes()))
	})
	b.step("a forced release is marked in the story", func(t *testing.T, b browser) {
		ledger, err := town.Admin.Ledger(t.Context(), "t4", schema.Span{})
		must(t, err)
		home := ledger.Devices[slices.IndexFunc(ledger.Devices, func(d schema.DeviceState) bool { return !d.Course.FreeFrom.IsZero() })].Home
		must(t, town.Admin.ReleaseHome(t.Context(), home, schema.Release{Force: true}))
		b.visit("/homes/" + home)
		b.await(".story .override", "forced")
	})
	b.step("everything is more than operators' actions, and its CSV has one zone", func(t *testing.T, b browser) {
		b.visit("/record")
		b.await("h2", "Operators’ actions")
		b.script(`const choice = document.querySelector('select[name=kind]');
			choice.selectedIndex = 0;
			choice.dispatchEvent(new Event('change', {bubbles: true}))`)
		b.await("h2", "Everything")
		b.await("td", "import: enrolled is yes")
		b.click(".panel-title a", "Later")
		b.await("td", "call: ")
		b.await("td", "Plan issued")
		b.script(`URL.createObjectURL = blob => (blob.text().then(text => { window.saved = text; }), ''); HTMLAnchorElement.prototype.click = () => {}`)
		b.click(".panel-title button", "CSV")
		apitest.Eventually(t, "the file is saved", func() bool { return b.evaluate("Boolean(window.saved)") })
		if file := b.text("saved"); strings.Contains(file, " EST") || !strings.Contains(file, "(forced)") || strings.Contains(file, ",,admin,0,\"admin released") {
			t.Errorf("the file has local times, or a release other than once for each device:\n%s", file)
		}
	})
	b.step("only servers that are up have links", func(_ *testing.T, b browser) {
		town.Servers()[1].Kill()
		b.await("header", "2 of 3")
		b.visit("/cluster")
		b.await("td", "down")
		town.Servers()[0].Kill()
		b.find(".banner.critical", "server3", "!found.textContent.includes('server2')")
	})
}

func TestAnAlarmThatGetsWorseAsksAgainInTheBrowser(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	// It carries about 35 kW, so the second limit triples its excess.
	must(t, town.Admin.Derate(t.Context(), "t3", schema.Derate{LimitKW: 25}))
	b.visit("/alarms?feeder=quarry")
	b.find("tr:has(button)", "against a limit of 25.0 kW", "(found.querySelector('button').click(), true)")
	b.await("tr:not(:has(button))", "against a limit of 25.0 kW.ana")
	must(t, town.Admin.Derate(t.Context(), "t3", schema.Derate{LimitKW: 1, Confirm: true}))
	b.await("tr:has(button)", "against a limit of 1.0 kW")
}

// Whether the two times agree depends on the minute of each, so TestAShorteningEndsPlansWhenItsPreviewSays tests that in virtual time.
func TestAShorteningInAFreezeSaysWhenPlansEnd(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 8)
	freeze(t, town, true)
	b.alter("/changes", "if (answer.dry_run) window.ends = answer.recovered_by")
	b.script("import('./format.js').then(format => { window.moment = format.moment; })")
	b.visit("/events/1")
	b.await(".banner", "frozen")
	b.click("button", "Shorten")
	b.fill("dialog select", "60")
	b.await("dialog button:enabled", "Shorten by 1 h")
	b.find("dialog", "", "Boolean(ends) && found.textContent.includes('Last plan endsabout ' + moment(ends))")
	b.click("dialog button", "Shorten by 1 h")
	b.await("body:not(:has(dialog)) td", "Shortened by 1 h")
	b.alter("/events/1$", "window.endsNow = answer.recovered_by")
	b.find("main", "", "Boolean(window.endsNow) && found.textContent.includes('last plan ends ' + moment(endsNow))")
}

// The answer has no such time if a silent home has the last plan, so it is supplied. TestACancelsDryRunAllowsForHomesThatMissIt tests the figure.
func TestACancelSaysHowLateAHomeThatMissesItMayEnd(t *testing.T) {
	t.Parallel()
	_, b := atTheSlowConsole(t, 8)
	b.alter("/changes", "answer.if_missed_recovered_by = '2027-01-19T15:01:00Z'")
	b.visit("/events/1")
	b.click("button", "Cancel event")
	b.await("dialog", "If a home misses thisas late as Jan 19, 10:01")
}

func TestACancelSaysHowMuchOfItsEndIsDueToSilentHomes(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 50,
		"- {at: d1 16:55, do: extend_event, event: Evening peak, by_min: 120}",
		"- {at: d1 17:15, do: cut_links, scope: west, pct_of_devices: 30, for_min: 600}")
	apitest.Eventually(t, "silent homes end hours after the rest", func() bool {
		shown := changeFirst(t, town, schema.ChangeRequest{Cancel: true, DryRun: true})
		return !shown.ReachedBy.IsZero() && shown.RecoveredBy.Sub(shown.ReachedBy) > time.Hour
	})
	b.visit("/events/1")
	b.click("button", "Cancel event")
	b.await("dialog", "Without silent homesabout")
}
