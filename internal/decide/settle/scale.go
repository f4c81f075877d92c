package settle

import "northmere.example/rebound/schema"

// With a holdout, the model only divides the total among homes. Those that were left out had no say in it, and earn what like homes did.

// The credits are scaled by no less than leastFactor and no more than mostFactor. Beyond that, the total is mostly of homes that earn nothing, or chance.
const leastFactor, mostFactor = 0.5, 2

// leftOutCredit returns what stratumMeans gave a home, given its parts in order of time, whether it was left out, and whether it was excused anyway.
func leftOutCredit(parts []Part) (kWh float64, leftOut, excused bool) {
	for _, p := range parts {
		switch t := p.Terms; {
		case t == nil || !t.LeftOut:
		case t.Excused:
			return 0, true, true
		case !leftOut || kWh == 0 && !t.Idle:
			kWh, leftOut = t.Mean, true
		}
	}
	return kWh, leftOut, false
}

func paidElsewhere(parts []Part) (kWh float64) {
	for _, p := range parts {
		if p.Terms != nil {
			kWh += p.Terms.PaidElsewhere
		}
	}
	return max(kWh, 0)
}

// Credits adds up the rows that an event's total is divided among. Lost is what overrides have made negative.
type Credits struct {
	Gained, Lost float64
	// HeldForFuel is the part of Gained that a total has only below level 8.
	HeldForFuel float64 `json:",omitempty"`
}

// Add takes a row that has not been scaled.
func (c *Credits) Add(row *schema.Settlement) {
	if row.RestsOn != schema.RestsOnStratumMean {
		c.Gained, c.Lost = c.Gained+max(row.ReductionKWh, 0), c.Lost+max(-row.ReductionKWh, 0)
	}
	if row.HeldFor == schema.DoubtDualFuel {
		c.Gained, c.HeldForFuel = c.Gained+row.HeldKWh, c.HeldForFuel+row.HeldKWh
	}
}

// ScaleTo returns the factor that makes them add up to a total.
func (c Credits) ScaleTo(kWh float64) float64 {
	if c.Gained == 0 {
		return 1
	}
	return min(max((kWh+c.Lost)/c.Gained, leastFactor), mostFactor)
}

// Scale applies such a factor to a row.
func Scale(row *schema.Settlement, by float64) {
	more := (by - 1) * max(row.ReductionKWh, 0)
	row.ReductionKWh, row.HoldoutKWh = row.ReductionKWh+more, row.HoldoutKWh+more
}
