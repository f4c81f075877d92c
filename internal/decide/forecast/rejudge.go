package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// A meter's history is judged by its devices', and those may come later. The fault may then be in either file,
// so the loads are only shelved: they teach nothing, but come back if the devices are corrected.

// judgeKept judges the imported loads that are kept, by all that has been imported of the devices.
func (t *transformer) judgeKept(now protocol.Minute) {
	n := len(t.kept.hours)
	load := intake.Hours{Value: make([]float32, n), Known: make([]bool, n)}
	draw := intake.Hours{Value: make([]float32, n), Known: make([]bool, n)}
	var lacking mean
	for i, h := range t.kept.hours {
		if h.imported && h.load != notKept {
			load.Value[i], load.Known[i], draw.Value[i], draw.Known[i] = watts(h.load), true, watts(h.draw), h.rated > 0
			if draw.Known[i] {
				lacking.add(max(1-watts(h.rated)/max(t.rated, 1), 0), unlimited)
			}
		}
	}
	draw.Lacking = lacking.value
	f, wrong := intake.CheckHistory(load, draw, t.site)
	if !wrong && !t.kept.shelved() {
		return
	}
	if t.history = (intake.Source{}); wrong {
		t.history.Condemn(now, f)
	}
	for i := range t.kept.hours {
		h := &t.kept.hours[i]
		h.shelved = wrong && h.imported && h.load != notKept
	}
	for hour := range hoursPerDay {
		t.relearn(hour)
	}
}

func (k *kept) shelved() bool {
	for i := range k.hours {
		if k.hours[i].shelved {
			return true
		}
	}
	return false
}

// dropShelved forgets the loads that a new history of the meter has taken the place of.
func (k *kept) dropShelved() {
	for i := range k.hours {
		if h := &k.hours[i]; h.shelved {
			h.setLoad(notKept)
		}
	}
}

// addsDevices reports whether a sum has devices that the kept hours lack.
func (p *past) addsDevices(sum deviceSum) bool {
	for hour := range sum.draw.hours {
		if h := p.transformer.kept.find(p.minute(hour)); h != nil && h.load != notKept && keep(sum.rated[hour]) > h.rated+1 {
			return true
		}
	}
	return false
}
