package protect

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/protocol"
)

const (
	// Length is how far a round looks, and Ahead how soon a peak must begin for its turns to be planned.
	Length, Ahead protocol.Minute = 21 * 60, 9 * 60
	// Leaving is how long after a window the last homes are let go, if there is room.
	Leaving protocol.Minute = 6 * 60
)

const (
	// worthHolding is the chance of passing the limit in a step from which homes take turns in it.
	worthHolding = 0.001
	// Turns begin leadHours before the first such step, and storingHours before it where heat must be stored.
	leadHours    = 1
	storingHours = 4
	// The margin under the limit is wide, and narrow where homes need the room.
	wide   = risk.Rare
	narrow = risk.Likely
	// In a step that is given up, the load may go peakSigmas above the peak of its mean.
	peakSigmas = 1
	// Steps are given up for the sake of the next reachHours.
	reachHours = 3
	// spill is the steps by which a run that is given up outlasts itself, as a mean over a quarter of an hour.
	spill = 0.7
	// keptShare is the share of the limit from which a street's mean load no longer fits in whole turns beside the margin.
	keptShare = 0.9
	// mostCold is the share of protected homes that may be expected to be a degree colder than with no plan, and coldest that on one street.
	// The expectation errs high, and streets are not at their coldest together: about half as many are.
	mostCold = 0.055
	coldest  = 0.2
	// hardlyCold is the share that may be before anything more than turns is tried.
	hardlyCold = 0.02
	// A street that is colder than that already may grow colder by ratchet of its share, so that it is not given up for one home that cannot recover.
	ratchet = 0.1
)

// ColdShare returns a street's MostCold, given how many protected homes its section has, and how many are on strained streets.
// Comfort is promised over all of them, so those few may use what the others do not.
func ColdShare(homes, strained int) float32 {
	return measure.Clamp(mostCold*float32(homes)/float32(max(strained, 1)), mostCold, coldest)
}

// Strained reports whether its homes come near to being as cold as they may be.
func (o *Outcome) Strained() bool { return slices.Max(o.Cold) > mostCold/2 }

// policy is how one simulation gives turns.
type policy struct {
	// window has the steps in which homes take turns, short those in which even their mean load does not fit, and givenUp those with no limit.
	window, short, givenUp allocate.Steps
	// sigmas is the margin under the limit.
	sigmas float32
	// ease is how far the street passes its share of the feeder's limit, where 1 is its share of the feeder's peak.
	ease float32
	// liftUntil is the step until which heat is stored. Batteries means that they make room.
	liftUntil int
	batteries bool
	// meanPeak is the peak of the mean load with no plan, and usualPeak one that the street would very likely reach.
	meanPeak, usualPeak float32
	// anyShort means that short is not empty.
	anyShort bool

	// windowEnd is the hours into the timeline at which the last window so far ended.
	windowEnd float32
}

// tail reports whether step k is given up outside a window, where a home that is free may have to be held again.
func (p *policy) tail(k int) bool { return k > 1 && p.givenUp.Has(k) && p.givenUp.Has(k-1) }

// enlists reports whether holding a unit does any good.
func (p *policy) enlists(u *allocate.Unit) bool {
	switch {
	case u.Unfit != resource.Fit || u.Stopped:
		return false
	case u.Supply != nil:
		return p.batteries
	case u.Reluctance >= 1 || u.Surge > 0 && u.Lack > u.SurgeFrom-0.3:
		return false // a furnace's blower draws little, and strips would take back more than was withheld
	}
	return !u.Divisible() || u.Waits || p.anyShort
}

// Plan writes new turns to the ideal of each movable unit, and returns what to expect of them. It goes no further than the street needs: turns alone,
// then heat stored beforehand, then batteries, then a narrower margin, then more than its share of the feeder's limit, and at last the fewest steps given up.
func (s *Street) Plan(following *Outcome) *Outcome {
	p, risky := s.firstPolicy(following)
	bar := max(s.MostCold, following.Cold[0]+ratchet*s.MostCold)
	if s.tried = s.newOutcome(); len(risky) == 0 {
		bar = anyCold
	}
	// Homes are let grow cold to keep the limit, but not to spare them stored heat or batteries, or to keep a wide margin.
	sparing := bar
	if len(risky) > 0 {
		sparing = following.Cold[0] + hardlyCold
	}
	chilled := s.try(&p, sparing)
	for _, further := range []func(){
		func() { s.storeHeat(&p, risky) },
		func() { p.batteries = true },
		func() { p.sigmas, sparing = narrow, bar },
	} {
		if chilled > 0 {
			further()
			chilled = s.try(&p, sparing)
		}
	}
	if chilled == 0 && len(risky) > 0 && p.sigmas == wide && s.tried.leavesCarsLate() {
		p.batteries, p.sigmas = true, narrow
		chilled = s.try(&p, bar)
	}
	if chilled > 0 && s.shares != nil {
		chilled = s.easeLeast(&p, bar)
	}
	s.giveUpFewest(&p, risky, chilled, bar, following.Load[0] > s.Limit)
	return s.tried
}

