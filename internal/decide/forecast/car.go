package forecast

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

const (
	// A car that wants power and takes none for so long, though it may, waits for a timer of its own.
	timerMinutes = 15
	// A car that did not wake from a pause is not paused again for this long.
	sleptLasts protocol.Minute = 30 * 24 * 60
	// mostCarNeed is above any car's battery.
	mostCarNeed protocol.WattHours = 250_000
)

// car is a charger, and the cars that visit it. With no event a car charges flat out from when it is plugged in, so
// its baseline is one run, as long as its need takes. What is learned is when cars come, and how much they need.
type car struct {
	// The charger's last report. needs is zero if the car does not tell, and since is kept when it has gone.
	state protocol.CarState  `wire:"1"`
	needs protocol.WattHours `wire:"2"`
	since protocol.Minute    `wire:"3"`
	least protocol.Watts     `wire:"17"`
	most  protocol.Watts     `wire:"18"`
	// fastest is what its car draws until it is nearly full, or zero. Most falls well below that as a charge ends.
	fastest protocol.Watts `wire:"1571,since6"`

	// visit is the since of the one that is being followed, if present. It has drawn taken watt-hours, and had left to go.
	visit   protocol.Minute `wire:"5"`
	present bool            `wire:"6"`
	taken   float32         `wire:"7"`
	left    float32         `wire:"8"`
	// run is when it would have charged with no event, and earlier is the same for the visit before.
	run     charging `wire:"9"`
	earlier charging `wire:"10"`
	// The car was last where it would have been with no event at freeAt, and has drawn given watt-hours since.
	freeAt protocol.Instant `wire:"11"`
	given  float32          `wire:"12"`
	// darkUntil is the end of the last power cut that has been allowed for.
	darkUntil protocol.Minute `wire:"13"`

	// rate is what histories show its cars to draw, or zero.
	rate    float32         `wire:"14"`
	sleptAt protocol.Minute `wire:"15"`
	// timed says that its car starts by a timer. A visit then counts from when it starts.
	timed   bool            `wire:"16"`
	idleFor protocol.Minute `wire:"-"`
}

// charging is a run at a steady power.
type charging struct {
	from  protocol.Instant `wire:"1"`
	until protocol.Instant `wire:"2"`
	watts float32          `wire:"3"`
}

// during returns its mean power over some minutes.
func (c charging) during(from, until protocol.Minute) float32 {
	return c.watts * float32(max(min(c.until, until.Start())-max(c.from, from.Start()), 0)) / float32(until.Start()-from.Start())
}

func (c *car) read(d *device, r *protocol.Report) {
	was, came, now := c.state, c.since, d.At.Minute()
	if c.state = r.Car.State; c.state == protocol.CarAway || c.state > protocol.CarAsleep {
		c.state, c.needs, c.most = protocol.CarAway, 0, max(c.most, c.fastest)
		return
	}
	// Its own figure for the arrival wavers with its clock.
	const waver = 10
	if since := r.Car.Since; since <= now && since > now-7*protocol.Horizon {
		if was == protocol.CarAway || since > c.since+waver {
			c.since = since
		}
	} else if was == protocol.CarAway {
		c.since = now
	}
	if c.needs = min(max(r.Car.Needs, 0), mostCarNeed); r.Car.Guessed || c.state == protocol.CarFull {
		c.needs = 0
	}
	if r.Car.Due > now-protocol.Horizon && r.Car.Due < now+7*protocol.Horizon {
		d.appliance.routine.due = r.Car.Due
	}
	if c.state != protocol.CarFull {
		c.most = protocol.Watts(d.plausible(float32(r.Car.Most)))
		c.least = min(max(r.Car.Least, 0), protocol.Watts(d.plant.Rated))
		if c.farFromFull(d) && c.since != came {
			c.fastest = c.most // it may be another car
		} else if c.farFromFull(d) || c.needs == 0 {
			c.fastest = max(c.fastest, c.most)
		}
	}
	if c.state == protocol.CarAsleep {
		c.sleptAt = now
	}
}

