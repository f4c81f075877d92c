package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// A meter's history is judged by its devices'. Either may come first or in parts, and the fault may be in either.
// So after every import the kept hours are judged together, and no load is thrown away for being at odds with the devices.
// Those that fail together are shelved. A file that fails by itself waits beside them, so that it displaces nothing sound.

// judgeKept gives the verdict on all that is kept. metered says that the file just imported had loads that passed by themselves,
// and redrawn that it changed the devices' draw where refused loads were at odds with it.
func (t *transformer) judgeKept(now protocol.Minute, metered, redrawn bool) (f intake.Finding) {
	wasAside := slices.ContainsFunc(t.kept.hours, func(h keptHour) bool { return h.shelved || h.refused != 0 })
	refusal := t.judgeRefused(redrawn)
	if f = t.shelve(); f.Reason == intake.Sound {
		f = refusal
	}
	if f.Reason != intake.Sound {
		t.history.Condemn(now, f)
	} else if metered || wasAside {
		t.history = intake.Source{}
	}
	return f
}

// judge checks some hours' loads against their draws. It finds nothing unless the fault is in all of them.
func (t *transformer) judge(hours []keptHour, loadOf func(*keptHour) (load int16, known bool)) intake.Finding {
	load, draw := t.forChecks(hours, loadOf)
	if f, whole := intake.CheckHistory(load, draw, t.site); whole {
		return f
	}
	return intake.Finding{}
}

// forChecks returns some hours' loads and their draws.
func (t *transformer) forChecks(hours []keptHour, loadOf func(*keptHour) (load int16, known bool)) (loads, draws intake.Hours) {
	load, draw := newSeries(len(hours)), newSeries(len(hours))
	var lacking mean
	for i := range hours {
		h := &hours[i]
		if kept, known := loadOf(h); known {
			load.value[i], load.known[i], draw.value[i], draw.known[i] = watts(kept), true, watts(h.draw), h.rated > 0
			if draw.known[i] {
				lacking.add(max(1-watts(h.rated)/max(t.rated, 1), 0), unlimited)
			}
		}
	}
	return intake.Hours{Value: load.value, Known: load.known}, intake.Hours{Value: draw.value, Known: draw.known, Lacking: lacking.value}
}

// judged returns an hour's load, if it or the draw is from a history.
func (h *keptHour) judged() (int16, bool) {
	return h.load, (h.filed || h.imported) && h.load != notKept
}

func (h *keptHour) waiting() (int16, bool) { return h.refused, h.refused != 0 }

// latest prefers the load that was refused, which came later.
func (h *keptHour) latest() (int16, bool) {
	if h.refused != 0 {
		return h.waiting()
	}
	return h.judged()
}

// judgeRefused lets the refused loads in once corrected devices agree with them. If they pass only because few are left, they wait on.
func (t *transformer) judgeRefused(redrawn bool) intake.Finding {
	f := t.judge(t.kept.hours, (*keptHour).waiting)
	if f.Reason != intake.Sound || !redrawn {
		return f
	}
	// Spikes and frozen hours show only beside their neighbours, which may be in use already.
	load, draw := t.forChecks(t.kept.hours, (*keptHour).latest)
	intake.DropSpikes(load, draw, t.site)
	for i := range t.kept.hours {
		if h := &t.kept.hours[i]; !load.Known[i] {
			h.refused = 0
		} else if h.refused != 0 {
			h.file(h.refused)
			h.shelved = true // until it is judged with the rest
			if len(t.kept.hours)-i <= hoursPerDay {
				t.meter.rememberHour(t.kept.start(i), watts(h.load))
			}
		}
	}
	for hour := range hoursPerDay {
		t.relearn(hour)
	}
	return f
}

// judgedAlone is enough hours for every check.
const judgedAlone = 4 * hoursPerDay

