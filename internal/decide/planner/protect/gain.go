package protect

import "northmere.example/rebound/internal/decide/planner/constraint"

const (
	// worthSending is the minutes over the limit that new plans must save, in the next coveredHours.
	worthSending = 0.03
	coveredHours = 8
	// Where homes have turns already, the chance of passing the limit is overstated, since few steps use every turn. A minute
	// there counts for plannedWeight of one until soonHours, and for laterWeight after that, when the forecast will have changed.
	plannedWeight = 0.05
	laterWeight   = 0.01
	soonHours     = 2.5
)

var (
	zeros   [constraint.MaxSteps]float32
	perfect = Outcome{Load: zeros[:], Over: zeros[:], Cold: zeros[:]}
)

// Gain returns what one outcome saves against another, as a multiple of what makes new plans worth sending. The second may be nil, for a perfect one.
func (s *Street) Gain(following, ideal *Outcome) float32 {
	if ideal == nil {
		ideal = &perfect
	}
	var minutes, cold, coldAnyway float32
	for k := 1; k < len(s.Steps) && s.Steps[k].Elapsed < coveredHours; k++ {
		step, weight := &s.Steps[k], float32(1)
		soon := step.Elapsed < soonHours
		switch {
		case !s.Ordered.Has(k):
			weight = 0
		case following.Held.Has(k) && soon:
			weight = plannedWeight
		case following.Held.Has(k):
			weight = laterWeight
		}
		if minutes += weight * (following.Over[k] - ideal.Over[k] + s.beyondShare(following, k) - s.beyondShare(ideal, k)) * step.Hours * 60; soon {
			cold = max(cold, following.Cold[k])
		}
		coldAnyway = max(coldAnyway, ideal.Cold[k])
	}
	return max(minutes/worthSending, (cold-max(coldAnyway, s.MostCold))/mostCold)
}
