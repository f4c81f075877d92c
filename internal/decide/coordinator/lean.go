package coordinator

import (
	"math"
	"slices"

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
	// lasting is the number for which a gap must have been there. A change of turns can leave one for a few minutes.
	lasting = 10
	// leanGain is the part of the way to the lean that a balance calls for, which is gone each time.
	leanGain = 0.15
	// A gap of urgentGap is answered at once, and urgentGain times over, since the sections that caused it cannot follow.
	urgentGap, urgentGain = 0.1, 1.5
	// stuckShare is the part of the promise that sections must be stuck short of, for that.
	stuckShare = 0.08
	// leanChances is how many chance swings outside its corridor a cut may be. Sections mend those by themselves.
	leanChances = 2
	// leanFading is the part of a lean that is given up each time, while the cut is within its corridor.
	leanFading = 0.05
	// A lean can double an ask, as a make-up can, or take a third off it.
	leastLean, mostLean = -0.33, 1
)

// leaning is what is remembered of an event's balances, with the newest last.
type leaning struct {
	leans [leanDelay]float64
	// gaps has the share of its promise by which each was short of its corridor, or a negative one if it was past it.
	gaps [lasting]float64
	// stuck means that sections have said that trims cannot mend the latest.
	stuck bool
}

func (l *leaning) lean() float64 { return l.leans[leanDelay-1] }

// gap returns as much of the gap as has lasted, since sections mend the rest by themselves. One that breaks the promise cannot wait so long, if they cannot.
func (l *leaning) gap() (share float64, urgent bool) {
	if latest := slices.Min(l.gaps[lasting-2:]); latest > urgentGap && l.stuck {
		return latest, true
	}
	return max(0, slices.Min(l.gaps[:])) + min(0, slices.Max(l.gaps[:])), false
}

// next returns it after one more balance. It starts from the lean that the balance shows, so that none is asked for twice.
func (l leaning) next(e *control.Task, b *owner.Balance, doubt float32, now protocol.Instant) leaning {
	var latest float64
	if least, most, steady := corridor(e, doubt, now.Minute()); steady && adjustable(e, now) && b.Promised > 0 {
		chance, measured := leanChances*chanceWatts*math.Sqrt(float64(e.Round.Homes)), float64(b.Measured)
		lowest := float64(least) - max(0, chance-float64(b.Stuck)) // what sections know that they lack is no chance
		latest = (min(max(measured, lowest), float64(most)+chance) - measured) / float64(least)
	}
	copy(l.gaps[:], l.gaps[1:])
	l.gaps[lasting-1], l.stuck = latest, float64(b.Stuck) > stuckShare*float64(b.Promised)
	lean, shown := l.lean(), l.leans[0]
	switch gap, urgent := l.gap(); {
	case urgent:
		lean = max(lean, shown+urgentGain*gap)
	case latest > 0 && lean < 0: // the surplus that it made up for has ended, and the promise cannot wait
		lean = max(lean, min(0, shown+urgentGain*latest))
	case gap != 0:
		lean += leanGain * (shown + gap - lean)
	case latest*lean < 0: // it has gone too far
		lean += leanGain * (min(max(shown+latest, min(lean, 0)), max(lean, 0)) - lean)
	case latest == 0:
		lean -= leanFading * lean
	}
	copy(l.leans[:], l.leans[1:])
	l.leans[leanDelay-1] = min(max(lean, leastLean), mostLean)
	return l
}

// corridor returns the least and the most that an event should give in a minute. Steady means that it has had the time to.
func corridor(e *control.Task, doubt float32, now protocol.Minute) (least, most commitment.Watts, steady bool) {
	promised, since := e.Promised.At(now), now-protocol.Minute(takingEffect/protocol.OneMinute)
	least, most = commitment.Corridor(promised, e.AskedAt(now), e.Round.Homes, commitment.Doubt(doubt, e.Round.Homes), e.Order.Target != nil)
	return least, most, promised > 0 && promised == e.Promised.At(since) && e.AskedAt(now) == e.AskedAt(since)
}
