package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// Loads on timers start together, and can leave a street's hours smooth. With no live meter, only billing meters' quarter hours show them.

const quartersPerDay = hoursPerDay * intake.Quarters

func (t *transformer) quarterOf(m protocol.Minute) int {
	return int(protocol.Minute(t.wall(m)) / BlockMinutes % quartersPerDay)
}

// findTimedLoads takes what each quarter hour has reached on two days of three. Weekdays' timers do, and the heaters' chance seldom does.
func (t *transformer) findTimedLoads(sum *intake.HouseSum, from protocol.Minute) {
	var days [quartersPerDay][]float32
	for hour, known := range sum.Known {
		for q := 0; known && q < intake.Quarters && sum.Above[hour] != [intake.Quarters]float32{}; q++ {
			quarter := t.quarterOf(from + protocol.Minute(60*hour) + protocol.Minute(q)*BlockMinutes)
			days[quarter] = append(days[quarter], sum.Above[hour][q])
		}
	}
	t.billing.timed = make([]int16, quartersPerDay)
	for quarter, above := range days {
		if slices.Sort(above); len(above) > 1 {
			t.billing.timed[quarter] = max(keep(above[(len(above)-1)/3]), 0)
		}
	}
	if slices.Max(t.billing.timed) == 0 {
		t.billing.timed = nil
	}
}

// allowForTimedLoads holds their room back. They are not added to the expected load, since enrolled devices may be among them.
func (t *transformer) allowForTimedLoads(view *Transformer, start protocol.Minute) {
	if !t.restsOnHouses() || len(t.billing.timed) != quartersPerDay {
		return
	}
	for block := range view.Allowance {
		view.Allowance[block] += protocol.Watts(watts(t.billing.timed[t.quarterOf(middleOf(start, block))]))
	}
}
