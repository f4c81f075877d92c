package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// A home that has borne fullBurden minutes more than its neighbours is kept fullFavour degrees warmer.
	fullBurden, fullFavour = 180, 0.45
	// slackTurns is the number of slots that can move in one wave on a full transformer.
	slackTurns = 2
)

// site is one transformer during a round of planning.
type site struct {
	*allocate.Site
	view     Transformer
	position int
	served
	// dismissed has the steps in which no order gives any reason to hold its homes.
	dismissed allocate.Steps
	// members has an entry for each of Units.
	members []member
	// timed has its thermostats that take timed holds, which are no units.
	timed []timedMember
	// outlook is its forecast.
	outlook *forecast.Transformer
	// unitOf has, for each account with a unit, its place among them.
	unitOf []int
	// unkept is the kW by which protection has lately let its load stand above its limit.
	unkept float32
	// steeredUntil, unless it is zero, is the minute before which its plans are left to steering.
	steeredUntil protocol.Minute
}

// load reads the transformer at a position into s. It reports false if there is no forecast for it.
func (r *round) load(s *site, position int) bool {
	r.section.Read(position, &s.view)
	outlook := find(r.Outlook.Transformers, position, func(t *forecast.Transformer) bool { return t.ID == s.view.ID })
	if outlook == nil {
		return false
	}
	outlook = Distrust(outlook, r.Outlook.Start, &s.view.Trusted)
	s.position, s.Homes, s.Offset = position, len(s.view.Homes), float32(position*7%10)/10
	s.Position, s.unkept, s.steeredUntil = position, measure.KW(outlook.Unkept), 0
	s.applyOrders(r)
	s.Open(&r.Frame, outlook, s.view.Limit, position)
	s.Following = allocate.Outcome{Load: r.Series(), CatchUp: r.Series()}
	s.Ideal = allocate.Outcome{Load: r.Series(), CatchUp: r.Series()}
	r.loadUnits(s, outlook)
	s.Timed = s.mostlyTimed()
	s.outlook = s.reserveForCycles(outlook)
	s.Close(&r.Frame, s.outlook, r.overriding, r.First, r.section.Len(), func(m protocol.Minute) protocol.Watts { return r.problem.limitOn(position, m) })
	r.makeRoomForTimed(s)
	r.obeyProtection(s)
	r.keepSlack(s)
	r.shareExports(s)

	normal, now := s.normal(), r.now.Minute()
	s.view.Ledger = s.view.Ledger.Drawing(s.running(), now)
	s.Ceiling = measure.KW(s.view.Ledger.Ceiling(&s.Headroom, normal, now))
	s.unitOf = slices.Grow(s.unitOf[:0], len(normal))[:len(normal)]
	for i := range s.members {
		account := s.members[i].account
		s.unitOf[account] = i
		s.Units[i].FirstDebt = s.view.Ledger.Accounts[account].Debt(normal[account], now)
	}
	return true
}

// loadUnits describes each device as a store.
func (r *round) loadUnits(s *site, outlook *forecast.Transformer) {
	s.Units, s.members, s.timed = s.Units[:0], s.members[:0], s.timed[:0]
	var meanBurden float32
	for i := range s.view.Homes {
		meanBurden += float32(s.view.Homes[i].Burden) / float32(s.Homes)
	}
	// Those that can supply come last, since they follow what their homes draw.
	for _, supplies := range [...]bool{false, true} {
		first := len(s.Units)
		for index := range s.view.Homes {
			home := &s.view.Homes[index]
			for i := range home.Devices {
				d := &home.Devices[i]
				if supplies != d.Nameplate.Kind.Supplies() {
					continue
				}
				describe := r.describer(s, outlook, home, d, len(s.Units)-first)
				if describe == nil {
					continue
				}
				if describe = r.addTimed(s, outlook, home, d, describe); describe == nil {
					continue
				}
				r.addUnit(s, index, d, measure.Clamp((float32(home.Burden)-meanBurden)/fullBurden, -1, 1), describe)
				if supplies && len(s.timed) > 0 {
					r.showToBattery(s, home, s.Units[len(s.Units)-1].Supply)
				}
			}
		}
	}
}

// appliances has what describes each kind of load that can wait.
var appliances = map[grid.Kind]func(*grid.Device, *forecast.Appliance, resource.Reading, *resource.Times, []float32) resource.Store{
	grid.WaterHeater: resource.Tank, grid.CarCharger: resource.Car,
}

