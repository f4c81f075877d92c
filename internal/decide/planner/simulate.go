package planner

const (
	// freeSigmas is the margin kept for free thermostats whose phase is unknown, in standard deviations.
	// Turns that can wait leave as much again for all the free ones, whose timing may be misjudged.
	freeSigmas = 1
	// blindSigmas is kept on top by first plans under the section's ceiling, and blindShare of it on each transformer.
	blindSigmas, blindShare = 0.9, 0.4
	// echoHours is how long after its last plan a transformer's load is back to its usual mean.
	echoHours = 5
)

// mode says what a simulation may decide.
type mode bool

const (
	asPlanned mode = false // every device follows the plan it has; the result is each site's following
	afresh    mode = true  // movable devices get new turns; the result is each site's ideal
)

// simulate runs the sites through the timeline.
//
// A step has three parts. Each site advances the devices whose turns are not in
// question, and keeps those bids of the others that fit its transformer. The
// auction picks the winners for the whole section. Then the bidders advance too.
func (r *round) simulate(mode mode) {
	for i := range r.sites {
		r.sites[i].reset(mode)
	}
	for k := range r.steps {
		deciding := mode == afresh && k > 0
		if c := r.steps[k].cut; deciding && c != nil && c.last > 0 && (k == c.first || k == c.warming) {
			r.sizeCut(c, k)
		}
		r.auction.reset()
		var firm float32
		for i := range r.sites {
			if s := &r.sites[i]; s.isQuiet(&r.steps[k]) {
				s.result.load[k] = s.baseline[k]
				firm += s.baseline[k]
			} else {
				firm += r.openStep(s, k, deciding)
			}
		}
		if deciding {
			r.clearAuction(k, firm)
		}
		for i := range r.sites {
			if s := &r.sites[i]; !s.isQuiet(&r.steps[k]) {
				r.closeStep(s, k, deciding)
			}
		}
	}
}

// progress is a site's part of the state of a simulation.
type progress struct {
	result *outcome
	// heldUntil is the end of the last step so far in which any of its devices was under a cap.
	heldUntil float32 // in hours from the start of the timeline
	// releases is the number of homes that may now be released.
	releases float32

	// The rest is about the present step.
	bids []bid
	// relieving means that its homes are being let go, since turns cannot repay them.
	relieving bool
	// room and bookable are what is left for new turns, as they would be drawn and as the ledger counts.
	room, bookable float32
	// underCeiling is what is left for new turns and catching up, under the ledger's ceiling.
	underCeiling float32
	// doubt is the room that bids which can wait must leave, and refused the strongest claim that found none.
	doubt, refused float32
}

func (s *site) reset(mode mode) {
	// Transformers start out of step with each other, so that small ones do not all release at once.
	s.progress = progress{result: &s.following, bids: s.bids[:0], releases: s.offset()}
	if mode == afresh {
		s.result = &s.ideal
	}
	*s.result = outcome{load: s.result.load, catchUp: s.result.catchUp}
	clear(s.result.catchUp)
	for i := range s.heaters {
		s.heaters[i].heaterState, s.heaters[i].ideal = s.heaters[i].initial, turns{}
		s.heaters[i].debt = s.heaters[i].firstDebt
	}
	for i := range s.batteries {
		s.batteries[i].batteryState, s.batteries[i].ideal = s.batteries[i].initial, turns{}
	}
}

// isQuiet reports whether nothing is left to simulate at a site.
func (s *site) isQuiet(step *step) bool { return step.elapsed > s.heldUntil+echoHours && !step.ahead() }

// usage is what a site's devices take of its room in one step, before any new turn.
type usage struct {
	booked  float32 // as the ledger counts
	catchUp float32 // what it counts on top, for heaters that are catching up
	drawn   float32 // if every turn is used, and free thermostats do as foreseen
	// These are the variances of the free thermostats that cannot be foreseen, and of all the free ones.
	unforeseen, free float32
	// beyond is what the free devices draw beyond their allowances, and owing the part of those that are catching up.
	beyond, owing float32
	held          bool
}

