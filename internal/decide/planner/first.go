package planner

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Any plan may be a device's last, so none is sent that would take its home to the floor. Until a device has
// answered, the ledger allows it its normal draw even while it is off, which on a tight transformer leaves
// first plans too few turns for all. They then take fewer homes, or take them later, and promise less.

// fewHomes is the share of a transformer's homes that can join its plans without upsetting the others'.
const fewHomes = 0.3

// simulateWarm simulates first plans, with no more homes than they can keep off their floors.
func (r *round) simulateWarm() {
	r.Flatten()
	homes := 0
	for i := range r.Sites {
		homes += r.Sites[i].Homes
	}
	bearable := max(1, int(allocate.MostCold*float32(homes)))
	for try, before, wasWhole := 1, math.MaxInt, true; ; try++ {
		most := bearable
		if try == 2*allocate.Tries {
			most = math.MaxInt
		}
		whole := r.SimulateUnlessChilled(most, !r.problem.capacityOnly)
		chilled, count := r.chilled()
		last := whole && count <= most
		// Where leaving homes out has only chilled others, more of it would too. A whole simulation finds more than part of one.
		if !last && count > 0 && count >= before && (wasWhole || !whole) && !r.Local {
			r.Shallower()
			before = math.MaxInt
			continue
		}
		before, wasWhole = count, whole
		for _, units := range chilled {
			for i, u := range units {
				if last || i*allocate.Tries < len(units) { // the rest may do with the turns that these leave
					u.Spare()
				}
			}
		}
		if count > 0 {
			r.CentreFree()
		}
		if last {
			return
		}
		r.Flatten()
	}
}

// chilled lists, by site and with those that cool fastest first, the homes that the ideal would take near their floors. It counts them too.
func (r *round) chilled() (bySite [][]*allocate.Unit, count int) {
	for i := range r.Sites {
		s := &r.Sites[i]
		var units []*allocate.Unit
		for j := range s.Units {
			switch u := &s.Units[j]; {
			case !u.Movable || !r.Chills(u):
			case s.Pauses():
				u.Spare() // it has no turns to leave to its neighbours
			default:
				units = append(units, u)
			}
		}
		slices.SortStableFunc(units, func(a, b *allocate.Unit) int { return cmp.Compare(b.Drain[0]/b.Mass, a.Drain[0]/a.Mass) })
		bySite, count = append(bySite, units), count+len(units)
	}
	return bySite, count
}

// unbooked returns those of some wishes that are newcomers', and got none of some grants, which are in order of account.
func (s *site) unbooked(grants []ledger.Grant, wishes []compile.Wish) []compile.Wish {
	return slices.DeleteFunc(s.newcomers(wishes), func(w compile.Wish) bool { return granted(grants, w.Account) })
}

func granted(grants []ledger.Grant, account int) bool {
	_, found := slices.BinarySearchFunc(grants, account, func(g ledger.Grant, account int) int { return g.Account - account })
	return found
}

// harms reports whether a unit is better off with the plan that it has, or with none, than with its ideal.
func (r *round) harms(u *allocate.Unit) bool { return !u.Excluded && r.Chills(u) }

// isNewcomer reports whether a wish is for a heater that has no plan.
func (s *site) isNewcomer(w compile.Wish) bool {
	i := s.unitOf[w.Account]
	return s.members[i].plan == nil && s.Units[i].Felt
}

// crowded reports whether more than a few of some wishes are newcomers'.
func (s *site) crowded(wishes []compile.Wish) bool {
	return float32(len(s.newcomers(wishes))) > max(1, fewHomes*float32(s.Homes))
}

// newcomers returns those of some wishes that are newcomers'.
func (s *site) newcomers(wishes []compile.Wish) []compile.Wish {
	return slices.DeleteFunc(slices.Clone(wishes), func(w compile.Wish) bool { return !s.isNewcomer(w) })
}

// slackAt returns slack for a site's accounts.
func (r *round) slackAt(s *site) func(account int) compile.Course {
	return func(account int) compile.Course { return r.slack(&s.Units[s.unitOf[account]]) }
}

// slack returns how much more a unit's home could go without than it does under its ideal, and stay off its floor.
func (r *round) slack(u *allocate.Unit) compile.Course {
	if u.Supply != nil {
		return nil
	}
	const trusted = 0.75 // the ledger's debt is on the low side in the coldest hours
	slack := make(compile.Course, len(r.Steps))
	for k, levels := range r.Clearances(u, u.Ideal.Caps) {
		slack[k] = compile.Point{At: r.Steps[k].Until, Energy: ledger.WattMinutes(measure.Watts(trusted * max(0, levels) * u.Mass / measure.Hours(1)))}
	}
	return slack
}

