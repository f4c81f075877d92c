package planner

// A transformer may pass its limit with no event: it has been derated, or the night is colder than
// it was built for. Turns must fit under the limit, so there its homes would stay cold and its batteries
// empty for as long as they were held. They are let go instead, a few at a time, so that the load stays
// under the peak that it would have reached anyway.

// relieve lets go of devices that a site's limit would never let catch up. It reports whether that is so of its heaters.
func (r *round) relieve(s *site, k int) bool {
	step := &r.steps[k]
	highest := s.usualPeak - s.swing - kW(s.outlook.Error[r.forecast.block(step.middle())])
	if step.cut == nil || step.ahead() || highest <= kW(s.Limit) {
		return false
	}
	var owed, drained float32
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held {
			owed += (h.droop - recoveredDroop) * h.capacity
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.held {
			drained += b.deficit()
		}
	}
	soon := step.from + 60
	if owed > 0 && r.roomUntil(k, max(step.cut.due, soon), s.spare) < owed/2 {
		s.releaseColdest(highest - s.loadWithoutTurns(k))
		return true
	}
	if drained > 0 && r.roomUntil(k, max(step.cut.end+60*settledHours, soon), s.spare) < drained+most(owed, 0) {
		s.releaseBatteries(highest - most(s.result.load[k], s.baseline[k]))
	}
	return false
}

// loadWithoutTurns returns a site's load in step k if no held heater runs but at its floor.
func (s *site) loadWithoutTurns(k int) float32 {
	load := s.other[k]
	for i := range s.heaters {
		switch h := &s.heaters[i]; {
		case h.held && h.droop > h.floor-floorClearance/2, !h.held && h.on && h.switches == 0:
			load += h.rated
		case !h.held:
			load += h.normal[k]
		}
	}
	return load
}

// releaseColdest frees as many homes as can heat in the given room.
func (s *site) releaseColdest(room float32) {
	for {
		var coldest *heater
		for i := range s.heaters {
			if h := &s.heaters[i]; h.deciding && h.held && (coldest == nil || h.droop > coldest.droop) {
				coldest = h
			}
		}
		if coldest == nil || coldest.rated > room {
			return
		}
		room -= coldest.rated
		coldest.release()
	}
}

// releaseBatteries frees as many batteries as can charge at full power in the given room.
func (s *site) releaseBatteries(room float32) {
	for i := range s.batteries {
		if b := &s.batteries[i]; !b.held && b.deficit() > 0 {
			room -= b.rated
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.deciding && b.held && b.deficit() > 0 && b.rated <= room {
			room, b.held = room-b.rated, false
		}
	}
}
