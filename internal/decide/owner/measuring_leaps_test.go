package owner_test

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// restartWrongBy starts an owner on a time that is so far ahead of the homes', or on the right one.
func (r *rig) restartWrongBy(by protocol.Millis) {
	r.now, r.wrongBy = r.now.Add(by-r.wrongBy), by
	r.failOver()
	r.owner.SetUnproven(max(by, 0))
}

func (r *rig) paidFor(event protocol.EventID) (kWh float64) {
	for _, row := range r.view(owner.Query{Settlement: event}).Settlement {
		kWh += row.ReductionKWh
	}
	return kWh
}

// expectPay allows for the last minutes before a restart, which are booked again.
func (r *rig) expectPay(event protocol.EventID, want float64, when string) {
	r.Helper()
	if got := r.paidFor(event); want < 3 || math.Abs(got-want) > 0.05*want {
		r.Errorf("%s, event %d pays %.1f kWh, and should pay %.1f", when, event, got, want)
	}
}

func TestASlowTimeThatRunsThroughACutAgainErasesNoPay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.run(60)
	r.admit(1, 10, 60, 1000)
	r.run(90)
	want := r.paidFor(1)
	r.each(func(h *home) { h.deaf = true }) // they keep the right time, and so do not cut again
	r.restartWrongBy(-3 * protocol.Hour)
	r.run(200)
	r.restartWrongBy(0)
	cutOff(r.homes, false)
	r.run(10)
	r.expectPay(1, want, "on the right time")
	r.failOver()
	r.run(10)
	r.expectPay(1, want, "after a failover")
}

func TestCutsOnAWrongTimeAndOnTheRightOneAreBothPaid(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.run(60)
	r.restartWrongBy(6 * protocol.Hour)
	r.run(40)
	r.admit(1, 10, 60, 1000)
	r.run(90)
	first := r.paidFor(1)
	r.restartWrongBy(0)
	r.run(120)
	r.admit(2, 10, 30, 1000)
	r.run(60)
	second := r.paidFor(2)
	r.now = r.now.Add(6 * protocol.Hour) // an outage, which looks like a return to the wrong time
	r.failOver()
	r.run(10)
	r.expectPay(1, first, "after the outage")
	r.expectPay(2, second, "after the outage")
}

func TestALeapOverTheRestOfACutAddsNoPay(t *testing.T) {
	t.Parallel()
	paid := func(ahead protocol.Millis) float64 {
		r := newRig(t, 1, 10)
		r.run(60)
		r.admit(1, 10, 60, 600)
		r.run(40)
		r.each(func(h *home) { h.deaf = true })
		r.restartWrongBy(ahead)
		r.run(15)
		r.restartWrongBy(0)
		cutOff(r.homes, false)
		r.run(90)
		return r.paidFor(1)
	}
	right := paid(0)
	if got := paid(90 * protocol.OneMinute); got > 1.1*right {
		t.Errorf("it pays %.1f kWh, and %.1f with no wrong time", got, right)
	}
}

func TestASlowTimeThatBeginsInACutLosesLittleOfASilentFleetsPay(t *testing.T) {
	t.Parallel()
	paid := func(behind protocol.Millis) float64 {
		r := newRig(t, 1, 10)
		r.run(60)
		r.admit(1, 10, 60, 600)
		r.run(40)
		cutOff(r.homes, true)
		r.restartWrongBy(-behind)
		r.run(220)
		r.restartWrongBy(0)
		cutOff(r.homes, false)
		r.run(20)
		return r.paidFor(1)
	}
	if got, right := paid(90*protocol.OneMinute), paid(0); math.Abs(got-right) > 0.15*right {
		t.Errorf("it pays %.1f kWh, and %.1f with no wrong time", got, right)
	}
}

// heldForTime returns what an event pays, and what it holds because the time was wrong. Its report must say the same.
func (r *rig) heldForTime(event protocol.EventID) (paid, held float64) {
	r.Helper()
	for _, row := range r.view(owner.Query{Settlement: event}).Settlement {
		if paid += row.ReductionKWh; row.HeldFor == schema.DoubtWrongTime {
			held += row.HeldKWh
		}
	}
	if report := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: event}}).Reduction; math.Abs(report.HeldKWh-held) > 0.01 || held > 0 && math.Abs(report.CutKWh) > 0.01 {
		r.Errorf("the rows hold %.2f kWh, and the report holds %.2f and gives %.2f", held, report.HeldKWh, report.CutKWh)
	}
	return paid, held
}

