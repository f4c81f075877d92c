package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// A meter that reads a few percent low looks like a quiet street, and devices misjudge their own watts by as much.
// Only a second measure of the same load shows it: a transformer carries at least what its homes are billed for.

// checkAgainstHouses finds how far the homes' meters stood above the transformer's own, in the last day's worth of hours that both read.
func (t *transformer) checkAgainstHouses(sum *intake.HouseSum, from protocol.Minute) {
	b := t.billing
	var shares []float32
	for i := len(sum.Known) - 1; i >= 0 && len(shares) < hoursPerDay && sum.Read > sum.Homes-0.5; i-- {
		start := from + protocol.Minute(60*i)
		if h := t.kept.find(start); sum.Known[i] && h != nil && h.load > 0 && h.load != b.taughtAt(start) {
			shares = append(shares, sum.Value[i]/watts(h.load)-1)
		}
	}
	if b.unmetered = 0; len(shares) >= hoursPerDay/4 {
		slices.Sort(shares)
		b.unmetered = max(shares[len(shares)/2], 0)
	}
}

// allowForLowMeter keeps that much under the limit. It is no expected load, since a home on the wrong transformer looks the same.
func (t *transformer) allowForLowMeter(view *Transformer, now protocol.Minute) {
	b := t.billing
	if b == nil || b.unmetered == 0 || now-b.summedAt > profileDays*protocol.Horizon {
		return
	}
	var enrolled float32
	for _, slot := range t.slots {
		enrolled += t.section.models.devices[slot].normal
	}
	for block, other := range view.Other {
		view.Hidden[block] += protocol.Watts(min(b.unmetered*max(float32(other)+enrolled, 0), mostAllowance*t.site.Rating))
	}
}
