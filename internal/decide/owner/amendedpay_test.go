package owner_test

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestASilentHomeIsPaidForTheCutThatAnAmendmentKeeps(t *testing.T) {
	t.Parallel()
	for _, failover := range []bool{false, true} {
		r := newOneFeeder(t, 2)
		old := r.admit(1, 30, 60, 1200)
		r.run(8)
		silent := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return !r.state.Event(1).Armed.Has(r.slot(h)) })[:5]
		for _, h := range silent {
			h.deaf, h.mute = true, true
		}
		r.run(6)
		order := r.admit(2, 16, 60, 100, replacing(1))
		r.endCut(old)
		if r.run(40); failover {
			r.failOver()
		}
		r.run(15)
		during := r.view(owner.Query{EventStatus: 2}).EventStatus
		r.run(30)
		r.each(func(h *home) { h.deaf, h.mute = false, false })
		r.run(15)
		rows, held := r.view(owner.Query{Settlement: 2}).Settlement, 0
		r.each(func(h *home) {
			i := slices.IndexFunc(rows, func(row schema.Settlement) bool { return row.Home == h.id })
			if !slices.Contains(silent, h) {
				if i >= 0 && !r.state.Event(2).Armed.Has(r.slot(h)) {
					t.Errorf("failover %t: %s was let go in time, and has the row %+v", failover, h.id, rows[i])
				}
			} else if h.heldOff(order.Start, order.End) >= 45 {
				if held++; i < 0 || rows[i].ReductionKWh < 0.5 {
					t.Errorf("failover %t: %s made the cut, and is not paid", failover, h.id)
				}
			}
		})
		if held == 0 {
			t.Errorf("failover %t: no silent home made the cut", failover)
		}
		if after := r.view(owner.Query{EventStatus: 2}).EventStatus; during.Homes.Silent < held || during.Homes.Held < held || after.Homes.Planned != len(rows) || after.Devices.Armed != len(rows) {
			t.Errorf("failover %t: %d silent homes made the cut and %d have rows, but it counts %+v in the cut, and %+v after it", failover, held, len(rows), during.Homes, after)
		}
	}
}

// The level rises before the amendment, between it and its cut, in the cut, and after it.
func TestAnAmendedEventIsSettledAlikeWheneverTheLevelRises(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	settle := func(rises int) (rows []schema.Settlement) {
		r, step := newOneFeeder(t, 2), 0
		r.state.Level, r.follower.Level = wire.Format6, wire.Format6
		run := func(minutes int) {
			if step++; step == rises {
				rise := &shard.Command{Level: wire.Format7, Epoch: r.term, At: r.now, Change: &shard.Sweep{ReportGap: r.state.ReportGap}}
				r.index++
				r.follower.Apply(roundTrip(r, rise), r.term, r.index)
				r.owner.Applied(r.now, r.state.Apply(rise, r.term, r.index))
			}
			r.run(minutes)
		}
		run(1)
		old := r.admit(1, 30, 60, 1200)
		run(8)
		silent := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return !r.state.Event(1).Armed.Has(r.slot(h)) })[:5]
		for _, h := range silent {
			h.deaf, h.mute = true, true
		}
		r.run(6)
		r.admit(2, 16, 60, 100, replacing(1))
		r.endCut(old)
		run(40)
		run(45)
		r.each(func(h *home) { h.deaf, h.mute = false, false })
		run(15)
		r.checkReplicas()
		return r.view(owner.Query{Settlement: 2}).Settlement
	}
	want := settle(1)
	for rises := 2; rises <= 5; rises++ {
		if got := settle(rises); len(got) < 5 || !slices.EqualFunc(got, want, func(a, b schema.Settlement) bool {
			return a.Home == b.Home && math.Abs(a.ReductionKWh-b.ReductionKWh) < 0.01
		}) {
			t.Errorf("with the rise at step %d, the rows are\n%+v\nand at level 7 throughout\n%+v", rises, got, want)
		}
	}
}
