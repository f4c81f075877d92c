package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Where a heater's watts and its nameplate disagree, live meters take hours to show which is right. A week's history shows it at once.
// Mirrored houses are left out, since their hours show little of their cycles.
// It is not asked about the other terms: over whole hours heaters answer the household's own load, which would pass for an error in all their watts.

// nameplateFit is what histories show of the error in byNameplate. The zero value shows nothing.
type nameplateFit struct{ precision, weighted float64 }

// pastSums has the sums of products of the terms, and last of what the meters show beyond the reports.
type pastSums struct {
	products [terms + 1][terms + 1]float64
	hours    float64
}

// pastHour is one kept hour, in the terms of pastSums.
type pastHour [terms + 1]float32

// fitNameplates is made again as more heaters are seen to run.
func (s *section) fitNameplates() {
	var sums pastSums
	for _, t := range s.transformers {
		if len(t.imported) > 0 && t.nameplateDisputed() {
			sums.add(t)
		}
	}
	s.calibration.past = sums.fit()
}

func (t *transformer) nameplateDisputed() bool {
	for _, slot := range t.slots {
		d := &t.section.models.devices[slot]
		if gap := d.nameplateGap(); max(gap, -gap) > 2*scaleFloor && d.mirror == nil {
			return true
		}
	}
	return false
}

// nameplateGap returns the share by which an on-off heater's nameplate is above what it reports as it runs.
// A heat pump that reports far less, and has neither switched nor fallen behind, may be an inverter at part power and reporting that truly.
func (d *device) nameplateGap() float32 {
	const mostUnderstated = 0.1
	u := &d.unit
	if !d.plant.Heats() || u.running.count == 0 || u.stripsOnly || d.modulates() {
		return 0
	}
	gap := min(max(d.nameplate.Rated/u.running.value-1, -0.5), 0.5)
	if gap > mostUnderstated && d.nameplate.Kind == grid.HeatPump && !u.switches && !u.flatOut {
		return 0
	}
	return gap
}

// add takes how each hour stands out from those beside it, which leaves out the weather and the time of day.
func (p *pastSums) add(t *transformer) {
	var hours [keptHours]pastHour
	for _, slot := range t.slots {
		if d := &t.section.models.devices[slot]; d.plant.Heats() && d.mirror == nil && !d.steers() {
			d.addImported(hours[:len(t.kept.hours)], t.kept.start(0))
		}
	}
	run, weight := 0, 1/float64(max(t.size(), 1))
	for i := range t.kept.hours {
		other, known := t.kept.hours[i].other()
		if run, hours[i][terms] = run+1, other; !known || !t.kept.hours[i].imported {
			run = 0
		}
		if run < 3 {
			continue
		}
		var bend [terms + 1]float64
		for j := range bend {
			bend[j] = float64(hours[i][j] - 2*hours[i-1][j] + hours[i-2][j])
		}
		for j := range bend {
			for k := range bend {
				p.products[j][k] += weight * bend[j] * bend[k]
			}
		}
		p.hours++
	}
}

func (d *device) addImported(hours []pastHour, from protocol.Minute) {
	draws, gap, term := d.transformer.importedOf(d.id), d.nameplateGap(), byOthers
	if d.nameplate.Kind == grid.HeatPump && d.relay() {
		term = byRelay
	}
	for i := range hours {
		if watts, known := draws.at(from + protocol.Minute(60*i)); known && !draws.estimated {
			hours[i][term] += watts
			hours[i][byNameplate] += gap * watts
		}
	}
}

// fit lets the other terms explain all that they can, so that only the ways in which heaters differ count.
func (p *pastSums) fit() nameplateFit {
	const (
		overlap = 2   // each hour comes into several bends
		floor   = 0.1 // a heater drew differently in other weather
	)
	m := &p.products
	for i := range byNameplate {
		for j := i + 1; j <= terms; j++ {
			for k := i + 1; k <= terms; k++ {
				m[j][k] -= m[j][i] * m[i][k] / (m[i][i] + 1)
			}
		}
	}
	alone := m[byNameplate][byNameplate]
	if p.hours < hoursPerDay || alone <= 1 {
		return nameplateFit{}
	}
	precision := 1 / (overlap*(m[terms][terms]/p.hours+keptWatts)/alone + floor*floor)
	return nameplateFit{precision, precision * m[byNameplate][terms] / alone}
}
