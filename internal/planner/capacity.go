package planner

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

var (
	// Homes should be within recoveredDroop of their setpoints by recoveryHours after a
	// cut, and all but settledDroop of the debt should be repaid by settledHours.
	recoveryHours = tune("recoveryHours", 5.5)
	settledHours  = tune("settledHours", 9)
	dueDroop      = tune("dueDroop", 0.33)
	settledDroop  = tune("settledDroop", 0.15)
	// overshoot is how much more than was asked a cut aims for, against error in its forecast.
	overshoot = tune("overshoot", 1.07)
	// endStretch lets the cut run a little deeper than its last step is expected to, by this share
	// for each hour left. Silent devices return, and the first guess at overrides is cautious.
	endStretch = tune("endStretch", 0.02)
	// Recovery aims at the ceiling. On a small feeder, whose load is noisy, it aims lower, so
	// that ceilingSigmas standard deviations would pass the ceiling by no more than ceilingPlay.
	ceilingSigmas, ceilingPlay = tune("ceilingSigmas", 3), tune("ceilingPlay", 0.018)
	// likelyOverrides is the share of the forecast rate of overrides, which errs high, that the depth of a cut reckons with.
	likelyOverrides = tune("likelyOverrides", 0.75)
	// deepening is how much deeper than it began a cut may become.
	deepening = tune("deepening", 1.04)
	// promiseShare is the part of the expected reduction that is promised.
	promiseShare = tune("promiseShare", 0.96)
)

const (
	recoveredDroop = 0.5
	// leastDroop is the shallowest cut that is worth a plan.
	leastDroop = 0.3
	// Enough homes are asked that they could give this many times the ask.
	firstMargin, laterMargin = 2, 1.4
	// passingSilence is the share of devices that is out of touch at any time, and soon back.
	passingSilence = 0.05
	// Below smallFeeder homes, the peak with no event is set by thermostats that happen to
	// be on together, and lies at least coincidentTurns heaters above the peak of the mean.
	smallFeeder, coincidentTurns = 800, 2
	// fullDuty is the most of the time that a heater can be counted on to have a turn.
	fullDuty = 0.97
	// The no-event peak is looked for from peakBefore the first cut until peakAfter the last, or the step if that is later.
	peakBefore, peakAfter protocol.Minute = 60, 120
)

// recoveryCeiling returns the most that the section should draw in each step outside a cut.
func (r *round) recoveryCeiling() []float32 {
	var pct int32
	for _, o := range r.orders {
		pct = max(pct, o.CeilingPct)
	}
	if pct == 0 {
		pct = 100
	}
	swing, homes := r.swing()
	ceiling := r.series()
	for k, step := range r.steps {
		from, until := r.steps[0].from, step.until
		if step.cut != nil {
			from, until = r.cuts[0].start-peakBefore, max(until, step.cut.end+peakAfter)
		}
		peak := kW(r.forecast.Peak(from, until)) * float32(pct) / 100
		if homes < smallFeeder {
			peak += coincidentTurns * r.largestTurn()
		} else {
			peak = least(peak, peak*(1+ceilingPlay)-ceilingSigmas*swing)
		}
		// A ceiling under the no-event load would be a second cut.
		ceiling[k] = most(peak, r.baseline[k])
	}
	return ceiling
}

func (r *round) largestTurn() (kW float32) {
	for i := range r.sites {
		kW = most(kW, r.sites[i].meanTurn)
	}
	return kW
}

// swing returns one standard deviation of the section's load with no event, from thermostats being on or off, and its number of homes.
func (r *round) swing() (kW float32, homes int) {
	for i := range r.sites {
		kW, homes = kW+r.sites[i].swing*r.sites[i].swing, homes+len(r.sites[i].Homes)
	}
	return sqrt(kW), homes
}

