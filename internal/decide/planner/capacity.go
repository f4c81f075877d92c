package planner

const (
	// Homes should be within recoveredDroop of their setpoints by recoveryHours after a cut,
	// for which their mean must be within dueDroop. By settledHours it should be within settledDroop.
	recoveryHours  = 5.5
	dueDroop       = 0.33
	settledHours   = 9
	settledDroop   = 0.13
	recoveredDroop = 0.5
	// leastDroop is the shallowest cut that is worth a plan.
	leastDroop = 0.3
	// leastRepaid is the share of its heat debt that a transformer must have room for. The rest may be left to leak away.
	leastRepaid = 0.7
	// fullDuty is the most of the time that a heater can be counted on to have a turn.
	fullDuty = 0.97
)

// capacity is what some homes could give to the rest of a cut, before overrides.
type capacity struct {
	// heat and charge are the kWh that heaters and batteries could give.
	heat, charge float32
	// last is the reduction that they could hold in the last step, and rebound what it would turn into if all overrode.
	last, rebound float32
	// covered is the mean load that batteries could cover.
	covered float32
	// spendable is the kWh that batteries would give if nothing but their charge held them back.
	spendable float32
	// owed is the kWh that houses would owe at the end, and drained the kWh that batteries would.
	owed, drained float32
	// allowed is the kWh that houses would owe if each were as cold as is allowed.
	allowed float32
	// mass is the kWh in one degree of every house that takes part, and leak that times the share forgiven each hour.
	mass, leak float32
	// spared is the kWh in one degree of the houses that could take part, and are left alone.
	// They end with no debt, so the rest may keep a little more.
	spared float32
	// dips is the kWh by which houses with light air must be warmer on average, not to grow cold between turns.
	dips float32
}

func (c *capacity) add(d capacity) {
	c.heat, c.charge, c.last, c.rebound = c.heat+d.heat, c.charge+d.charge, c.last+d.last, c.rebound+d.rebound
	c.dips, c.spared = c.dips+d.dips, c.spared+d.spared
	c.covered, c.owed, c.drained = c.covered+d.covered, c.owed+d.owed, c.drained+d.drained
	c.spendable += d.spendable
	c.allowed, c.mass, c.leak = c.allowed+d.allowed, c.mass+d.mass, c.leak+d.leak
}

// enlist sets what is allowed of every device in a cut, and returns their capacity.
func (r *round) enlist(c *cut) (whole capacity) {
	for i := range r.sites {
		s := &r.sites[i]
		own := r.enlistSite(s, c, inFull)
		if share := r.bearable(s, c, own); share != inFull && !s.shed.has(c.first) {
			own, s.bound = r.enlistSite(s, c, share), BoundHeadroom
		}
		whole.add(own)
	}
	return whole
}

// bearable returns the part of its capacity that a site has the room to repay.
func (r *round) bearable(s *site, c *cut, own capacity) portion {
	room := r.repayment(c, s.spare)
	share := room.covers(c, own)
	// However small a debt, most of it must find room before the plans have to end.
	if share.heat*own.owed*leastRepaid > room.byDeadline {
		share.heat = room.byDeadline / (own.owed * leastRepaid)
	}
	share.charge = least(share.charge, room.byDeadline/most(own.drained*leastRepaid, 1e-3))
	if share != inFull && r.forcedDebt(s, c) > share.heat*own.owed+leastDroop*own.mass && !s.holds() {
		return portion{}
	}
	if share.heat < 1 {
		share.heat *= own.owed / most(own.allowed, 1e-3)
	}
	return share
}

// forcedDebt returns the kWh that a site's homes would be denied for lack of room, if held for the rest of a cut.
func (r *round) forcedDebt(s *site, c *cut) (denied float32) {
	for k := c.first; k <= c.last; k++ {
		denied = most(0, denied-s.spare[k]*r.steps[k].hours)
	}
	return denied
}

// holds reports whether any of a site's heaters is under a cap.
func (s *site) holds() bool {
	for i := range s.heaters {
		if s.heaters[i].held {
			return true
		}
	}
	return false
}

// enlistSite sets what is allowed of a site's heaters and batteries, as shares of what each could bear alone.
func (r *round) enlistSite(s *site, c *cut, share portion) (sum capacity) {
	if !s.inScope.has(c.first) && !s.inScope.has(c.last) {
		share = portion{}
	}
	var available, limited int
	for i := range s.heaters {
		h := &s.heaters[i]
		if h.allowed = 0; !h.available(c) {
			continue
		}
		if available++; !r.calledOn(s, &h.member, c) {
			continue
		}
		if h.allowed = r.allowedDroop(s, h, c, share.heat); h.allowed == 0 {
			limited, sum.spared = limited+1, sum.spared+h.spared()
			continue
		}
		own, whole := r.heaterCapacity(h, c)
		if sum.add(own); !whole {
			limited++
		}
	}
	for i := range s.batteries {
		b := &s.batteries[i]
		if b.enlisted = share.charge > 0 && b.available(c) && r.calledOn(s, &b.member, c); b.enlisted {
			sum.add(r.batteryCapacity(b, c, share.charge))
		}
	}
	switch {
	case 2*available < len(s.heaters):
		s.bound = BoundDevices
	case 2*limited > available:
		s.bound = BoundComfort
	default:
		s.bound = BoundLoad
	}
	return sum
}

