package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

const (
	// Claims are in degrees, and are told apart to one part in claimGrades of this range.
	lowestClaim, mustRun = -4, 4
	claimGrades          = 512
)

// bid is a device's claim to a turn in one step.
type bid struct {
	claim float32
	// What the turn adds, in kW: to the section's expected load, to the transformer's
	// load if it is used in full, and to the ledger's charge.
	expected, drawn, booked float32
	device                  int32
	battery                 bool
}

func (b *bid) grade() int {
	return int(clamp((b.claim-lowestClaim)*(claimGrades/(mustRun-lowestClaim)), 0, claimGrades))
}

// admitBids keeps the strongest bids that fit the transformer.
func (s *site) admitBids() {
	var drawn, booked float32
	for i := range s.bids {
		drawn, booked = drawn+s.bids[i].drawn, booked+s.bids[i].booked
	}
	s.refused = lowestClaim
	if drawn <= s.room-s.doubt && booked <= s.bookable {
		return
	}
	slices.SortStableFunc(s.bids, func(a, b bid) int { return cmp.Compare(b.claim, a.claim) })
	drawn, booked = 0, 0
	kept := s.bids[:0]
	for _, b := range s.bids {
		room := s.room
		if b.claim < patientClaim {
			room -= s.doubt
		}
		if drawn+b.drawn <= room && booked+b.booked <= s.bookable {
			kept, drawn, booked = append(kept, b), drawn+b.drawn, booked+b.booked
		} else {
			s.refused = most(s.refused, b.claim)
		}
	}
	s.bids = kept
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

// clearAuction decides step k, given the load that no bid affects. A local
// round cannot see the section's load, and applies the bar of the last whole one.
func (r *round) clearAuction(k int, firm float32) {
	if r.local {
		r.auction.bar, r.auction.left = int(r.guide.bars.At(r.steps[k].middle())), 0
		return
	}
	r.auction.clear(r.ceiling[k] - firm)
	r.guide.bars = r.guide.bars.Then(r.steps[k].from, protocol.Watts(r.auction.bar))
}

// guide is what a whole round decided for the section.
type guide struct {
	// bars is the auction's bar over time.
	bars protocol.Schedule
	// batteryShare and evenness are arguments of battery.ration.
	batteryShare, evenness float32
	// level is the depth, in kW, at which the present cut began, if that is known.
	level float32
	// reach is the rank below which devices are asked to take part.
	reach float32
}
