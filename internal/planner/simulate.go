package planner

var (
	// releaseDroop is the droop below which a home has caught up, and may be released.
	releaseDroop = tune("releaseDroop", 0.2)
	// A recovered home that awaits release is kept within holdSwing of its setpoint.
	holdSwing = tune("holdSwing", 0.2)
	// keepRunning favours a turn in progress, for fewer and longer turns.
	keepRunning = tune("keepRunning", 0.3)
	// keepBooked favours a turn that is already booked, so that replans change little.
	keepBooked        = tune("keepBooked", 0.25)
	hurry, hurryDroop = tune("hurry", 0), tune("hurryDroop", 0.3)
	// batteryClaim ranks an empty battery against heaters: it waits until homes are nearly warm.
	batteryClaim = tune("batteryClaim", 0.4)
	// overloadTolerance is how far booked turns may stray into the reserve, as a share of the limit, before it counts.
	overloadTolerance = tune("overloadTolerance", 0.03)
	// releaseBar is the auction's bar, in degrees, above which others are too cold for anyone to be released.
	releaseBar                = tune("releaseBar", 0.3)
	lateRelease               = tune("lateRelease", 0.25)
	batteryOverdue            = tune("batteryOverdue", 0.25)
	doubtSigmas, patientClaim = tune("doubtSigmas", 1), tune("patientClaim", 0.55)
	// freeSigmas is the margin kept for thermostats whose phase is unknown, in standard deviations.
	freeSigmas = tune("freeSigmas", 1)
	// releaseHours is the least time over which a transformer's homes are released. It is
	// about a thermostat's cycle, so that they leave in different phases and make no echo.
	releaseHours = tune("releaseHours", 4)
)

const (
	releaseSpread = 240
	// nearlyWarm is how close to the top of its swing a house is no longer worth a turn.
	nearlyWarm = 0.08
	// coveredDroop is the droop at the end of a cut above which spare battery energy is spent on heat.
	coveredDroop = 0.8
)

// simulate runs the sites forward. With replan, devices that can be moved get
// new turns, and the result is each site's ideal. Without, all follow their plans.
func (r *round) simulate(replan bool) { r.simulateSteps(replan, len(r.steps)) }

func (r *round) simulateSteps(replan bool, steps int) {
	for i := range r.sites {
		r.sites[i].reset(replan)
	}
	for k := range steps {
		deciding := replan && k > 0
		if deciding && r.steps[k].cutting && r.steps[k].cut.first == k {
			r.sizeCut(r.steps[k].cut, k)
		}
		r.auction.reset()
		var firm float32
		for i := range r.sites {
			firm += r.openStep(&r.sites[i], k, deciding)
		}
		if deciding {
			r.clearAuction(k, firm)
		}
		for i := range r.sites {
			r.closeStep(&r.sites[i], k, deciding)
		}
	}
}

func (s *site) reset(replan bool) {
	if s.result = &s.following; replan {
		s.result = &s.ideal
	}
	*s.result = outcome{load: s.result.load}
	// Transformers start out of step with each other, so that small ones do not all release at once.
	s.releases = float32(s.position*7%10) / 10
	for i := range s.heaters {
		s.heaters[i].heaterState, s.heaters[i].ideal = s.heaters[i].initial, turns{}
	}
	for i := range s.batteries {
		s.batteries[i].batteryState, s.batteries[i].ideal = s.batteries[i].initial, turns{}
	}
}

// usage is what a site's devices take of its room in one step, before any new turn.
type usage struct {
	booked   float32 // as the ledger counts
	drawn    float32 // if every turn is used, and free thermostats do as foreseen
	variance float32 // of the thermostats that cannot be foreseen
	free     float32 // the variance of all free thermostats, if none could be
}

// openStep advances the devices that get no new turns, collects the others' bids
// that fit the transformer, and returns the site's expected load if every bid loses.
func (r *round) openStep(s *site, k int, deciding bool) float32 {
	var use usage
	s.bids = s.bids[:0]
	s.result.load[k] = s.other[k]
	idle := float32(0)
	for i := range s.batteries {
		r.openBattery(s, i, k, deciding, &use)
	}
	for i := range s.heaters {
		idle += r.openHeater(s, i, k, deciding, &use)
	}
	for i := range s.batteries {
		trial := s.batteries[i].batteryState
		idle += s.batteries[i].run(k, r.overrideRate(s, k), r.steps[k].hours)
		s.batteries[i].batteryState = trial
	}
	use.drawn += freeSigmas * sqrt(use.variance)
	s.doubt = doubtSigmas * sqrt(use.free)
	s.room, s.bookable = s.available[k]-use.drawn, s.grantable[k]-use.booked
	if deciding {
		s.admitBids()
		r.auction.enter(s.bids)
	}
	return s.result.load[k] + idle
}

// overrideRate returns the share of held homes that override in each hour of step k.
func (r *round) overrideRate(s *site, k int) float32 {
	if s.inScope.has(k) {
		return r.forecast.overrideRate()
	}
	return 0
}