// firstRounds makes first plans for the last of a problem's orders, which are all in reach, at one pitch after another.
type firstRounds struct {
	problem Problem
	// sized, unless it is nil, is a round that has been sized for all there is, and has yet to make plans.
	sized *round
}

func (f *firstRounds) open(at pitch) *round {
	r := newRound(f.problem.pitched(at), f.problem.Section.Outlook())
	r.sizeFirst(at)
	return r
}

func (f *firstRounds) close() {
	if f.sized != nil {
		f.sized.close()
	}
}

// sizeRoughly sizes a round. It returns what the section's sample says of the capacity, or nil if that says nothing.
func (f *firstRounds) sizeRoughly() *Sizing {
	f.sized = f.open(pitch{aim: everything, roughly: true})
	whole := Offer{Capacity: f.sized.roughCapacity(), pitch: pitch{ease: f.sized.Guide.Ease, unwarmed: f.sized.Guide.Unwarmed, sized: true}}
	if whole.Capacity == 0 {
		return nil
	}
	return &Sizing{whole: whole, sampled: true, rough: f.sized.rough}
}

// roughCapacity returns about what a sized round could promise, or zero if it has no sample to tell from.
func (r *round) roughCapacity() protocol.Watts {
	order, least, roughly := r.newOrder(), measure.KW(everything), r.Roughly()
	if roughly == nil || len(order.Shape) > 0 || order.End <= r.Origin() {
		return 0
	}
	for k := 1; k < len(r.Steps); k++ {
		if step := &r.Steps[k]; max(order.Start, order.Earlier.End()) <= step.From && step.From < order.End {
			least = min(least, r.Sure(k)*(roughly(k)-step.Promised))
		}
	}
	return measure.Watts(max(0, least))
}

func (f *firstRounds) plans(at pitch) Offer {
	r := f.sized
	if f.sized = nil; r == nil {
		r = f.open(at)
		defer r.close()
		return r.firstPlans(at)
	}
	defer r.close()
	r.orders = f.problem.pitched(at).Asks
	r.sumAsks()
	r.cutBeyondProtection()
	r.leaveToThoseWhoWait()
	r.findScopes()
	r.SpareSmallAsk(r.deepestAsk())
	return r.firstPlans(at)
}

// firstPlans makes a sized round's offer. With short notice it promises what the plans give as the ledger takes them.
func (r *round) firstPlans(at pitch) Offer {
	var offer Offer
	if r.hasNotice(r.newOrder()) {
		r.simulateLater()
		offer, r.First = r.offer(at), true
	}
	r.keepEarlierPlans(at)
	r.simulateWarm()
	var proposals []Proposal
	for i := range r.sites {
		s := &r.sites[i]
		if !r.newOrder().covers(s.position) {
			continue
		}
		proposal, left := r.book(s, r.wishes(s, true))
		for _, g := range proposal.Booking.Grants {
			s.Units[s.unitOf[g.Account]].Booked = r.sample(s, g.Plan)
		}
		// A plan that replaces another gets the rest of its turns in waves.
		for _, w := range left {
			if i := s.unitOf[w.Account]; s.members[i].plan != nil {
				s.Units[i].BookIdeal()
			}
		}
		if len(proposal.Booking.Grants) > 0 {
			proposals = append(proposals, proposal)
		}
	}
	if !r.hasNotice(r.newOrder()) {
		r.SimulateBooked()
		offer = r.offer(at)
	}
	if offer.Proposals = proposals; offer.Firm == 0 && !r.newOrder().Shed {
		offer.Proposals, offer.Load = nil, r.loadAsPlanned()
	} else if !r.hasNotice(r.newOrder()) && !r.newOrder().Shed {
		offer.LeftOut = r.leftOut(proposals)
	}
	return offer
}

// sample returns a plan by step.
func (r *round) sample(s *site, plan *protocol.Plan) allocate.Schedule {
	sampled := allocate.Schedule{Caps: compile.Sample(&r.Frame, plan.Caps, s.Phase), Supply: compile.Sample(&r.Frame, plan.Discharge, s.Phase), Lift: measure.Degrees(plan.Boost)}
	for sampled.LiftUntil < len(r.Steps) && r.Steps[sampled.LiftUntil].From < plan.BoostUntil {
		sampled.LiftUntil++
	}
	return sampled
}
