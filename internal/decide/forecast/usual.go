package forecast

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
)

const (
	// With nothing to go on, a home is taken to draw what a large one does on a winter evening.
	unknownHomeWatts = 1500
	// Of a home's own load: how far its level differs from its neighbours', and how much it swings in a quarter hour.
	levelSpread = 0.5
	swingSpread = 0.4
	// dailySpread is how far a neighbourhood's load in an hour not yet seen may be from its load now.
	dailySpread = 0.4
	// A load that comes in steps varies more by the quarter hour than the hourly means show.
	quarterHourVariance = 1.3
	// slopeStrength is the squared degrees that outweigh a prior slope: a day or two of changing weather.
	slopeStrength = 100
)

// neighbourhood is a section's other load, which stands in where a transformer's own is unknown.
type neighbourhood struct {
	// Sums over the transformers that have seen each hour. The load is at 0 °C.
	load, size, variance [hoursPerDay]float32
	meanVariance         float32 // over the hours
	slope                float32 // for each unit of size
}

// day returns the load for each unit of size, or zeros until every hour has been seen.
func (n *neighbourhood) day() *[hoursPerDay]float32 {
	var day [hoursPerDay]float32
	for hour := 0; hour < hoursPerDay && !slices.Contains(n.size[:], 0); hour++ {
		day[hour] = n.load[hour] / n.size[hour]
	}
	return &day
}

// fitNeighbourhood sums the section's other load, and fits each transformer's slope on the way.
func (s *section) fitNeighbourhood() *neighbourhood {
	n := new(neighbourhood)
	var sum scatter
	for _, t := range s.transformers {
		own := t.zone.sun.afterDark(&t.other, s.forward)
		sum.add(scatter{outdoorValue: own.outdoorValue, outdoorOutdoor: own.outdoorOutdoor * t.size()}, 1)
	}
	n.slope = sum.slope(0, slopeStrength*max(s.size(), 1)/10)
	for _, t := range s.transformers {
		t.slope = t.zone.sun.afterDark(&t.other, s.forward).slope(n.slope*t.size(), slopeStrength)
		for hour := range hoursPerDay {
			if load, seen := t.other.atFreezing(hour, t.slope); seen {
				variance := t.other[hour].variance(t.slope)
				n.load[hour], n.size[hour], n.variance[hour] = n.load[hour]+load, n.size[hour]+t.size(), n.variance[hour]+variance
				n.meanVariance += variance / hoursPerDay
			}
		}
	}
	return n
}

// fitOtherLoad fits each transformer's usual load and its variance.
func (s *section) fitOtherLoad(n *neighbourhood) {
	for _, z := range s.zones {
		guess := s.guessHousehold(z)
		for _, t := range s.transformers {
			if t.zone == z {
				t.fit(n, &guess)
			}
		}
	}
}

// guessHousehold returns a home's load in each hour for a section with no meter. Appliances warm
// a house, so the free heat shows when they are used. Batteries see their own homes, which shows how much.
func (s *section) guessHousehold(z *zone) (watts [hoursPerDay]float32) {
	var perDegree mean
	s.eachHeater(z, func(d *device) {
		if d.plant.Kind != grid.Furnace {
			perDegree.add(d.house.Loss*d.plant.Rated, unlimited)
		}
	})
	const (
		warmingShare = 0.75 // of what appliances draw; guessing high flattens the day
		mostFall     = 0.55 // of the peak, since sunshine is free heat too
		fewHomes     = 10   // it takes this many to halve the weight of the guess
		margin       = 1.1  // homes with batteries may not be typical
	)
	var seenPeak, seenHomes float32
	most := slices.Max(z.gainCurve[:])
	for hour, gain := range turned((*[hoursPerDay]float32)(&z.gainCurve), -s.forward) {
		watts[hour] = -perDegree.value * (most - gain) / warmingShare
		if seen := s.households[hour]; seen.weight > float32(s.batteries)/3 {
			seenPeak, seenHomes = max(seenPeak, margin*seen.value-watts[hour]), max(seenHomes, seen.weight)
		}
	}
	if seenHomes = min(seenHomes, float32(s.batteries)); slices.Min(watts[:]) > -unknownHomeWatts/10 {
		seenHomes = 0 // with no shape to the day, a quiet hour would pass for the peak
	}
	peak := (seenPeak*seenHomes + unknownHomeWatts*fewHomes) / (seenHomes + fewHomes)
	for hour, fall := range watts {
		watts[hour] = peak + max(fall, -mostFall*peak)
	}
	return watts
}

