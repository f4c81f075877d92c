package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
)

// A holdout's latest quarter hour is mostly chance. What it shows of the model's error lasts, so the live feed and shortfalls go
// by the mean of the last few. A cut that was steered by that mean would fall short whenever it was stale, or high by chance.
// So a holdout deepens a cut at once, and never lightens one.

// That mean is of about correctionLasts balances. At first the model alone counts for modelFirst of them.
const correctionLasts, modelFirst = 30, 4

// corrected returns an event's steer after one more balance, which it corrects.
func corrected(s owner.Steer, b *owner.Balance, homes int) owner.Steer {
	by, doubt := b.Blend()
	if doubt == 0 {
		return s
	}
	s.Whole.Homes, s.Whole.BaselineKW = max(homes, 1), b.BaselineKW
	n := float32(s.Whole.Homes)
	s.Balances++
	s.Latest = float32(by) / n
	s.Blend += (s.Latest - s.Blend) / float32(min(modelFirst+s.Balances, correctionLasts))
	s.Doubt += (float32(doubt)/n - s.Doubt) / float32(min(s.Balances, correctionLasts))
	return s
}

// correctedBy returns a balance whose measure has so many more watts for each of some homes.
func correctedBy(b owner.Balance, perHome float32, homes int) *owner.Balance {
	b.Measured += commitment.Watts(perHome * float32(homes))
	return &b
}
