package owner_test

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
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

// Expected to fail, as an open bug: see journal/bugs/cut_on_time_set_back_is_mismeasured.md.
func TestACutThatRunsWhileTheTimeIsSetBackIsStillMeasuredWrongly(t *testing.T) {
	r := newRig(t, 1, 10)
	r.run(60)
	r.admit(1, 10, 60, 600)
	r.run(5)
	r.each(func(h *home) { h.deaf = true })
	r.restartWrongBy(-90 * protocol.OneMinute)
	r.run(220)
	r.restartWrongBy(0)
	cutOff(r.homes, false)
	if r.run(80); r.paidFor(1) > 6 {
		t.Error("the fault is mended: take it out of docs/known-issues.md")
	}
}