// fit takes each hour's load from the best that there is: the transformer's own
// past, its neighbours', its meter now, or a guess.
func (t *transformer) fit(n *neighbourhood, guess *[hoursPerDay]float32) {
	var means [hoursPerDay]float32
	size := max(t.size(), 1)
	t.dayToDay = t.other.pooled().variance(t.slope)
	for hour := range means {
		load, seen := t.other.atFreezing(hour, t.slope)
		switch {
		case seen:
			load, t.variance[hour] = t.doubtEstimates(hour, load, t.ownVariance(n, hour))
		case n.size[hour] > 0:
			load = n.load[hour]/n.size[hour]*size + t.departed
			t.variance[hour] = t.guessVariance((load+t.slope*t.zone.outdoorNow)/size) + n.variance[hour]/n.size[hour]*size
		case t.meter.trustedAt != 0:
			load = t.level() - t.slope*t.zone.outdoorNow
			t.variance[hour] = t.varianceWithNoPast()
		default:
			load = guess[hour]*float32(t.homes+t.otherHomes) + (unenrolledSize-1)*unknownHomeWatts*float32(t.otherHomes) + t.departed
			t.variance[hour] = t.guessVariance(guess[hour])
		}
		means[hour] = load
	}
	t.smoothEstimates(&means)
	t.usual = curveThrough(&means)
	if a := &t.anchor; a.minute != 0 {
		// What the curve has taken up of the meter's departure must not be counted twice.
		shift := t.usualLoad(a.minute, a.outdoor) - a.usual
		t.quick, t.slow, a.usual = t.quick-shift, t.slow-shift, a.usual+shift
		t.sound.quick, t.sound.slow = t.sound.quick-shift, t.sound.slow-shift
	}
}

// varianceWithNoPast is that of an hour which is guessed from the meter's present level.
func (t *transformer) varianceWithNoPast() float32 {
	size := max(t.size(), 1)
	spread := max(dailySpread*t.level(), (unknownHomeWatts*size-t.level())/2)
	return spread*spread + t.guessVariance(t.level()/size)
}

// ownVariance is the variance of an hour that the transformer has seen. A few days say little
// of one hour, so its variance over all hours is shared out as its neighbours' is: cars charge in the evening.
func (t *transformer) ownVariance(n *neighbourhood, hour int) float32 {
	own, learned := &t.other[hour], t.dayToDay
	if n.meanVariance > 0 {
		learned *= n.variance[hour] / n.meanVariance
	}
	const borrowedDays = 12
	learned = (learned*borrowedDays + own.variance(t.slope)*own.freedom) / (borrowedDays + own.freedom)
	// Until the meter has shown its swings within the hour, suppose the usual ones.
	unseen := swingSpread * swingSpread * own.value * own.value / max(t.size(), 1) / (1 + t.swing.count/120)
	// An hour seen on few days may be far from its true mean.
	few := t.guessVariance(own.value/max(t.size(), 1)) / (own.weight * own.weight * own.weight)
	return quarterHourVariance*learned*(1+1/own.weight) + unseen + few
}

// guessVariance is the variance of a load that is guessed from the number of homes.
// Homes differ independently, so it grows with their number.
func (t *transformer) guessVariance(perHome float32) float32 {
	squares := float32(t.homes + unenrolledSize*unenrolledSize*t.otherHomes)
	return (levelSpread*levelSpread + swingSpread*swingSpread) * perHome * perHome * max(squares, 1)
}
