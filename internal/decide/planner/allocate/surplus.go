package allocate

// What a battery has to spare runs its home's heater. In a cut that needs less than the homes would give, that would take the
// heater off the grid whatever turns it got. So the battery also bids to leave it there. That bid comes after all others,
// and changes nothing in a cut that needs all there is.

// bidToSpare enters those bids, for as much as each home's heaters have counted on.
// Beside protection no surplus is sure: only the least that it would have withheld anyway is known, and it would have used the batteries too.
func (x *Section) bidToSpare(s *Site, k int) {
	if x.Steps[k].Anyway > 0 {
		return
	}
	for i := len(s.Units) - 1; i >= 0 && s.Units[i].Supply != nil && !s.Shed.Has(k); i-- {
		u, home := &s.Units[i], &x.homes[s.Units[i].Home]
		if home.covered > supplyGrain/2 && u.deciding && u.enlisted && u.InScope.Has(k) && !u.leftToItself(k) && !x.pledged(s, u, k) {
			s.bids = append(s.bids, bid{claim: -mustRun, expected: (1 - u.Overridden) * home.covered, cap: home.covered, unit: int32(i), forgoes: true})
			home.covered = 0
		}
	}
}