// power returns what its car draws with no cap.
func (c *car) power(d *device) float32 {
	return cmp.Or(float32(c.most), c.run.watts, c.rate, d.plant.Rated)
}

// fullPower returns what its car will draw when it next has much to take.
func (c *car) fullPower(d *device) float32 {
	return max(cmp.Or(float32(c.fastest), c.rate, d.plant.Rated), float32(c.most))
}

func (c *car) farFromFull(d *device) bool { return float32(c.needs) >= d.plant.Rated/2 }

func (c *car) wants() bool { return c.state == protocol.CarWants || c.state == protocol.CarAsleep }

func (c *car) follow(d *device, now protocol.Instant, s stretch) (noEvent, demand float32) {
	free, drawing, drawn := d.undisturbed(now), float32(d.Power) > idleShare*d.plant.Rated, s.drawn
	// One that sleeps may do so only because it was paused, unless nothing shows that it ever starts as it comes.
	allowed := s.limit == protocol.Free || float32(s.limit) >= cmp.Or(float32(c.least), c.power(d))
	declines := c.wants() && !drawing && (free || allowed && (c.state == protocol.CarWants || !d.appliance.routine.starts().scattered()))
	if count(&c.idleFor, declines) >= timerMinutes {
		c.timed, c.present, c.run.until = true, c.taken > 0 && c.present, min(c.run.until, d.At)
	} else if free && drawing && d.At.Minute() < c.since+timerMinutes {
		c.timed = false
	}
	if c.present && (c.state == protocol.CarAway || c.since != c.visit) {
		last := min(drawn, c.left)
		if c.present, c.run.until, drawn = false, min(c.run.until, d.At), drawn-last; c.taken > 0 {
			d.appliance.routine.seen.addVisit(c.taken + last)
		}
	}
	switch {
	case c.present:
		c.stay(d, drawn, free && s.inTouch())
	case c.state != protocol.CarAway && (drawing || !c.timed && !d.appliance.routine.starts().later(d.wall(d.At.Minute()))):
		from := max(c.since.Start().Add(30*protocol.Second), s.from)
		if c.timed || !s.known && d.Mode == protocol.ModeNormal {
			from = d.At // what it has drawn so far is unknown
		}
		c.arrive(d, min(from, d.At))
		c.stay(d, min(drawn, c.power(d)*hours(d.At.Sub(c.freeAt))), free && s.inTouch())
		demand = 60
	case !s.inTouch() && drawn > c.power(d)/4:
		// One came and went unheard.
		c.arrive(d, c.likelyArrival(d, s))
		c.stay(d, drawn, false)
		c.present = false
	}
	return c.noEvent(d, now.Minute()-1), demand
}

// timedSince returns when the car came, if it has taken nothing since though it might have.
func (c *car) timedSince() protocol.Minute {
	if c == nil || c.present || c.idleFor < timerMinutes {
		return 0
	}
	return c.since
}

// arrive begins a visit.
func (c *car) arrive(d *device, at protocol.Instant) {
	c.visit, c.present, c.taken, c.given, c.freeAt = c.since, true, 0, 0, at
	c.earlier, c.run = c.run, charging{from: at, until: at, watts: c.power(d)}
}

// likelyArrival picks a time in a stretch, as likely as its cars are to come then. Neighbours get different ones, as their totals differ.
func (c *car) likelyArrival(d *device, s stretch) protocol.Instant {
	const lots = 64
	first, last := max(s.from, s.until.Add(-24*protocol.Hour)).Minute(), s.until.Minute()
	chance := func(m protocol.Minute) float32 { return d.appliance.routine.usual[d.wall(m).hour()] + 1e-4 }
	var all float32
	for m := first; m < last; m++ {
		all += chance(m)
	}
	for left := all * float32(d.Drawn%lots) / lots; left > 0 && first < last; first++ {
		left -= chance(first)
	}
	return first.Start()
}