// openHeater returns the heater's expected draw without a turn if it is to be decided, and otherwise advances it.
func (r *round) openHeater(s *site, i, k int, deciding bool, use *usage) float32 {
	h, hours := &s.heaters[i], r.steps[k].hours
	normal := h.normal[k]
	h.deciding = deciding && h.movable && (h.held || h.allowed > 0 && s.inScope.has(k))
	held := h.deciding || !h.overriding && h.following.held.has(k) && (!deciding || !h.movable)
	var rate float32
	if held {
		rate = r.overrideRate(s, k)
	}
	s.result.load[k] += h.overrides(rate, normal, hours)

	var draw float32
	switch {
	case h.deciding:
		draw = h.atFloor(normal, hours)
		use.drawn += draw
		if h.unplanned && r.cautious {
			use.booked += h.allowance
		}
		r.bidForHeat(s, i, k, draw)
	case held:
		turn := h.following.on.has(k)
		draw = h.heldDraw(turn, normal, hours)
		r.hold(s, h, k, turn, draw)
		use.drawn += most(draw, h.capIn(k, h.rated))
		use.booked += h.bookedIn(k, h.rated)
	default:
		if h.held {
			s.result.harm += earlyEndHours * most(0, h.droop-recoveredDroop)
			h.release()
		}
		variance := normal * most(0, h.rated-normal)
		if use.free += variance; h.switches >= 2 {
			use.variance += variance
		}
		draw = h.runFree(normal, hours)
		s.result.load[k] += (1 - h.overridden) * draw
		use.drawn += draw
		if h.movable {
			use.booked += h.allowance
		} else {
			use.booked += h.bookedIn(k, h.rated)
		}
	}
	if h.battery != nil {
		h.battery.heating = draw
	}
	if h.deciding {
		return (1 - h.overridden) * draw
	}
	return 0
}

// hold advances a heater under a cap.
func (r *round) hold(s *site, h *heater, k int, turn bool, draw float32) {
	step := &r.steps[k]
	h.runHeld(turn, draw, h.normal[k], step.hours)
	s.result.load[k] += (1 - h.overridden) * draw
	s.result.harm += most(0, h.droop-r.tolerated(h, step)) * step.hours
	if c := step.cut; c != nil && step.from < c.due && c.due <= step.until {
		s.result.cold += clamp(h.droop-recoveredDroop, 0, 1) * (1 - h.overridden)
	}
}

// capIn returns the cap of the plan that it follows, for a device whose turns have the given size.
func (m *member) capIn(k int, turn float32) float32 {
	if m.following.on.has(k) {
		return turn
	}
	return 0
}

// bookedIn returns what the ledger charges for the plan that it follows.
func (m *member) bookedIn(k int, turn float32) float32 {
	if m.unplanned || !m.following.held.has(k) {
		return most(m.allowance, m.capIn(k, turn))
	}
	return m.capIn(k, turn)
}

// bidForHeat enters a heater's claim to a turn, if it wants one. Idle is its draw without.
func (r *round) bidForHeat(s *site, i, k int, idle float32) {
	h, step := &s.heaters[i], &r.steps[k]
	normal := h.normal[k]
	var claim float32
	switch {
	case h.settles > 0 && !h.on || h.satisfied || h.brief > 0:
		return
	case h.settles > 0 || h.excluded:
		claim = mustRun
	case h.droop < nearlyWarm-h.band:
		return
	case s.inScope.has(k) && h.allowed > 0:
		if claim = h.coasted(normal, hours(step.cut.end-step.from)) - h.allowed; s.shed.has(k) && h.droop < h.deepest {
			return
		}
	case s.inScope.has(k):
		claim = mustRun // still recovering from an earlier cut, and unfit for this one
	case h.droop < -holdSwing || !h.on && h.droop < holdSwing && s.releases < 1:
		return
	default:
		claim = h.droop
		// A house that warms slowly cannot wait for its turn to come.
		if c := step.cut; c != nil && h.droop-(h.rated-normal)/h.capacity*most(0, hours(c.due-step.from)) > hurryDroop && step.from < c.due {
			claim += hurry
		}
	}
	claim += h.favour
	if h.on {
		claim += keepRunning
	}
	if h.following.on.has(k) {
		claim += keepBooked
	}
	extra := h.untilWarm(normal, step.hours, h.band) - idle
	if b := h.battery; b != nil && b.limit > 0 && s.inScope.has(k) {
		covered := b.supply(b.homeLoad[k]+idle+extra, step.hours) - b.supply(b.homeLoad[k]+idle, step.hours)
		if extra -= covered; extra < covered/4 && h.coasted(normal, hours(step.cut.end-step.from)) > coveredDroop {
			claim = mustRun
		}
	}
	charge := h.rated
	if h.unplanned && r.cautious {
		charge = most(0, h.rated-h.allowance)
	}
	s.bids = append(s.bids, bid{claim: claim, expected: (1 - h.overridden) * extra, drawn: h.rated - idle, booked: charge, device: int32(i)})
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
		use.drawn += b.capIn(k, b.charging)
		if b.held {
			b.limit = most(0, kW(b.plan.Discharge.At(step.middle())))
			break
		}
		if use.drawn += b.recharge(b.rated, step.hours); wasHeld && !b.overriding {
			s.result.harm += earlyRefillWeight * b.deficit()
		}
	case b.enlisted && s.inScope.has(k):
		b.held, b.limit = true, b.ration(k, step.hours, r.guide.batteryShare, r.guide.evenness)
	case b.deficit() == 0 && b.spare <= 0:
		b.held = false
	case b.held && (!s.inScope.has(k) || b.excluded):
		claim := batteryClaim * (1 + b.deficit()/b.resting) / 2
		if step.cut == nil || step.from >= step.cut.due {
			claim += batteryOverdue
		}
		if wasOn {
			claim += keepRunning / 2
		}
		if b.following.on.has(k) {
			claim += keepBooked
		}
		expected := (1 - b.overridden) * b.recharge(b.charging, step.hours)
		s.bids = append(s.bids, bid{claim: claim, expected: expected, drawn: b.charging, booked: b.charging, device: int32(i), battery: true})
	}
}