// capacity is what some homes could give to the rest of a cut, before overrides.
type capacity struct {
	// heat and charge are the kWh that heaters and batteries could give.
	heat, charge float32
	// last is the reduction that they could hold in the last step, and rebound what it would turn into if all overrode.
	last, rebound float32
	// covered is the mean load that batteries could cover.
	covered float32
	// owed is the kWh that houses would owe at the end, and drained the kWh that batteries would.
	owed, drained float32
	// allowed is the kWh that houses would owe if each were as cold as is allowed.
	allowed float32
	// mass is the kWh in one degree of every house that takes part, and leak that times the share forgiven each hour.
	mass, leak float32
}

func (c *capacity) add(d capacity) {
	c.heat, c.charge, c.last, c.rebound = c.heat+d.heat, c.charge+d.charge, c.last+d.last, c.rebound+d.rebound
	c.covered, c.owed, c.drained = c.covered+d.covered, c.owed+d.owed, c.drained+d.drained
	c.allowed, c.mass, c.leak = c.allowed+d.allowed, c.mass+d.mass, c.leak+d.leak
}

// sizeCut decides, at step k, how cold each home may be when a cut ends, and how deep the cut can be.
func (r *round) sizeCut(c *cut, k int) {
	if r.local {
		r.enlist(c, k)
		return
	}
	r.guide.reach = 1
	whole := r.enlist(c, k)
	level := r.level(c, k, whole)
	var ask float32
	for j := k; j <= c.last; j++ {
		ask = most(ask, r.steps[j].aim(math.MaxFloat32))
	}
	// The margin is wider at the call, so that few homes are drawn in later.
	margin := float32(laterMargin)
	if r.first {
		margin = firstMargin
	}
	// Those who are held must also make up for the swings of those who are not.
	swing, _ := r.swing()
	if wanted := margin * (ask + swing); wanted < level {
		r.guide.reach = wanted / level
	} else if level < ask && !r.feederBound {
		r.guide.reach = 2
	}
	if r.guide.reach != 1 {
		whole = r.enlist(c, k)
		level = r.level(c, k, whole)
	}
	// Firm power is the worst quarter of an hour, so a cut that deepens as it goes only adds debt.
	if k == 1 && r.guide.level > 0 && c.start < r.steps[0].from {
		level = least(level, r.guide.level*deepening)
	} else if c == r.steps[1].cut {
		r.guide.level = level
	}
	var deepest float32
	for j := k; j <= c.last; j++ {
		step := &r.steps[j]
		if aim := step.aim(level); step.ask > 0 {
			r.ceiling[j] = r.baseline[j] - aim
			deepest = most(deepest, aim)
		}
	}
	r.guide.batteryShare, r.guide.evenness = 1, 1
	if deepest > 0 && whole.covered > 0 {
		r.guide.batteryShare = least(1, 0.9*deepest/whole.covered)
		r.guide.evenness = clamp(2*whole.covered/deepest-0.5, 0, 1)
	}
}

// aim returns the reduction to plan for, if the cut can be as deep as level. A promise outranks the level.
func (s *step) aim(level float32) float32 {
	return most(least(s.ask*overshoot, level), s.promised/promiseShare)
}

// enlist sets what is allowed of every device, and returns their capacity.
func (r *round) enlist(c *cut, k int) (whole capacity) {
	for i := range r.sites {
		s := &r.sites[i]
		own := r.enlistSite(s, c, k, 1, 1)
		if share := r.repayable(c, own, s.spare); share < 1 {
			if r.forcedDebt(s, c, k) > share*own.owed+leastDroop*own.mass && !s.holds() {
				share = 0
			}
			own = r.enlistSite(s, c, k, share*own.owed/most(own.allowed, 1e-3), share)
			s.bound = BoundHeadroom
		}
		if whole.add(own); r.cautious {
			r.shortenFirstPlans(s, c, k, own)
		}
	}
	return whole
}

// forcedDebt returns the kWh that a site's homes would be denied for lack of room, if held from step k to the end of a cut.
func (r *round) forcedDebt(s *site, c *cut, k int) (denied float32) {
	for j := k; j <= c.last; j++ {
		denied = most(0, denied-s.spare[j]*r.steps[j].hours)
	}
	return denied
}

