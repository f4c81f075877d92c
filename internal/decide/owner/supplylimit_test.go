package owner_test

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (r *rig) limitSupply(limit protocol.Watts) {
	for _, b := range r.batteries {
		b.supplyLimit = limit
	}
}

func TestABatteryIsPromisedOnlyWhatItsOwnerLetsItSupply(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	type outcome struct{ promised, reported float64 }
	play := func(t *testing.T, spec device.BatterySpec, before, during func(*rig)) outcome {
		r := newRig(t, 1, 20)
		r.addBatteriesOf(r.homes, spec)
		r.setLimit(200_000)
		r.run(90)
		before(r)
		order := r.order(1)
		order.Start, order.End, order.AskPerHome = r.minute(10), r.minute(70), 6000
		promised := r.decide(order).KW()
		r.run(20)
		during(r)
		r.run(60)
		return outcome{promised, r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.MeanKW}
	}
	nothing, limit := func(*rig) {}, func(r *rig) { r.limitSupply(300); r.run(1) }
	silence := func(r *rig) {
		for _, b := range r.batteries {
			b.away = true
		}
	}
	for name, c := range map[string]struct {
		before, during func(*rig)
		like           protocol.Watts
	}{
		"limited":     {limit, nothing, 300},
		"then silent": {limit, silence, 300},
		"a new owner": {func(r *rig) { limit(r); r.failOver(); r.run(2) }, nothing, 300},
		"lifted":      {func(r *rig) { limit(r); r.limitSupply(0); r.run(1) }, nothing, 3000},
		"nonsense":    {func(r *rig) { r.limitSupply(-5); r.run(1) }, nothing, 3000},
	} {
		for _, exports := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", exports), func(t *testing.T) {
				t.Parallel()
				got := play(t, device.BatterySpec{Rated: 3000, MayExport: exports}, c.before, c.during)
				want := play(t, device.BatterySpec{Rated: c.like, MayExport: exports}, c.before, c.during)
				if t.Log(got, want); math.Abs(got.promised/want.promised-1) > 0.05 || math.Abs(got.reported/want.reported-1) > 0.05 || got.reported < got.promised {
					t.Errorf("they give %+v, and batteries of %d W give %+v", got, c.like, want)
				}
			})
		}
	}
}
