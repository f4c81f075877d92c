package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

func TestEachQuarterHourCountsOnceInTheSeasonsWearThroughNewOwnersAndADerating(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	r.run(13) // to a quarter of an hour
	r.setLimit(100_000)
	span := commitment.Span{From: r.minute(0) / record.WearPeriod * record.WearPeriod, Until: r.minute(0) + 4*protocol.Horizon}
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

func TestAHistoryCountsOnceInTheSeasonsWearWhateverItsParts(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	r.run(1)
	r.setLimit(28_000)
	start := (r.minute(0)-4*protocol.Horizon)/record.WearPeriod*record.WearPeriod + 60
	// The first quarter of each hour has the peak.
	send := func(fromHour, untilHour int, peak protocol.Watts) {
		h := grid.History{Transformer: "t0", Start: start + protocol.Minute(60*fromHour), Interval: 15}
		for hour := fromHour; hour < untilHour; hour++ {
			h.Load = append(h.Load, peak, 20_000+protocol.Watts(hour*7%24)*200, 21_000, 22_000)
		}
		if reply := r.ask(owner.Request{History: []grid.History{h}}); len(reply.Unused) > 0 {
			t.Fatalf("it did not use %+v", reply.Unused)
		}
	}
	expect := func(over protocol.Minute, peak protocol.Watts) {
		t.Helper()
		var sum record.Wear
		if err := record.ReadWear(r.record.scan, start-60, r.minute(0), sum.Add); err != nil || sum.Read != 48*60 || sum.Over != over || sum.Peak != peak {
			t.Errorf("the wear is %+v: %v", sum, err)
		}
	}
	send(0, 24, 30_000)
	send(24, 48, 30_000)
	send(0, 24, 30_000)
	expect(48*15, 30_000)
	r.failOver()
	send(0, 48, 27_000)
	expect(0, 27_000)
	send(0, 48, 30_000)
	send(2, 26, 27_000) // it covers a small part of two periods
	expect(24*15, 30_000)
}

func TestHouseMetersCountOnceInTheSeasonsWear(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	r.run(1)
	r.setLimit(28_000)
	start := (r.minute(0) - 4*protocol.Horizon) / record.WearPeriod * record.WearPeriod
	for _, fromHour := range []int{0, 24, 12} {
		street := grid.Street{Transformer: "t0"}
		for _, h := range r.homes {
			meter := grid.HouseReadings{Meter: h.id, Home: h.id, Start: start + protocol.Minute(60*fromHour), Interval: 60}
			for hour := range 24 {
				meter.Load = append(meter.Load, protocol.Watts(6000+2000*(hour%2)))
			}
			street.Meters = append(street.Meters, meter)
		}
		r.ask(owner.Request{Houses: []grid.Street{street}})
	}
	var sum record.Wear
	if err := record.ReadWear(r.record.scan, start-60, r.minute(0), sum.Add); err != nil || sum.Read != 48*60 || sum.Over != 24*60 || sum.Peak != 32_000 {
		t.Errorf("the wear is %+v: %v", sum, err)
	}
}

func TestWearIsCountedAfterATimeThatWasAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Millis{5, 12, 19, 40} {
		r := newRig(t, 1, 4)
		r.run(13)
		r.setLimit(15_000)
		span := commitment.Span{From: r.minute(0) / record.WearPeriod * record.WearPeriod, Until: r.minute(0) + protocol.Horizon}
		correct := r.restartAhead(ahead * protocol.Hour)
		r.owner.SetWary(false)
		r.run(15)
		correct()
		r.runMetered(180)
		unfiled := r.view(owner.Query{Wear: &span}).Wear
		var sum record.Wear
		err := record.ReadWear(r.record.scan, span.From, unfiled.From, sum.Add)
		for _, wear := range unfiled.Wear {
			sum.Add(wear)
		}
		if err != nil || sum.Over != 180 {
			t.Errorf("after %d hours ahead it was over its limit for %d minutes of 180: %v", ahead, sum.Over, err)
		}
	}
}

func TestReadingsThatComeHoursLateCountInTheSeasonsWear(t *testing.T) {
	t.Parallel()
	for _, corrects := range []bool{false, true} {
		r := newRig(t, 1, 4)
		r.run(13)
		r.setLimit(36_000)
		r.runMetered(120)
		from := r.minute(0)
		if corrects {
			r.runMetered(180)
		} else {
			r.run(180)
		}
		r.runMetered(9 * 60)
		for m := from + 15; m <= from+180; m += 15 {
			r.owner.Meter(r.now, grid.MeterReading{Transformer: "t0", End: m.Start(), Interval: 15 * protocol.OneMinute, Load: 38_000 + protocol.Watts(m-from)})
		}
		r.runMetered(10)
		span := commitment.Span{From: from - protocol.Horizon, Until: r.minute(0)}
		var filed record.Wear
		if err := record.ReadWear(r.record.scan, span.From, r.view(owner.Query{Wear: &span}).Wear.From, filed.Add); err != nil || filed.Over != 180 {
			t.Errorf("corrects %t: the wear is %+v: %v", corrects, filed, err)
		}
	}
}
