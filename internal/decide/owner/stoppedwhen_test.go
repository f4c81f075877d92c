package owner_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
)

// callShortCut admits a cut of 20 minutes that is deep enough to need most of the homes.
func (r *rig) callShortCut() shard.Order {
	order := r.order(1)
	order.AskPerHome, order.End = 1400, order.Start+20
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	return order
}

func (r *rig) credit(h *home) float64 {
	rows := r.view(owner.Query{Settlement: 1}).Settlement
	if len(rows) == 0 {
		r.Fatal("the owner has no rows")
	}
	for _, row := range rows {
		if row.Home == h.id {
			return row.ReductionKWh
		}
	}
	return 0
}

func TestAStoppedHeaterIsNotPaidForMinutesThatWentUnseen(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, mishap := range map[string]func(*rig, []*home){
		"a failover": func(r *rig, _ []*home) { r.failOver() },
		"silence": func(r *rig, stopped []*home) {
			for _, silent := range []bool{true, false} {
				for _, h := range stopped {
					h.mute, h.deaf = silent, silent
				}
				r.run(60)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.run(6 * 60)
			stopped := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return h.power == 0 })
			if len(stopped) < 2 {
				t.Fatalf("%d heaters are running", len(stopped))
			}
			for _, h := range stopped {
				h.offAtUnit = true
			}
			r.run(10)
			r.run(int(r.callShortCut().Start + 10 - r.minute(0)))
			mishap(r, stopped)
			r.run(8 * 60)
			for _, h := range stopped {
				if kWh := r.credit(h); kWh != 0 {
					t.Errorf("%s is paid for %.2f kWh", h.id, kWh)
				}
			}
		})
	}
}

func TestAHeaterThatRanUntilItWasHeldKeepsItsCredit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, mishap := range map[string]func(*rig){"no mishap": func(*rig) {}, "a failover": (*rig).failOver} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.run(6 * 60)
			order := r.callShortCut()
			r.run(int(order.Start - 2 - r.minute(0)))
			gave := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return h.power == 0 || h.heater.Plan() == nil })
			r.run(int(order.Start + 2 - r.minute(0)))
			mishap(r)
			r.run(int(order.End - 1 - r.minute(0)))
			gave = slices.DeleteFunc(gave, func(h *home) bool { return h.power != 0 })
			for _, h := range gave {
				h.offAtUnit = true
			}
			if r.run(11 * 60); len(gave) < 2 {
				t.Fatalf("the cut stopped %d heaters", len(gave))
			}
			for _, h := range gave {
				if r.credit(h) == 0 {
					t.Errorf("%s earns nothing", h.id)
				}
			}
		})
	}
}

func TestAFailoverDoesNotLoseAStopThatCameJustBeforeTheCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for sinceSave := 0; sinceSave < 15; sinceSave += 3 {
		t.Run(fmt.Sprint(sinceSave), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.run(6*60 + sinceSave)
			order := r.callShortCut()
			r.run(int(order.Start - 6 - r.minute(0)))
			stopped := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return h.power == 0 })
			if len(stopped) < 2 {
				t.Fatalf("%d heaters are running", len(stopped))
			}
			for _, h := range stopped {
				h.offAtUnit = true
			}
			r.run(9)
			r.failOver()
			r.run(8 * 60)
			for _, h := range stopped {
				if kWh := r.credit(h); kWh != 0 {
					t.Errorf("%s is paid for %.2f kWh", h.id, kWh)
				}
			}
		})
	}
}
