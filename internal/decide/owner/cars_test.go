package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const carStreetOther, carStreetLimit protocol.Watts = 10_000, 55_000

// newCarStreet is protected, and has room for three of its six cars at a time.
func newCarStreet(t *testing.T) *rig {
	r := newRig(t, 1, 12)
	r.each(r.upgrade)
	r.addAppliances(grid.WaterHeater, r.homes[4:8])
	r.addAppliances(grid.CarCharger, r.homes[:6])
	r.setLimit(carStreetLimit)
	r.metered(24*60, carStreetOther)
	r.protect(r.standingOrder())
	r.plugIn(30_000)
	r.metered(45, carStreetOther)
	return r
}

func TestCarsQueueAfterAnOutageWithNoLinks(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newCarStreet(t)
	r.cutPower(60, r.homes...)
	r.each(func(h *home) { h.deaf, h.mute = true, true })
	cars, over := r.appliances[4:], 0
	for range 12 * 4 {
		var load protocol.Watts
		if r.metered(15, carStreetOther).peak > carStreetLimit {
			over += 15
		}
		for _, car := range cars {
			load += car.power
		}
		if load > 4*carWatts {
			t.Fatalf("cars draw %d W", load)
		}
	}
	knownbug.Expect(t, "pickup_frees_cars_into_overload", over > 60, "it was over its limit for %d minutes", over)
	if over > 90 {
		t.Error("that is more than the 90 that are known")
	}
	for _, car := range cars {
		if car.lack >= 1 {
			t.Errorf("a car lacks %.0f Wh as it falls due", car.lack)
		}
	}
}

// peakAfterAnOutage returns the street's highest load, if every link is down and each car needs so many watt-hours.
func peakAfterAnOutage(t *testing.T, needs float64) protocol.Watts {
	r := newCarStreet(t)
	r.cutPower(60, r.homes...)
	r.plugIn(needs)
	r.each(func(h *home) { h.deaf, h.mute = true, true })
	return r.metered(12*60, carStreetOther).peak
}

func TestCarsWithUsualNeedsKeepTheLimitAfterAnOutageWithNoLinks(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, needs := range []float64{12_000, 16_000, 20_000} {
		if peak := peakAfterAnOutage(t, needs); peak > carStreetLimit {
			t.Errorf("with cars that need %.0f Wh, the load reached %d W", needs, peak)
		}
	}
}

func TestHeatersLeaveAnEndedOrderBeforeCars(t *testing.T) {
	t.Parallel()
	r := newCarStreet(t)
	r.protect()
	if r.metered(135, carStreetOther); r.minutesHeld(r.minute(0), r.minute(1440)) > 0 {
		t.Errorf("heaters are still to be held for %d minutes", r.minutesHeld(r.minute(0), r.minute(1440)))
	}
	held := slices.ContainsFunc(r.holders(), func(d holder) bool { return d.heldByCaps(r.minute(0), r.minute(1440)) })
	knownbug.Expect(t, "ended_order_holds_cars_all_night", held, "a car is held: %t", held)
}

func TestHomesThatOverstayAnEndedOrderAreOutstanding(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newCarStreet(t)
	r.homes[11].deaf, r.homes[11].mute = true, true
	r.protect()
	r.metered(135, carStreetOther)
	var held int
	for _, d := range r.holders() {
		if d.heldByCaps(r.minute(0), r.minute(1440)) {
			if held++; !r.isOutstanding(d.home) {
				t.Errorf("the %s of %s is held, and is not outstanding", d.kind, d.home.id)
			}
		}
	}
	if held < 2 || r.isOutstanding(r.homes[7]) {
		t.Errorf("%d devices are held, and a home that is free is outstanding: %t", held, r.isOutstanding(r.homes[7]))
	}
	if r.metered(24*60, carStreetOther); slices.ContainsFunc(r.homes, r.isOutstanding) {
		t.Error("a home is outstanding a day later")
	}
}
