package owner_test

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// newStormStreet has batteries that are 30% full, whose residents have just set a backup charge.
func newStormStreet(t *testing.T, backup protocol.WattHours, fillsAt protocol.Watts) *rig {
	r := newRig(t, 1, 20)
	r.addBatteries(r.homes[:10])
	r.setLimit(150_000)
	r.run(60)
	for _, b := range r.batteries {
		b.stored, b.backup = 3000, 3001
	}
	r.run(30)
	for _, b := range r.batteries {
		b.backup, b.fillsAt = backup, fillsAt
	}
	return r
}

func TestFillingForAStormNeitherAddsToACutNorTakesFromIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, fillsAt := range []protocol.Watts{3000, 1000, 0} {
		for _, c := range []struct {
			after    int
			failOver bool
		}{{1, false}, {20, false}, {20, true}, {100, false}} {
			t.Run(fmt.Sprint(fillsAt, c), func(t *testing.T) {
				t.Parallel()
				call := func(r *rig) (promised, reported float64) {
					if r.run(c.after); c.failOver {
						r.failOver()
						r.run(2)
					}
					order := r.order(1)
					order.Start, order.End, order.AskPerHome = r.minute(10), r.minute(70), 4000
					if promised = r.decide(order).KW(); promised == 0 {
						t.Fatal("the call was refused")
					}
					r.run(80)
					return promised, r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.MeanKW
				}
				usual, usualReport := call(newStormStreet(t, 3001, 0))
				r := newStormStreet(t, 10_000, fillsAt)
				promised, reported := call(r)
				t.Logf("%.1f kW are promised and %.1f reported; with no storm, %.1f and %.1f", promised, reported, usual, usualReport)
				if math.Abs(promised-usual) > usual/10 || math.Abs(reported-usualReport) > usualReport/10 {
					t.Error("the storm changed the cut")
				}
				for _, b := range r.batteries {
					if want := min(10_000, 3000+float64(fillsAt)*float64(c.after+79)/60); b.stored < want {
						t.Errorf("the battery of %s has %.0f Wh, and would have had %.0f", b.home.id, b.stored, want)
					}
				}
			})
		}
	}
}

func TestABatteryThatIsHeldAsItFillsIsCreditedAtItsOwnPace(t *testing.T) {
	t.Parallel()
	reported := func(fillsAt protocol.Watts) float64 {
		r := newRig(t, 1, 20)
		r.addBatteries(r.homes[:10])
		r.setLimit(150_000)
		r.run(90)
		r.admit(1, 30, 45, 4000)
		r.run(2)
		r.freeze() // so that they keep their plans
		for _, b := range r.batteries {
			b.backup, b.fillsAt = 10_000, fillsAt
		}
		r.run(85)
		return r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.MeanKW
	}
	if more := reported(400) - reported(0); math.Abs(more-4) > 0.4 {
		t.Errorf("4 kW of filling were put off, and reported as %.1f", more)
	}
}

func TestNoHeaterIsFreedForFillingThatIsOnlyPutOff(t *testing.T) {
	t.Parallel()
	// heating returns the heaters' mean kW in the quarter of an hour after the backup charge is lowered again.
	heating := func(fillsAt protocol.Watts) (kW float64) {
		r := newRig(t, 1, 20)
		r.addBatteries(r.homes[:10])
		r.setLimit(150_000)
		r.run(90)
		r.admit(1, 15, 90, 1500)
		r.run(8)
		for _, b := range r.batteries {
			b.backup, b.fillsAt = 10_000, fillsAt
		}
		r.run(17)
		for _, b := range r.batteries {
			b.backup, b.fillsAt = 0, 0
		}
		for range 15 {
			r.run(1)
			r.each(func(h *home) { kW += float64(h.power) / 1000 / 15 })
		}
		return kW
	}
	usual, got := heating(0), heating(1000)
	t.Logf("the heaters draw %.1f kW; with no filling, %.1f", got, usual)
	if got > usual+1 {
		t.Error("the cut leant on the filling")
	}
}
