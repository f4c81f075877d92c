package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// weighingLength is the most that it looks ahead. It makes no plans, so it may pass a day.
	weighingLength = 3 * protocol.Horizon
)

// neighbourhood is the orders that compete with one order for heat, and the time from which to simulate them.
type neighbourhood struct {
	problem        Problem
	at, forecastAt protocol.Instant
	outlook        *forecast.Outlook
	others         []Order
	// lastEnd is the end of the last cut that the order touches, or of its own.
	lastEnd protocol.Minute
}

// around returns an order's neighbourhood.
func around(p Problem, order Order) *neighbourhood {
	admitted := p.Asks
	n := &neighbourhood{problem: p}
	n.at, n.lastEnd = vantage(p.Now, admitted, order)
	n.forecastAt = forecastTime(p.Now, admitted, order)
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
	first, lastEnd := order.warmFrom(), order.End
	for _, o := range admitted {
		if order.touches(o) {
			first, lastEnd = min(first, o.warmFrom()), max(lastEnd, o.End)
		}
	}
	if lastEnd <= now.Minute()+protocol.Horizon {
		return now, lastEnd
	}
	return max(now, (first - constraint.FineMargin).Start()), lastEnd
}

// forecastTime returns when the forecast begins that an order is weighed on. A forecast covers one day, and stands in for the
// days on either side, so it must be the order's own day even if the simulation begins sooner for its neighbours' sake.
func forecastTime(now protocol.Instant, admitted []Order, order Order) protocol.Instant {
	at, _ := vantage(now, admitted, order)
	own := order.End + commitment.Recovery - protocol.Horizon
	sooner := func(o Order) bool { return order.touches(o) && o.Start < own }
	if at == now && order.End <= now.Minute()+protocol.Horizon && slices.ContainsFunc(admitted, sooner) {
		return now // which has both cuts
	}
	return max(at, own.Start())
}

// with returns the neighbourhood's problem with one more order, which comes last.
func (n *neighbourhood) with(order Order) Problem {
	return n.problem.with(append(slices.Clip(n.others), order))
}

// round returns a round of such a problem. One that the forecast does not cover is simulated as on its own day, for that day's weather.
func (n *neighbourhood) round(p Problem) *round {
	if n.outlook == nil && n.forecastAt > p.Now {
		n.outlook = p.Section.LaterOutlook(n.forecastAt)
	} else if n.outlook == nil {
		n.outlook = p.Section.Outlook()
	}
	p.Now = n.at
	r := newRoundOver(weighingLength, p, n.outlook)
	r.wary, r.SizedFrom = true, p.Asks[len(p.Asks)-1].Start
	return r
}

// reaches reports whether a round sees every cut that matters, until its homes are due to have recovered.
func (n *neighbourhood) reaches(r *round) bool { return r.End() >= n.lastEnd+constraint.RecoveryTime }

// weigh returns the most that an order can have without lowering any promise, with no plans.
// A shed saves a transformer, so it takes what it needs, and the other events show the loss.
func (n *neighbourhood) weigh(order Order, at pitch) Offer {
	offer := n.try(order, at)
	if offer.coldAhead {
		offer = n.easedAsAlone(order, offer)
	}
	if at.offered != nil && offer.Capacity >= at.offered.firm {
		offer.yielded = at.offered.yielded
	} else if !order.Shed {
		if offer.Capacity > 0 && slices.Min(offer.kept) < 1 {
			offer = n.yield(order, offer)
		}
		if order.Replaced != nil {
			offer = n.asReplaced(order, offer)
		}
	}
	// What gets nothing must not be planned for later either, out of what the others were promised.
	offer.Capped = offer.yielded && offer.Firm < order.Ask || offer.Firm == 0 && !order.Shed && len(n.others) > 0
	return offer
}

// easedAsAlone keeps an offer to a cut from which homes would recover in time with no later cut, as the first peak of a series is.
func (n *neighbourhood) easedAsAlone(order Order, offer Offer) Offer {
	sooner := *n
	sooner.others = slices.DeleteFunc(slices.Clone(n.others), func(o Order) bool { return o.Start > order.End })
	at := offer.pitch
	if ease := sooner.try(order, pitch{aim: at.aim, afresh: at.afresh}).pitch.ease; ease > at.ease {
		at.ease = ease
		return n.try(order, at)
	}
	return offer
}