// describer returns what describes a device as a store, or nil if it has no model. This is the one place that lists the kinds.
func (r *round) describer(s *site, outlook *forecast.Transformer, home *Home, d *Device, guess int) func(resource.Reading) resource.Store {
	slot := s.view.Ledger.Accounts[d.Account].Slot
	if describe := appliances[d.Nameplate.Kind]; describe != nil {
		if model := find(outlook.Appliances, 0, func(a *forecast.Appliance) bool { return a.Slot == slot }); model != nil {
			return func(now resource.Reading) resource.Store {
				return describe(d.Nameplate, model, now, &r.times, s.Baseline)
			}
		}
	} else if d.Nameplate.Kind.Supplies() {
		if model := find(outlook.Batteries, guess, func(b *forecast.Battery) bool { return b.Slot == slot }); model != nil {
			return func(now resource.Reading) resource.Store {
				return resource.Battery(d.Nameplate, model, now, &r.times, s.Baseline)
			}
		}
	} else if model := find(outlook.Heaters, guess, func(h *forecast.Heater) bool { return h.Slot == slot }); model != nil {
		return func(now resource.Reading) resource.Store {
			return resource.Heater(d.Nameplate, home.Enrolment.FloorBelow, model, now, &r.times, s.Baseline)
		}
	}
	return nil
}

// find returns the first item that passes a test, or nil. Lists are usually in one order, so it starts at a guess.
func find[T any](items []T, guess int, test func(*T) bool) *T {
	for i := range items {
		if item := &items[(guess+i)%len(items)]; test(item) {
			return item
		}
	}
	return nil
}

// keepSlack leaves room for slots to move out of a cut. A move is charged in every
// minute that it crosses, so in a ledger full of turns none could ever be made.
func (r *round) keepSlack(s *site) {
	from := s.cutEnd
	for i := range s.members {
		if s.Units[i].Movable && s.slotInCut(i, r.Origin()) {
			from = min(from, s.members[i].plan.Restart)
		}
	}
	var turn float32
	for i := range s.Units {
		turn += (s.Units[i].Turn - turn) / float32(i+1)
	}
	for k := range r.Steps {
		if step := &r.Steps[k]; from < s.cutEnd && from < step.Until+constraint.Phases && step.From <= s.cutEnd {
			s.Grantable[k] -= slackTurns * turn
		}
	}
}

// normal returns the forecast of each account's normal draw.
func (s *site) normal() []protocol.Watts {
	accounts := s.view.Ledger.Accounts
	normal := make([]protocol.Watts, len(accounts))
	for i := range normal {
		normal[i] = accounts[i].Normal
	}
	for i := range s.members {
		if u := &s.Units[i]; u.Supply == nil {
			normal[s.members[i].account] = s.members[i].normal
		}
	}
	s.setTimedNormals(normal)
	return normal
}

// headroomFell reports whether a site with plans in force has much less room, in the next hour, than was last committed.
func (s *site) headroomFell(now protocol.Minute) bool {
	committed := &s.view.Ledger.Headroom
	if s.view.Ledger.End() <= now {
		return false
	}
	for m := now; m < now+60; m += ledger.Block {
		if committed.Available(m)-s.Headroom.Available(m) > s.tolerance() {
			return true
		}
	}
	return s.view.Limit != committed.Limit
}

// reserveCatchUp adds what an outcome expects of devices that are catching up to a site's committed reserve.
// A block that two steps share gets the lesser figure, since each step's turns were fitted beside its own.
//
// The outcome may be of plans that are yet to be granted, and the ledger has fitted its turns beside the catching up of those
// that are. So while that bound holds, only homes that an override or a release has freed take room from booked turns.
func (r *round) reserveCatchUp(s *site, expected *allocate.Outcome) {
	room, k, now := &s.Headroom, 0, r.now.Minute()
	var freed []ledger.Debt
	for i := range s.Units {
		if u := &s.Units[i]; u.Overriding {
			freed = append(freed, u.FirstDebt)
			freed[len(freed)-1].Begin()
		}
	}
	booked := &r.draft
	booked.Open(s.view.Ledger, *room, s.normal(), now, min(room.Until(), s.view.Ledger.End()))
	for i := range room.Reserve {
		from := room.From + protocol.Minute(i)*ledger.Block
		for k+1 < len(r.Steps) && r.Boundary(k+1, s.Phase) <= from {
			k++
		}
		extra := expected.CatchUp[k]
		for j := k + 1; j < len(r.Steps) && r.Boundary(j, s.Phase) < from+ledger.Block; j++ {
			extra = min(extra, expected.CatchUp[j])
		}
		kept, unbooked := measure.Watts(extra), protocol.Watts(0)
		for j := range freed {
			unbooked += freed[j].Free(min(ledger.Block, from+ledger.Block-now))
		}
		for m := max(from, now); m < min(from+ledger.Block, booked.Until()); m++ {
			if booked.Granted[m-now] > 0 && booked.Spare[m-now] >= 0 {
				kept = min(kept, max(0, booked.Room[m-now])+unbooked)
			}
		}
		room.Reserve[i] += kept
	}
}

