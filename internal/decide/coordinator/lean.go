package coordinator

import (
	"math"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// Each section steers by its own part of the report. That leaves what only the whole event shows: a feeder that is out of
// touch or has no more to give, and whatever corrects the report as a whole. For those, all sections lean one way by one share.

const (
	// leanDelay is the number of balances after which a lean shows in one.
	leanDelay = int(takingEffect / watchEvery)
	// leanGain is the part of the way to the lean that a balance calls for, which is gone each time.
	leanGain = 0.1
	// leanChances is how many chance swings outside its corridor a cut may be. Sections mend those by themselves.
	leanChances = 3
	// leanFading is the part of a lean that is given up each time, while the cut is within its corridor.
	leanFading = 0.05
	// A lean can double an ask, as a make-up can, or take a third off it.
	leastLean, mostLean = -0.33, 1
)

// leans has an event's latest, with the newest last.
type leans [leanDelay]float64

func (l *leans) now() float64 { return l[leanDelay-1] }

// next returns them after one more balance. It starts from the lean that the balance shows, so that none is asked for twice.
func (l leans) next(e *control.Task, b *owner.Balance, now protocol.Instant) leans {
	lean := l.now()
	if least, most, steady := corridor(e, now.Minute()); steady && adjustable(e, now) && !b.Unmeasured && b.Promised > 0 {
		chance := leanChances * chanceWatts * math.Sqrt(float64(e.Round.Homes))
		measured := float64(b.Measured)
		if gap := min(max(measured, float64(least)-chance), float64(most)+chance) - measured; gap == 0 {
			lean -= leanFading * lean
		} else {
			lean += leanGain * (l[0] + gap/float64(least) - lean)
		}
	}
	copy(l[:], l[1:])
	l[leanDelay-1] = min(max(lean, leastLean), mostLean)
	return l
}

// corridor returns the least and the most that an event should give in a minute. Steady means that it has had the time to.
func corridor(e *control.Task, now protocol.Minute) (least, most commitment.Watts, steady bool) {
	promised, since := e.Promised.At(now), now-protocol.Minute(takingEffect/protocol.OneMinute)
	least, most = commitment.Corridor(promised, e.AskedAt(now), e.Round.Homes, e.Round.Homes, e.Order.Target != nil)
	return least, most, promised > 0 && promised == e.Promised.At(since) && e.AskedAt(now) == e.AskedAt(since)
}
