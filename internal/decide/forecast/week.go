package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

const (
	slotMinutes  protocol.Minute = 30
	slotsPerDay                  = hoursPerDay * 2
	daysPerWeek                  = 7
	slotsPerWeek                 = daysPerWeek * slotsPerDay
	// A week begins at noon on Friday, UTC, so that its first three days hold the weekend in any time zone.
	weekBegins  protocol.Minute = 36 * 60
	weekendDays                 = 3
)

// week remembers a level, from -127 to 127, in each half hour of the last week that it was
// seen in. What it foresees is what most like days had, so a day or two that differ count for nothing.
type week [slotsPerWeek]uint8 // the level plus 128, or zero if unseen

func slotOf(m wallTime) int {
	return int((protocol.Minute(m)-weekBegins)/slotMinutes%slotsPerWeek+slotsPerWeek) % slotsPerWeek
}

func (w *week) set(m wallTime, level float32) {
	w[slotOf(m)] = uint8(128 + min(max(math.Round(float64(level)), -127), 127))
}

// setHour sets both halves of the hour that begins in minute m.
func (w *week) setHour(m wallTime, level float32) {
	w.set(m, level)
	w.set(m+wallTime(slotMinutes), level)
}

// at returns the level to expect in minute m, or false if that time of day has not been seen.
func (w *week) at(m wallTime) (float32, bool) {
	slot := slotOf(m)
	own, level := w[slot], w.median(slot, weekendDays, daysPerWeek)
	if slot < weekendDays*slotsPerDay || level == 0 {
		// One of those three days is a weekday. Which one depends on the time zone, but its own level shows it.
		if weekend := w.median(slot, 0, weekendDays); own != 0 && level != 0 {
			level = min(max(own, min(level, weekend)), max(level, weekend))
		} else if weekend != 0 {
			level = weekend
		}
	}
	return float32(level) - 128, level != 0
}

// lowest returns the least level that any day had at the time of day of minute m, or zero if none is known.
func (w *week) lowest(m wallTime) (level float32) {
	for slot := slotOf(m) % slotsPerDay; slot < len(w); slot += slotsPerDay {
		if w[slot] != 0 {
			level = min(level, float32(w[slot])-128)
		}
	}
	return level
}

// weekdayRange returns how far apart the weekdays' levels were at the time of day of minute m.
func (w *week) weekdayRange(m wallTime) float32 {
	least, most := uint8(math.MaxUint8), uint8(0)
	for slot := weekendDays*slotsPerDay + slotOf(m)%slotsPerDay; slot < len(w); slot += slotsPerDay {
		if w[slot] != 0 {
			least, most = min(least, w[slot]), max(most, w[slot])
		}
	}
	return max(float32(most)-float32(least), 0)
}

// median takes a slot's time of day over some days of the week. Of two middle values it leans to the slot's own.
func (w *week) median(slot, firstDay, untilDay int) uint8 {
	seen := make([]uint8, 0, daysPerWeek)
	for day := firstDay; day < untilDay; day++ {
		if level := w[day*slotsPerDay+slot%slotsPerDay]; level != 0 {
			seen = append(seen, level)
		}
	}
	if len(seen) == 0 {
		return 0
	}
	slices.Sort(seen)
	return min(max(w[slot], seen[(len(seen)-1)/2]), seen[len(seen)/2])
}
