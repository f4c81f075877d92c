package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// townDraw is what the houses of a town lose.
const townDraw = 200 * 1360

// restoredInACut has a town whose transformers have room to spare. The first few of every five wait for a silent device after a restore.
func restoredInACut(t *testing.T, waiting int, length protocol.Minute, ask protocol.Watts) (*rig, shard.Order) {
	r := newTown(t)
	order := r.admit(1, 10, length, ask, func(o *shard.Order) { o.CeilingPct = 100 })
	r.run(15)
	for street := range 10 {
		if h := r.homes[20*street]; street%5 < waiting {
			h.deaf, h.mute = true, true
		}
	}
	r.run(3)
	r.backUp()()
	return r, order
}

func TestAnExtensionAfterARestoreMakesNoNewPeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, waiting := range map[string]int{"all wait": 5, "most wait": 4, "some wait": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peak := func(added protocol.Minute) protocol.Watts {
				r, order := restoredInACut(t, waiting, 50, 600)
				firstEnd := order.End
				order.Revision, order.End = 2, order.End+added
				r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
				r.run(int(firstEnd - r.minute(0)))
				return r.peakQuarterHour(90)
			}
			if extended, plain := peak(40), peak(0); extended > plain*105/100 {
				t.Errorf("the homes draw %d W, and %d W with no extension", extended, plain)
			}
		})
	}
}

func TestALowerTargetComesIntoForceAfterARestore(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const target = 40_000
	for name, waiting := range map[string]int{"all wait": 5, "most wait": 4, "none waits": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, order := restoredInACut(t, waiting, 120, 900)
			before := townDraw - r.peakQuarterHour(15)
			order.Revision, order.AskPerHome = 2, target/200
			order.Target = &shard.Target{Revision: 2, Span: commitment.Span{From: r.minute(shard.Notice), Until: order.End}, Parts: []shard.TargetPart{
				{Transformer: "t0", Promised: target / 2}, {Transformer: "t1", Promised: target / 2},
			}}
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
			r.run(15)
			var after protocol.Watts
			for range 3 {
				after += (townDraw - r.peakQuarterHour(15)) / 3
			}
			most := protocol.Watts(target * 3 / 2)
			if waiting == 5 {
				most = 2 * target // the silent homes go on with their cuts, and are not counted on
			}
			if t.Log(before, after); before < 5*target || after < target*8/10 || after > most {
				t.Errorf("a cut of %d W gives %d W for a target of %d W", before, after, target)
			}
		})
	}
}

func TestARaiseCountsWhatAWaitingFeederTakesBack(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	order := r.admit(1, 10, 50, 400, func(o *shard.Order) { o.CeilingPct = 100 })
	r.run(15)
	for street := 0; street < 10; street += 2 { // those of the first feeder
		r.homes[20*street].deaf, r.homes[20*street].mute = true, true
	}
	r.run(3)
	r.backUp()()
	r.run(5)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: r.moved(1, 60)})
	r.run(int(order.End + 5 - r.minute(0)))
	rests := r.ask(r.raising()).View.Rests
	var took float64
	for range 5 {
		drawn := func() (wattHours float64) {
			for i, h := range r.homes {
				wattHours += h.drawn * float64(1-i/20%2)
			}
			return wattHours
		}
		before := drawn()
		r.run(10)
		took = max(took, 6*(drawn()-before)-townDraw/2)
	}
	if waiting := rests[0]; took <= 0 || float64(waiting.Takes-waiting.Most) < took || waiting.Takes > townDraw/8 || rests[1].Takes != 0 {
		t.Errorf("the waiting feeder takes back up to %.0f W, and a raise is told %+v", took, rests)
	}
}
