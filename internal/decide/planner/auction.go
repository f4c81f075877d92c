package planner

import (
	"northmere.example/rebound/protocol"
)

const (
	// Claims are in degrees, and are told apart to one part in claimGrades of this range.
	lowestClaim, mustRun = -4, 4
	claimGrades          = 512
)

func (b *bid) grade() int {
	return int(clamp((b.claim-lowestClaim)*(claimGrades/(mustRun-lowestClaim)), 0, claimGrades))
}

// auction shares what the section may draw in one step among the strongest
// bids of all its transformers. Grading them spares it a sort.
type auction struct {
	demand [claimGrades + 1]float32
	// Bids above the bar win. Those at it win in turn until left is spent.
	bar  int
	left float32
}

func (a *auction) reset() { clear(a.demand[:]) }

func (a *auction) enter(bids []bid) {
	for i := range bids {
		a.demand[bids[i].grade()] += bids[i].expected
	}
}

// clear sets the bar so that the winners draw room. Bids that must run always win.
func (a *auction) clear(room float32) {
	a.left = room - a.demand[claimGrades]
	for a.bar = claimGrades - 1; a.bar >= 0 && a.demand[a.bar] <= a.left; a.bar-- {
		a.left -= a.demand[a.bar]
	}
}

func (a *auction) claimAtBar() float32 {
	return lowestClaim + float32(a.bar)*(mustRun-lowestClaim)/claimGrades
}

func (a *auction) wins(b *bid) bool {
	if grade := b.grade(); grade != a.bar {
		return grade > a.bar
	}
	if a.left < b.expected {
		return false
	}
	a.left -= b.expected
	return true
}

// bar is an auction's bar from a minute on.
type bar struct {
	from  protocol.Minute
	grade int
}

// clearAuction decides step k, given the load that no bid affects. A local
// round cannot see the section's load, and applies the bars of the last whole one.
func (r *round) clearAuction(k int, firm float32) {
	step := &r.steps[k]
	if !r.local {
		r.auction.clear(r.ceiling[k] - firm - r.blindness(k)*r.totals.swing)
		r.guide.bars = append(r.guide.bars, bar{step.from, r.auction.bar})
		return
	}
	r.auction.bar, r.auction.left = -1, 0
	for _, b := range r.guide.bars {
		if b.from <= step.middle() {
			r.auction.bar = b.grade
		}
	}
}
