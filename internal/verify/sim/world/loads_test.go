package world

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

const (
	tanks = `water_heater: {pct_of_homes: 100, kw: 4.5, store_kwh: 10, loss_kw: 0.1, calls_at_kwh_down: 0.8, floor_pct: 40, draw_kw_by_hour: 0.9, shower_kwh: 2, pct_in_showers: 60}`
	cars  = `managed_ev: {pct_of_homes: 100, kw: 7.2, plugs_in_between: [d1 17:00, d1 21:00], kwh: 24, full_by: d2 06:00}`
)

func TestTanksAndCarsDrawWhatTheyUseInTheRunAndTheHistory(t *testing.T) {
	for _, loads := range []string{tanks, cars} {
		w := street(t, "", loads+"}")
		requireNear(t, "the kW beside the heat's", mean(listen(w, []int{0}).play().of(judge.Load)[0].Truth.Load)/20_000-1.5, 1, 0.1)
		var past float64
		for _, device := range w.History(0).Devices {
			if d, ok := ParseDevice(device.Device); !ok || d.ID() != device.Device {
				t.Errorf("%s reads back as %s", device.Device, d.ID())
			} else if !d.IsHeater() {
				past += mean(device.Power) / 20_000
			}
		}
		requireNear(t, "the kW in the history", past, 1, 0.05)
	}
}

func TestWithNoEventTanksAndCarsAreExactlyTheirTwins(t *testing.T) {
	w := newWorld(t, smallGrid+"home_model: {"+tanks+", "+cars+`}
timeline:
- {at: d1 17:20:03, do: reboot_devices, pct_of_devices: 40, down_s: 45, clock: lost}
- {at: d1 18:00, do: grid_outage, scope: [oak-1, t8], for_min: 20.5, links_return_after_s: 60}`)
	for _, entry := range listen(w, w.TransformersIn(nil)).play().of(judge.Load) {
		truth := entry.Truth
		if !slices.Equal(truth.Load, truth.Twins[0]) || !slices.Equal(truth.Enrolled, truth.TwinEnrolled) || mean(truth.Enrolled) >= mean(truth.Load) {
			t.Errorf("%s differs from its first twin", truth.Transformer)
		}
		if cut := truth.Feeder == "oak-1" || truth.Transformer == "t8"; cut != (len(truth.PowerCuts) == 1) {
			t.Errorf("%s had the power cuts %v", truth.Transformer, truth.PowerCuts)
		}
	}
}

func TestAHeldTankKeepsItsFloorAndAHeldCarItsDeadline(t *testing.T) {
	l := followFor(street(t, "", tanks+", "+cars+"}"), 14*60, protocol.Plan{FloorBelow: 250}, 0)
	if breaches := l.of(judge.Breach); len(breaches) > 0 {
		t.Errorf("%s: %s", breaches[0].Device, breaches[0].Reason)
	}
	runs := map[Device]bool{}
	for _, entry := range l.of(judge.Noted) {
		if d, _ := ParseDevice(entry.Device); entry.Note.Kind == protocol.NoteFloorRun && !d.IsHeater() {
			runs[d] = true
		}
	}
	if len(runs) != 40 {
		t.Errorf("%d of 40 tanks and cars ran whatever their cap", len(runs))
	}
}

func TestACarThatAPlanMakesLateIsABreach(t *testing.T) {
	// Held until it must charge, it has no time left for a power cut.
	w := street(t, "", cars+"}\ntimeline: [{at: d2 04:00, do: grid_outage, for_min: 90}]")
	late := slices.DeleteFunc(followFor(w, 14*60, protocol.Plan{FloorBelow: 250}, 0).of(judge.Breach), func(e judge.Entry) bool {
		return e.Reason != "the car left before it was full"
	})
	if len(late) != 20 {
		t.Errorf("%d of 20 cars were late", len(late))
	}
}
