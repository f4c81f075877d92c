package forecast

import "northmere.example/rebound/protocol"

const (
	// A week of one home's showers or arrivals is mostly chance. So each hour leans on the same hour of its kind as much as
	// so many days of its own would, and its daily total, and the size of its visits, on theirs.
	hourPriorDays, totalPriorDays, sizePriorVisits = 14, 1.5, 3
	// fewestInHour is the minutes that can stand for a whole hour.
	fewestInHour = 45
)

// routine is an appliance's demand through the day: a tank's watts, or a car's arrivals an hour.
type routine struct {
	// Histories have taught one set of days, and reports the other. A new history replaces the first.
	taught days `wire:"1"`
	seen   days `wire:"2"`
	// The hour that is being seen.
	hour    wallTime `wire:"3"`
	running mean     `wire:"4"`
	// due is the last deadline that it has had, or zero.
	due protocol.Minute `wire:"5"`

	// The rest is fitted. size is the watt-hours of a visit, and spread their standard deviation as a share of that.
	usual        [hoursPerDay]float32 `wire:"-"`
	size, spread float32              `wire:"-"`
	// usualDue is a deadline in the hour in which most of its kind have theirs. It may be of another day, or zero.
	usualDue protocol.Minute `wire:"-"`
}

// days is what some days have shown.
type days struct {
	hours [hoursPerDay]mean `wire:"1,columns"`
	// visits is the watt-hours that it lacks each time that it begins to draw, and squares their squares.
	visits  mean `wire:"2"`
	squares mean `wire:"3"`
}

func (d *days) addVisit(wattHours float32) {
	d.visits.add(wattHours, profileDays)
	d.squares.add(wattHours*wattHours, profileDays)
}

// see takes one minute's demand.
func (r *routine) see(m wallTime, demand float32) {
	if hour := m - m%60; hour != r.hour {
		if r.running.count >= fewestInHour {
			r.seen.hours[r.hour.hour()].add(r.running.value, profileDays)
		}
		r.hour, r.running = hour, mean{}
	}
	r.running.add(demand, unlimited)
}

// both joins what a history taught and what reports have shown since, which in time takes its place.
func both(taught, seen mean) mean {
	taught.count = min(taught.count, profileDays-seen.count)
	taught.join(seen)
	return taught
}

func (m *mean) join(other mean) {
	if m.count += other.count; m.count > 0 {
		m.value += (other.value - m.value) * other.count / m.count
	}
}

// routinePool is the routines of one kind in a section, together.
type routinePool struct {
	days
	all mean
	// dues counts the deadlines in each hour, and due is one in the hour with most.
	dues [hoursPerDay]int
	due  protocol.Minute
}

func (p *routinePool) add(r *routine) {
	for hour := range p.hours {
		own := both(r.taught.hours[hour], r.seen.hours[hour])
		p.hours[hour].join(own)
		p.all.join(own)
	}
	if hour := hourOf(r.due); r.due != 0 {
		if p.dues[hour]++; p.due == 0 || p.dues[hour] > p.dues[hourOf(p.due)] {
			p.due = r.due
		}
	}
	p.visits.join(both(r.taught.visits, r.seen.visits))
	p.squares.join(both(r.taught.squares, r.seen.squares))
}

func (r *routine) fit(p *routinePool) {
	prior := totalPriorDays*hoursPerDay*p.all.value + 1e-6
	own, expected := prior, prior
	for hour := range r.usual {
		h := both(r.taught.hours[hour], r.seen.hours[hour])
		own, expected = own+h.count*h.value, expected+h.count*p.hours[hour].value
	}
	for hour := range r.usual {
		h := both(r.taught.hours[hour], r.seen.hours[hour])
		h.join(mean{p.hours[hour].or(p.all.value) * own / expected, hourPriorDays})
		r.usual[hour] = h.value
	}
	r.usualDue = p.due
	size := both(r.taught.visits, r.seen.visits)
	size.join(mean{p.visits.value, sizePriorVisits})
	r.size, r.spread = size.value, sqrt(max(p.squares.value/max(p.visits.value*p.visits.value, 1)-1, 0))
}

// mean returns its demand over the whole day.
func (r *routine) mean() (sum float32) {
	for _, demand := range r.usual {
		sum += demand
	}
	return sum / hoursPerDay
}

// smooth returns its demand in minute m, on a line between the middles of the hours.
func (r *routine) smooth(m wallTime) float32 {
	before, part := (m - 30).hour(), float32((m+30)%60)/60
	return r.usual[before] + part*(r.usual[(before+1)%hoursPerDay]-r.usual[before])
}

// ordinaryHours yields the hours of a history that have a figure and no event.
func (p *past) ordinaryHours(power series) func(func(int) bool) {
	return func(yield func(int) bool) {
		for hour := range power.hours {
			if !p.disturbed[hour] && !yield(hour) {
				return
			}
		}
	}
}

// blockTimes returns the middle of each block of an outlook by the wall clock, which it looks up only if that changes.
func (d *device) blockTimes(start protocol.Minute) (times [BlockCount]wallTime) {
	const apart = wallTime(BlockMinutes)
	first := d.wall(middleOf(start, 0))
	steady := d.wall(middleOf(start, BlockCount-1))-first == apart*wallTime(BlockCount-1)
	for block := range times {
		if times[block] = first + apart*wallTime(block); !steady {
			times[block] = d.wall(middleOf(start, block))
		}
	}
	return times
}

// starts counts the times that a car has begun to charge, and those in the hour of the day that has most.
type starts struct {
	all, most float32
	hour      int
}

func (r *routine) starts() (s starts) {
	for hour := range r.usual {
		h := both(r.taught.hours[hour], r.seen.hours[hour])
		if s.all += h.count * h.value; h.count*h.value > s.most {
			s.most, s.hour = h.count*h.value, hour
		}
	}
	return s
}

// tooFewStarts may fall in one hour by chance.
const tooFewStarts = 3.5

// punctual reports whether they keep to one hour, as a timer's do. Weekends may differ.
func (s starts) punctual() bool { return s.most > tooFewStarts && 3*s.most > 2*s.all }

func (s starts) scattered() bool { return s.all > tooFewStarts && !s.punctual() }

// later reports whether a car that is plugged in would still wait for its hour. One that has just missed it starts at once.
func (s starts) later(now wallTime) bool {
	const openHours = 4
	return s.punctual() && (now.hour()+hoursPerDay-s.hour)%hoursPerDay >= openHours
}