// closeStep advances the devices that were bidding, and the batteries, which follow their homes' load.
func (r *round) closeStep(s *site, k int, deciding bool) {
	for i := range s.bids {
		if b := &s.bids[i]; r.auction.wins(b) {
			s.room -= b.drawn
			if b.battery {
				s.batteries[b.device].ideal.on.add(k)
			} else {
				s.heaters[b.device].ideal.on.add(k)
			}
		}
	}
	step := &r.steps[k]
	if deciding {
		r.closeHeaters(s, k)
	}
	for i := range s.batteries {
		r.closeBattery(s, &s.batteries[i], k)
	}
	if over := -s.room - overloadTolerance*kW(s.Limit); over > 0 && !deciding {
		// What is far ahead may look different by then.
		s.result.overload += least(over, s.withdrawable()) * step.hours / (1 + hours(step.from-r.steps[0].from))
	}
}

// withdrawable returns the sum of the turns in the present step that a replan could take back.
func (s *site) withdrawable() (sum float32) {
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held && h.on && h.movable {
			sum += h.rated
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.held && b.on && b.movable {
			sum += b.charging
		}
	}
	return sum
}

func (r *round) closeHeaters(s *site, k int) {
	step := &r.steps[k]
	var warmest *heater
	// At the horizon plans must end, so the last homes go whether or not they are warm.
	left := hours(min(r.end(), r.cutEnd()+longestRecovery) - step.from)
	forced := left < releaseHours
	for i := range s.heaters {
		h := &s.heaters[i]
		if !h.deciding {
			continue
		}
		turn := h.ideal.on.has(k)
		draw := h.heldDraw(turn, h.normal[k], step.hours)
		h.ideal.held.add(k)
		r.hold(s, h, k, turn, draw)
		if h.battery != nil {
			h.battery.heating = draw
		}
		if h.excluded && h.droop < releaseDroop || h.brief > 0 && step.until >= h.brief {
			h.release()
			h.allowed = 0
		}
	}
	if step.cutting || step.ahead() && hours(step.cut.start-step.from) < releaseHours {
		return
	}
	if most(r.auction.claimAtBar(), s.refused) > releaseBar && !forced {
		return
	}
	s.releases += float32(len(s.heaters)) * step.hours / clamp(left, step.hours, releaseHours)
	// A house that is still behind long after the rest is one whose heater can hardly keep up, plan or no plan.
	warmEnough := releaseDroop + lateRelease*most(0, hours(step.from-s.cutEnd)-settledHours)
	for ; s.releases >= 1; s.releases-- {
		warmest = nil
		for i := range s.heaters {
			h := &s.heaters[i]
			caughtUp := h.droop < warmEnough && (h.on || h.droop < -holdSwing)
			if h.deciding && h.held && (caughtUp || forced) && (warmest == nil || h.droop < warmest.droop) {
				warmest = h
			}
		}
		if warmest == nil {
			s.releases = 1
			break
		}
		warmest.release()
	}
}

func (r *round) closeBattery(s *site, b *battery, k int) {
	if b.deciding {
		if b.on, b.limits[k] = b.ideal.on.has(k), b.limit; b.held {
			b.ideal.held.add(k)
		}
	}
	s.result.load[k] += b.run(k, r.overrideRate(s, k), r.steps[k].hours)
}

// The weights of harm, against one home being one degree too cold for an hour.
const (
	earlyEndHours     = 3   // a degree still owed when a plan ends
	earlyRefillWeight = 0.3 // a kWh that a battery lacks when its plan ends
)

// tolerated returns the droop that does no harm: the deepest during a cut, falling to recoveredDroop by the deadline.
func (r *round) tolerated(h *heater, step *step) float32 {
	if step.cut == nil {
		return recoveredDroop
	}
	left := clamp(1-hours(step.until-step.cut.end)/hours(step.cut.due-step.cut.end), 0, 1)
	return recoveredDroop + left*most(0, h.deepest-recoveredDroop)
}
