package coordinator

import (
	"math"
	"math/rand/v2"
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

func TestATargetsPartsAddUpAndStayWithinReach(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		sections, move := make([]owner.SectionRest, 1+dice.IntN(8)), control.Move{Asked: commitment.Watts(1 + dice.IntN(20e6))}
		var most commitment.Watts
		for i := range sections {
			s := &sections[i]
			s.Transformer, s.Promised = string(rune('a'+i)), commitment.Watts(dice.IntN(2e6)*dice.IntN(2))
			s.Most = s.Promised + commitment.Watts(dice.IntN(2e6)*dice.IntN(2))
			move.Promised, most = move.Promised+s.Promised, most+s.Most
		}
		answer, parts := Divide(&move, sections)
		var sum commitment.Watts
		for _, part := range parts {
			s, own := sections[part.Transformer[0]-'a'], commitment.Watts(part.Promised)
			if sum += own; own > s.Most+1 || move.Raises() && own < s.Promised || !move.Raises() && own > s.Promised {
				t.Fatalf("%+v got %d W of %+v", s, own, move)
			}
		}
		if sum != answer.Admitted || sum != 0 && sum != min(move.Asked, most) || sum == 0 && (!move.Raises() || 100*most > 101*move.Promised) {
			t.Fatalf("%+v of %d W got %+v, in parts of %d W", move, most, answer, sum)
		}
	}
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

func TestARaiseCountsWhatASectionCanNoLongerGive(t *testing.T) {
	sections := []owner.SectionRest{{Transformer: "a", Promised: 100e3, Most: 70e3}, {Transformer: "b", Promised: 100e3, Most: 150e3}}
	answer, parts := Divide(&control.Move{Asked: 300e3, Promised: 200e3}, sections)
	if want := []shard.TargetPart{{Transformer: "a", Promised: 100e3}, {Transformer: "b", Promised: 120e3}}; answer.Admitted != 220e3 || !slices.Equal(parts, want) {
		t.Errorf("it is admitted %d W, in parts of %v", answer.Admitted, parts)
	}
}
