package planner

// A transformer may pass its limit with no event: it has been derated, or the night is colder than
// it was built for. Turns must fit under the limit, so there its homes would stay cold and its batteries
// empty for as long as they were held. They are let go instead, a few at a time, so that the load stays
// under the peak that it would have reached anyway.

// Homes that are let go can no longer be steered, so reliefSigmas of the thermostats' swing are kept below that peak.
const reliefSigmas = 1.4

// surePeak returns a load that is within a site's limit, or that it would very likely reach with no event, even if the forecast for step k is wrong.
func (r *round) surePeak(s *site, k int) float32 {
	return most(kW(s.Limit), s.usualPeak) - kW(s.outlook.Error[r.forecast.block(r.steps[k].middle())])
}

// harmless returns the load up to which free homes add no overload in step k.
// However poor the forecast of other load, they may draw a little more than they usually do.
func (r *round) harmless(s *site, k int) float32 {
	return most(r.surePeak(s, k), s.baseline[k]+normalSigmas*s.swingIn(k))
}

// reliefLevel returns the load up to which a site's devices may be let go in step k, or zero if its limit is no obstacle.
func (r *round) reliefLevel(s *site, k int) float32 {
	step, highest := &r.steps[k], r.surePeak(s, k)-reliefSigmas*s.swing
	if step.cut == nil || step.ahead() || highest <= kW(s.Limit) {
		return 0
	}
	return most(highest, s.baseline[k]+s.swingIn(k))
}

// relieveHomes lets go of homes that a site's limit would never let catch up, and reports whether there are such.
// They leave as step k begins: a release that always lay a step ahead would be put off by every replan.
func (r *round) relieveHomes(s *site, k int) bool {
	highest, step := r.reliefLevel(s, k), &r.steps[k]
	if highest == 0 {
		return false
	}
	if owed := s.owed(); owed <= 0 || r.roomUntil(k, max(step.cut.due, step.from+60), s.spare) >= owed/2 {
		return false
	}
	s.releaseColdest(k, highest-s.loadWithoutTurns(k))
	return true
}

// relieveBatteries lets go, after step k, of batteries that a site's limit would never let fill.
func (r *round) relieveBatteries(s *site, k int) {
	highest, step := r.reliefLevel(s, k), &r.steps[k]
	if highest == 0 {
		return
	}
	if drained := s.drained(); drained > 0 && r.roomUntil(k, max(step.cut.end+60*settledHours, step.from+60), s.spare) < drained+most(s.owed(), 0) {
		s.releaseBatteries(highest - most(s.result.load[k], s.baseline[k]))
	}
}

// owed returns the kWh that a site's held homes need before they count as recovered.
func (s *site) owed() (sum float32) {
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held {
			sum += (h.droop - recoveredDroop) * h.capacity
		}
	}
	return sum
}

// loadWithoutTurns returns a site's load in step k if no held heater runs but at its floor.
func (s *site) loadWithoutTurns(k int) float32 {
	load := s.other[k]
	for i := range s.heaters {
		load += s.heaters[i].drawWithoutTurn(k)
	}
	return load
}

func (h *heater) drawWithoutTurn(k int) float32 {
	switch {
	case !h.held && h.on && h.switches == 0:
		return h.freeDraw()
	case !h.held || h.nearFloor():
		return h.normal[k]
	}
	return 0
}

// freeDraw returns what a heater draws while it catches up under no cap.
func (h *heater) freeDraw() float32 {
	if h.droop > stripsDroop {
		return h.rated + h.strips
	}
	return h.rated
}

// nearFloor reports whether a held heater is about to draw its normal load, turn or no turn.
func (h *heater) nearFloor() bool { return h.droop > h.floor-floorClearance/2 }

// releaseColdest frees as many homes as can heat in the given room.
func (s *site) releaseColdest(k int, room float32) {
	for {
		var coldest *heater
		for i := range s.heaters {
			if h := &s.heaters[i]; h.movable && h.held && (coldest == nil || h.droop > coldest.droop) {
				coldest = h
			}
		}
		if coldest == nil {
			return
		}
		if coldest.nearFloor() {
			room += coldest.normal[k]
		}
		if room -= coldest.freeDraw(); room < 0 {
			return
		}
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
