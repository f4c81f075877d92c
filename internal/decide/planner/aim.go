package planner

import (
	"cmp"
	"math"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/protocol"
)

// An offer is the worst step of one simulation, which depends on how deep that aimed. Aimed too low, it may draw in too few homes
// for them to recover in time. Aimed too high, it may spend them before the end. So an offer that falls short tries other aims.

const (
	// lowerAims is how many aims are tried below the ask, and widestRatio how far below each may reach.
	lowerAims, widestRatio = 4, 16
	// A worst step that is within one part in closeEnough of what the homes' heat allows is not worth another try, nor is such a gain worth a lower aim.
	closeEnough = 20
	// A ladder of aims has so many rungs, each rungRatio times the last.
	rungs, rungRatio = 8, 1.12
)

// bestAim returns the best of the offer that aimed at the ask, and those that try gives for other aims.
func bestAim(order *Order, best Offer, try func(aim protocol.Watts) Offer) Offer {
	if order.Shed {
		return best
	}
	could, first, thinned := best.could, best.Firm, best.thinned
	consider := func(aim protocol.Watts) Offer {
		offer := try(aim)
		thinned = thinned || offer.thinned
		if could = max(could, offer.could); offer.Firm > best.Firm && (aim > order.Ask || offer.Firm > first+first/closeEnough) {
			best = offer
		}
		return offer
	}
	for aim := order.Ask; best.Firm < order.Ask && 0 < aim && aim < best.most; {
		aim = min(2*aim, best.most)
		consider(aim)
	}
	low, high := best.Firm, min(could, order.Ask)
	for i := 0; i < lowerAims && high-best.Firm > high/closeEnough; i++ {
		// The best aim may be a small part of the highest, so the range is halved by ratio.
		aim := protocol.Watts(math.Sqrt(float64(max(low, high/widestRatio)) * float64(high)))
		offer := consider(aim)
		if low = max(low, offer.Firm); offer.Firm < aim {
			high = aim
		}
	}
	// Which homes must be left out changes with every aim, and no search converges. So every ask tries the same ladder of them.
	rung := math.Pow(rungRatio, math.Ceil(math.Log(float64(max(best.Firm, best.most/widestRatio, 1)))/math.Log(rungRatio)))
	for i := 0; thinned && i < rungs && best.Firm < order.Ask && rung < float64(best.most); i, rung = i+1, rung*rungRatio {
		consider(protocol.Watts(rung))
	}
	return best
}

// aimed returns the reduction that a simulation aims at for the order.
func (o *Order) aimed() protocol.Watts { return cmp.Or(o.aim, o.Ask) }

// mostToCut returns the kW that the devices which can be counted on surely draw or can supply in step k, on average.
func (r *round) mostToCut(k int) (most float32) {
	var variance float32
	for i := range r.sites {
		s := &r.sites[i]
		most += s.Baseline[k] - s.Other[k]
		for j := range s.Units {
			u := &s.Units[j]
			given := u.Drain[k]
			switch {
			case u.Silent || u.Excluded || u.Overriding || u.OptsOut(r.Steps[k].Cut) || u.Unfit != resource.Fit:
				most -= given - u.OwnSupply(k)
				continue
			case u.Supply != nil:
				given = u.Supply.Within(u.Supply.Most, k)
				most += given
			}
			variance += given * u.Error * given * u.Error
		}
	}
	return most - risk.Quantile*measure.Sqrt(variance)
}
