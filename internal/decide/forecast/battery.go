package forecast

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

const (
	// A battery's habit is its power, in steps of this share of its rating.
	powerStep = 1.0 / 127
	// leastUse is the share of its rating that a battery must supply, unasked, to be taken to work for its owner.
	leastUse = 0.02
	// One follows its home if it supplies within this share of the load, for so many minutes.
	matchShare, matchMinutes = 0.1, 3
)

// use is what a battery does for its owner.
type use struct {
	// follows says that it has been seen to supply just what its home draws, and following that it did when it last had the choice.
	follows   bool `wire:"1"`
	following bool `wire:"2"`
	// fills says that it charges when it is below its reserve.
	fills bool `wire:"3"`
	// fillsAt is the power at which it was last seen to, or zero once it has got there.
	fillsAt protocol.Watts `wire:"1461,since6"`
	// spentAt is when it last would have run down to its reserve, with no event.
	spentAt protocol.Minute `wire:"4"`
	// limit is the most that it supplies unasked, if it has been seen to stop short of its home's load.
	limit float32 `wire:"5"`
	// allowed is the most that its owner lets it supply, by its last report, or zero if they set no limit.
	allowed protocol.Watts `wire:"1462,since6"`
	// gaveBackAt is when its home, leaving enrolled devices aside, last gave power back.
	gaveBackAt protocol.Minute `wire:"910,since5"`
	// boosted says that a plan has filled it, so what it holds is no sign of where it rests.
	boosted bool `wire:"1140,since5"`
	// presumed says that follows rests on its history alone.
	presumed bool `wire:"1460,since6"`
	// exports says that it is supplying more than its home and its plan account for.
	exports bool `wire:"-"`
	// own says that no plan has altered its power in the last minute.
	own                                          bool            `wire:"-"`
	matchedFor, missedFor, shortFor, gaveBackFor protocol.Minute `wire:"-"`
}

// readCharge takes a report's charge and load, as far as they are possible.
func (d *device) readCharge(r *protocol.Report) {
	const mostLoad = 100_000 // watts, in either direction
	d.stored, d.reserve, d.drift = min(max(r.Stored, 0), d.capacity), min(max(r.Reserve, 0), d.capacity), 0
	d.use.allowed = max(r.SupplyLimit, 0)
	if r.HomeLoad > -mostLoad && r.HomeLoad < mostLoad {
		if d.homeLoad = r.HomeLoad; d.givesGridFlow() {
			d.homeLoad -= d.Power
		}
	}
}

// mostSupply returns the most that a battery can be made to supply.
func (d *device) mostSupply() float32 {
	return min(cmp.Or(float32(d.use.allowed), d.plant.Rated), d.plant.Rated)
}

// mostUnasked returns the most that it supplies for its owner's own ends.
func (d *device) mostUnasked() float32 {
	return min(cmp.Or(d.use.limit, d.plant.Rated), d.mostSupply())
}

// margin is the watt-hours within which a battery counts as spent or full.
func (d *device) margin() float32 { return float32(d.capacity) / 200 }

// wish returns what a battery would draw in minute m with no event, if it had the charge and the room. In an hour
// that it has not been seen in, it goes on as it was going. One that covers its home goes on until it is spent, or its clock stops it.
func (d *device) wish(m protocol.Minute, homeLoad float32) float32 {
	if d.habit == nil {
		return 0
	}
	level, known := d.habit.at(d.wall(m))
	power, little := min(max(level*powerStep*d.habitScale(), -d.mostSupply()), d.plant.Rated), leastUse*d.plant.Rated
	if !known {
		power = min(d.lately.value, 0)
	}
	if d.use.follows && power < -little || (d.use.following || d.use.follows && known) && power <= little && (!known || !d.stoppedByClock(m)) {
		return min(max(-homeLoad, -d.mostUnasked()), d.plant.Rated)
	}
	return power
}

// stoppedByClock reports whether a battery that usually rests in minute m stopped supplying at a set hour. One that just runs out does so at different hours.
func (d *device) stoppedByClock(m protocol.Minute) bool {
	const longest = 8 * 60
	for at := m; at > m-longest; at -= slotMinutes {
		level, _ := d.habit.at(d.wall(at))
		if level*powerStep > leastUse {
			return true // it has charged since, and still rests
		}
		if d.habit.lowest(d.wall(at)) < 0 {
			return at != m && level < d.habit.lowest(d.wall(at))/2
		}
	}
	return true
}