// shelve takes the loads that fail out of use, and brings back the rest.
func (t *transformer) shelve() intake.Finding {
	hours := t.kept.hours
	wrong, wasShelved := make([]bool, len(hours)), slices.ContainsFunc(hours, func(h keptHour) bool { return h.shelved })
	var verdict intake.Finding
	try := func(from, until int, loadOf func(*keptHour) (int16, bool)) {
		if f := t.judge(hours[from:until], loadOf); f.Reason != intake.Sound {
			if verdict.Reason == intake.Sound {
				verdict = f
			}
			for i := from; i < until; i++ {
				_, judged := hours[i].judged()
				wrong[i] = judged
			}
		}
	}
	try(0, len(hours), (*keptHour).judged)
	// Too few to be judged alone, they share the fate of a refused file beside them.
	if few := t.kept.countJudged() < judgedAlone; few && !slices.ContainsFunc(hours, func(h keptHour) bool { return h.refused != 0 && h.load != notKept }) {
		try(0, len(hours), (*keptHour).latest)
	}
	// Right days must not carry wrong ones back in with them.
	for from := 0; wasShelved && from+judgedAlone <= len(hours); from += hoursPerDay / 2 {
		try(from, from+judgedAlone, (*keptHour).judged)
	}
	var again [hoursPerDay]bool
	for i := range hours {
		if hours[i].shelved != wrong[i] {
			hours[i].shelved, again[t.hourOf(t.kept.start(i))] = wrong[i], true
		}
	}
	for hour := range again {
		if again[hour] {
			t.relearn(hour)
		}
	}
	return verdict
}

func (k *kept) countJudged() (n int) {
	for i := range k.hours {
		if _, judged := k.hours[i].judged(); judged {
			n++
		}
	}
	return n
}

// blamesEither reports whether a finding could be the fault of the devices' history.
func blamesEither(f intake.Finding) bool {
	return slices.Contains([]intake.Reason{intake.MeterBelowDevices, intake.MeterWrongScale, intake.MeterShifted, intake.MeterUnrelated}, f.Reason)
}

// keepRefused keeps the loads of a file that failed by itself, but for those that no devices could make possible.
func (p *past) keepRefused() {
	load := hourly(p, p.history.Load, 1)
	load.dropPowerCuts()
	for hour := range load.hours {
		h, value := p.transformer.kept.find(p.minute(hour)), load.value[hour]
		switch {
		case h == nil:
		case max(value, -value) > p.transformer.site.Ceiling():
			h.refused = 0
		case h.load != keep(value) || h.refused != 0:
			h.refused = keep(value)
		}
	}
}

// redraws reports whether a sum differs from what some refused load was judged by.
func (p *past) redraws(sum deviceSum) bool {
	for hour := range sum.draw.hours {
		if h := p.transformer.kept.find(p.minute(hour)); h != nil && h.refused != 0 && h.draw != keep(sum.draw.value[hour]) {
			return true
		}
	}
	return false
}

// stillAtOdds reports whether the refused loads that a file leaves would fail against the draws as they stand.
// If they would not, they are too few to be judged, and to pass against other draws proves nothing.
func (p *past) stillAtOdds(replaced []int) bool {
	left := p.transformer.kept
	left.hours = slices.Clone(left.hours)
	for _, hour := range replaced {
		if h := left.find(p.minute(hour)); h != nil {
			h.refused = 0
		}
	}
	return p.transformer.judge(left.hours, (*keptHour).waiting).Reason != intake.Sound
}

// dropMisdatedLoads is dropMisdated for the meter.
func (p *past) dropMisdatedLoads(load series) {
	t := p.transformer
	shift := misdating(load.count(), func(shift int) (same int, differs bool) {
		for hour := range load.hours {
			if h := t.kept.find(p.minute(hour + shift)); h != nil {
				if kept, known := h.latest(); known && kept != keep(load.value[hour]) {
					return same, true
				} else if known {
					same++
				}
			}
		}
		return same, false
	})
	for hour := range load.hours {
		h := t.kept.find(p.minute(hour + shift))
		if _, replaced := load.at(hour + shift); replaced || h == nil {
			continue
		}
		if h.refused != 0 {
			h.refused = 0
		} else if h.filed {
			h.setLoad(notKept)
			t.relearn(t.hourOf(p.minute(hour + shift)))
		}
	}
}
