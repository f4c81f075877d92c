package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// vantageLead is how long before the first cut that matters a later simulation begins.
	vantageLead protocol.Minute = 4 * 60
	// weighingLength is the most that it looks ahead. It makes no plans, so it may pass a day.
	weighingLength = 3 * protocol.Horizon
	// halvings is how many times the range of a capped offer is halved.
	halvings = 5
	// jitter is the share by which two simulations of one promise may differ for no reason.
	jitter = 0.005
	// Other orders are named as the limit if they take more than one part in materialPart of an offer, or of what it lacks.
	materialPart = 10
)

// neighbourhood is the orders that compete with one order for heat, and the time from which to simulate them.
type neighbourhood struct {
	problem Problem
	at      protocol.Instant
	outlook *forecast.Outlook
	others  []Order
	// lastEnd is the end of the last cut that the order touches, or of its own.
	lastEnd protocol.Minute
}

// around returns an order's neighbourhood. One that the forecast does not cover is simulated as on its own day, for that day's weather.
func around(p Problem, order Order) *neighbourhood {
	now, section, admitted := p.Now, p.Section, p.Asks
	n := &neighbourhood{problem: p}
	if n.at, n.lastEnd = vantage(now, admitted, order); n.at > now {
		n.outlook = section.LaterOutlook(n.at)
	} else {
		n.outlook = section.Outlook()
	}
	// What those orders touch in turn decides how warm their homes begin. Any other is left
	// out, or its day's peak would raise the ceiling under which this one has to recover.
	touched := slices.DeleteFunc(slices.Clone(admitted), func(o Order) bool { return !order.touches(o) })
	for _, o := range admitted {
		if order.touches(o) || o.Start < n.lastEnd && commitment.Claim(o.cut()).Until > n.at.Minute() && slices.ContainsFunc(touched, o.touches) {
			n.others = append(n.others, o)
		}
	}
	return n
}

// vantage returns the time from which an order is weighed with those that it touches, and when the last of them ends.
func vantage(now protocol.Instant, admitted []Order, order Order) (at protocol.Instant, lastEnd protocol.Minute) {
	first, lastEnd := order.Start, order.End
	for _, o := range admitted {
		if order.touches(o) {
			first, lastEnd = min(first, o.Start), max(lastEnd, o.End)
		}
	}
	if lastEnd <= now.Minute()+protocol.Horizon {
		return now, lastEnd
	}
	return max(now, (first - vantageLead).Start()), lastEnd
}

// round returns a round of the neighbourhood with one more order, which comes last.
func (n *neighbourhood) round(order Order) *round {
	p := n.problem.with(append(slices.Clip(n.others), order))
	p.Now = n.at
	r := newRoundOver(weighingLength, p, n.outlook)
	r.wary = true
	return r
}

// reaches reports whether a round sees every cut that matters, until its homes are due to have recovered.
func (n *neighbourhood) reaches(r *round) bool { return r.End() >= n.lastEnd+constraint.RecoveryTime }

// weigh returns the most that an order can have without lowering any promise, with no plans.
// A shed saves a transformer, so it takes what it needs, and the other events show the loss.
func (n *neighbourhood) weigh(order Order) Offer {
	first := n.try(order, order.Ask)
	first.could = first.most // cuts share their homes' heat, so what it allows depends on the aim too
	try := func(aim protocol.Watts) Offer { return n.try(order, aim) }
	offer := bestAim(&order, first, try)
	if len(n.others) > 0 {
		offer = bestOfLittle(&order, offer, try)
	}
	if offer.Firm > 0 && !order.Shed && slices.ContainsFunc(offer.kept, func(share float32) bool { return share < 1 }) {
		offer = n.yield(order, offer)
	}
	// It was weighed only at its aim.
	offer.Capped = offer.Capped || len(n.others) > 0 && offer.aim < min(order.Ask, offer.most)
	// What gets nothing must not be planned for later either, out of what the others were promised.
	offer.Capped = offer.Capped || offer.Firm == 0 && !order.Shed && len(n.others) > 0
	for _, o := range n.others {
		offer.Beside = append(offer.Beside, o.Event)
	}
	n.blamePromises(&offer, order)
	return offer
}

// yield lowers an offer until every promise is kept as well as it would be without the order.
func (n *neighbourhood) yield(order Order, whole Offer) Offer {
	without := order
	without.Ask, without.End = 0, max(order.Start, order.Earlier.End())
	nothing := n.try(without, 0)
	lowers := func(offer Offer) bool {
		for i := range offer.kept {
			if offer.kept[i] < min(1, nothing.kept[i]-jitter) {
				return true
			}
		}
		return false
	}
	if !lowers(whole) {
		return whole
	}
	best := Offer{Baseline: whole.Baseline, Load: nothing.Load, Shares: whole.Shares}
	for i := range best.Shares {
		best.Shares[i].Firm = 0
	}
	low, high, aim := protocol.Watts(0), whole.Firm, whole.Firm
	for range 1 + halvings {
		if offer := n.try(order, aim); lowers(offer) {
			high = aim
		} else if low = aim; offer.Firm >= best.Firm {
			best = offer
		}
		if aim = low + (high-low)/2; aim == low {
			break
		}
	}
	best.Capped, best.yielded = true, true
	return best
}

