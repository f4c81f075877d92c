package settle

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAMeterCountsOnceInRowsAndSumsWhateverItIsCalled(t *testing.T) {
	type run = grid.HouseReadings
	for name, test := range map[string]struct {
		runs   []run
		meters int32
	}{
		"without its zeros":                   {[]run{{Meter: "0041"}, {Meter: "41"}, {Meter: "0041"}}, 1},
		"beside a second":                     {[]run{{Meter: "0041"}, {Meter: "0042"}, {Meter: "42"}, {Meter: "41"}}, 2},
		"by its home, before two are named":   {[]run{{Meter: "H0"}, {Meter: "41"}, {Meter: "42"}}, 2},
		"net, with exports without the zeros": {[]run{{Meter: "0041", Net: true}, {Meter: "41", Exported: true}}, 1},
		"net, with exports by its home":       {[]run{{Meter: "41", Net: true}, {Meter: "H0", Exported: true}}, 1},
		"net, and then without its zeros":     {[]run{{Meter: "0041", Exported: true}, {Meter: "0041", Net: true}, {Meter: "41", Net: true}}, 1},
	} {
		h, billing := newHomes(), new(intake.Billing)
		h.runUntil(end + 60)
		for _, r := range test.runs {
			r.Home, r.Start, r.Interval, r.Load = "H0", start, Quarter, []protocol.Watts{400, 400, 400, 400}
			h.send(billing, r)
		}
		if wh := h.book.Intervals(1, h.held)[0].Meter[1]; wh != 100*test.meters {
			t.Errorf("%s: a quarter hour has %d Wh", name, wh)
		}
		if watts := billing.Sum(1).Value[(start-billing.Start())/60]; watts != float32(400*test.meters) {
			t.Errorf("%s: the street's sum is %.0f W", name, watts)
		}
	}
}

func TestRowsWaitForAHomesSecondMeterThoughTheFirstHasAGap(t *testing.T) {
	const before = start - Lead - 60
	h, billing := withHoldout(), new(intake.Billing)
	read := func(meter string, from, until protocol.Minute) {
		for i := range h.samples {
			h.readSteady(billing, i, meter, from, until)
		}
	}
	h.runUntil(end + Recovery - 1)
	read("heat", before-240, before)
	read("house", before-240, before-Quarter)
	read("house", before, end+beside)
	if h.runUntil(h.now + 10); h.settlements()[0].Final {
		t.Error("the rows are final on one of two meters")
	}
	read("heat", before, end+beside)
	if h.runUntil(h.now + 2); !h.settlements()[0].Final {
		t.Error("the rows wait, though all has been read")
	}
}

// shortNotice calls a cut in the interval in which it begins. The first home is unmeasured, and heats through it.
func shortNotice(called, begins, length protocol.Minute, stores bool, earlier ...Event) *homes {
	h := newHomes()
	for i := 4; i < 8; i++ {
		h.samples, h.drawn = append(h.samples, h.samples[0]), append(h.drawn, 0)
		h.samples[i].Slot, h.samples[i].Home = grid.Slot(i), fmt.Sprint("H", i)
	}
	h.book, h.plan.Caps = New(h, h), protocol.Schedule{}.Then(begins, 0).Then(end, protocol.Free)
	h.samples[0].Figures = forecast.Unmeasured
	for _, event := range earlier {
		h.book.SetEvent(event)
	}
	h.runUntil(called)
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: begins, End: end, Admitted: 3000, Stores: stores})
	h.runUntil(end + beside + 60)
	h.readFrom(start-60, end+beside, length)
	var heating []intake.Interval
	for m := start - 60; m < end+beside; m += length {
		heating = append(heating, intake.Interval{From: m, Until: m + length, Load: 1500})
	}
	h.book.TakeHouseMeter("F", &grid.HouseReadings{Meter: "m", Home: "H0", Interval: length}, slices.Values(heating))
	h.runUntil(end + Recovery + 2)
	return h
}

func TestHouseMetersCorrectACutThatBeginsInTheIntervalOfItsCall(t *testing.T) {
	for _, length := range []protocol.Minute{Quarter, 60} {
		if row := shortNotice(start+2, start+12, length, false).settlements()[0]; row.RestsOn != schema.RestsOnHouseMeter || row.ActualKWh < 0.6 || row.ActualKWh > 0.85 {
			t.Errorf("with readings of %d minutes, a home that drew 0.8 kWh has the row %+v", length, row)
		}
	}
}

func TestAShortNoticeCutAfterAnotherIsSettledAsIfItWereTheFirst(t *testing.T) {
	const called, begins = start + 22, start + 25
	earlier := Event{ID: 2, Feeder: "F", Start: start - 4, End: start - 3, Admitted: 1, Stores: true}
	for _, length := range []protocol.Minute{Quarter, 60} {
		first, second := shortNotice(called, begins, length, true), shortNotice(called, begins, length, true, earlier)
		want, row := first.settlements()[0], second.settlements()[0]
		if !row.Final || row.RestsOn != schema.RestsOnHouseMeter || math.Abs(row.ActualKWh-want.ActualKWh) > 0.02 {
			t.Errorf("with readings of %d minutes, the row is %+v, and with no earlier cut %+v", length, row, want)
		}
		archive, err := Open(second.book.Archive(1, "F"))
		if err != nil {
			t.Fatal(err)
		}
		for _, home := range archive.Intervals(1, nil) {
			if home.From != quarterOf(called) || home.Devices[0] != Unread || home.Devices[1] == Unread {
				t.Errorf("with readings of %d minutes, only the quarter hour of the call should be blank in %+v", length, home)
			}
		}
	}
}

// A server of format 7 may take over, and must come to the same rows and evidence.
func TestBelowLevel8NothingRestsOnTheMinuteOfASecondCall(t *testing.T) {
	h := shortNotice(start+22, start+25, 60, false, Event{ID: 2, Feeder: "F", Start: start - 4, End: start - 3, Admitted: 1})
	for _, e := range h.book.sheet("F").entries {
		if began := e.findTrace(1).began; began != 0 {
			t.Errorf("the trace of %s began in minute %d", e.home, began)
		}
	}
}

func TestAStandInMakesNoRowFinalAndUsesUpNoneOfTheWait(t *testing.T) {
	h := newHomes()
	event := Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000}
	h.samples[0].Figures, h.samples[0].HousesRead = forecast.Unmeasured, start-60
	h.runUntil(end + Recovery + 10)
	for _, event.StandsIn = range []bool{true, false} {
		h.book.SetEvent(event)
		if h.samples[0].HousesRead = start - 60; event.StandsIn {
			h.samples[0].HousesRead = 0
			h.runUntil(h.now + MeterPatience)
		}
		if h.runUntil(h.now + 60); h.settlements()[0].Final {
			t.Fatalf("the rows are final with no meters; a stand-in serves: %t", event.StandsIn)
		}
	}
	if h.runUntil(h.now + MeterPatience); !h.settlements()[0].Final {
		t.Error("the rows wait for ever")
	}
}
