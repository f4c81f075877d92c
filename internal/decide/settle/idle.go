package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// discountIdle takes out of an account's totals the baselines of heaters that would have drawn nothing in the cut anyway.
// That may show only in their turns after it, so they have been booked like the rest. Their rows are void already.
func (s *sheet) discountIdle(a *account, until protocol.Instant) {
	const idleShare = 0.1 // of its baseline, which controls and fans may take
	for _, e := range s.entries {
		r := e.findRow(a.ID)
		if r == nil || !r.unproven && !r.defied || r.actual < 0 || r.actual >= idleShare*r.baseline {
			continue
		}
		a.amend(e.transformer, totals{baseline: float64(r.actual - r.baseline), elsewhere: -float64(r.elsewhere)}, until)
	}
}

// amend spreads a change over the cut, as far as some moment.
func (a *account) amend(transformer string, change totals, until protocol.Instant) {
	minutes := min(int(min(until.Minute(), a.End)-a.Start), len(a.minutes))
	if minutes <= 0 {
		return
	}
	t, n := a.totalsOf(transformer), float64(minutes)
	each := totals{baseline: change.baseline / n, actual: change.actual / n, elsewhere: change.elsewhere / n}
	for m := range minutes {
		a.minutes[m].add(each)
		grown(&t.blocks, m/int(forecast.BlockMinutes)).add(each)
		t.cut += each.reduction()
	}
}
