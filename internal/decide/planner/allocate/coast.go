package allocate

// Before its cut and after its recovery a site coasts: none of its units is under a cap, or can be given one. That is about half
// of all steps. Nobody bids in them, so they need no room worked out, and the site can run ahead while its units are in the cache.

// coasts reports whether a site does so in step k.
func (x *Section) coasts(s *Site, k int, deciding bool) bool {
	return s.allFree && !s.planned.Has(k) && (!deciding || !s.InScope.Has(k) && !x.preheats(s, k) && !x.mayRotate(s, k))
}

// notePlan adds the steps in which a unit's plan names any limit to those of its site.
func (s *Site) notePlan(u *Unit) {
	for k, limit := range u.Following.Caps {
		if !s.planned.Has(k) && (limit != Free || u.Supply != nil && u.Following.Supply[k] != Free) {
			s.planned.Add(k)
		}
	}
}

// coast takes the place of openStep for such a site.
func (x *Section) coast(s *Site, k int, deciding bool) float32 {
	if s.bids, s.refused, s.overdue = s.bids[:0], -mustRun, 0; deciding {
		s.overdue = x.overdue(s, &x.Steps[k])
	}
	if k >= s.coastedFrom+len(s.coasted) {
		s.coastedFrom, s.coasted = k, append(s.coasted[:0], x.coastThrough(s, k))
		for j := k + 1; j < len(x.Steps) && deciding && x.coasts(s, j, deciding) && x.unobserved(s, j); j++ {
			s.coasted = append(s.coasted, x.coastThrough(s, j))
		}
	}
	return s.coasted[k-s.coastedFrom]
}

// unobserved reports whether a coasting site can pass step k before the others come to it: nothing then looks at its units, nor hears of them.
func (x *Section) unobserved(s *Site, k int) bool {
	step := &x.Steps[k]
	if step.Opens || x.sizes(k) || s.isQuiet(step) || x.judged() && x.answersFor(k) >= 0 {
		return false
	}
	if step.Ahead() {
		return true
	}
	for u := range s.units {
		if !u.echoes && (u.Foreseen() || u.Raised != nil && u.Raised[k] != 0) {
			return false
		}
	}
	return !x.cutsOnly
}

// coastThrough advances all of its units through step k, and returns what openStep would.
func (x *Section) coastThrough(s *Site, k int) float32 {
	var use usage
	var idle float32
	s.result.Load[k] = s.Other[k]
	clear(x.homes[:s.Homes])
	for i := range s.Units {
		u := &s.Units[i]
		x.openFree(s, u, k, &use)
		if x.homes[u.Home].draw += u.idle; u.Supply != nil {
			idle -= (1 - u.Overridden) * x.openSupply(s, i, k)
		}
	}
	s.result.CatchUp[k] = use.catchingUp()
	expected := s.result.Load[k] + idle
	x.closeUnits(s, k)
	return expected
}

// openFree is openUnit for a unit that has been under no cap for a whole step, and stays so.
func (x *Section) openFree(s *Site, u *Unit, k int, use *usage) {
	if u.Begin(k); u.Overridden > 0 {
		s.result.Load[k] += u.Override(0, k, x.Steps[k].Hours)
	}
	u.idle = x.leaveFree(s, u, k, use)
}