// runUse moves a charge through some hours at a wish, and returns the mean power.
func (d *device) runUse(charge *float32, wish, hours float32) float32 {
	moved := min(max(wish*hours, min(float32(d.reserve)-*charge, 0)), max(float32(d.capacity)-*charge, 0))
	*charge += moved
	return moved / hours
}

// usualHomeLoad returns a battery's share of its home's load with no event, when its neighbours' other load is as given.
func (d *device) usualHomeLoad(perHome float32) float32 {
	return d.homeLoadWith(perHome, func(heater *device) float32 { return heater.normal })
}

// pastHomeLoad is usualHomeLoad for a minute that has passed. A car counts as in its own baseline, so that a supply to it is paid for once.
func (d *device) pastHomeLoad(m protocol.Minute, perHome float32) float32 {
	return d.homeLoadWith(perHome, func(heater *device) float32 {
		if heater.plant.Kind.Visits() {
			return heater.appliance.model().noEvent(heater, m)
		}
		return heater.normal
	})
}

func (d *device) homeLoadWith(perHome float32, draw func(*device) float32) float32 {
	load := d.household.or(1) * perHome
	for heater := range d.heaters {
		load += d.coverable(heater, draw(heater), load)
	}
	return d.share() * load
}

// awaitsCar reports whether a battery covers a home whose charger has lately fallen silent, and may yet tell of a visit.
func (d *device) awaitsCar(now protocol.Instant) bool {
	const patience = 6 * protocol.Hour
	return d.use.follows && !d.heatersAre(func(h *device) bool { return !h.plant.Kind.Visits() || !h.silent(now) || now.Sub(h.heard) > patience })
}

// noEventHomeLoad returns a battery's share of what its home would now draw with no event.
func (d *device) noEventHomeLoad(now protocol.Instant, s *section) float32 {
	if d.silent(now) || !d.heatersHeard(now) {
		return d.pastHomeLoad(now.Minute()-1, s.perHome)
	}
	load := d.houseLoad()
	for heater := range d.heaters {
		if !heater.undisturbed(now) {
			load -= heater.scale() * float32(heater.lastPower())
			load += d.coverable(heater, heater.shadowed, load)
		}
	}
	return d.share() * load
}

// coverable returns how much of a heater's mean draw a battery and its housemates could supply, on top of some load.
// The heater draws in runs, and those of strips are more than most inverters give.
func (d *device) coverable(heater *device, mean, load float32) float32 {
	p, room := heater.plant.Times(heater.scale()), d.mostUnasked()/d.share()-load
	if mean *= heater.scale(); !p.Heats() || mean <= 0 {
		return mean
	}
	strips, running := min(max(mean-p.Rated, p.Thaw*mean/p.Rated), p.Strips), p.Rated
	if heater.steers() {
		running = mean - strips
	}
	within := func(room, draw float32) float32 { return min(max(room/max(draw, 1), 0), 1) }
	return (mean-strips)*within(room, running) + strips*within(room-running, p.Strips)
}

// pastUse returns what a battery would have drawn in an earlier minute, when homes' load was a share of what it is now.
func (d *device) pastUse(m protocol.Minute, share float32) float32 {
	wish := d.wish(m, d.pastHomeLoad(m, share*d.transformer.section.perHome))
	if wish < 0 && m >= d.use.spentAt && d.use.spentAt != 0 {
		return 0
	}
	return wish
}

// sweepBattery learns what a battery does when it is left alone, and returns what it would have drawn since the last sweep if it were.
func (s *section) sweepBattery(d *device, now protocol.Instant, elapsed float32, plan *protocol.Plan) (noEvent float32) {
	if d.typicalWatts = s.perHome; !d.undisturbed(now) && d.Power > 0 && d.stored < d.resting {
		d.disturbed = now // it is still making up for a plan
	}
	d.watchBoost(now, plan)
	heard := !d.silent(now) && !d.energy.Unmeasured()
	if heard && d.At != d.sweptAt {
		d.watchGridFlow(now)
		d.watchSupply(now.Minute(), plan)
	}
	// One that covers its home does less of it while the heater is held.
	leftAlone := d.undisturbed(now) && (d.habit == nil || d.heatersAre(func(h *device) bool { return h.undisturbed(now) }))
	if heard && (leftAlone || d.binding(plan) == protocol.Free && d.charging()) {
		d.watchFilling()
	}
	if d.use.own = heard && (leftAlone || d.use.exports); heard && leftAlone {
		d.learnWish(now.Minute())
		noEvent = d.recentPower()
	} else {
		if heard {
			d.watchCovering(now.Minute(), plan)
		}
		charge, wish := float32(d.resting), d.wish(now.Minute()-1, d.noEventHomeLoad(now, s))
		if d.use.own {
			wish = d.recentPower()
		} else if filling := d.filling(charge, elapsed); filling > 0 {
			wish = filling
		}
		noEvent = d.runUse(&charge, wish, elapsed)
		if d.resting = protocol.WattHours(charge + 0.5); d.habit == nil && !d.use.exports && !d.use.boosted {
			d.resting = max(d.resting, d.stored)
		}
	}
	if float32(d.resting-d.reserve) > d.margin() || elapsed >= 1 { // after an hour unseen, only its habit tells
		d.use.spentAt = 0
	} else if d.use.spentAt == 0 {
		d.use.spentAt = now.Minute()
	}
	return noEvent
}

