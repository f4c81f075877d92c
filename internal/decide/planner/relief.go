package planner

import "northmere.example/rebound/protocol"

// A transformer may pass its limit with no event: it has been derated, or the night is colder than
// it was built for. Turns must fit under the limit, so there its homes would stay cold and its batteries
// empty for as long as they were held. They are let go instead, a few at a time, so that the load stays
// under the peak that it would have reached anyway.

// Homes that are let go can no longer be steered, so reliefSigmas of the thermostats' swing are kept below that peak.
// From lateReliefHours after a cut, few are left and readings can time them, so lateReliefSigmas will do.
const reliefSigmas, lateReliefSigmas, lateReliefHours = 1.4, 0.4, 4.5

// surePeak returns a load that is within a site's limit, or that it would very likely reach with no event, even if the forecast for step k is wrong.
func (r *round) surePeak(s *site, k int) float32 {
	return most(kW(s.Limit), s.usualPeak) - kW(s.outlook.Error[r.forecast.block(r.steps[k].middle())])
}

// harmless returns the load up to which free homes add no overload in step k.
// However poor the forecast of other load, they may draw a little more than they usually do.
func (r *round) harmless(s *site, k int) float32 {
	return most(r.surePeak(s, k), s.baseline[k]+normalSigmas*s.swingIn(k))
}

// late reports whether relief is eased in step k, which must follow a cut.
// That risks an overload, so it is only for a site that has been derated, or is at its limit even now.
func (r *round) late(s *site, k int) bool {
	stuck := s.derated || s.baseline[k]+s.swing > kW(s.Limit)
	return stuck && !r.first && hours(r.steps[k].from-r.steps[k].cut.end) >= lateReliefHours
}

// reliefLevel returns the load up to which a site's devices may be let go in step k, or zero if its limit is no obstacle.
func (r *round) reliefLevel(s *site, k int) float32 {
	step, sigmas := &r.steps[k], float32(reliefSigmas)
	if step.cut == nil || step.ahead() {
		return 0
	}
	if r.late(s, k) {
		sigmas = lateReliefSigmas
	}
	highest := r.surePeak(s, k) - sigmas*s.swing
	if highest <= kW(s.Limit) {
		return 0
	}
	return most(highest, s.baseline[k]+s.swingIn(k))
}

// relieve lets go of devices that a site's limit would never let catch up, and reports whether there are such homes.
// They leave as step k begins: a release that always lay a step ahead would be put off by every replan.
func (r *round) relieve(s *site, k int) (homes bool) {
	highest, step := r.reliefLevel(s, k), &r.steps[k]
	if highest == 0 {
		return false
	}
	owed, drained := s.owed(), s.drained()
	if homes = owed > 0 && r.roomUntil(s, k, step.cut.due) < owed/2; homes {
		s.releaseColdest(k, highest-r.loadWithoutTurns(s, k))
	}
	// Batteries wait for the homes, until those are due.
	if drained > 0 && (!homes || step.from >= step.cut.due) && r.roomUntil(s, k, step.cut.end+60*settledHours) < drained+most(owed, 0) {
		s.releaseBatteries(highest - most(r.loadWithoutTurns(s, k), s.baseline[k]+s.refilling(step)))
	}
	return homes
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

// roomUntil returns the kWh that a site's turns could repay from step k until a minute, or in an hour if that is later.
// Turns must leave a margin for the homes that are free, so the last to be held may find none. Counting that
// from the start would let homes go into the evening peak.
func (r *round) roomUntil(s *site, k int, until protocol.Minute) (room float32) {
	var variance float32
	if r.late(s, k) {
		for i := range s.heaters {
			if h := &s.heaters[i]; !h.held {
				variance += h.variance(h.normal[k])
			}
		}
	}
	until = max(until, r.steps[k].from+60)
	for margin := freeSigmas * sqrt(variance); k < len(r.steps) && r.steps[k].from < until; k++ {
		room += (s.spare[k] - margin) * r.steps[k].hoursBefore(until)
	}
	return room
}

// heatingWithoutTurns returns what a site's heaters draw from step k on, if none that is held runs but at its floor.
// That is their load now or their lasting load, whichever is more: a thermostat that is off will soon be on again.
func (s *site) heatingWithoutTurns(k int) float32 {
	var present, lasting float32
	for i := range s.heaters {
		switch h := &s.heaters[i]; {
		case h.held:
			present, lasting = present+h.floorDraw(k), lasting+h.floorDraw(k)
		case h.on && (h.owing || h.droop > h.band):
			present, lasting = present+h.freeDraw(), lasting+h.freeDraw()
		case h.switches >= lostSwitches:
			present, lasting = present+h.normal[k], lasting+h.normal[k]
		case h.on:
			present, lasting = present+h.rated, lasting+h.normal[k]
		default:
			lasting += h.normal[k]
		}
	}
	return most(present, lasting)
}

// loadWithoutTurns returns a site's load from step k on, if no device has a turn that can be withdrawn.
func (r *round) loadWithoutTurns(s *site, k int) float32 {
	return s.other[k] + s.heatingWithoutTurns(k) + s.refilling(&r.steps[k]) + s.fixedTurns(k)
}

// refilling returns what a site's free batteries draw in a step.
func (s *site) refilling(step *step) (draw float32) {
	for i := range s.batteries {
		if b := &s.batteries[i]; !b.held {
			draw += b.recharge(b.rated, step.hours)
		}
	}
	return draw
}

// freeDraw returns what a heater draws while it catches up under no cap.
func (h *heater) freeDraw() float32 {
	if h.droop > stripsDroop {
		return h.rated + h.strips
	}
	return h.rated
}

// addedIfFree returns what a held heater would add to its transformer's load if it were let go in step k.
func (h *heater) addedIfFree(k int) float32 { return h.freeDraw() - h.floorDraw(k) }

// floorDraw returns what a held heater draws with no turn: its normal load if it is about to reach its floor.
func (h *heater) floorDraw(k int) float32 {
	if h.droop > h.floor-floorClearance/2 {
		return h.normal[k]
	}
	return 0
}

// releaseColdest frees as many homes as can heat in the given room.
func (s *site) releaseColdest(k int, room float32) {
	for {
		var coldest *heater
		for i := range s.heaters {
			if h := &s.heaters[i]; h.movable && h.held && h.addedIfFree(k) <= room && (coldest == nil || h.droop > coldest.droop) {
				coldest = h
			}
		}
		if coldest == nil {
			return
		}
		room -= coldest.addedIfFree(k)
		coldest.release()
	}
}

// releaseBatteries frees as many batteries as can charge at full power in the given room.
func (s *site) releaseBatteries(room float32) {
	for i := range s.batteries {
		if b := &s.batteries[i]; b.movable && b.held && b.deficit() > 0 && b.rated <= room {
			room, b.held = room-b.rated, false
		}
	}
}

// fixedTurns returns the turns in step k that no new plan can withdraw.
func (s *site) fixedTurns(k int) (sum float32) {
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held && !h.movable {
			sum += h.capIn(k, h.rated)
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.held && !b.movable {
			sum += b.capIn(k, b.charging)
		}
	}
	return sum
}
