package planner

import (
	"cmp"
	"slices"
)

// A claim is in degrees. A heater's is how cold its house is or will be, and the rest are set against that.
const (
	// keepRunning favours a turn in progress, for fewer and longer turns.
	keepRunning = 0.3
	// keepBooked favours a turn that is already booked, so that replans change little.
	keepBooked = 0.2
	// An empty battery claims batteryClaim, so it waits until homes are nearly warm. It
	// claims batteryOverdue more once it has only batteryGrace hours to spare before it should be full.
	batteryClaim, batteryOverdue, batteryGrace = 0.4, 0.25, 1.5
	// batteryMost caps its claim, bonuses included, below that of a home that is no longer warm.
	batteryMost = 0.6
	// In recovery, a home within warmDroop of its setpoint claims at most warmMost, and so yields to an overdue battery.
	// A dip counts against that only beyond harmlessDip, or houses with light air would never yield.
	warmDroop, warmMost, harmlessDip = 0.2, 0.44, 0.12
	// In recovery, claims rise twice as fast over the steepSpan degrees from steepFrom,
	// so that no bonus keeps one home running while another has yet to count as recovered.
	steepFrom, steepSpan = 0.3, 0.4
	// A house that a turn warms by less than briskWarming degrees an hour claims what it would lag by in slowHours.
	// In deep cold such houses need nearly every turn, and are otherwise the last to recover.
	briskWarming, slowHours = 0.5, 1.2
	// patientClaim is the claim below which a turn can wait for a safer moment.
	patientClaim = 0.55
	// holdSwing is how far from its setpoint a recovered home drifts while it awaits release.
	holdSwing = 0.2
	// nearlyWarm is how close to the top of its swing a house is no longer worth a turn.
	nearlyWarm = 0.08
	// coveredDroop is the droop at the end of a cut above which spare battery energy is spent on heat.
	coveredDroop = 0.8
)

// bid is a device's claim to a turn in one step.
type bid struct {
	claim float32
	// What the turn adds, in kW: to the section's expected load, to the transformer's
	// load if it is used in full, and to the ledger's charge.
	expected, drawn, booked float32
	device                  int32
	battery                 bool
	// mayLeave means that its plan could end instead, and leaves that it will if the bid wins.
	mayLeave, leaves bool
}

// bidForHeat enters a heater's claim to a turn, if it wants one. Idle is its draw without.
func (r *round) bidForHeat(s *site, i, k int, idle float32, use *usage) {
	h, step := &s.heaters[i], &r.steps[k]
	charge := h.rated
	if use.drawn += idle; h.unplanned && r.first {
		use.booked, charge = use.booked+h.allowance, most(0, h.rated-h.allowance)
	}
	claim, wanted := r.heatClaim(s, h, k)
	if !wanted {
		return
	}
	claim += h.favour + h.keepBooked(k)
	if h.on {
		claim += keepRunning
	}
	if h.droop+most(0, h.dip(h.normal[k], step.hours)-harmlessDip) < warmDroop && claim < mustRun && !step.ahead() {
		claim = least(claim, warmMost)
	}
	extra := h.untilWarm(h.normal[k], step.hours) - idle
	if b := h.battery; b != nil && b.limit > 0 && s.inScope.has(k) {
		covered := b.supply(b.homeLoad[k]+idle+extra, step.hours) - b.supply(b.homeLoad[k]+idle, step.hours)
		if extra -= covered; extra < covered/4 && h.coasted(h.normal[k], hours(step.cut.end-step.from)) > coveredDroop {
			claim = mustRun // it costs the section next to nothing
		}
	}
	s.bids = append(s.bids, bid{
		claim: claim, expected: (1 - h.overridden) * extra, drawn: h.rated - idle, booked: charge, device: int32(i),
		mayLeave: r.mayLeave(h, k, claim),
	})
}