func (d *device) charging() bool { return float32(d.Power) > leastUse*d.plant.Rated }

// watchFilling takes a minute in which a battery was free to charge.
func (d *device) watchFilling() {
	if d.use.fillsAt = 0; float32(d.reserve-d.stored) > d.margin() {
		d.use.fills, d.use.fillsAt = d.charging() && d.homeLoad >= 0, max(d.Power, 0)
	}
}

// filling returns the mean power that a battery would draw over some hours to get from a charge to its reserve.
func (d *device) filling(charge, hours float32) float32 {
	lack := float32(d.reserve) - charge
	if !d.use.fills || lack <= 0 {
		return 0
	}
	return min(cmp.Or(float32(d.use.fillsAt), d.plant.Rated), d.plant.Rated, lack/hours)
}

// watchBoost follows what a plan has put into a battery, until that is spent or the battery does something of its own.
func (d *device) watchBoost(now protocol.Instant, plan *protocol.Plan) {
	if m := now.Minute(); plan != nil && plan.Boost > 0 && plan.Start() <= m && m < plan.BoostUntil {
		d.use.boosted = true
	} else if d.undisturbed(now) && (d.stored <= d.resting || d.Power != 0) {
		d.use.boosted = false
	}
}

// watchSupply compares a battery's power with its plan and its home's load.
func (d *device) watchSupply(now protocol.Minute, plan *protocol.Plan) {
	const slack = 0.1 // of its rating
	power, load, little := float32(d.Power), max(d.houseLoad(), 0), slack*d.plant.Rated
	limit, asked := d.binding(plan), float32(protocol.Free)
	if limit != protocol.Free {
		asked = float32(plan.Discharge.At(d.At.Minute()))
	}
	accounted := load
	if d.mayExport {
		accounted = max(load, asked)
	} else if asked >= 0 && !d.use.follows {
		accounted = min(load, asked)
	}
	// One that gives no load for its home can only be taken at its word.
	d.use.exports = (d.homeLoad != 0 || d.Mode != protocol.ModePlan) && -power > accounted+little && -d.recentPower() > accounted+little/2
	if limit == protocol.Free {
		d.conduct.judge(now, false, false, 0, 0)
		return
	}
	var due float32
	if float32(d.stored-max(d.reserve, plan.Reserve)) > slack*float32(d.capacity) {
		due = min(max(asked, 0), max(float32(d.homeLoad), 0), d.mostSupply())
	}
	if power > float32(limit)+little {
		d.conduct.judge(now, true, false, power, float32(limit))
	} else {
		d.conduct.judge(now, due > little && -power < due/4, due > little && -power >= due/2, power, -due)
	}
}

// learnWish takes a minute in which a battery was left alone.
func (d *device) learnWish(now protocol.Minute) {
	u, power, little := &d.use, d.recentPower(), leastUse*d.plant.Rated
	if d.lately.add(power, float32(slotMinutes/2)); d.habit == nil && power < -little {
		d.habit, d.lately = new(week), mean{value: power, count: 1}
	}
	if d.habit != nil && now%slotMinutes == 0 {
		d.seeHabit(d.wall(now-1), d.useLevel(d.lately.value))
	}
	if load := min(d.share()*d.houseLoad(), d.plant.Rated); load > little && float32(d.stored-d.reserve) > d.margin() {
		miss := float32(d.Power) + load
		u.following = count(&u.matchedFor, d.matches(load)) >= matchMinutes || u.following && d.Power < 0
		if belied := count(&u.missedFor, !u.following && power < -little) > 3*matchMinutes; u.following || u.presumed && belied {
			u.follows, u.presumed = u.following, false
		}
		if supply := -float32(d.Power); count(&u.shortFor, supply > little && miss > 2*matchShare*load) >= matchMinutes {
			u.limit = supply
		} else if supply > (1+2*matchShare)*u.limit {
			u.limit = 0
		}
	}
	if u.boosted {
		return
	}
	if d.Power == 0 || d.habit != nil {
		d.resting = d.stored
	}
	d.resting = max(d.resting, d.stored)
}