// wishes turns a site's ideal into plans: for all its movable devices, or only for those whose plans are stale.
func (r *round) wishes(s *site, all bool) []compile.Wish {
	wishes, slack := make([]compile.Wish, 0, len(s.members)), r.slackAt(s)
	urgent := s.view.Limit < s.view.Ledger.Headroom.Limit || all && r.nearsAFloor(s)
	for i := range s.members {
		if m, u := &s.members[i], &s.Units[i]; u.Movable && (all || m.stale) && s.planned(i) && !r.harms(u) {
			plan := new(protocol.Plan)
			if !u.Excluded {
				plan.Events, plan.CutEnd = s.servedBy(i).events, s.servedBy(i).cutEnd
				if m.episodic {
					plan.Earlier = s.servedBy(i).earlier()
				}
			}
			if compile.Render(plan, m.plan, &r.Timeline, s.Site, u); u.Outdated && plan.End() == 0 && m.plan != nil && m.plan.Start() > r.now.Minute() {
				continue // a withdrawal lets it go, and adds no hold where there is no room for that yet
			}
			r.keepWarm(plan, m)
			wish := compile.Wish{Account: m.account, Slot: s.view.Ledger.Accounts[m.account].Slot, Plan: plan, Near: s.servedBy(i).near, Slack: slack, First: r.First, Urgent: urgent}
			wish.Needed, wish.Again, wish.Lingers = m.stale, m.again, s.lingers(i, plan)
			if !u.Excluded {
				wish.For, wish.StandsBy = s.servedBy(i).standing, standsByBeside(r.orders, plan, r.now.Minute())
			}
			if u.KeptUntil > 0 {
				wish.From = r.Boundary(u.KeptUntil, s.Phase)
			}
			if s.steeredUntil > wish.From && !urgent && !m.stale && m.plan != nil {
				wish.From = s.steeredUntil
			}
			if u.RecoverOnly {
				if confine(&wish, m.plan, &u.Terms, r.now.Minute()); !u.Protected {
					wish.Settled = u.MayCut
				}
			}
			wishes = append(wishes, wish)
		}
	}
	return wishes
}

// lingers returns until when a home whose cut has been shortened may go on with its old turns, or zero if it may not.
// That is within the claim on it, and neighbours have different times.
func (s *site) lingers(i int, plan *protocol.Plan) protocol.Minute {
	m, u := &s.members[i], &s.Units[i]
	if m.plan == nil || plan.CutEnd == 0 || plan.CutEnd >= m.plan.CutEnd || m.own != nil || !u.Felt || u.Stopped || u.Superseded {
		return 0
	}
	return s.claim.Until - commitment.LeavingTime*protocol.Minute(u.Home)/protocol.Minute(s.Homes)
}

// book fits the wishes for a site into its ledger.
func (r *round) book(s *site, wishes []compile.Wish) (proposal Proposal, left []compile.Wish) {
	booking := ledger.Booking{Headroom: s.Headroom, Normal: s.normal(), Running: s.running(), SpendsReserve: s.view.Recovering}
	booking.Headroom.Other, booking.Headroom.Reserve = slices.Clone(s.Headroom.Other), slices.Clone(s.Headroom.Reserve)
	// Fitting can put a plan's end, and so its slot, past the timeline. Moving that slot back needs headroom all the way.
	for h := &booking.Headroom; h.Until() <= s.view.Ledger.End() && len(h.Other) <= int(ledger.Reach/ledger.Block); {
		h.Other, h.Reserve = append(h.Other, h.Other[len(h.Other)-1]), append(h.Reserve, h.Reserve[len(h.Reserve)-1])
	}
	if len(wishes) > 0 {
		booking.Grants, left = compile.NextWave(&r.draft, s.view.Ledger, &booking, wishes, r.now.Minute())
	}
	r.yieldToRestarts(s, &booking)
	return Proposal{Transformer: s.position, Purpose: s.view.purpose(), Booking: booking}, left
}