// heatClaim returns how much a held heater needs a turn in step k.
func (r *round) heatClaim(s *site, h *heater, k int) (claim float32, wanted bool) {
	step := &r.steps[k]
	switch {
	case h.settles > 0 && !h.on || h.satisfied:
		return 0, false
	case h.settles > 0 || h.excluded:
		return mustRun, true
	case h.droop < nearlyWarm-h.band || s.shed.has(k) && h.droop < h.deepest:
		return 0, false
	case h.allowed > 0 && (s.inScope.has(k) || r.preheats(k)):
		// How much too cold it would end the cut, if it got no more heat. Light and leaky homes thus heat early.
		return h.coasted(h.normal[k], hours(step.cut.end-max(step.from, step.cut.start))) - h.allowed, true
	case s.inScope.has(k):
		return mustRun, true // it is still recovering from an earlier cut, and unfit for this one
	}
	droop := h.droop + h.dip(h.normal[k], step.hours)
	claim = droop + clamp(droop-steepFrom, 0, steepSpan)
	if droop > holdSwing {
		claim += slowHours * clamp(briskWarming-(h.rated-h.normal[k])/h.capacity, 0, briskWarming)
	}
	return claim, droop >= holdSwing || droop >= -holdSwing && (h.on || s.releases >= 1)
}

// bidForCharge enters a battery's claim to a turn.
func (r *round) bidForCharge(s *site, i, k int, wasOn bool) {
	b, step := &s.batteries[i], &r.steps[k]
	claim := batteryClaim*(1+b.deficit()/b.resting)/2 + b.keepBooked(k)
	if step.cut == nil || hours(step.cut.settled()-step.from) <= b.deficit()/b.charging+batteryGrace {
		claim += batteryOverdue
	}
	if wasOn {
		claim += keepRunning / 2
	}
	expected := (1 - b.overridden) * b.recharge(b.charging, step.hours)
	s.bids = append(s.bids, bid{claim: least(claim, batteryMost), expected: expected, drawn: b.charging, booked: b.charging, device: int32(i), battery: true})
}

func (m *member) keepBooked(k int) float32 {
	if m.following.on.has(k) {
		return keepBooked
	}
	return 0
}

// admitBids keeps the strongest bids that fit the transformer.
func (s *site) admitBids() {
	var drawn, booked float32
	for i := range s.bids {
		drawn, booked = drawn+s.bids[i].drawn, booked+s.bids[i].booked
	}
	if s.refused = lowestClaim; drawn <= s.room-s.doubt && booked <= least(s.bookable, s.underCeiling) {
		return
	}
	sortBids(s.bids)
	drawn, booked = 0, 0
	var leaving float32 // what the ledger charges for the catching up of those that leave
	kept := s.bids[:0]
	for _, b := range s.bids {
		room := s.room
		if b.claim < patientClaim {
			room -= s.doubt
		}
		var catchUp float32
		if b.mayLeave && booked+b.booked > s.bookable {
			if b.leaves = true; s.heaters[b.device].held {
				catchUp = b.booked
			}
			b.booked = 0
		}
		underCeiling := b.booked+catchUp == 0 || booked+leaving+b.booked+catchUp <= s.underCeiling
		if drawn+b.drawn <= room && underCeiling && (b.leaves || booked+b.booked <= s.bookable) {
			kept, drawn, booked, leaving = append(kept, b), drawn+b.drawn, booked+b.booked, leaving+catchUp
		} else {
			s.refused = most(s.refused, b.claim)
		}
	}
	s.bids = kept
}

// sortBids puts the strongest first. On the usual twenty, the library's sort takes a fifth of an offer's time.
func sortBids(bids []bid) {
	if len(bids) > 64 {
		slices.SortStableFunc(bids, func(a, b bid) int { return cmp.Compare(b.claim, a.claim) })
		return
	}
	for i, b := range bids {
		for ; i > 0 && bids[i-1].claim < b.claim; i-- {
			bids[i] = bids[i-1]
		}
		bids[i] = b
	}
}
