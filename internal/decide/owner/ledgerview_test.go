package owner_test

import (
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// ledger reads t0's, with the follower's record.
func (r *rig) ledger(span schema.Span) schema.Ledger {
	r.Helper()
	ledger, err := r.view(owner.Query{Ledger: &views.LedgerQuery{Transformer: "t0", Span: span}}).Ledger.Join(r.record.scan)
	if err != nil {
		r.Fatal(err)
	}
	return ledger
}

// runMetered lets some minutes pass, with a meter on t0, and returns its readings.
func (r *rig) runMetered(minutes int) (loads []protocol.Watts) {
	for range minutes {
		r.run(1)
		load := 20_000 + protocol.Watts(r.random.IntN(2000))
		r.each(func(h *home) { load += h.power })
		r.owner.Meter(r.now, grid.MeterReading{Transformer: "t0", End: r.now, Interval: protocol.OneMinute, Load: load})
		loads = append(loads, load)
	}
	return loads
}

func TestANightsLedgerStaysAsItWasThroughADeratingAndNewOwners(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 8)
	r.setLimit(60_000)
	r.runMetered(28)
	quiet := schema.Span{From: r.minute(-15).Start().Time(), Until: r.now.Time()}
	var quietKW float64
	for _, m := range r.ledger(quiet).Minutes {
		quietKW += *m.MeterKW / 15
	}
	r.call(1)
	night := schema.Span{From: r.minute(1).Start().Time(), Until: r.minute(151).Start().Time()}
	r.runMetered(1)
	var seen []schema.LedgerMinute
	for range 150 {
		minute := r.ledger(schema.Span{From: r.now.Time()}).Minutes[0]
		minute.MeterKW = new(r.runMetered(1)[0].KW())
		seen = append(seen, minute)
	}
	if !slices.ContainsFunc(seen, func(m schema.LedgerMinute) bool { return m.GrantedKW > 0 }) {
		t.Fatal("nothing was granted")
	}
	check := func(when string) {
		t.Helper()
		past := r.ledger(night)
		if !reflect.DeepEqual(past.Minutes, seen) || len(past.NotKept) > 0 {
			t.Fatalf("%s the night reads\n%+v\nless %v, and it was\n%+v", when, past.Minutes, past.NotKept, seen)
		}
		before := r.ledger(quiet).Minutes
		if len(before) != 15 || before[0].Booked || before[0].LimitKW != 60 || max(*before[0].MeterKW-quietKW, quietKW-*before[0].MeterKW) > 0.01 {
			t.Fatalf("%s the quarter hour before the call, which read %.2f kW, is %+v", when, quietKW, before)
		}
	}
	derated := r.now.Time()
	r.setLimit(45_000)
	check("after a derating")
	r.runMetered(30)
	r.failOver()
	check("under a new owner")
	r.runMetered(30 * 60)
	r.failOver()
	check("a day later")
	want := []schema.LedgerLimit{{From: night.From, LimitKW: 60}, {From: derated, LimitKW: 45}}
	if got := r.ledger(schema.Span{From: night.From}).Limits; !reflect.DeepEqual(got, want) || len(r.state.Transformers[0].FormerLimits) > 0 {
		t.Errorf("the limits are %+v, and the state still has %+v", got, r.state.Transformers[0].FormerLimits)
	}

	r.change(&shard.Retain{FirstEvent: 2, FirstDay: record.DayOf(r.now)})
	if past := r.ledger(night); len(past.Minutes) > 0 || !reflect.DeepEqual(past.NotKept, []schema.Gap{schema.Gap(night)}) {
		t.Errorf("beyond retention it has %d minutes, and lacks %v", len(past.Minutes), past.NotKept)
	}
}

func TestACorrectedReadingReplacesThoseFiledWithItsMinutes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 8)
	r.setLimit(60_000)
	r.runMetered(28)
	r.call(1)
	r.runMetered(30)
	quarter := schema.Span{From: r.minute(-15).Start().Time(), Until: r.now.Time()}
	corrected := grid.MeterReading{Transformer: "t0", End: r.now, Interval: 15 * protocol.OneMinute, Load: 33_000}
	r.runMetered(30)
	r.owner.Meter(r.now, corrected)
	for _, wait := range []int{1, 24 * 60} {
		r.runMetered(wait)
		minutes := r.ledger(quarter).Minutes
		if len(minutes) != 15 || slices.ContainsFunc(minutes, func(m schema.LedgerMinute) bool { return !m.Booked || *m.MeterKW != 33 }) {
			t.Fatalf("%d minutes later, the quarter hour has %d minutes and begins at %g kW", wait, len(minutes), *minutes[0].MeterKW)
		}
	}
}

