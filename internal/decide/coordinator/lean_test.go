package coordinator

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// follow returns what an event with a target of 10 MW gives in each half minute, if its sections give what a function says of the lean that has reached them.
// They say that they are stuck so far short.
func follow(stuck commitment.Watts, gives func(step int, lean float64) float64) (mW []float64) {
	const start protocol.Minute = 30_000_000
	order := shard.Order{Event: 1, Start: start, End: start + 120, Target: &shard.Target{Span: commitment.Span{From: start}}}
	task := &control.Task{Order: order, Round: control.Round{Homes: 10_000}, Promised: commitment.Flat(order.Cut(), 10e6)}
	var l leaning
	for step := range 120 {
		mW = append(mW, gives(step, l.leans[0]))
		l = l.next(task, &owner.Balance{Promised: 10e6, Stuck: stuck, Measured: commitment.Watts(1e6 * mW[step])}, 0, (start + 10).Start().Add(protocol.Millis(step)*watchEvery))
	}
	return mW
}

func TestSectionsLeanToMakeUpForOneThatCannotBeSteered(t *testing.T) {
	for _, stuck := range []float64{0, 1, 3, 4} { // of its part of 2 MW
		mW := follow(2e6, func(_ int, lean float64) float64 { return stuck + 8*(1+lean) })
		for step := 70; step < len(mW); step++ {
			if math.Abs(mW[step]-10) > 0.5 {
				t.Fatalf("with one stuck at %g MW, the event gives %.1f", stuck, mW)
			}
		}
	}
}

func TestABrokenPromiseIsLeanedAgainstAtOnce(t *testing.T) {
	mW := follow(2e6, func(_ int, lean float64) float64 { return 8 * (1 + lean) })
	if mW[leanDelay+2] < 9.5 || slices.Max(mW) > 11 {
		t.Errorf("the event gives %.1f", mW)
	}
}

func TestALeanAgainstASurplusEndsWithIt(t *testing.T) {
	const ends = 40
	mW := follow(0, func(step int, lean float64) float64 {
		if step < ends {
			return 25
		}
		return 10 * (1 + lean)
	})
	if after := mW[ends+leanDelay+1:]; slices.Min(after) < 9.7 || slices.Max(after) > 11 {
		t.Errorf("once the lean can show, the event gives %.1f", after)
	}
}

func TestAGapOfAFewMinutesMovesNoLean(t *testing.T) {
	follow(2e6, func(step int, lean float64) float64 {
		if lean != 0 {
			t.Fatalf("a lean of %g after %d half minutes", lean, step)
		}
		return []float64{13, 10, 9}[step/8%3]
	})
}

func TestASmallEventKeepsItsPromiseWhenAFeederDropsOut(t *testing.T) {
	const start, promised = protocol.Minute(30_000_000), 160_000
	order := shard.Order{Event: 1, Start: start, End: start + 120, AskPerHome: 400}
	task := &control.Task{Order: order, Round: control.Round{Homes: 400}, Promised: commitment.Flat(order.Cut(), promised)}
	var l leaning
	for step := range 120 {
		gives := commitment.Watts(0.55 * promised * (1 + l.leans[0]))
		if step > 3*leanDelay && (gives < promised || gives > 1.15*promised) {
			t.Fatalf("it gives %d W after %d half minutes", gives, step)
		}
		l = l.next(task, &owner.Balance{Promised: promised, Stuck: promised / 2, Measured: gives}, 20, (start + 10).Start().Add(protocol.Millis(step)*watchEvery))
	}
}