// available reports whether a device can be counted on in a cut.
func (m *member) available(c *cut) bool {
	return !m.overriding && !m.excluded && (m.movable || m.following.held.has(c.last))
}

// calledOn reports whether a device is among those needed for a cut.
func (r *round) calledOn(s *site, m *member, c *cut) bool {
	return m.rank < r.guide.reach || m.following.held.has(c.first) || m.following.held.has(c.last) || s.shed.has(c.first)
}

// allowedDroop returns a share of the droop at the end of a cut that is comfortable,
// and that the heater can make good in time. It is zero if that is not worth a plan.
func (r *round) allowedDroop(s *site, h *heater, c *cut, share float32) float32 {
	if s.shed.has(c.first) {
		return h.deepest
	}
	var gain, gained float32
	for k := c.last + 1; k < len(r.steps) && r.steps[k].from < c.due; k++ {
		gained += (fullDuty*h.rated - h.normal[k]) * r.steps[k].hoursBefore(c.due)
		gain = most(gain, gained)
	}
	allowed := share * least(h.deepest, (recoveredDroop+gain/h.capacity)*(1+h.leak*hours(c.due-c.end)/2))
	if gain <= 0 || allowed < leastDroop {
		return 0
	}
	return allowed
}

// heaterCapacity returns what a heater could give, and whether it could stay off throughout.
func (r *round) heaterCapacity(h *heater, c *cut) (own capacity, whole bool) {
	var normal float32
	for k := c.first; k <= c.last; k++ {
		normal += h.normal[k] * r.steps[k].hours
	}
	length := r.remaining(c)
	coasted := h.coasted(normal/length, length)
	droop := least(coasted, most(h.allowed, h.droop))
	return capacity{
		heat:    normal - (coasted-droop)*h.capacity,
		last:    h.normal[c.last],
		rebound: most(0, h.rated-h.normal[c.last]),
		owed:    droop * h.capacity,
		allowed: h.allowed * h.capacity,
		dips:    dippingShare * h.capacity * h.dip(h.normal[c.last], hours(fineStep)),
		mass:    h.capacity,
		leak:    h.capacity * h.leak,
	}, coasted <= h.allowed
}

func (r *round) batteryCapacity(b *battery, c *cut, share float32) capacity {
	b.needed, b.kept = 0, b.resting-share*(b.resting-b.reserve)
	var usual float32 // kWh that it would supply anyway, which cut nothing
	for k := c.first; k <= c.last; k++ {
		b.needed += b.homeLoad[k] * r.steps[k].hours
		usual += b.usual[k] * r.steps[k].hours
	}
	length := r.remaining(c)
	b.kept = most(b.kept-usual, b.reserve)
	spendable := most(0, b.spendable()-usual)
	covered := least(spendable, most(0, b.needed-usual))
	// Beyond its home's load, it can only run the heater some of the time.
	charge := (covered + spendable) / 2
	return capacity{
		charge:    charge,
		covered:   covered / length,
		spendable: spendable,
		last:      least(most(0, b.homeLoad[c.last]-b.usual[c.last]), spendable/r.steps[c.last].hours),
		drained:   b.deficit() + charge/b.efficiency,
	}
}

// portion is a share of what heaters could bear, and one of what batteries could.
type portion struct{ heat, charge float32 }

var inFull = portion{1, 1}

// repayment is the kWh of spare room that follows a cut. A debt that has been repaid
// stays so, even if the night then leaves no room, so each figure is the most that is reached.
type repayment struct {
	byRecovery, bySettled, byDeadline float32
	// shortfall is how much more homes are denied, if room is short at first.
	shortfall float32
}

func (r *round) repayment(c *cut, spare []float32) (p repayment) {
	var repaid float32
	for k := c.last + 1; k < len(r.steps) && hours(r.steps[k].from-c.end) < settledHours; k++ {
		if r.steps[k].from < c.due {
			p.byRecovery = most(p.byRecovery, repaid+spare[k]*r.steps[k].hoursBefore(c.due))
		}
		repaid += spare[k] * r.steps[k].hours
		if r.steps[k].from < c.deadline() {
			p.byDeadline = most(p.byDeadline, repaid)
		}
		if p.bySettled = most(p.bySettled, repaid); p.byRecovery == 0 {
			p.shortfall = most(p.shortfall, -repaid)
		}
	}
	return p
}

// covers returns the part of the debt in a capacity that can be repaid in time.
// Homes are due first, so batteries may give more than their share where the room comes late.
func (p repayment) covers(c *cut, debt capacity) portion {
	if debt.mass+debt.drained == 0 {
		return inFull
	}
	// While it is being repaid, a debt is half as large on average, and so is what is forgiven of it.
	leak := debt.leak / most(debt.mass, 1e-3) / 2
	owed := most(debt.owed, 1e-3)
	settling, unforgiven := p.bySettled+settledDroop*(debt.mass+least(debt.mass, debt.spared)), owed/(1+leak*settledHours)
	heat := clamp(min(
		(p.byRecovery+dueDroop*debt.mass-debt.dips)*(1+leak*hours(c.due-c.end))/owed,
		settling/(unforgiven+debt.drained),
		1-p.shortfall/owed,
	), 0, 1)
	return portion{heat, clamp(least(p.bySettled, settling-heat*unforgiven)/most(debt.drained, 1e-3), 0, 1)}
}
