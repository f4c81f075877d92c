package settle

import "northmere.example/rebound/schema"

// standing is what a home's devices in one section did together.
type standing struct {
	kWh float64
	// gave says that a plan restrained one of them, and chose that the resident had a hand in the figure.
	gave, overrode, chose bool
	credited              bool
}

// creditBySection is the rule for accounts that were concluded without their share. Their rows are final, so it must not change.
func creditBySection(claims []claim) []Part {
	homes := make(map[string]standing, len(claims))
	for i := range claims {
		c := &claims[i]
		h := homes[c.Home]
		if !c.row.defied {
			h.kWh, h.gave = h.kWh+c.ReductionKWh, h.gave || c.row.gave
		}
		h.overrode, h.chose = h.overrode || c.Overrode, h.chose || c.Overrode || c.row.raised
		homes[c.Home] = h
	}
	var gained, lost float64
	for i := range claims { // in their order, so that the sums are the same each time
		if h := homes[claims[i].Home]; h.gave && !h.chose && !h.credited {
			gained, lost, h.credited = gained+max(h.kWh, 0), lost+max(-h.kWh, 0), true
			homes[claims[i].Home] = h
		}
	}
	parts := make([]Part, len(claims))
	for i := range claims {
		c, h := &claims[i], homes[claims[i].Home]
		switch {
		case !h.gave || c.row.defied || h.kWh <= 0 && !h.overrode:
			c.ReductionKWh = 0
		case !h.chose:
			c.ReductionKWh *= max(1-lost/gained, 0)
		}
		parts[i] = c.Part
	}
	return parts
}

// asMeasured returns the figures of the devices that served, with nothing pooled.
func asMeasured(claims []claim) (parts []Part) {
	for _, c := range claims {
		if c.Served {
			parts = append(parts, c.Part)
		}
	}
	return parts
}

// stratumMeans is the holdout's pay in an event that was concluded before level 8, so it must not change. It gives each part of a home
// that was left out the mean credit of the other homes of its stratum in its section. Rows has the credits of the homes that have not moved.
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