// giveUpFewest gives up steps before each one in which homes would be too cold, until there is none. Over says that the limit is passed now.
func (s *Street) giveUpFewest(p *policy, risky []int, chilled int, bar float32, over bool) {
	for count := 0; chilled > 0; {
		// Each simulation takes more of them than the last, which bounds the work on a street that is over its limit all night.
		const growth = 6
		before := count
		for goal := count + 1 + count/growth; count < goal && s.giveUpBest(p, risky, chilled, over); {
			count++
		}
		if count > before {
			chilled = s.try(p, bar)
			continue
		}
		// Nothing more can be done for them, so it is enough that no more grow cold.
		bar = s.tried.Cold[chilled]
		chilled = s.run(p, s.tried, chilled+1, bar)
	}
}

// giveUpBest gives up the step that spares homes most for the time that it costs, and reports whether there was one.
func (s *Street) giveUpBest(p *policy, risky []int, chilled int, over bool) bool {
	best, most := 0, float32(-math.MaxFloat32)
	for _, k := range risky {
		if k > chilled || s.Steps[k].Elapsed <= s.Steps[chilled].Elapsed-reachHours || p.givenUp.Has(k) {
			continue
		}
		cost := float32(1 + spill)
		if p.givenUp.Has(k-1) || k == 1 && over {
			cost -= spill
		}
		if p.givenUp.Has(k + 1) {
			cost -= spill
		}
		if worth := (s.Baseline[k] - keptShare*s.Limit) / cost; worth > most {
			best, most = k, worth
		}
	}
	if best > 0 {
		p.givenUp.Add(best)
	}
	return best > 0
}

// firstPolicy returns the lightest policy, and the steps in which the limit is at risk.
func (s *Street) firstPolicy(following *Outcome) (p policy, risky []int) {
	p.sigmas, p.batteries = wide, s.Rescued
	var short allocate.Steps
	ordinary := s.Limit
	for k := 1; k < len(s.Steps); k++ {
		usual := s.usual(k)
		p.meanPeak = max(p.meanPeak, s.Baseline[k])
		p.usualPeak = max(p.usualPeak, s.Baseline[k]+peakSigmas*measure.Sqrt(usual.variance))
		ordinary = max(ordinary, s.settled(k)+peakSigmas*measure.Sqrt(usual.variance))
		if s.Baseline[k]+s.Withheld[k]+narrow*s.Error[k]+s.MeanTurn()/2 > s.Limit || s.tight(k) {
			short.Add(k)
		}
		if s.Ordered.Has(k) && (short.Has(k) || s.surges(following, k) || max(following.Over[k], s.chanceOver(k, &usual)) >= worthHolding) {
			risky = append(risky, k)
		}
	}
	// Cold homes would all run at once, but that is no reason to let them pass a limit under which they are warming.
	if !s.Rescued { // a cut has promised them heat by some time
		p.usualPeak = min(p.usualPeak, ordinary)
	}
	end := s.horizon(risky)
	risky = slices.DeleteFunc(risky, func(k int) bool { return k >= end })
	for _, k := range risky {
		s.widen(&p, k, leadHours)
	}
	for k := range s.Steps {
		switch {
		case !short.Has(k):
		case p.window.Has(k):
			p.short.Add(k)
			p.anyShort = true
		default:
			p.givenUp.Add(k) // no turns would fit, so homes that have yet to leave could get no heat
		}
	}
	return p, risky
}

func (s *Street) excused() bool { return s.Steps[0].From < s.ExcusedUntil }

// NeedsTurns reports whether homes must take turns for any limit.
func (s *Street) NeedsTurns(following *Outcome) bool {
	_, risky := s.firstPolicy(following)
	return len(risky) > 0
}

// horizon returns the step from which later plans must see to the limit. These may be the last, so they cover
// each peak whole or not at all. Where the risk never ends, they end where the load is lowest.
func (s *Street) horizon(risky []int) (end int) {
	lowest := float32(math.MaxFloat32)
	for k := range s.Steps {
		from := s.Steps[k].Elapsed
		if from < min(s.Covers, s.Steps[len(s.Steps)-1].Elapsed-longestLeaving-1) || from > s.Steps[len(s.Steps)-1].Elapsed-longestLeaving {
			continue
		}
		var load float32
		for _, j := range risky {
			if j >= k && s.Steps[j].Elapsed < from+leavingHours {
				load += s.Baseline[j]
			}
		}
		if load < lowest {
			end, lowest = k, load
		}
	}
	return end
}

// widen adds step k to the window, with the steps that are ordered in so many hours before it.
func (s *Street) widen(p *policy, k int, hours float32) {
	for j := k; j > 0 && s.Ordered.Has(j) && s.Steps[j].Elapsed >= s.Steps[k].Elapsed-hours; j-- {
		p.window.Add(j)
	}
}

// storeHeat has homes warmed until the tightest step of the first window.
func (s *Street) storeHeat(p *policy, risky []int) {
	tightest := risky[0]
	for i, k := range risky {
		if i > 0 && k > risky[i-1]+1 && p.short.Has(tightest) {
			break
		}
		if s.Baseline[k] > s.Baseline[tightest] {
			tightest = k
		}
	}
	p.liftUntil, p.anyShort = tightest, true
	for _, k := range risky {
		if p.short.Has(k) || k == tightest {
			s.widen(p, k, storingHours)
		}
	}
}
