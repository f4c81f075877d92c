package planner

import "math"

const (
	// A cut aims overshoot deeper than was asked, and promises only what leaves promiseMargin
	// in hand. Both come on top of noiseSigmas of the section's own swing.
	overshoot     = 1.04
	promiseMargin = 1.02
	noiseSigmas   = 0.8
	// likelyOverrides is the share of the forecast rate of overrides, which errs high, that the depth of a cut reckons with.
	// Replans before it begins use hopedOverrides: too deep a start costs a little debt, and too shallow a one sets the firm figure.
	likelyOverrides, hopedOverrides = 0.75, 0.55
	// endStretch lets a cut run deeper than its last step is expected to, by this share for each hour left, in case that was underrated.
	endStretch = 0.02
	// deepening is how much deeper than it began a cut may become.
	deepening = 1.04
	// Enough homes are asked that they could give this many times the ask. The
	// margin is wider at the call, so that few have to be drawn in later.
	firstMargin, laterMargin = 2, 1.4
	// Furnaces are asked too if the rest cannot give furnaceMargin times the ask.
	furnaceMargin = 1.1
	// passingSilence is the share of devices that is out of touch at any time, and soon back.
	passingSilence = 0.05
	// mostNoise bounds the allowance for noise, in kW a home. In a small section it would otherwise outweigh the ask.
	mostNoise = 0.05
)

// guide is what a whole round decided for the section.
type guide struct {
	// bars is the auction's bar over time.
	bars []bar
	// level is the depth, in kW, at which the present cut began, if that is known.
	level float32
	// rise is passedRise.
	rise float32
	// reach is the rank below which devices are asked to take part.
	reach float32
	// preheat means that homes should be warmed ahead of the cut.
	preheat bool
	// batteryShare and evenness are arguments of battery.ration.
	batteryShare, evenness float32
	// withheld is the share of their spendable charge that batteries keep, since the cut needs no more.
	withheld float32
}

// preheats reports whether homes are being warmed for a cut in step k.
func (r *round) preheats(k int) bool {
	c := r.steps[k].cut
	return r.guide.preheat && c != nil && 0 < c.warming && c.warming <= k && k < c.first
}

// sizeCut decides who takes part in a cut, how cold each home may be when it
// ends, and how deep it can be. It goes by the state of the homes in step k.
func (r *round) sizeCut(c *cut, k int) {
	if r.local {
		r.enlist(c)
		r.withholdCharge()
		return
	}
	whole, level := r.recruit(c)
	if k == c.warming {
		r.guide.preheat = level < furnaceMargin*r.deepestAim(c, math.MaxFloat32) || r.someHeater(func(h *heater) bool { return h.preheating(c) })
		return
	}
	// Firm power is the worst quarter of an hour, so a cut that deepens as it goes only adds debt.
	if c.start < r.steps[0].from && r.guide.level > 0 {
		level = least(level, r.guide.level*deepening)
	} else if c == r.steps[1].cut {
		r.guide.level = level
	}
	for j := c.first; j <= c.last; j++ {
		if aim := r.aim(j, level); aim > 0 {
			r.ceiling[j] = r.baseline[j] - aim
		}
	}
	r.guide.batteryShare, r.guide.evenness = 1, 1
	if deepest := r.deepestAim(c, level); deepest > 0 && whole.covered > 0 {
		// Batteries take at most nine tenths, since only heaters can trim a step.
		r.guide.batteryShare = least(1, 0.9*deepest/whole.covered)
		r.guide.evenness = clamp(2*whole.covered/deepest-0.5, 0, 1)
	}
	// Large batteries could outdo the whole cut, which would add to the debt and not to firm power.
	r.guide.withheld = 0
	if needed := r.energy(c, level); 0 < needed && needed < whole.spendable {
		r.guide.withheld = 1 - needed/whole.spendable
	}
	r.withholdCharge()
}

func (r *round) withholdCharge() {
	for i := range r.sites {
		for j := range r.sites[i].batteries {
			if b := &r.sites[i].batteries[j]; b.enlisted && r.sites[i].shed == (stepSet{}) {
				b.kept += r.guide.withheld * b.spendable()
			}
		}
	}
}

// preheating reports whether a heater's plan already holds it just before a cut.
func (h *heater) preheating(c *cut) bool { return !h.stale && h.following.held.has(c.first-1) }

// recruit enlists as many devices as a cut needs, and returns their capacity and the level that it allows.
func (r *round) recruit(c *cut) (capacity, float32) {
	r.guide.reach = 1
	whole := r.enlist(c)
	level, ask := r.level(c, whole), r.deepestAim(c, math.MaxFloat32)
	margin, furnaces := float32(firstMargin), level < furnaceMargin*ask
	if !r.first {
		margin = laterMargin
		furnaces = level < r.deepestAim(c, 0) && c.start < r.origin() ||
			r.someHeater(func(h *heater) bool { return h.rank >= 1 && h.following.held.has(c.last) })
	}
	// Those who are held must also make up for the swings of those who are not.
	switch wanted := margin * (ask + r.totals.swing); {
	case wanted < level:
		r.guide.reach = wanted / level
	case furnaces:
		r.guide.reach = 2
	default:
		return whole, level
	}
	whole = r.enlist(c)
	return whole, r.level(c, whole)
}