// refill counts a battery with no cap, which charges at full power until it is full.
func (u *usage) refill(b *battery, step *step) {
	draw := b.recharge(b.rated, step.hours)
	u.drawn, u.beyond, u.owing = u.drawn+draw, u.beyond+draw, u.owing+draw
}

// openStep advances the devices that get no new turns, collects the others' bids
// that fit the transformer, and returns the site's expected load if every bid loses.
func (r *round) openStep(s *site, k int, deciding bool) float32 {
	step := &r.steps[k]
	var use usage
	var idle float32
	s.bids, s.result.load[k] = s.bids[:0], s.other[k]
	if deciding {
		r.meetDeadline(s, k)
	}
	s.relieving = deciding && r.relieve(s, k)
	for i := range s.batteries {
		r.openBattery(s, i, k, deciding, &use)
	}
	for i := range s.heaters {
		idle += r.openHeater(s, i, k, deciding, &use)
	}
	for i := range s.batteries {
		b := &s.batteries[i]
		before := b.batteryState
		idle += b.run(k, r.overrideRate(s, k), step.hours)
		b.batteryState, use.held = before, use.held || b.held
	}
	if use.held {
		s.heldUntil = step.elapsed + step.hours
	}
	s.result.catchUp[k] = clamp(use.beyond, 0, use.owing)
	s.room = s.available[k] - use.drawn - freeSigmas*sqrt(use.unforeseen) - blindShare*r.blindness(k)*sqrt(use.free)
	s.bookable, s.doubt = s.grantable[k]-use.booked, freeSigmas*sqrt(use.free)
	s.underCeiling = s.ceiling - s.other[k] - use.booked - use.catchUp
	if deciding {
		s.admitBids()
		r.auction.enter(s.bids)
	}
	return s.result.load[k] + idle
}

// blindness returns the standard deviations of free thermostats' load that first plans keep in hand
// during recovery. Should they turn out to be the last, nothing will correct their timing.
func (r *round) blindness(k int) float32 {
	if r.first && !r.steps[k].ahead() {
		return blindSigmas
	}
	return 0
}

// overrideRate returns the share of a site's held homes that override in each hour of step k.
func (r *round) overrideRate(s *site, k int) float32 {
	if s.inScope.has(k) {
		return r.forecast.overrideRate()
	}
	return 0
}

// openHeater advances a heater unless its turn is in question. If it is, it returns its expected draw without one.
func (r *round) openHeater(s *site, i, k int, deciding bool, use *usage) (idle float32) {
	h := &s.heaters[i]
	h.followSchedule(k)
	deciding = deciding && h.movable
	h.deciding = deciding && (h.held || h.allowed > 0 && (s.inScope.has(k) || r.preheats(k)))
	held := h.deciding || !deciding && !h.overriding && h.following.held.has(k)
	var overrideRate, draw float32
	if held {
		overrideRate, use.held = r.overrideRate(s, k), true
	}
	if overrideRate > 0 || h.overridden > 0 {
		s.result.load[k] += h.overrides(overrideRate, h.normal[k], r.steps[k].hours)
	}
	switch {
	case h.deciding:
		draw = h.atFloor(h.normal[k], r.steps[k].hours)
		idle = (1 - h.overridden) * draw
		r.bidForHeat(s, i, k, draw, use)
	case held:
		draw = r.hold(s, h, k, h.following.on.has(k))
		use.drawn += most(draw, h.capIn(k, h.rated))
		use.booked += h.bookedIn(k, h.rated)
	default:
		draw = r.leaveFree(s, h, k, use)
	}
	if h.battery != nil {
		h.battery.heating = draw
	}
	return idle
}

// hold advances a heater under a cap, and returns its draw.
func (r *round) hold(s *site, h *heater, k int, turn bool) float32 {
	step := &r.steps[k]
	draw := h.runHeld(turn, h.normal[k], step.hours)
	h.noteHeld(turn, step)
	s.result.load[k] += (1 - h.overridden) * draw
	if h.battery != nil {
		h.battery.heating = draw
	}
	if step.cutting {
		s.result.given += (1 - h.overridden) * (h.normal[k] - draw) * step.hours
	}
	s.result.harm += most(0, h.droop-step.tolerated(h)) * step.hours
	return draw
}