func TestMinutesThatAnOwnerTookWithItAreNotShownAsUnbooked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 8)
	r.call(1)
	r.run(34)
	r.failOver()
	died := r.now.Time()
	for _, wait := range []int{1, 120} {
		r.run(wait)
		ledger := r.ledger(schema.Span{From: died.Add(-30 * time.Minute), Until: died.Add(time.Minute)})
		if len(ledger.NotKept) != 1 || ledger.NotKept[0].Until.Sub(died) > time.Minute || died.Sub(ledger.NotKept[0].From) > 7*time.Minute {
			t.Fatalf("the owner died at %v, and %v is not kept", died, ledger.NotKept)
		}
		if lost := int(ledger.NotKept[0].Until.Sub(ledger.NotKept[0].From).Minutes()); len(ledger.Minutes)+lost != 31 {
			t.Errorf("of 31 minutes, %d are booked and %d not kept", len(ledger.Minutes), lost)
		}
	}
}

func TestAHomesCourseIsThatOfThePlanThatItHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.call(1)
	r.run(20)
	h := r.held()
	course := func() schema.Course { return r.view(owner.Query{Home: h.id}).Home.Devices[0].Course }
	h.deaf = true
	before := course()
	order.Revision, order.End = 2, r.minute(3)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.change(&shard.FreeHome{Home: h.id, Force: true})
	if r.run(1); !before.Held || course() != before {
		t.Fatalf("changes that never reached it took it from %+v to %+v", before, course())
	}
	for plan := h.heater.Plan(); r.minute(0) < plan.End(); r.run(1) {
		c, now := course(), r.minute(0)
		turn := protocol.InstantOf(c.NextTurn).Minute()
		if c.Held != (plan.Caps.At(now) == 0) || !c.FreeFrom.Equal(plan.End().Start().Time()) ||
			!c.NextTurn.IsZero() && (turn <= now || plan.Caps.At(turn) == 0 || plan.Caps.At(turn-1) != 0) {
			t.Fatalf("in minute %d its course is %+v, under %v", now, c, plan.Caps)
		}
	}
	if c := course(); c != (schema.Course{}) {
		t.Errorf("after its plan its course is %+v", c)
	}
}

// It counts what the whole process allocates, so it runs alone.
func TestALedgerYearsAheadIsEmptyAndCostsNothing(t *testing.T) {
	r := newRig(t, 1, 8)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	far := r.ledger(schema.Span{From: r.now.Time().AddDate(10, 0, 0)})
	runtime.ReadMemStats(&after)
	if mib := (after.TotalAlloc - before.TotalAlloc) >> 20; len(far.Minutes) > 0 || mib > 32 {
		t.Errorf("it has %d minutes, and took %d MiB", len(far.Minutes), mib)
	}
}

func TestAFailoverLosesFewReadingsAndListsThem(t *testing.T) {
	t.Parallel()
	for _, minutes := range []int{28, 34, 43, 57} {
		r := newRig(t, 1, 8)
		r.setLimit(60_000)
		r.runMetered(minutes)
		span := schema.Span{From: r.minute(-20).Start().Time(), Until: r.now.Time()}
		before := r.ledger(span).Minutes
		r.failOver()
		r.runMetered(20)
		after, lost := r.ledger(span), 0
		for _, m := range before {
			if slices.ContainsFunc(after.Minutes, func(kept schema.LedgerMinute) bool { return reflect.DeepEqual(kept, m) }) {
				continue
			}
			if lost++; !slices.ContainsFunc(after.NotKept, func(g schema.Gap) bool { return !m.At.Before(g.From) && m.At.Before(g.Until) }) {
				t.Errorf("after %d minutes, the reading of %v is gone, and not in %v", minutes, m.At, after.NotKept)
			}
		}
		if len(before) != 20 || lost > 7 {
			t.Errorf("after %d minutes, %d of %d readings are lost", minutes, lost, len(before))
		}
	}
}

func TestANewOwnerGivesAMeterTimeToReachIt(t *testing.T) {
	t.Parallel()
	stale := func(alarms []schema.Alarm) bool {
		return slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.ID == "meter_stale:t0" })
	}
	r := newRig(t, 1, 8)
	r.setLimit(60_000)
	unsure := false
	for range 4 {
		r.runMetered(13)
		r.failOver()
		view := r.view(owner.Query{Alarms: true})
		if unsure = unsure || stale(view.Unsure); stale(view.Alarms) {
			t.Fatal("a meter that reads every minute is called stale")
		}
	}
	if r.run(7); !unsure || !stale(r.view(owner.Query{Alarms: true}).Alarms) {
		t.Errorf("a meter that has stopped is not called stale, or the saved models were never old (%t)", !unsure)
	}
}

func TestPlansThatNoEventHereBookedStayInThePastLedger(t *testing.T) {
	t.Parallel()
	r := newRestoredStreet(t, 150_000, true)
	span := schema.Span{From: r.minute(1).Start().Time(), Until: r.minute(121).Start().Time()}
	var seen []schema.LedgerMinute
	for r.run(1); len(seen) < 120; r.run(1) {
		seen = append(seen, r.ledger(schema.Span{From: r.now.Time()}).Minutes[0])
	}
	r.run(90)
	if past := r.ledger(span).Minutes; !reflect.DeepEqual(past, seen) || !slices.ContainsFunc(seen, func(m schema.LedgerMinute) bool { return m.GrantedKW > 0 }) {
		t.Errorf("%d of its %d minutes are kept, or they differ, or nothing was granted", len(past), len(seen))
	}
}
