package forecast

import (
	"slices"

	"northmere.example/rebound/protocol"
)

const (
	// No street's quietest hour is under sunlitShare of a busy one, unless its panels supply it.
	sunlitShare = 0.05
	// halfDaylight is the hours from noon in which panels give anything, on a day that needs heat.
	halfDaylight = 6
)

// holdBackSunshine keeps what solar panels usually give out of the headroom, since snow or cloud may take it
// away. The day's load is taken to go straight from morning to evening, wherever it has such a dip.
func (t *transformer) holdBackSunshine(view *Transformer, start protocol.Minute) {
	var day [hoursPerDay]float32
	noon := 0
	for hour := range day {
		if day[hour] = t.usualLoad(start+protocol.Minute(60*hour), t.zone.outdoorNow); day[hour] < day[noon] {
			noon = hour
		}
	}
	sorted := day
	if slices.Sort(sorted[:]); day[noon] >= sunlitShare*sorted[hoursPerDay*3/4] {
		return
	}
	const blocksPerHour = int(60 / BlockMinutes)
	dawn, dusk := (noon+hoursPerDay-halfDaylight)%hoursPerDay, (noon+halfDaylight)%hoursPerDay
	for block := range view.Allowance {
		along := float32((block+(hoursPerDay-dawn)*blocksPerHour)%(hoursPerDay*blocksPerHour)) / float32(2*halfDaylight*blocksPerHour)
		if along < 1 {
			sunless := protocol.Watts(day[dawn] + along*(day[dusk]-day[dawn]))
			view.Allowance[block] += max(sunless-view.Other[block], 0)
		}
	}
}

// sunlit reports whether panels may be hiding the load of a battery's home, or that of the typical home which it is compared with.
func (s *section) sunlit(d *device, now protocol.Minute, load float32) bool {
	const leastExport, leastMinutes, fadeMinutes, fewIn = -100, 5, 120, 10 // watts
	// A heater that has just switched, or a relay that overstates its draw, seems to give power back too.
	gives := load < leastExport && d.heatersAre(func(h *device) bool { return !h.relay() || h.off(float32(h.Power)) })
	if count(&d.use.gaveBackFor, gives) >= leastMinutes || d.houseLoad() < leastExport {
		d.use.gaveBackAt = now
	}
	own := d.use.gaveBackAt != 0 && now < d.use.gaveBackAt+fadeMinutes
	if own {
		s.underPanels[1]++
	}
	return own || gives || s.underPanels[0] > s.batteries/fewIn+1
}
