package protect

import "northmere.example/rebound/internal/decide/planner/constraint"

const (
	// worthSending is the minutes over the limit that new plans must save, in the next coveredHours.
	worthSending = 0.03
	coveredHours = 8
	// Where homes have turns already, the chance of passing the limit is overstated, since few steps use every turn. A minute
	// there counts for plannedWeight of one. After soonHours it counts for laterWeight as much, since the forecast will have changed.
	plannedWeight = 0.05
	laterWeight   = 0.2
	soonHours     = 2.5
)

var (
	zeros   [constraint.MaxSteps]float32
	perfect = Outcome{Load: zeros[:], Over: zeros[:], Cold: zeros[:], Uncharged: zeros[:], Late: zeros[:]}
)

// Gain returns what one outcome saves against another, as a multiple of what makes new plans worth sending. The second may be nil, for a perfect one.
func (s *Street) Gain(following, ideal *Outcome) float32 {
	if ideal == nil {
		ideal = &perfect
	}
	var minutes, cold, coldAnyway, sooner float32
	for k := 1; k < len(s.Steps) && s.Steps[k].Elapsed < coveredHours; k++ {
		step := &s.Steps[k]
		soon, weight := step.Elapsed < soonHours, float32(1)
		switch {
		case !s.Ordered.Has(k):
			weight = 0
		case following.Held.Has(k) && !soon:
			weight = laterWeight
		}
		held := following.Held.Has(k)
		if minutes += weight * (s.excess(following, k, held) - s.excess(ideal, k, held)) * step.Hours * 60; soon {
			cold = max(cold, following.Cold[k])
			sooner = max(sooner, (following.Uncharged[k]-ideal.Uncharged[k])/worthCharging, (following.Late[k]-ideal.Late[k])/tooLate)
		}
		coldAnyway = max(coldAnyway, ideal.Cold[k])
	}
	return max(minutes/worthSending, (cold-max(coldAnyway, s.MostCold))/mostCold, sooner)
}

// excess returns the share of step k that an outcome is taken to spend over its limits. Held says that homes have turns then.
func (s *Street) excess(o *Outcome, k int, held bool) float32 {
	switch {
	case !held:
		return o.Over[k] + s.beyondShare(o, k)
	case s.wellOver(o, k):
		return o.Over[k] + plannedWeight*s.beyondShare(o, k) // nothing is overstated where the mean load itself is well over
	}
	return plannedWeight * (o.Over[k] + s.beyondShare(o, k))
}

func (s *Street) wellOver(o *Outcome, k int) bool { return o.Load[k] > s.Limit+s.Error[k] }
