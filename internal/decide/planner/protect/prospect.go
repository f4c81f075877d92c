package protect

import (
	"math"

	"northmere.example/rebound/protocol"
)

// independentHours is about how long it takes for a street's thermostats to come to a fresh arrangement.
const independentHours = 1.0

// Prospect is what a street would do with no plans but those of events.
type Prospect struct {
	// Chance is that of passing its limit at all, and Minutes for how long it is expected to.
	Chance, Minutes float32
	// The risk is at least half its greatest from From until Until, around PeakAt.
	From, PeakAt, Until protocol.Minute
	// Mean is its mean load then, and Peak the median of its highest load.
	Mean, Peak float32
}

// Unprotected returns what to expect before a minute, if nothing is known of the thermostats' phases.
func (s *Street) Unprotected(until protocol.Minute) (p Prospect) {
	var loads []load
	s.begin()
	for k := 0; k < len(s.Steps) && s.Steps[k].From < until; k++ {
		loads = append(loads, s.underEvents(k))
	}
	over, worst := make([]float32, len(loads)), 1
	for k := 1; k < len(loads); k++ {
		over[k] = s.chanceOver(k, &loads[k])
		if p.Minutes += over[k] * s.Steps[k].Hours * 60; s.high(k, &loads[k], 1)+s.Other[k] > s.high(worst, &loads[worst], 1)+s.Other[worst] {
			worst = k
		}
	}
	first, last := worst, worst
	for first > 1 && over[first-1] >= over[worst]/2 {
		first--
	}
	for last+1 < len(over) && over[last+1] >= over[worst]/2 {
		last++
	}
	p.From, p.PeakAt, p.Until = s.Steps[first].From, s.Steps[worst].From, s.Steps[last].Until
	p.Chance, p.Mean = s.chanceEver(loads, s.Limit), s.Other[worst]+loads[worst].mean
	low, high := float32(0), s.Other[worst]+s.high(worst, &loads[worst], 2*wide)
	for range 12 {
		if p.Peak = (low + high) / 2; s.chanceEver(loads, p.Peak) > 0.5 {
			low = p.Peak
		} else {
			high = p.Peak
		}
	}
	return p
}

// underEvents advances the units that events hold through step k, and returns the load with the rest as usual.
func (s *Street) underEvents(k int) load {
	l, t := s.usual(k), tally{}
	for i := range s.Units {
		u := &s.Units[i]
		if u.KeptUntil == 0 && (s.Claimed[i].From == 0 || k < s.Claimed[i].From) {
			continue
		}
		if s.open(nil, i, k, &t); u.Supply != nil {
			s.closeSupply(nil, i, k, &t, nil)
			l.mean += u.OwnSupply(k)
		} else {
			l.add(-u.Drain[k], -u.Variance(u.Drain[k]), -mostFree(u, k, u.Drain[k]))
		}
	}
	l.add(t.drawn, t.likely.variance, t.likely.most)
	l.variance, l.most = max(l.variance, 0), max(l.most, l.mean)
	return l
}

// chanceEver returns the chance that the load passes a level in any step that has one of some loads.
func (s *Street) chanceEver(loads []load, level float32) float32 {
	stays, greatest := 1.0, float32(0)
	for k := 1; k < len(loads); k++ {
		over := s.chanceAbove(k, &loads[k], level)
		stays, greatest = stays*math.Pow(float64(1-over), float64(s.Steps[k].Hours/independentHours)), max(greatest, over)
	}
	return max(greatest, float32(1-stays))
}

// Left is the time for which a protected street is still expected to be over its limit.
type Left struct {
	// Unavoidable is the part of Protected in which the limit is not kept on purpose, and Outside the part of that in which no order is in force.
	Protected, Unavoidable, Outside float32
}

// Left returns what an outcome leaves before a minute.
func (s *Street) Left(o *Outcome, until protocol.Minute) (left Left) {
	for k := 1; k < len(s.Steps) && s.Steps[k].From < until; k++ {
		over := o.Over[k] * s.Steps[k].Hours * 60
		switch {
		case !s.Ordered.Has(k):
			left.Unavoidable, left.Outside = left.Unavoidable+over, left.Outside+over
		case o.GivenUp.Has(k):
			left.Unavoidable += over
		case o.Held.Has(k) && !s.wellOver(o, k):
			over *= plannedWeight
		}
		left.Protected += over
	}
	return left
}
