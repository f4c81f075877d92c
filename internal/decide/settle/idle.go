package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// discountIdle takes out of an account's totals the baselines of heaters that would have drawn nothing in the cut anyway.
// That may show only in their turns after it, so they have been booked like the rest. Their rows are void already.
func (s *sheet) discountIdle(d *draft, until protocol.Instant) {
	a := d.account
	for _, e := range s.entries {
		r := d.row(e, a.ID)
		if r == nil || !r.idle() {
			continue
		}
		a.amend(e.transformer, totals{baseline: float64(r.actual - r.baseline), elsewhere: -float64(r.elsewhere)}, until)
	}
}

func (r *row) idle() bool {
	const share = 0.1 // of its baseline, which controls and fans may take
	return (r.unproven || r.defied) && r.actual >= 0 && r.actual < share*r.baseline
}

// amend spreads a change over the cut, as far as some moment.
func (a *account) amend(transformer string, change totals, until protocol.Instant) {
	a.amendDuring(transformer, change, a.Start, min(until.Minute(), a.End))
}

// amendDuring spreads a change over some minutes of the cut, or of its recovery.
func (a *account) amendDuring(transformer string, change totals, from, until protocol.Minute) {
	first, last := int(from-a.Start), min(int(until-a.Start), len(a.minutes))
	if last <= first {
		return
	}
	t, n := a.totalsOf(transformer), float64(last-first)
	each := totals{baseline: change.baseline / n, actual: change.actual / n, elsewhere: change.elsewhere / n, held: change.held / n}
	for m := first; m < last; m++ {
		a.minutes[m].add(each)
		grown(&t.blocks, m/int(forecast.BlockMinutes)).add(each)
		if from < a.End {
			t.cut, t.held = t.cut+each.reduction(), t.held+each.held
		} else {
			t.rebound -= each.reduction()
		}
	}
}
