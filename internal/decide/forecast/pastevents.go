package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Span is the time for which an event is known to have governed a feeder's devices.
type Span struct {
	Feeder      string
	From, Until protocol.Minute
}

// Homes may be warmed for an hour before a cut, and take some hours to recover from it.
const beforeCut, afterCut protocol.Minute = 60, 6 * 60

// crowd sums a zone's heaters in each hour of their histories, by its first minute.
type crowd map[protocol.Minute]crowdHour

type crowdHour struct {
	heaters, heat, lift float32
	// rise is their rooms' mean from the hour before to this one, and laterRise from that to the next.
	rise, laterRise mean
}

// stayedWarm reports whether the rooms are known not to have cooled. So it was the sun that stopped the heaters.
func (h *crowdHour) stayedWarm() bool {
	const leastFall = 0.05 // degrees; an hour's cut of a sixth of the heat takes that from a usual house
	const chance = 0.8     // degrees, two standard deviations of one room's own swing
	return 2*h.rise.count > h.heaters && min(h.rise.value, h.laterRise.value) > -leastFall-chance/sqrt(h.rise.count)
}

// add takes one heater's hours. Mild ones say nothing of a cut.
func (c crowd) add(p *past, d *device, power, indoor series) {
	const leastLift = 8 // degrees
	for hour := range power.hours {
		a := p.air[hour]
		if lift := celsius(usualSetpoint) - a.Balance; lift > leastLift {
			sum := c[p.minute(hour)]
			sum.heaters, sum.heat, sum.lift = sum.heaters+1, sum.heat+d.plant.Heat(power.value[hour], a), sum.lift+lift
			if hour > 0 && hour+1 < len(indoor.known) && indoor.knownAround(hour) {
				sum.rise.add(indoor.value[hour]-indoor.value[hour-1], unlimited)
				sum.laterRise.add(indoor.value[hour+1]-indoor.value[hour-1], unlimited)
			}
			c[p.minute(hour)] = sum
		}
	}
}

// cuts returns the hours in which the heaters together gave much less than the weather called for, and
// much less than at that hour on other days. Residents do the first every night, but not both.
func (c crowd) cuts() (cuts []pastCut) {
	var all []float32
	var byHour [hoursPerDay][]float32
	for m, sum := range c {
		all, byHour[hourOf(m)] = append(all, sum.heat/sum.lift), append(byHour[hourOf(m)], sum.heat/sum.lift)
	}
	var usual [hoursPerDay]float32
	whole := aboveMiddle(all)
	for hour, days := range byHour {
		usual[hour] = min(aboveMiddle(days), whole)
	}
	for m, sum := range c {
		// Days differ by a little, and a few heaters by as much as chance has them on or off.
		const dayToDay, sigmas = 0.15, 3
		if margin := dayToDay + sigmas/float32(math.Sqrt(float64(sum.heaters))); sum.heat/sum.lift < (1-margin)*usual[hourOf(m)] && !sum.stayedWarm() {
			cuts = append(cuts, pastCut{m, int32(sum.heaters)})
		}
	}
	slices.SortFunc(cuts, func(a, b pastCut) int { return int(a.start - b.start) })
	return cuts
}

// aboveMiddle returns the third highest of seven values. Four days may have had a cut, and two a weekend.
func aboveMiddle(values []float32) float32 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)*4/7]
}

// markDisturbed notes the hours of a history that any of the spans touch.
func (p *past) markDisturbed(spans []Span) {
	for _, span := range spans {
		if span.Feeder != p.transformer.section.feeder {
			continue
		}
		for hour := max(int(span.From-p.start)/60, 0); hour < len(p.air) && p.minute(hour) < span.Until; hour++ {
			p.disturbed[hour] = true
		}
	}
}