// yield lowers an offer until every promise is kept as well as it would be without the order.
func (n *neighbourhood) yield(order Order, whole Offer) Offer {
	without := order
	without.Ask, without.End = 0, max(order.Start, order.Earlier.End())
	nothing := n.try(without, pitch{ease: whole.pitch.ease, sized: true})
	if !whole.lowers(nothing.kept) {
		return whole
	}
	best := Offer{Baseline: whole.Baseline, Load: nothing.Load, Shares: whole.Shares}
	for i := range best.Shares {
		best.Shares[i].Firm = 0
	}
	at := whole.pitch
	at.aim, at.offered = whole.Capacity, nil
	for low, high, i := protocol.Watts(0), at.aim, 0; i <= allocate.Tries && low < high; i++ {
		if offer := n.try(order, at); offer.lowers(nothing.kept) {
			high = at.aim
		} else {
			low, best = at.aim, offer
		}
		at.aim = low + (high-low)/2
	}
	best.yielded = true
	return best
}

// lowers reports whether a weighed offer keeps some promise less well than given, by more than chance.
func (o *Offer) lowers(kept []float32) bool {
	for i := range kept {
		if o.kept[i] < kept[i]-o.chance[i] {
			return true
		}
	}
	return false
}

// asReplaced raises an amendment's offer towards what its event has, as far as that is no worse for the guards and for other promises.
// They have to bear that much anyway, since the event stands if the amendment is refused.
func (n *neighbourhood) asReplaced(order Order, offer Offer) Offer {
	old := order.Replaced
	low, high := offer.Capacity, max(old.Promised, old.Earlier.Peak())
	if low >= high {
		return offer
	}
	at := pitch{aim: high, sized: true, unwarmed: offer.pitch.unwarmed, afresh: offer.pitch.afresh, judged: true}
	standing := n.try(*old, at)
	for i := 0; i <= allocate.Tries && low < high; i++ {
		if moved := n.try(order.promisedWith(at.aim), at); moved.lowers(standing.kept[:len(n.others)]) || moved.strain > max(1, allocate.AsStrained*standing.strain) {
			high = at.aim
		} else {
			low = at.aim
		}
		at.aim = low + (high-low)/2
	}
	if low == offer.Capacity {
		return offer
	}
	// An offer must aim deeper than a promise of as much.
	at.aim, at.judged = protocol.Watts(allocate.Alarming*float64(low)), false
	raised := n.try(order, at)
	if raised.Capacity <= offer.Capacity {
		return offer
	}
	raised.Firm, raised.Capacity, raised.yielded = min(raised.Firm, low), min(raised.Capacity, low), true
	return raised
}

// try simulates an order. What the others want beyond their promises gives way to it.
func (n *neighbourhood) try(order Order, at pitch) Offer {
	p := n.with(order).pitched(at)
	aimAtPromises(p.Asks[:len(n.others)])
	r := n.round(p)
	defer r.close()
	if r.hasNotice(&order) {
		r.returning.heardSince = n.problem.Now.Add(-protocol.Hour)
	}
	var strain float32
	if r.sizeFirst(at); at.judged {
		strain = r.StrainOfOffer()
	}
	if r.hasNotice(&order) {
		r.simulateLater()
	} else {
		r.simulateWarm()
	}
	offer := r.offer(at)
	offer.coldAhead, offer.strain = r.ColdAhead, strain
	for i := range r.orders {
		offer.kept = append(offer.kept, r.kept(&r.orders[i], order.Start)) // homes are never warmed for it during another cut
		offer.chance = append(offer.chance, r.chance(&r.orders[i]))
		if r.clearOf(&order, &r.orders[i]) {
			offer.kept[i] = 1
		}
	}
	if !n.reaches(r) && !order.Shed {
		offer.Firm, offer.Capacity, offer.Expected = 0, 0, 0
		for i := range offer.Shares {
			offer.Shares[i].Firm, offer.Shares[i].Bound = 0, BoundReach
		}
	}
	switch {
	case p.capacityOnly:
	case offer.Firm > 0:
		offer.Later = r.sketch(&order)
	case !order.Shed:
		offer.Load = r.loadAsPlanned()
	}
	return offer
}

// returning counts on the silent devices that will be back long before a cut with notice. The zero value counts on none.
type returning struct {
	heardSince            protocol.Instant
	devices, silent, back float32
}

// expects reports whether a device is one of them. They are the usual share at most. Far more silence than that is an outage, which can last.
func (t *returning) expects(d *Device) bool {
	if t.devices++; t.heardSince == 0 || !d.Silent {
		return false
	}
	usual := allocate.PassingSilence * t.devices
	if t.silent++; d.Heard < t.heardSince || t.back+1 > usual || t.silent > 3*usual {
		return false
	}
	t.back++
	return true
}