// holds reports whether any of a site's heaters is under a cap.
func (s *site) holds() bool {
	return slices.ContainsFunc(s.heaters, func(h heater) bool { return h.held })
}

// enlistSite sets what is allowed of a site's devices, as a share of what their own comfort allows.
func (r *round) enlistSite(s *site, c *cut, k int, share, batteryShare float32) (sum capacity) {
	s.bound = BoundDevices
	if !s.inScope.has(k) && !s.inScope.has(c.last) {
		share, batteryShare = 0, 0
	}
	var comfortable, limited int
	for i := range s.heaters {
		h := &s.heaters[i]
		if h.allowed = 0; !h.available(c) {
			continue
		}
		if !r.calledOn(s, &h.member, k) {
			comfortable++
			continue
		}
		if allowed := share * r.allowedDroop(h, c); allowed >= leastDroop {
			h.allowed = allowed
			own, whole := r.heaterCapacity(h, c, k)
			if sum.add(own); whole {
				comfortable++
				continue
			}
		}
		limited++
	}
	for i := range s.batteries {
		b := &s.batteries[i]
		if b.enlisted = batteryShare > 0 && b.available(c) && r.calledOn(s, &b.member, k); b.enlisted {
			sum.add(r.batteryCapacity(b, c, k, batteryShare))
		}
	}
	switch {
	case 2*(comfortable+limited) < len(s.Homes):
	case limited > comfortable:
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

// calledOn reports whether a device is among those needed for the cut in step k.
func (r *round) calledOn(s *site, m *member, k int) bool {
	return m.rank < r.guide.reach || m.following.held.has(k) || s.shed.has(k)
}

// allowedDroop returns the droop at the end of a cut that is comfortable, and that the heater can make good in time.
func (r *round) allowedDroop(h *heater, c *cut) float32 {
	var gain float32
	for j := c.last + 1; j < len(r.steps) && r.steps[j].middle() < c.due; j++ {
		gain += (fullDuty*h.rated - h.normal[j]) * r.steps[j].hours
	}
	if gain <= 0 {
		return 0
	}
	return least(h.deepest, (recoveredDroop+gain/h.capacity)*(1+h.leak*hours(c.due-c.end)/2))
}

// heaterCapacity returns what a heater could give, and whether it could stay off throughout.
func (r *round) heaterCapacity(h *heater, c *cut, k int) (own capacity, whole bool) {
	var normal float32
	for j := k; j <= c.last; j++ {
		normal += h.normal[j] * r.steps[j].hours
	}
	length := hours(c.end - r.steps[k].from)
	coasted := h.coasted(normal/length, length)
	droop := least(coasted, most(h.allowed, h.droop))
	return capacity{
		heat:    normal - (coasted-droop)*h.capacity,
		last:    h.normal[c.last],
		rebound: most(0, h.rated-h.normal[c.last]),
		owed:    droop * h.capacity,
		allowed: h.allowed * h.capacity,
		mass:    h.capacity,
		leak:    h.capacity * h.leak,
	}, coasted <= h.allowed
}

func (r *round) batteryCapacity(b *battery, c *cut, k int, share float32) capacity {
	b.needed, b.kept = 0, b.resting-share*(b.resting-b.reserve)
	for j := k; j <= c.last; j++ {
		b.needed += b.homeLoad[j] * r.steps[j].hours
	}
	length := hours(c.end - r.steps[k].from)
	covered := least(b.spendable(), b.needed)
	// Beyond its home's load, it can only run the heater some of the time.
	charge := (covered + b.spendable()) / 2
	return capacity{
		charge:  charge,
		covered: covered / length,
		last:    least(b.homeLoad[c.last], b.spendable()/r.steps[c.last].hours),
		drained: b.deficit() + charge/b.efficiency,
	}
}

// repayable returns the share of the debt in a capacity that spare room can repay in time.
func (r *round) repayable(c *cut, debt capacity, spare []float32) float32 {
	if debt.mass+debt.drained == 0 {
		return 1
	}
	var byRecovery, bySettled, repaid, lowest float32
	for j := c.last + 1; j < len(r.steps); j++ {
		since := hours(r.steps[j].from - c.end)
		if since >= settledHours {
			break
		}
		repaid += spare[j] * r.steps[j].hours
		lowest, bySettled = least(lowest, repaid), repaid
		if r.steps[j].middle() < c.due {
			byRecovery = repaid
		}
	}
	// While it is being repaid, a debt is half as large on average, and so is what is forgiven of it.
	leak := debt.leak / most(debt.mass, 1e-3) / 2
	owed := most(debt.owed, 1e-3)
	return clamp(min(
		(byRecovery+dueDroop*debt.mass)*(1+leak*hours(c.due-c.end))/owed,
		(bySettled+settledDroop*debt.mass)/(owed/(1+leak*settledHours)+debt.drained),
		1+lowest/owed, // room may be short at first, and homes then go on cooling
	), 0, 1)
}

// level returns the deepest flat cut that a capacity and the ceiling on recovery allow.
func (r *round) level(c *cut, k int, whole capacity) float32 {
	length, stray := hours(c.end-r.steps[k].from), r.stray(c)
	spare := r.series()
	for j := range spare {
		spare[j] = r.ceiling[j] - r.baseline[j]
	}
	share := r.repayable(c, whole, spare)
	// limits returns the power that could be held at the end, and the level that the energy allows.
	limits := func(overrideRate, turnout float32) (power, level float32) {
		overridden := 1 - float32(math.Exp(-float64(overrideRate*length)))
		power = turnout*(whole.last*(1-overridden)-whole.rebound*overridden) - stray
		energy := turnout*(whole.heat+whole.charge)*(1-overridden/2) - (1-share)*(whole.owed+whole.drained)
		return power, r.fill(c, k, energy-(whole.rebound*overridden/2+stray)*length)
	}
	_, r.safeLevel = limits(r.forecast.overrideRate(), 1)
	power, level := limits(r.forecast.overrideRate()*likelyOverrides, 1+least(r.awaited(), passingSilence))
	r.feederBound = share < 1 && level < power
	if r.steps[c.last].ask*overshoot <= power && r.steps[k].ask > r.steps[c.last].ask {
		return level // the end asks for less, and does not limit what comes before
	}
	return least(level, power*(1+endStretch*length))
}

// awaited returns the share of heaters that would have a plan if they were not silent.
func (r *round) awaited() float32 {
	var silent, all float32
	for i := range r.sites {
		for j := range r.sites[i].heaters {
			if h := &r.sites[i].heaters[j]; h.silent && h.plan == nil {
				silent++
			}
			all++
		}
	}
	return silent / most(all, 1)
}

// stray returns what homes that have overridden will draw above normal at the end of a cut.
func (r *round) stray(c *cut) (extra float32) {
	for i := range r.sites {
		for j := range r.sites[i].heaters {
			h := &r.sites[i].heaters[j]
			if surplus := h.rated - h.normal[c.last]; h.overriding && h.on && (h.droop+h.band)*h.capacity > surplus*hours(c.end-r.steps[c.first].from) {
				extra += most(0, surplus)
			}
		}
	}
	return extra
}

// fill returns the highest level that the given energy can sustain from step k on. Steps
// that ask for less, or were promised more, are reckoned in proportion.
func (r *round) fill(c *cut, k int, energy float32) float32 {
	var deepest, asked float32
	for j := k; j <= c.last; j++ {
		aim := r.steps[j].aim(math.MaxFloat32)
		deepest, asked = most(deepest, aim), asked+aim*r.steps[j].hours
	}
	if asked <= energy {
		return deepest * energy / most(asked, 1e-3)
	}
	low, high := float32(0), deepest
	for range 16 {
		level, used := (low+high)/2, float32(0)
		for j := k; j <= c.last; j++ {
			used += r.steps[j].aim(level) * r.steps[j].hours
		}
		if used > energy {
			high = level
		} else {
			low = level
		}
	}
	return low
}
