package console_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// changeFirst changes the town's own event.
func changeFirst(t *testing.T, town apitest.Town, request schema.ChangeRequest) schema.ChangeResult {
	t.Helper()
	result, err := town.Admin.Change(t.Context(), 1, request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// megawatts words a small power as the console does.
func megawatts(kW float64) string {
	switch {
	case kW == 0:
		return "0 MW"
	case kW < 10:
		return fmt.Sprintf("%.1f kW", kW)
	}
	return fmt.Sprintf("%.3f MW", kW/1000)
}

func awaitTime(t *testing.T, town apitest.Town, at time.Time) {
	t.Helper()
	apitest.Eventually(t, "it is "+at.String(), func() bool {
		status, err := town.Admin.Status(t.Context())
		return err == nil && status.Now.After(at)
	})
}

func TestAChangeIsMadeOnlyToTheEventAsShown(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 1)

	b.step("two operators extend", func(t *testing.T, b browser) {
		b.visit("/events/1")
		b.click("button", "Extend")
		b.await("dialog", "19:14 EST, not 18:44")
		changeFirst(t, town, schema.ChangeRequest{ByMin: 30})
		b.click("dialog button", "Extend by 30 min")
		b.await("dialog", "admin has changed this event meanwhile. Extended by 30 min")
		b.await("dialog", "19:44 EST, not 19:14")
		if changes := newestEvent(t, town).Changes; len(changes) != 1 {
			t.Errorf("it has the changes %+v", changes)
		}
	})
}

func TestAnEventsScreenTellsItsTrueState(t *testing.T) {
	t.Parallel()
	// These must be made before the shortened cut ends, so they are made in virtual time.
	town := apitest.StartAfter(t, 10*time.Minute, 20,
		"- {at: d1 16:41, do: extend_event, event: Evening peak, operator: day-shift, by_min: 30}",
		"- {at: d1 16:42, do: extend_event, event: Evening peak, operator: day-shift, by_min: -145}",
		"- {at: d1 16:43, do: extend_event, event: Evening peak, operator: day-shift, by_min: 685}")
	b, first := signedIn(t, town, "ana", schema.RoleOperator), newestEvent(t, town)

	b.step("an extension that gets less has its own figure", func(t *testing.T, b browser) {
		extended := first
		b.visit("/events/1")
		last := extended.Promises[len(extended.Promises)-1]
		if last.AdmittedKW >= first.AdmittedKW || extended.AdmittedAt(extended.End.Add(-time.Minute)) != extended.Changes[2].AdmittedKW {
			t.Fatalf("the promises are %+v, after %+v", extended.Promises, extended.Changes)
		}
		awaitTime(t, town, first.Call.Start.Add(6*time.Minute))
		b.await(".tile", "Admitted now"+megawatts(last.AdmittedKW))
		b.await(".tile", "from 16:49 to 04:14")
		b.await(".tile", "Delivered now")
		b.await(".tile", "Delivered, mean so far")
		if given := changeFirst(t, town, schema.ChangeRequest{ByMin: -30, DryRun: true}).GivenUp; len(given) != 1 || given[0].AdmittedKW != last.AdmittedKW {
			t.Errorf("shortening gives up %+v of %+v", given, last)
		}
		says(t, town, "event show 1", fmt.Sprintf("%.1f kW from Mon 18 Jan 16:49 EST", last.AdmittedKW))
		changeFirst(t, town, schema.ChangeRequest{ByMin: -570})
	})

	b.step("shortening past the start cancels", func(t *testing.T, b browser) {
		if _, err := town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"east"}, Start: first.Call.Start.Add(6 * time.Hour), DurationMin: 20, AskKW: 12}); err != nil {
			t.Fatal(err)
		}
		b.visit("/events/2")
		b.click("button", "Shorten")
		b.await("dialog", "no cut is left")
		b.click("dialog button", "Cancel the event")
		b.await("h1", "cancelled")
		b.await(".tile", "Admitted–no cut is left")
	})

	b.step("a cancel in the cut counts its homes", func(t *testing.T, b browser) {
		shown := changeFirst(t, town, schema.ChangeRequest{Cancel: true, DryRun: true})
		if shown.Homes == 0 || !shown.RecoveredBy.After(shown.Event.End) {
			t.Errorf("a cancel would replan %d homes, the last until %v", shown.Homes, shown.RecoveredBy)
		}
		b.visit("/events/1")
		b.await("h1", "Event 1")
		b.click("button", "Cancel event")
		b.await("dialog", "Last plan endsabout")
	})

	b.step("it is recovering beside a later event, and cannot be cancelled", func(t *testing.T, b browser) {
		ended := changeFirst(t, town, schema.ChangeRequest{ByMin: -119}).Event
		morning, err := town.Admin.Call(t.Context(), schema.Call{Scope: schema.Scope{"west"}, Start: first.Call.Start.Add(11 * time.Hour), DurationMin: 60, AskKW: 15})
		if err != nil || morning.Decision == schema.Refused {
			t.Fatalf("%s (error: %v)", morning.Reason, err)
		}
		awaitTime(t, town, ended.End.Add(3*time.Minute))
		b.visit("/")
		b.await("tr", "Event 1 · Evening peakrecovering")
		says(t, town, "event cancel 1 --yes", "nothing to cancel")
		says(t, town, "event list", "admitted, recovering")
		if newest, _ := town.Admin.EventStatus(t.Context(), 1); newest.Event.Cancelled || newest.Event.Revision != ended.Revision {
			t.Errorf("cancelling it made %+v", newest.Event)
		}
	})

	b.step("its settled total equals the file", func(t *testing.T, b browser) {
		var total schema.SettlementTotal
		apitest.Eventually(t, "the figures stand still between two reads", func() bool {
			var file bytes.Buffer
			err := town.Admin.ExportSettlement(t.Context(), 1, client.CSV, &file)
			total, _ = town.Admin.SettlementTotal(t.Context(), 1)
			rows, _ := csv.NewReader(&file).ReadAll()
			if err != nil || len(rows) < 2 || len(total.Feeders) != 1 {
				return false
			}
			var sum float64
			for _, row := range rows[1:] {
				if kWh, _ := strconv.ParseFloat(row[slices.Index(rows[0], "reduction_kwh")], 64); row[slices.Index(rows[0], "feeder")] == "oak" {
					sum += kWh
				}
			}
			return total.Homes == len(rows)-1 && math.Abs(sum-total.SettledKWh) < 1e-6 && math.Abs(sum-total.Feeders[0].SettledKWh) < 1e-6
		})
		b.visit("/events/1")
		b.await(".settlement", fmt.Sprintf("kWh in %d rows", total.Homes))
		b.await(".settlement", "In no row")
		says(t, town, "event settled 1", fmt.Sprintf("kWh in %d rows", total.Homes), "oak")
		if r, err := town.Admin.Reduction(t.Context(), 1, schema.ReductionQuery{}); err != nil || r.FirmKW > r.MeanKW {
			t.Errorf("the worst is %.1f kW and the mean %.1f kW (error: %v)", r.FirmKW, r.MeanKW, err)
		}
	})

	b.step("operators' actions", func(t *testing.T, b browser) {
		plans, err := town.Admin.RecordPage(t.Context(), schema.RecordQuery{Event: 1, Kind: "plan"}, "")
		if err != nil || plans.Total == 0 {
			t.Fatalf("no plan is recorded (error: %v)", err)
		}
		home := plans.Entries[0].Home
		says(t, town, "home release "+home+" --reason newborn --force", "released")
		says(t, town, "record --kind action", "day-shift called an event", "day-shift extended an event", "admin shortened an event", "ana shortened an event", ","+home+",")
		b.visit("/record?kind=action")
		b.await("tr:has(a[href='#/events/1'])", "extend")
		b.await("tr:has(a[href='#/homes/"+home+"'])", "newborn")
	})

	b.step("its record has pages, and exports what the form names", func(_ *testing.T, b browser) {
		b.visit("/record?event=1")
		b.await(".rows", "1 to 200 of")
		b.await("tbody tr:first-child", "call: ")
		b.click(".panel-title a", "Later")
		b.await(".rows", "201 to ")
		b.click(".panel-title a", "Earlier")
		b.await(".rows", "1 to 200 of")

		b.script(`HTMLAnchorElement.prototype.click = function () { document.title = this.download; };
			const choice = document.querySelector('[name=event]');
			choice.value = 3;
			choice.dispatchEvent(new Event('change', {bubbles: true}))`)
		b.await("h2", "Event 3")
		b.await("form", "Settlement of event 3: none")
		b.click(".panel-title button", "CSV")
		b.await("title", "record-event-3.csv")
		b.find("[name=event]", "", "(found.value = 1, found.dispatchEvent(new Event('change', {bubbles: true})))")
		b.await("h2", "Event 1")
		b.click("form button", "CSV")
		b.await("title", "settlement-event-1.csv")

		b.fill("[name=home]", "no such home")
		b.click("button", "Search")
		b.await("main:has([name=home][value='no such home']) .problem", "no such home")
		b.visit("/record?event=99")
		b.await("main:has([name=home]) .problem", "There is no event 99")
	})
}