// leaveFree advances a heater under no cap, and returns its draw.
func (r *round) leaveFree(s *site, h *heater, k int, use *usage) float32 {
	if h.held {
		r.noteEarlyEnd(s, k, earlyEndHarm*most(0, h.droop-recoveredDroop))
		h.release()
	}
	variance := h.variance(h.normal[k])
	if use.free += variance; h.switches >= lostSwitches {
		use.unforeseen += variance
	}
	use.catchUp += h.noteFree(k, &r.steps[k])
	h.owing = h.on && (h.owing || h.droop > h.band)
	draw := h.runFree(h.normal[k], r.steps[k].hours)
	if use.beyond += draw - h.allowance; h.owing {
		use.owing += most(0, draw-h.allowance)
	}
	s.result.load[k] += (1 - h.overridden) * draw
	if use.drawn += draw; h.movable {
		use.booked += h.allowance
	} else {
		use.booked += h.bookedIn(k, h.rated)
	}
	return draw
}

// openBattery sets what a battery may supply in step k, and enters its bid to recharge if it has one.
func (r *round) openBattery(s *site, i, k int, deciding bool, use *usage) {
	b, step := &s.batteries[i], &r.steps[k]
	wasHeld, wasOn := b.held, b.on
	b.limit, b.heating, b.on = 0, 0, false
	b.deciding = deciding && b.movable
	switch {
	case !b.deciding:
		b.held, b.on = b.following.held.has(k) && !b.overriding, b.following.on.has(k)
		use.booked += b.capIn(k, b.charging)
		if b.held {
			use.drawn += b.capIn(k, b.charging)
			b.limit = most(0, kW(b.plan.Discharge.At(step.middle())))
		} else if use.refill(b, step); wasHeld && !b.overriding {
			r.noteEarlyEnd(s, k, earlyRefillHarm*b.deficit())
		}
	case b.enlisted && s.inScope.has(k):
		b.held, b.limit = true, b.ration(k, step.hours, r.guide.batteryShare, r.guide.evenness)
	case b.deficit() == 0 && b.spare <= 0:
		b.held = false
	case !b.held:
		use.refill(b, step)
	case !s.inScope.has(k) || b.excluded:
		r.bidForCharge(s, i, k, wasOn)
	}
}

// closeStep advances the heaters that were bidding, and the batteries, which follow their homes' load.
func (r *round) closeStep(s *site, k int, deciding bool) {
	step := &r.steps[k]
	if deciding {
		r.awardTurns(s, k)
		r.releaseHomes(s, k)
	} else {
		s.noteOverload(step)
		s.noteEarlyLoad(step, s.result.load[k]-r.harmless(s, k))
	}
	for i := range s.batteries {
		b := &s.batteries[i]
		if b.deciding {
			if b.on, b.limits[k] = b.ideal.on.has(k), b.limit; b.held {
				b.ideal.held.add(k)
			}
		}
		draw := b.run(k, r.overrideRate(s, k), step.hours)
		s.result.load[k] += draw
		s.result.given += most(0, -draw) * step.hours
	}
}

// awardTurns notes the winning bids, and advances every heater that was deciding.
func (r *round) awardTurns(s *site, k int) {
	for i := range s.bids {
		switch b := &s.bids[i]; {
		case !r.auction.wins(b):
		case b.battery:
			s.batteries[b.device].ideal.on.add(k)
		case b.leaves:
			r.letGo(s, &s.heaters[b.device], k)
		default:
			s.heaters[b.device].ideal.on.add(k)
		}
	}
	for i := range s.heaters {
		if h := &s.heaters[i]; h.deciding {
			h.ideal.held.add(k)
			r.hold(s, h, k, h.ideal.on.has(k))
			if h.excluded && h.droop < releaseDroop {
				h.release()
				h.allowed = 0
			}
		}
	}
}
