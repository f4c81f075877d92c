package intake

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// screen replaces each meter's runs with copies that lack what its Screen sets aside. Its home is then filled in as an unread one is.
func (h *Billing) screen(runs map[int][]*grid.HouseReadings, transformer string, within grid.Span, site Site, unused *Refusals) {
	w := witnesses{billing: h, runs: maps.Clone(runs), within: within, site: site}
	var readings []Interval
	for i := range h.meters {
		m := &h.meters[i]
		readings = inOrder(readings[:0], runs[i], within, site)
		aside := m.screen.Check(readings, func(r Interval) bool { return w.bearOut(i, r) })
		if aside == nil {
			continue
		}
		var minutes minuteSet
		spans := make([]grid.Span, len(aside))
		for n, stretch := range aside {
			spans[n] = grid.Span{From: readings[stretch.From].From, Until: readings[stretch.Until-1].Until}
			unused.addScreened(transformer, runs[i][0].Meter, stretch)
		}
		minutes.fill(spans, within.From)
		runs[i] = blanked(runs[i], &minutes, within)
	}
}

// inOrder appends the usable readings of one channel's runs. Exports are positive, so that they are judged as a load is.
func inOrder(readings []Interval, runs []*grid.HouseReadings, within grid.Span, site Site) []Interval {
	for _, run := range runs {
		for r := range usable(run, within, site, func(Finding) {}) {
			if run.Exported {
				r.load = -r.load
			}
			readings = append(readings, Interval{r.from, r.until, r.load})
		}
	}
	if len(runs) > 1 {
		slices.SortStableFunc(readings, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	}
	return readings
}

// blanked returns copies of some runs, without their readings in some minutes.
func blanked(runs []*grid.HouseReadings, minutes *minuteSet, within grid.Span) (copies []*grid.HouseReadings) {
	for _, given := range runs {
		run := *given
		run.Load = slices.Clone(run.Load)
		for i := range run.Load {
			from := run.Start + run.Interval*protocol.Minute(i)
			if until := from + run.Interval; from >= within.From && until <= within.Until && minutes.covers(from-within.From, until-within.From) {
				run.Load[i] = grid.Missing
			}
		}
		copies = append(copies, &run)
	}
	return copies
}

// witnesses are the rest of a request, which may bear out that a home drew nothing, or gave. Few meters need them, so they are read on demand.
type witnesses struct {
	billing *Billing
	runs    map[int][]*grid.HouseReadings
	within  grid.Span
	site    Site
	// dark has the minutes in which at least half of the homes were read, and all as nothing.
	dark *minuteSet
	// giving has, by home, the minutes in which it exported.
	giving map[uint32]*minuteSet
}

func (w *witnesses) bearOut(meter int, span Interval) bool {
	m := &w.billing.meters[meter]
	switch {
	case span.Load < -mostExported:
		return false
	case m.exported || slices.Contains(w.site.Batteries, m.home):
		return true
	case span.Load < 0 && w.runs[meter][0].Net && span.Until-span.From >= 60: // an inverter may be held at its limit
		return true
	}
	if w.dark == nil {
		w.read()
	}
	from, until := span.From-w.within.From, span.Until-w.within.From
	giving := w.giving[m.home]
	for hour := from / 60; hour*60 < until; hour++ {
		minutes := minutesOf(from, until, hour)
		if giving != nil && giving[hour]&minutes != 0 {
			return true
		}
	}
	return darkForAnHour(span) && w.dark.covers((from+59)/60*60, until/60*60)
}

func (w *witnesses) read() {
	w.dark, w.giving = new(minuteSet), map[uint32]*minuteSet{}
	var lit minuteSet
	var unlit [HouseHours]int32 // the minutes of all meters
	mark := func(set *minuteSet, r houseReading) {
		from, until := max(r.from-w.within.From, 0), min(r.until-w.within.From, HouseHours*60)
		for hour := from / 60; hour*60 < until && from < until; hour++ {
			set[hour] |= minutesOf(from, until, hour)
		}
	}
	for i := range w.billing.meters {
		m, set := &w.billing.meters[i], &lit
		if m.exported {
			set = cmp.Or(w.giving[m.home], new(minuteSet))
			w.giving[m.home] = set
		}
		readings := slices.Clone(m.exports)
		for _, run := range w.runs[i] {
			readings = slices.AppendSeq(readings, usable(run, w.within, w.site, func(Finding) {}))
		}
		for _, r := range readings {
			if r.load != 0 {
				mark(set, r)
			} else if !m.exported {
				unlit[(r.from-w.within.From)/60] += int32(r.until - r.from)
			}
		}
	}
	for hour := range w.dark {
		if 2*unlit[hour] >= 60*(w.site.Homes+w.site.OtherHomes) {
			w.dark[hour] = ^lit[hour]
		}
	}
}

// addScreened lists a stretch under its house meter.
func (r *Refusals) addScreened(transformer, meter string, s Stretch) {
	if r.screened == nil {
		r.screened = map[string]int{}
	}
	r.screened[transformer] += s.Until - s.From
	r.Add(meter, s.Finding, s.Until-s.From)
}
