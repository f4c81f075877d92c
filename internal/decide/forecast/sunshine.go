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