// watchHousehold learns a home's load from its battery's view of it.
func (d *device) watchHousehold(now protocol.Instant, s *section) {
	if !d.heatersHeard(now) {
		return
	}
	load := d.houseLoad()
	for heater := range d.heaters {
		load -= heater.scale() * float32(heater.lastPower())
	}
	if s.sunlit(d, now.Minute(), load) {
		return
	}
	const mostLoad, memory = 50_000, 6 * 60 // watts, minutes
	load = min(max(load, 0), mostLoad)
	if d.undisturbed(now) { // a guess that rose during an event would take back room that its plans count on
		s.households.add(d.wall(now.Minute()).hour(), 0, load, 1.0/60, float32(s.batteries*profileDays))
	}
	if s.perHome > 0 {
		// A home starts as no more than typical, or a kettle in its first reading would be promised for the whole of a cut.
		const typicalFor = 15 // minutes of readings
		if d.household.count == 0 {
			d.household = mean{value: min(load/s.perHome, 1), count: typicalFor}
		}
		d.household.add(min(load/s.perHome, mostHouseholds), memory)
		s.seenHomes[1].seen, s.seenHomes[1].usual = s.seenHomes[1].seen+load/s.perHome, s.seenHomes[1].usual+d.household.value
		s.bursts.add(max(load/s.perHome-d.household.value*s.seenHomes[0].together(), 0), float32(s.batteries*memory))
		s.covered.add(load/s.perHome, float32(s.batteries*memory))
	}
}

// seenHomes sums the loads that a section's batteries see in one sweep, and those that they usually see. Both are in typical homes.
type seenHomes struct{ seen, usual float32 }

// together returns how many times their usual load the homes all draw. That is no burst: it is the street's meter
// being a poor guide to them, as when it is net of panels or of the neighbours' batteries.
func (h seenHomes) together() float32 {
	const fewHomes = 10 // it takes this many to halve the weight of one
	return (h.seen + fewHomes) / (h.usual + fewHomes)
}

// chargingHalves divides a history's hour. A battery charges at a steady power until it stops, so an hour
// that has less than the one on one side of it, and more than that on the other, had its part next to the first.
// Sunshine rises and falls over hours instead. Taken for starts and stops, it would show a peak in every other half hour.
func chargingHalves(power []float32, hour int) (first, second float32) {
	own := power[hour]
	if own <= 0 || hour == 0 || hour == len(power)-1 {
		return own, own
	}
	before, after := max(power[hour-1], 0)-own, own-max(power[hour+1], 0)
	tilt := max(min(before, after), 0) + min(max(before, after), 0)
	if followsTheSun(power, hour) {
		tilt /= 4 // each half lies a quarter of an hour from the middle
	}
	return own + tilt, own - tilt
}

// followsTheSun reports whether an hour's charging is part of a slope: it neither begins nor ends there, or it goes on rising beyond the fuller side.
func followsTheSun(power []float32, hour int) bool {
	side := 1
	if power[hour-1] > power[hour+1] {
		side = -1
	}
	more, less, beyond := power[hour+side], power[hour-side], power[min(max(hour+2*side, 0), len(power)-1)]
	return less > sameLevel*more || (1-sameLevel)*beyond > more
}

// learnUse takes a battery's habit from its history, if it supplied its home in ordinary hours.
func (d *device) learnUse(p *past, power series) {
	had := d.habit != nil
	if !had {
		d.habit = new(week)
	}
	for hour := range power.hours {
		d.unteachHabit(d.wall(p.minute(hour)))
	}
	var used bool
	for hour := range power.hours {
		if !p.disturbed[hour] {
			first, second := chargingHalves(power.value, hour)
			d.useLevel(max(first, second)) // it may rescale the habit, and both halves must be in the same terms
			d.teachHabit(d.wall(p.minute(hour)), d.useLevel(first), d.useLevel(second))
			used = used || power.value[hour] < -leastUse*d.plant.Rated
		}
	}
	if least, _ := d.habit.extremes(); !used && (least*powerStep*d.habitScale() >= -leastUse*d.plant.Rated && !d.use.follows || !had) {
		d.dropHabit()
	} else if !had && !d.use.follows || used && d.use.presumed { // a first piece may be too short to show a set rate
		d.use.presumed = !suppliesSteadily(p, power, leastUse*d.plant.Rated)
		d.use.follows = d.use.presumed
	}
}