// stay follows a car that is plugged in.
func (c *car) stay(d *device, drawn float32, free bool) {
	c.taken, c.given, c.left = c.taken+drawn, c.given+drawn, float32(c.needs)
	if c.needs == 0 && c.wants() {
		// Doubt is not paid for, so one that does not tell is taken to need what most of its visits have at least.
		r := &d.appliance.routine
		if c.left = max(r.size*(1-r.spread/2)-c.taken, 0); free {
			c.left = max(c.left, c.power(d)/4) // it is still drawing
		}
	}
	if d.PowerBackAt > c.darkUntil {
		c.darkUntil = d.PowerBackAt
		if from := max(d.PowerCutAt.Start(), c.freeAt); from < c.run.until {
			c.freeAt = c.freeAt.Add(max(d.PowerBackAt.Start().Sub(from), 0))
		}
	}
	if free && c.wants() {
		c.freeAt, c.given = d.At, 0
	}
	c.run.watts = c.power(d)
	c.run.until = c.freeAt.Add(protocol.Millis((c.given + c.left) / c.run.watts * float32(protocol.Hour)))
}

func (c *car) behind(d *device) float32 {
	if !c.present || !c.wants() {
		return 0
	}
	return c.run.watts*hours(min(c.run.until, d.heard).Sub(c.freeAt)) - c.given
}

func (c *car) noEvent(d *device, m protocol.Minute) float32 {
	watts := c.run.during(m, m+1) + c.earlier.during(m, m+1)
	if m > d.heard.Add(SilentAfter).Minute() {
		coming := c.coming(d)
		for from := m; from > d.heard.Minute() && from > m-protocol.Horizon/2; from -= BlockMinutes {
			length := min(BlockMinutes, from-d.heard.Minute())
			watts += coming.within(from-length, from) * c.stillDraws(d, m-from+length/2)
		}
	}
	return watts
}

// arrivals is when a car may next come, given what was last heard.
type arrivals struct {
	d *device
	// None comes before from. Until dayEnds they are so many times as likely as on any day.
	from, dayEnds protocol.Minute
	times         float32
}

// coming works out its arrivals. A car comes about once a day: one that has come will not come again, and one that is late is the likelier to come now.
func (c *car) coming(d *device) arrivals {
	usual, heard := &d.appliance.routine.usual, d.heard.Minute()
	// Its day begins in the middle of the eight hours in which it is least likely to come.
	const quietHours = 8
	var begins int
	fewest := float32(unlimited)
	for hour := range usual {
		var sum float32
		for i := range quietHours {
			sum += usual[(hour+i)%hoursPerDay]
		}
		if sum < fewest {
			begins, fewest = hour+quietHours/2, sum
		}
	}
	began := heard - (protocol.Minute(d.wall(heard))-protocol.Minute(60*begins))%protocol.Horizon
	a := arrivals{d: d, from: heard, times: 1}
	if d.heard == 0 {
		return arrivals{d: d, dayEnds: began + protocol.Horizon, times: 1}
	}
	var passed, daily float32
	for m := began; m < began+protocol.Horizon; m += 60 {
		passed, daily = passed+usual[d.wall(m).hour()]*float32(min(max(heard-m, 0), 60))/60, daily+usual[d.wall(m).hour()]
	}
	const mostPassed = 0.8
	if a.dayEnds = began + protocol.Horizon; c.run.from.Minute() >= began {
		a.times = max(1-1/max(daily, 1e-3), 0)
	} else {
		a.times = 1 / (1 - min(passed/max(daily, 1), mostPassed))
	}
	if c.present {
		a.from = max(heard, c.run.until.Minute())
	}
	return a
}

// within returns the chance that a car comes in some minutes of one hour.
func (a arrivals) within(from, until protocol.Minute) float32 {
	chance := a.d.appliance.routine.usual[a.d.wall((from+until)/2).hour()] * float32(max(until-max(from, a.from), 0)) / 60
	if from < a.dayEnds {
		return a.times * chance
	}
	return chance
}