func aimAtPromises(orders []Order) {
	for i, o := range orders {
		orders[i].aim = new(min(o.Ask, max(o.Promised, o.Earlier.Peak())))
	}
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
	if scope := r.scopeOf(order); scope != nil && !order.Shed {
		return scope.Given[k], r.Owed(scope, k)
	}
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

// kept returns the share of an order's promise that can be given, and repaid, in its worst step from a minute on. It is at most 1.
func (r *round) kept(order *Order, from protocol.Minute) float32 {
	share := float32(1)
	for k := 1; k < len(r.Steps) && !order.apart; k++ {
		if step := &r.Steps[k]; step.From >= from && order.cut().Has(step.From) && order.PromisedAt(step.From) > 0 {
			if given, promised := r.reduction(order, k); order.Shed {
				share = min(share, given/promised)
			} else {
				share = min(share, given/r.Needed(k, step.Promised)*step.Promised/promised, r.DepthOf(step.Cut).Cover)
			}
		}
	}
	return share
}

// chance returns the share of an order's promise by which two simulations that should keep it alike may differ. Its worst step turns
// on which thermostats happen to be on, and that is dealt afresh by any change to the hours before, however small.
func (r *round) chance(order *Order) float32 {
	const most = 0.05
	return measure.Clamp(r.Feeder.Swing()/2/measure.KW(max(order.Promised, order.Earlier.Peak(), 1)), tolerance, most)
}

// blamePromises names the other orders as the limit, where they and not a transformer's own troubles keep an offer down.
func (n *neighbourhood) blamePromises(offer *Offer, order Order) {
	var taken protocol.Watts
	for _, o := range n.others {
		if o.cut().Overlaps(order.cut()) {
			taken += o.Promised
		}
	}
	// They are no reason if they take only a sliver of what there is, and of what is lacking.
	if offer.Firm >= order.Ask || !offer.yielded && float32(taken) <= resource.LeastShare*float32(min(order.Ask-offer.Firm, offer.most)) {
		return
	}
	blamed := BoundPromised
	if n.ceilingBinds(offer, order) {
		blamed = BoundFeeder
	}
	for i := range offer.Shares {
		share := &offer.Shares[i]
		if slices.ContainsFunc(n.others, func(o Order) bool { return o.covers(share.Transformer) }) && share.Firm < share.Asked && share.Bound != BoundDevices && share.Bound != BoundProgramme && share.Bound != BoundReach {
			share.Bound = blamed
		}
	}
}

// ceilingBinds reports whether an order that has lowered its ceiling would get a good deal more without that, beside the same promises.
func (n *neighbourhood) ceilingBinds(offer *Offer, order Order) bool {
	if order.CeilingPct == 0 || order.CeilingPct >= 100 {
		return false
	}
	order.CeilingPct = 0
	return float32(n.weigh(order, pitch{aim: everything}).Firm) > allocate.Alarming*float32(offer.Firm)
}

// Expectation is how an admitted order is now expected to fare.
type Expectation struct {
	// Gives is its reduction in the rest of its cut, as far as the minutes that were Seen.
	Gives commitment.Profile
	Seen  commitment.Span
	// Late is the number of homes that will be a degree colder than with no event, six hours or more after the cut.
	Late int
	Work Work
}

// Expect returns how an admitted order is now expected to fare.
// The problem has the other orders. Those that overlap share a loss by what each was promised. If frozen, no plan can be changed.
func Expect(p Problem, order Ask, frozen bool) Expectation {
	if p.holds == nil && hasTimed(p.Section) {
		return expectWithHolds(p, order, frozen)
	}
	part := partFor(p.Section, p.Asks, &order, max(p.Now.Minute(), order.Start))
	n := around(part.of(p), order)
	// Should the guards be at risk, a cut falls back to its promise.
	p = n.with(order)
	aimAtPromises(p.Asks)
	r := n.round(p)
	defer r.close()
	r.addAll()
	if r.DrawSample(order.Pool); !r.SizeOnSample(allocate.Alarming) {
		r.Size(allocate.Alarming)
	}
	if r.Simulations == 0 {
		r.simulate(allocate.Sizing)
	}
	late := int(r.Verdict.Late*float32(r.Feeder.Homes) + 0.5)
	switch {
	case order.End <= r.Origin():
	case frozen:
		r.simulate(allocate.AsPlanned)
	default:
		r.SimulateFlat()
	}
	var expected commitment.Profile
	for k := 1; k < len(r.Steps); k++ {
		if step := &r.Steps[k]; order.cut().Has(step.From) {
			given, promised := r.reduction(&order, k)
			own := measure.KW(order.PromisedAt(step.From)) * measure.Clamp(given/max(promised, 1e-3), 0, 1)
			own += max(0, given-promised) * measure.KW(order.Ask) / max(step.Ask, measure.KW(order.Ask), 1e-3)
			expected = expected.Plus(commitment.Flat(commitment.Span{From: step.From, Until: step.Until}, commitment.Watts(measure.Watts(own))))
		}
	}
	return Expectation{Gives: expected, Seen: commitment.Span{From: r.Origin(), Until: r.End()}, Late: late, Work: Work{Simulations: r.Simulations, Steps: r.UnitSteps}}
}
