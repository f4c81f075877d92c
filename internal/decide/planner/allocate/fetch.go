package allocate

// Each step passes twice over every unit, and those of a large section do not fit a processor's own cache. Met one by one among
// the rules, each read from memory stalls it. In one tight loop, dozens are on their way at once. See journal/a-cheaper-offer.md.

// cachedUnits is about the most units for which that loop costs more than it saves.
const cachedUnits = 4000

// fetch brings what step k needs of a site into the cache: a field from every 64 bytes or so of each unit, and then the series.
func (x *Section) fetch(s *Site, k int) {
	if !x.uncached {
		return
	}
	sum := s.result.Load[k] + s.result.CatchUp[k] + s.Other[k] + s.Baseline[k] + s.Available[k] + s.Grantable[k] +
		s.Spare[k] + s.Harmless[k] + s.Relief[k] + s.Lent[k] + s.Withheld[k]
	count := 0
	for i := range s.Units {
		u := &s.Units[i]
		sum += (u.Turn + u.Band) + (u.Lack + u.idle) + (u.missed + u.Allowance)
		count += len(u.Drain) + len(u.Excused) + int(u.debt.Owed()) + len(u.Following.Caps) + len(u.Ideal.Caps) + int(u.InScope[0]) + int(u.FreeBy)
	}
	for i := range s.Units {
		u := &s.Units[i]
		sum += u.Drain[k] + u.Ideal.Caps[k] + valueAt(u.Following.Caps, k) + valueAt(u.Floors, k) + valueAt(u.Raised, k) + valueAt(u.Excused, k)
		if u.Supply != nil {
			sum += u.Supply.HomeLoad[k] + u.OwnSupply(k)
		}
	}
	x.fetched = sum + float32(count)
}

// valueAt returns the figure for step k of a series that may be nil.
func valueAt(series []float32, k int) float32 {
	if series == nil {
		return 0
	}
	return series[k]
}