// heaters yields every heater in the round.
func (r *round) heaters(yield func(*heater) bool) {
	for i := range r.sites {
		for j := range r.sites[i].heaters {
			if !yield(&r.sites[i].heaters[j]) {
				return
			}
		}
	}
}

func (r *round) someHeater(test func(*heater) bool) bool {
	for h := range r.heaters {
		if test(h) {
			return true
		}
	}
	return false
}

// noise is how far the section's true reduction may fall short of the planned one by chance, in kW.
func (r *round) noise() float32 {
	return least(noiseSigmas*r.totals.swing, mostNoise*float32(r.totals.homes))
}

// aim returns the reduction to plan for in step k, if the cut can be as deep as level. A promise outranks the level.
func (r *round) aim(k int, level float32) (aim float32) {
	step := &r.steps[k]
	if step.ask > 0 {
		aim = least(step.ask*overshoot+r.noise(), level)
	}
	if step.promised > 0 {
		aim = most(aim, step.promised*promiseMargin+r.noise())
	}
	return aim
}

func (r *round) deepestAim(c *cut, level float32) (deepest float32) {
	for k := c.first; k <= c.last; k++ {
		deepest = most(deepest, r.aim(k, level))
	}
	return deepest
}

// level returns the deepest flat cut that a capacity and the ceiling on recovery allow.
func (r *round) level(c *cut, whole capacity) float32 {
	length, stray := r.remaining(c), r.stray(c)
	// Room on the feeder is of use only while its transformers have some too.
	spare := r.series()
	for k := range spare {
		for i := range r.sites {
			spare[k] += most(0, r.sites[i].spare[k])
		}
		spare[k] = least(spare[k], r.ceiling[k]-r.baseline[k])
	}
	share := r.repayment(c, spare).covers(c, whole)
	// limits returns the power that could be held at the end, and the energy that could be given.
	limits := func(overrideRate, turnout float32) (power, energy float32) {
		overridden := 1 - float32(math.Exp(-float64(overrideRate*length)))
		power = turnout*(whole.last*(1-overridden)-whole.rebound*overridden) - stray
		energy = turnout*(whole.heat+whole.charge)*(1-overridden/2) - (1-share.heat)*whole.owed - (1-share.charge)*whole.drained
		return power, energy - (whole.rebound*overridden/2+stray)*length
	}
	_, safe := limits(r.forecast.overrideRate(), 1)
	c.safeLevel, c.cover = r.fill(c, safe), safe/most(r.energy(c, 0), 1e-3)
	likely := float32(likelyOverrides)
	if c.start >= r.steps[0].from && !r.first {
		likely = hopedOverrides
	}
	power, energy := limits(r.forecast.overrideRate()*likely, 1+least(r.awaited(), passingSilence))
	level := r.fill(c, energy)
	r.feederBound = share != inFull && level < power
	if last := r.aim(c.last, level); last <= power && last < r.deepestAim(c, level) {
		return level // the end asks for less, and does not limit what comes before
	}
	return least(level, power*(1+endStretch*length))
}

// awaited returns the share of heaters that would have a plan if they were not silent.
func (r *round) awaited() float32 {
	var silent, all float32
	for h := range r.heaters {
		if all++; h.silent && h.plan == nil {
			silent++
		}
	}
	return silent / most(all, 1)
}

// stray returns what homes that have overridden will still draw above normal at the end of a cut.
func (r *round) stray(c *cut) (extra float32) {
	for h := range r.heaters {
		surplus := most(0, h.rated-h.normal[c.last])
		if h.overriding && h.on && (h.droop+h.band)*h.capacity > surplus*r.remaining(c) {
			extra += surplus
		}
	}
	return extra
}

// energy returns the kWh that the rest of a cut aims for, if it can be as deep as level.
func (r *round) energy(c *cut, level float32) (sum float32) {
	for k := c.first; k <= c.last; k++ {
		sum += r.aim(k, level) * r.steps[k].hours
	}
	return sum
}

// fill returns the highest level that the given energy can sustain for the rest of a cut.
func (r *round) fill(c *cut, energy float32) float32 {
	low, high := float32(0), r.deepestAim(c, math.MaxFloat32)
	if asked := r.energy(c, high); asked <= energy {
		return high * energy / most(asked, 1e-3)
	}
	for range 16 {
		if level := (low + high) / 2; r.energy(c, level) > energy {
			high = level
		} else {
			low = level
		}
	}
	return low
}
