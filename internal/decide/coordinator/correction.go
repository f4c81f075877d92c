package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
)

// A holdout's latest quarter hour is mostly chance, and a cut that is steered by it would follow that. What it shows of the
// model's error lasts, so steering goes by the mean of the last few.

// That mean is of about correctionLasts balances. At first the model alone counts for modelFirst of them.
const correctionLasts, modelFirst = 30, 4

// correction is what an event's holdout adds to its report, and one standard deviation of the sum in a quarter hour. Both are in watts for each home.
type correction struct {
	by, doubt float32
	balances  int
}

// next returns it after one more balance, which it corrects.
func (c correction) next(b *owner.Balance, homes int) correction {
	by, doubt := b.Blend()
	if doubt == 0 {
		return c
	}
	n := float32(max(homes, 1))
	c.balances++
	c.by += (float32(by)/n - c.by) / float32(min(modelFirst+c.balances, correctionLasts))
	c.doubt += (float32(doubt)/n - c.doubt) / float32(min(c.balances, correctionLasts))
	b.Measured += commitment.Watts(c.by * n)
	return c
}
