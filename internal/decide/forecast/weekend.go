package forecast

import "northmere.example/rebound/protocol"

// weekdays learns how a section's other load differs from its daily curve on each day of the week.
// One transformer is too noisy to show that in a week, so they are pooled.
type weekdays struct {
	hours [slotsPerWeek / 2]weekHour `wire:"1,columns,delta"`
	// shift is what has been fitted: the share by which each hour is above the daily curve.
	shift [slotsPerWeek / 2]float32 `wire:"-"`
}

// weekHour sums the transformers, at the last time that this hour of the week came round.
type weekHour struct {
	start  protocol.Minute `wire:"1"`
	excess float32         `wire:"2"`
	usual  float32         `wire:"3"`
	// luck is the variance in excess from the cycles of heaters whose draw had to be estimated.
	luck float32 `wire:"770,since5"`
}

// add takes one transformer's mean load in the hour that begins at start.
func (w *weekdays) add(t *transformer, start protocol.Minute, outdoor, slope, load, luck float32) {
	const fewestDays = 3
	start = protocol.Minute(t.wall(start))
	daily, h := &t.other[hourOf(start)], &w.hours[slotOf(wallTime(start))/2]
	if daily.weight < fewestDays || start < h.start {
		return
	}
	if start > h.start {
		*h = weekHour{start: start}
	}
	usual := daily.value + slope*(outdoor-daily.outdoor)
	h.excess, h.usual, h.luck = h.excess+load-usual, h.usual+usual, h.luck+luck
}

// relearnWeekdays sums the kept hours again, since no transformer's part can be taken out of a sum.
func (s *section) relearnWeekdays() {
	s.weekdays, s.prepared = weekdays{}, false
	for _, t := range s.transformers {
		slope := t.other.pooled().slope(0, slopeStrength)
		for i := range t.kept.hours {
			h := &t.kept.hours[i]
			if other, _, known := t.otherIn(h, t.hourOf(t.kept.start(i))); known {
				s.weekdays.add(t, t.kept.start(i), float32(h.outdoor)/10, slope, other, t.mostCycling(h))
			}
		}
	}
}

// fit keeps the differences that like days agree on, and that are larger than those among weekdays.
func (w *weekdays) fit() {
	const sigmas = 2.5
	var percents week
	for _, h := range w.hours {
		if h.usual > 0 {
			percents.setHour(wallTime(h.start), 100*h.excess/h.usual)
		}
	}
	for i := range w.shift {
		m := wallTime(weekBegins) + wallTime(60*i)
		percent, known := percents.at(m)
		h := w.hours[i]
		lucky := h.excess*h.excess < sigmas*sigmas*h.luck
		if w.shift[i] = 0; known && !lucky && max(percent, -percent) > 100*commonError+percents.weekdayRange(m) {
			w.shift[i] = percent / 100
		}
	}
}

// scale returns what the daily curve must be multiplied by in minute m.
func (w *weekdays) scale(m wallTime) float32 { return 1 + w.shift[slotOf(m)/2] }
