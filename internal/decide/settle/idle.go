package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// discountIdle takes out of an account's totals the baselines of heaters that would have drawn nothing in the cut anyway.
// That may show only in their turns after it, so they have been booked like the rest. Their rows are void already.
func (s *sheet) discountIdle(a *account, until protocol.Instant) {
	const idleShare = 0.1 // of its baseline, which controls and fans may take
	minutes := min(int(min(until.Minute(), a.End)-a.Start), len(a.minutes))
	for _, e := range s.entries {
		r := e.findRow(a.ID)
		if minutes <= 0 || r == nil || !r.unproven && !r.defied || r.actual < 0 || r.actual >= idleShare*r.baseline {
			continue
		}
		t := a.totalsOf(e.transformer)
		each := totals{baseline: float64(r.actual-r.baseline) / float64(minutes), elsewhere: -float64(r.elsewhere) / float64(minutes)}
		for m := range minutes {
			a.minutes[m].add(each)
			grown(&t.blocks, m/int(forecast.BlockMinutes)).add(each)
			t.cut += each.reduction()
		}
	}
}