// The cut is of minutes 10 to 70. Homes that are deaf keep the right time, and the others take the wrong one when they next ask.
func TestACutOnAWrongTimeIsMeasuredRightlyOrHeld(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, deaf := range []bool{true, false} {
		for _, at := range []int{5, 40, 90} {
			for _, by := range []protocol.Millis{-180, -90, -30, 90} {
				for _, lasting := range []int{15, 100, 220} {
					t.Run(fmt.Sprintf("deaf %v, at %d, by %d, for %d", deaf, at, by, lasting), func(t *testing.T) {
						t.Parallel()
						checkCutOnWrongTime(t, deaf, at, by*protocol.OneMinute, lasting)
					})
				}
			}
		}
	}
}

func checkCutOnWrongTime(t *testing.T, deaf bool, at int, by protocol.Millis, lasting int) {
	const promised = 6 // kWh
	r := newRig(t, 1, 10)
	r.run(60)
	from := r.minute(10)
	r.admit(1, 10, 60, 600)
	// Homes that take the wrong time may make the cut by that too, and either may be paid.
	var gaveByRight, gaveByServers [60]float64
	run := func(minutes int) {
		for range minutes {
			servers, right, gave := r.minute(0)-from, r.now.Add(-r.wrongBy).Minute()-from, 10*meanKW/60
			r.each(func(h *home) { gave += h.drawn / 1000 })
			r.run(1)
			r.each(func(h *home) { gave -= h.drawn / 1000 })
			if 0 <= right && right < 60 {
				gaveByRight[right] = gave
			}
			if 0 <= servers && servers < 60 {
				gaveByServers[servers] = gave
			}
		}
	}
	run(at)
	r.each(func(h *home) { h.deaf = deaf })
	r.restartWrongBy(by)
	run(lasting)
	r.restartWrongBy(0)
	cutOff(r.homes, false)
	run(80)
	r.failOver()
	run(5)
	var right, wrong float64
	for m := range 60 {
		right, wrong = right+gaveByRight[m], wrong+gaveByServers[m]
	}
	paid, held := r.heldForTime(1)
	t.Logf("it pays %.1f kWh and holds %.1f. Homes gave %.1f by the right time, and %.1f by the servers'", paid, held, right, wrong)
	near := func(gave float64) bool { return math.Abs(paid-gave) < 0.15*gave }
	switch {
	case held == 0 && !near(right) && (deaf || !near(wrong)):
		t.Error("the pay is wrong")
	case held > 0 && (math.Abs(paid) > 0.01 || math.Abs(held-promised) > 0.01):
		t.Error("it should hold its promise, and pay nothing")
	case held > 0 && at > 70:
		t.Error("it is held, though its cut was over before the time went wrong")
	}
}

func TestACutThatAWrongTimeSkippedIsStillHeldInTheRecord(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 10)
	r.run(60)
	r.admit(1, 10, 60, 600)
	r.restartWrongBy(90 * protocol.OneMinute)
	r.run(220)
	r.restartWrongBy(0)
	r.run(11 * 60)
	book, err := owner.OpenArchive(r.follower.Select(1, "", ""), r.record.scan)
	if err != nil {
		t.Fatal(err)
	}
	rows, _ := book.Settlements(1, nil)
	var ifMade float64
	for _, row := range rows {
		if row.HeldFor != schema.DoubtWrongTime || math.Abs(row.ReductionKWh) > 0.001 || !schema.AnswerMade.Settles(row.HeldFor) {
			t.Errorf("%+v", row)
		}
		settle.Release(&row, schema.AnswerMade, 1)
		ifMade += row.ReductionKWh
	}
	if math.Abs(ifMade-6) > 0.01 {
		t.Errorf("a ruling pays %.2f kWh, for a promise of 6", ifMade)
	}
}

func TestAShedOnAWrongTimeHoldsOnlyWhatAnEventLeavesOfItsHomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.run(60)
	r.admit(1, 10, 60, 600)
	r.run(10)
	r.admit(2, 3, 57, 3000, func(o *shard.Order) { o.Shed = "t0" })
	r.run(5)
	r.restartWrongBy(180 * protocol.OneMinute)
	r.run(25)
	r.restartWrongBy(0)
	r.run(80)
	_, event := r.heldForTime(1)
	_, shed := r.heldForTime(2)
	if baseline := 10 * meanKW; event < 5 || math.Abs(event+shed-baseline) > 0.15*baseline {
		t.Errorf("%.1f and %.1f kWh are held, of homes that draw %.1f", event, shed, baseline)
	}
}