// stillDraws returns the expected draw of a car so long after it came. Visits are taken to be spread evenly about their mean size.
func (c *car) stillDraws(d *device, after protocol.Minute) float32 {
	const evenly = 1.732 // standard deviations to either end of an even spread
	r, power := &d.appliance.routine, c.fullPower(d)
	half := max(min(evenly*r.spread, 1)*r.size, power/8)
	return power * min(max((r.size+half-power*float32(after)/60)/(2*half), 0), 1)
}

func (c *car) usualDraw(d *device, hour int) (watts float32) {
	const perHour = int(60 / BlockMinutes)
	for back := range hoursPerDay / 2 * perHour { // from the middle of the hour
		came := (hour + hoursPerDay - (back+perHour/2)/perHour) % hoursPerDay
		watts += d.appliance.routine.usual[came] / float32(perHour) * c.stillDraws(d, BlockMinutes*protocol.Minute(back)+BlockMinutes/2)
	}
	return watts
}

// teach takes each run of hours with a draw for one visit.
func (c *car) teach(d *device, p *past, power series) {
	taught, little := &d.appliance.routine.taught, leastUse*d.plant.Rated
	*taught, c.rate = days{}, 0
	draws := func(hour int) bool { watts, _ := power.at(hour); return watts > little }
	for hour := range p.ordinaryHours(power) {
		if _, known := power.at(hour - 1); !known {
			continue
		}
		var came, energy float32
		if draws(hour) && !draws(hour-1) {
			end := hour
			for came = 1; draws(end); end++ {
				if energy += power.value[end]; end > hour && draws(end+1) {
					c.rate = max(c.rate, power.value[end]) // it charged for the whole of that hour
				}
			}
			if _, ended := power.at(end); ended {
				taught.addVisit(energy)
			}
		}
		taught.hours[d.wall(p.minute(hour)).hour()].add(came, unlimited)
	}
}

func (c *car) describe(d *device, a *Appliance, now protocol.Minute) {
	a.Most = protocol.Watts(c.fullPower(d))
	// Most cars need 6 A, and until one has said, the higher of the common figures for a charger's size is the safer.
	a.Least = min(cmp.Or(c.least, max(protocol.Watts(d.plant.Rated*6/16), 1)), a.Most)
	var draws, comes [BlockCount]float32
	coming := c.coming(d)
	// A car that came in an earlier block, unheard, may still be drawing.
	for from := max(coming.from-coming.from%BlockMinutes, a.start-protocol.Horizon/2); from < a.start+protocol.Horizon; from += BlockMinutes {
		chance, first := coming.within(from, from+BlockMinutes), int((from-a.start)/BlockMinutes)
		for block := max(first, 0); chance > 0 && block < BlockCount; block++ {
			watts := c.stillDraws(d, protocol.Minute(block-first)*BlockMinutes)
			if block == first {
				watts, comes[block] = watts/2, chance
			} else if watts == 0 {
				break
			}
			draws[block] += chance * watts
		}
	}
	var tonight float32
	for block := range a.draw {
		from := a.start + protocol.Minute(block)*BlockMinutes
		a.draw[block] = min(protocol.Watts(draws[block]+c.run.during(max(from, now), from+BlockMinutes)), a.Most)
		if from < coming.dayEnds {
			tonight += comes[block]
		}
	}
	r := &d.appliance.routine
	if a.Unsure = protocol.WattHours(r.size * min(tonight, max(1-tonight, r.spread))); c.wants() && c.needs == 0 {
		a.Unsure = protocol.WattHours(r.size * r.spread)
	}
	if a.Due = cmp.Or(r.due, r.usualDue, coming.dayEnds); !c.wants() || r.due == 0 || now > d.heard.Minute()+protocol.Horizon/2 {
		a.Due = now + 1 + ((a.Due-now-1)%protocol.Horizon+protocol.Horizon)%protocol.Horizon
	}
	// One that is overdue charges whatever its plan says.
	a.Disobeys = a.Disobeys || a.Due <= now || c.timed || c.sleptAt != 0 && now < c.sleptAt+sleptLasts
}