// try simulates an order with an aim.
func (n *neighbourhood) try(order Order, aim protocol.Watts) Offer {
	order.aim = aim
	r := n.round(order)
	defer r.close()
	offer := r.offer(&order)
	for i := range r.orders {
		offer.kept = append(offer.kept, r.kept(&r.orders[i]))
	}
	if !n.reaches(r) && !order.Shed {
		offer.Firm, offer.could, offer.most = 0, 0, 0
		for i := range offer.Shares {
			offer.Shares[i].Firm, offer.Shares[i].Bound = 0, BoundReach
		}
	}
	if offer.Firm > 0 {
		offer.Later = r.sketch(&order)
	} else if !order.Shed {
		offer.Load = r.loadAsPlanned()
	}
	return offer
}

// sketch describes the plans that the last simulation gave for an order.
func (r *round) sketch(order *Order) (sketch Sketch) {
	for i := range r.sites {
		s := &r.sites[i]
		planned := make([]bool, s.Homes)
		for j := range s.Units {
			u := &s.Units[j]
			for k, step := range r.Steps {
				if !u.Ideal.Holds(k) {
					continue
				}
				if order.cut().Has(step.From) && !planned[u.Home] {
					planned[u.Home], sketch.Homes = true, sketch.Homes+1
				}
				sketch.RecoveredBy = max(sketch.RecoveredBy, step.Until)
			}
		}
	}
	return sketch
}

// reduction returns what the last simulation gives in step k where an order is measured, and what is promised there.
// A shed is measured on its own transformer, since the swings of the rest would swamp it.
func (r *round) reduction(order *Order, k int) (given, promised float32) {
	for i := range r.Sites {
		if !order.Shed || order.covers(r.sites[i].position) {
			given += r.Sites[i].Baseline[k] - r.Sites[i].Load(k)
		}
	}
	if order.Shed {
		return given, r.promisedWithin(order, k) / r.Sure(k)
	}
	return given, r.Steps[k].Promised
}

// kept returns the share of an order's promise that can be given, and repaid, in its worst step. It is at most 1.
func (r *round) kept(order *Order) float32 {
	share := float32(1)
	for k := 1; k < len(r.Steps) && !order.apart; k++ {
		if step := &r.Steps[k]; order.cut().Has(step.From) && order.PromisedAt(step.From) > 0 {
			if given, promised := r.reduction(order, k); order.Shed {
				share = min(share, given/promised)
			} else {
				share = min(share, given/(promised+r.Noise()), r.DepthOf(step.Cut).Cover*allocate.PromiseMargin)
			}
		}
	}
	return share
}

// blamePromises names the other orders as the limit, where they and not a transformer's own troubles keep an offer down.
func (n *neighbourhood) blamePromises(offer *Offer, order Order) {
	overlaps := func(other Order) bool { return other.Promised > 0 && other.cut().Overlaps(order.cut()) }
	if offer.Firm >= order.Ask || !offer.yielded && !slices.ContainsFunc(n.others, overlaps) {
		return
	}
	alone := *n
	alone.others, alone.lastEnd = nil, order.End
	if could := alone.try(order, order.Ask); !offer.yielded && could.Firm-offer.Firm <= (order.Ask-offer.Firm)/materialPart && could.Firm <= offer.Firm+offer.Firm/materialPart {
		return
	}
	for i := range offer.Shares {
		if share := &offer.Shares[i]; share.Firm < share.Asked && share.Bound != BoundDevices && share.Bound != BoundReach {
			share.Bound = BoundPromised
		}
	}
}

// Expect returns what an admitted order is now expected to get in the rest of its cut, and the minutes that it could see.
// The problem has the other orders. Those that overlap share a loss by what each was promised. If frozen, no plan can be changed.
func Expect(p Problem, order Ask, frozen bool) (commitment.Profile, commitment.Span, Work) {
	part := partFor(p.Section, p.Asks, &order, max(p.Now.Minute(), order.Start))
	r := around(part.of(p), order).round(order)
	defer r.close()
	r.addAll()
	if frozen {
		r.simulate(allocate.AsPlanned)
	} else {
		r.simulate(allocate.Afresh)
	}
	var expected commitment.Profile
	for k := 1; k < len(r.Steps); k++ {
		if step := &r.Steps[k]; order.cut().Has(step.From) {
			given, promised := r.reduction(&order, k)
			own := measure.KW(order.PromisedAt(step.From)) * measure.Clamp(given/max(promised, 1e-3), 0, 1)
			own += max(0, given-promised) * measure.KW(order.Ask) / max(step.Ask, 1e-3)
			expected = expected.Plus(commitment.Flat(commitment.Span{From: step.From, Until: step.Until}, commitment.Watts(measure.Watts(own))))
		}
	}
	return expected, commitment.Span{From: r.Origin(), Until: r.End()}, Work{Simulations: r.Simulations, Steps: r.UnitSteps}
}
