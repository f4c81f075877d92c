package console_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/schema"
)

func TestAnUnenrolledHomeHasServedOnlyWhatItWasIn(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 5*60,
		"- {at: d1 16:50, do: call_event, event: late, scope: west, start: d1 21:30, duration_min: 60, ask_kw_per_home: 0.6}",
		"- {at: d1 20:00, do: unenroll_homes, scope: west, homes: 20}")
	says(t, town, winter+" --max-events 20", "pays 0.55")
	var served []string
	for i := range 45 {
		if home := good(town.Admin.Home(t.Context(), fmt.Sprint("h", i)))(t); home.Unenrolled && home.Season.Events > 0 {
			served = append(served, home.ID)
		}
	}
	if len(served) == 0 || newestEvent(t, town).Phase != schema.Cutting {
		t.Fatalf("%d unenrolled homes have served, and the last event is %+v", len(served), newestEvent(t, town))
	}
	for _, id := range served {
		b.visit("/homes/" + id)
		b.await("h1", "Home "+id+"unenrolled")
		b.await("main", "Served1 event,")
	}
}

func TestANegativeDeliveryIsExplained(t *testing.T) {
	t.Parallel()
	_, b := atTheSlowConsole(t, 20)
	b.alter("/reduction$", "answer.mean_kw = -19.1")
	b.visit("/events/1")
	b.await("main:has(.settlement) .net", "what this event’s own homes gave")
}

func TestAMovedPeakKeepsItsFigure(t *testing.T) {
	t.Parallel()
	town, b := atTheSlowConsole(t, 20)
	peak := func(hour int) schema.Peak {
		return schema.Peak{Scope: schema.Scope{"east"}, Start: january(20, hour), DurationMin: 180, AskKW: 16}
	}
	if first := good(town.Admin.CallSeries(t.Context(), schema.Series{RequestID: "two", Peaks: []schema.Peak{peak(6), peak(16)}}))(t).Events[0]; first.AdmittedKW != 16 {
		t.Fatalf("the morning is %+v", first)
	}
	b.visit("/events/2")
	b.click("main button", "Amend")
	b.fillIn("start", "2027-01-20T07:00")
	b.confirmCall("Amend to 0.016 MW", "main:has(td a[href='#/events/2']) .tile", "Admitted0.016 MW")
}
