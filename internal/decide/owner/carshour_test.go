package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A protected car's charger keeps an hour in hand whatever its caps say, so a cut that counted on that hour would not get it.
func TestNoCutCountsOnAProtectedCarsHourInHand(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 12)
	r.each(r.upgrade)
	r.addAppliances(grid.CarCharger, r.homes[:6])
	r.setLimit(120_000)
	r.metered(60, carStreetOther)
	r.protect(r.standingOrder())
	r.plugIn(28_800)
	for _, car := range r.appliances {
		car.came = r.now.Add(-7 * protocol.Hour) // so it has seven hours left, and needs four
	}
	r.metered(3, carStreetOther)
	order, held := r.admit(1, 5, 100, 6000), 0
	for r.metered(6, carStreetOther); r.minute(0) < order.End; r.metered(1, carStreetOther) {
		for _, car := range r.appliances {
			caps := car.Plan().Caps
			if limit := caps.At(r.minute(0)); limit != protocol.Free && limit < carWatts && limit == caps.At(r.minute(-1)) {
				if held++; car.power > limit {
					t.Fatalf("%d minutes into the cut, a car has had to pass its cap of %d W", r.minute(0)-order.Start, limit)
				}
			}
		}
	}
	if held < 300 {
		t.Errorf("cars were capped for only %d minutes in all", held)
	}
}
