package allocate

import (
	"cmp"
	"slices"
)

// A held home that has no part in a cut is still recovering, so it comes before that cut's aim. It does not come before the feeder's
// ceiling: where most homes are such, as when a cut is extended after a restore, they would all restart together.

// fitUnfit drops as many of those homes' bids as would take the section past its ceiling in step k.
// It returns the claim up to which it has dropped them, or zero. A local round drops those that the last whole one did.
func (x *Section) fitUnfit(k int, firm float32) (refused float32) {
	if !x.auction.anyUnfit {
		return 0
	}
	if x.auction.anyUnfit = false; x.Local {
		refused = x.barAt(k).unfit
	} else {
		refused = x.refuseUnfit(x.Recovery[k] - firm)
	}
	for i := range x.Sites {
		x.Sites[i].bids = slices.DeleteFunc(x.Sites[i].bids, func(b bid) bool { return b.refused || x.Local && b.unfit && b.claim <= refused })
	}
	return refused
}

// refuseUnfit marks those that do not fit in some room beside the bids that must run, the warmest first. It returns the strongest one's claim.
func (x *Section) refuseUnfit(room float32) (refused float32) {
	unfit := x.auction.unfit[:0]
	for i := range x.Sites {
		for j := range x.Sites[i].bids {
			if b := &x.Sites[i].bids[j]; b.unfit {
				unfit = append(unfit, b)
			} else if b.grade() == claimGrades {
				room -= b.expected
			}
		}
	}
	x.auction.unfit = unfit
	slices.SortStableFunc(unfit, func(a, b *bid) int { return cmp.Compare(b.claim, a.claim) })
	for _, b := range unfit {
		if room -= b.expected; refused > 0 || room < 0 && b.expected > 0 {
			b.refused, refused = true, max(refused, b.claim)
			x.auction.demand[claimGrades] -= b.expected
		}
	}
	return refused
}
