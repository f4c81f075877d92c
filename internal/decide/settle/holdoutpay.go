package settle

import "northmere.example/rebound/schema"

// With a holdout, the model only divides the total among homes. Those that were left out had no say in it, and earn what like homes did.

// The credits are scaled by no less than leastFactor and no more than mostFactor. Beyond that, the total is mostly of homes that earn nothing, or chance.
const leastFactor, mostFactor = 0.5, 2

// stratumMeans gives each part of a home that was left out the mean credit of the other homes of its stratum in its section, held or not.
// Rows has the credits of the homes that have not moved.
func stratumMeans(claims []claim, rows []schema.Settlement, movers map[string]bool) {
	type stratum struct {
		account *account
		number  int
	}
	const whole = -1 // stands in for a stratum that has no other homes, or is not known
	type mean struct{ kWh, homes float64 }
	credits, means := make(map[string]float64, len(rows)), map[stratum]mean{}
	for _, row := range rows {
		credits[row.Home] = max(row.ReductionKWh, 0)
	}
	strataOf := func(c *claim) []stratum {
		if h := c.account.sample.find(c.Home); h != nil {
			return []stratum{{c.account, h.stratum}, {c.account, whole}}
		}
		return []stratum{{c.account, whole}}
	}
	for i := range claims {
		c := &claims[i]
		drawnFrom := c.account.sample == nil || c.account.sample.find(c.Home) != nil
		if c.row.leftOut || movers[c.Home] || !drawnFrom || i > 0 && claims[i-1].Home == c.Home {
			continue
		}
		for _, s := range strataOf(c) {
			means[s] = mean{means[s].kWh + credits[c.Home], means[s].homes + 1}
		}
	}
	for i := range claims {
		c := &claims[i]
		if !c.row.leftOut || c.Terms == nil {
			continue
		}
		for _, s := range strataOf(c) {
			if m := means[s]; m.homes > 0 {
				c.Terms.Mean = m.kWh / m.homes
				break
			}
		}
	}
}

// leftOutCredit returns what a home earns for having been left out, given its parts in order of time, and whether it was.
func leftOutCredit(parts []Part) (kWh float64, leftOut bool) {
	for _, p := range parts {
		switch t := p.Terms; {
		case t == nil || !t.LeftOut:
		case t.Excused:
			return 0, true
		case !leftOut || kWh == 0 && !t.Idle:
			kWh, leftOut = t.Mean, true
		}
	}
	return kWh, leftOut
}

// Credits adds up the rows that an event's total is divided among. Lost is what overrides have made negative.
type Credits struct{ Gained, Lost float64 }

// Add takes a row that has not been scaled.
func (c *Credits) Add(row *schema.Settlement) {
	if row.RestsOn != schema.RestsOnStratumMean {
		c.Gained, c.Lost = c.Gained+max(row.ReductionKWh, 0), c.Lost+max(-row.ReductionKWh, 0)
	}
	if row.HeldFor == schema.DoubtDualFuel { // the total has it, and it is nobody else's
		c.Gained += row.HeldKWh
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
