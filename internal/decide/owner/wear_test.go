package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

func TestEachQuarterHourCountsOnceInTheSeasonsWearThroughNewOwnersAndADerating(t *testing.T) {
	r := newRig(t, 1, 4)
	r.run(13) // to a quarter of an hour
	r.setLimit(100_000)
	span := commitment.Span{From: r.minute(0) / owner.WearPeriod * owner.WearPeriod, Until: r.minute(0) + 4*protocol.Horizon}
	const hours, deratedFor = 40, 9
	for hour := range hours {
		if hour == hours-deratedFor {
			r.setLimit(15_000)
		}
		if hour%7 == 6 {
			r.failOver()
		}
		r.runMetered(60)
	}
	unfiled := r.view(owner.Query{Wear: &span}).Wear
	var filed record.Wear
	if err := record.ReadWear(r.record.scan, span.From, unfiled.From, filed.Add); err != nil || filed.Read == 0 || len(unfiled.Wear) != 1 {
		t.Fatalf("%+v is filed, and %+v is not: %v", filed, unfiled, err)
	}
	sum := filed
	sum.Add(unfiled.Wear[0])
	// It carries 20 to 34 kW at -10 °C, where its rating is 1.25.
	if sum.Read != hours*60 || sum.Over != deratedFor*60 || sum.Peak < 26_000 || sum.Needed < sum.Peak*3/4 || sum.Needed > sum.Peak*5/6 {
		t.Errorf("the wear is %+v", sum)
	}
}
