package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// Heat pumps that each report their one meter may be found out only after a cut, and it then takes hours to learn what each room needs.
// Until then each has been booked for the whole meter, or by the nameplate of the whole outdoor unit.

// followEchoes corrects a row, and its account's totals, as that comes out.
func (e *entry) followEchoes(r *row, a *account, sample *forecast.Sample) {
	if sample.Echoes == 0 {
		return
	}
	r.twinned = sample.Twinned
	was := *r
	if r.echoes == 1 && sample.Echoes > 1 {
		r.echoed = r.actual * (1 - 1/float32(sample.Echoes))
		r.actual -= r.echoed
	} else if sample.Echoes == 1 { // the finding may have been withdrawn
		r.actual, r.echoed = r.actual+r.echoed, 0
	}
	if booked := min(e.at, a.End.Start()).Sub(max(r.perNeedAt, a.Start.Start())); booked > 0 && r.perNeedAt != 0 {
		r.perNeed += sample.PerNeed * float32(booked) / float32(protocol.OneMinute)
	}
	r.perNeedAt = max(r.perNeedAt, min(e.at, a.End.Start()))
	// Where only one unit reports the meter, each has been booked by cycles that were not its own. No factor mends that.
	if !r.shared && sample.Shared && sample.Echoes == 1 && r.perNeed*sample.Need*sample.Scale > 0 && !r.freed {
		r.baseline, r.need = r.perNeed*sample.Need*sample.Scale, sample.Need
	}
	// Rooms learn nothing under plans. The first lessons after a long recovery are noisier than what they would replace.
	const followsFor = 6 * 60 // minutes
	settled := r.shared && r.echoes == sample.Echoes && e.at.Minute() > a.End+followsFor
	if r.shared = r.shared || sample.Shared || sample.Echoes > 1; r.shared && !settled && r.need > 0 && sample.Need > 0 {
		r.baseline *= sample.Need / r.need
	}
	if r.echoes = sample.Echoes; r.shared || e.at < a.End.Start() {
		r.need = sample.Need
	}
	if r.baseline == was.baseline && r.actual == was.actual {
		return
	}
	if was.baseline != was.actual {
		r.elsewhere += (r.baseline - r.actual - was.baseline + was.actual) * min(max(was.elsewhere/(was.baseline-was.actual), 0), 1)
	}
	a.amend(e.transformer, totals{baseline: float64(r.baseline - was.baseline), actual: float64(r.actual - was.actual), elsewhere: float64(r.elsewhere - was.elsewhere)}, e.at)
}
