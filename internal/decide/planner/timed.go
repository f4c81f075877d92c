package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/holds"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Timed holds are planned first, since they cannot be steered. The rest of the planner is then asked for what they leave (timedoffer.go).

const (
	// holdsAhead is how long before a cut its holds are sent. A thermostat stores only one, so an earlier one would keep it from any cut in between.
	holdsAhead protocol.Minute = 4 * 60
	// One hold serves cuts that are less than holdsJoin apart, and a thermostat rests for holdsRest between two holds.
	holdsJoin, holdsRest protocol.Minute = 3 * 60, 30
	// holdsRetake is how long after a hold is taken back another may be planned: its answer must come, and then a whole round.
	holdsRetake protocol.Minute = 15
	// holdsSure is the share of what is simulated of holds that is promised. See journal/timed-holds.md.
	holdsSure = 0.91
	// rankPerKW is how much later a thermostat that cycles is started, among ranks from 0 to 1, for each kW of its heater. All go after those that modulate.
	rankPerKW = 0.08
	// holdsFavour is how much more of an ask holds are given than their share of the load. It must be enough for the rest to give the remainder.
	holdsFavour = 1.25
)

// holdings is what has been worked out of a section's timed holds for one problem.
type holdings struct {
	now protocol.Minute
	// effects has, by position, what they draw beyond no event, with the holds that have been made or supposed.
	effects map[int]*holds.Series
	// booked has the proposals with those that were made, and taken the times of all by device.
	booked map[int]*Proposal
	taken  map[grid.Slot][]commitment.Span
	// takenBack has the devices whose holds have been, or are supposed to be.
	takenBack map[grid.Slot]bool
	// parts has one entry for each order that has been seen to, in turn.
	parts []heldPart
}

// heldPart is what holds give to one order.
type heldPart struct {
	order *Order
	// sure is the kW for the minutes that it has yet to be promised, or else all. Earlier is that for the rest.
	sure, earlier float32
	// capacity is the most that sure could have been, and share the part of an ask that is put to holds.
	capacity, share float32
	// later describes the holds that it has been supposed to get, and bounds what kept each transformer's down.
	later  Sketch
	bounds map[int]Bound
}

// hasTimed reports whether any thermostat in a section takes timed holds.
func hasTimed(section Section) bool {
	var view Transformer
	for position := range section.Len() {
		section.Read(position, &view)
		for _, d := range view.devices {
			if d.timed() {
				return true
			}
		}
	}
	return false
}

// planHolds sees to the holds of a problem's orders in turn, and a new order last. It books those of the orders that pass a test, and supposes the rest.
func planHolds(p Problem, proposed *Order, books func(*Order) bool) *holdings {
	now := p.Now.Minute()
	h := &holdings{now: now, effects: map[int]*holds.Series{}, booked: map[int]*Proposal{}, taken: map[grid.Slot][]commitment.Span{}, takenBack: map[grid.Slot]bool{}}
	orders := slices.Clone(p.Asks)
	slices.SortStableFunc(orders, func(a, b Order) int { return cmp.Compare(a.Start, b.Start) })
	if proposed != nil {
		orders = append(orders, *proposed)
	}
	p = h.of(p).with(orders)
	h.move(p, books(nil))
	open := func(o Order) bool { return !o.Shed && o.End > max(o.Start, now) }
	for i := range orders {
		if o := &orders[i]; open(*o) {
			h.start(p, o, books(o), !slices.ContainsFunc(orders[i+1:], open))
		}
	}
	return h
}

// of returns a problem in which the holds that have been made are booked.
func (h *holdings) of(p Problem) Problem {
	p.Section, p.holds = withHolds{p.Section, h}, h
	return p
}

type withHolds struct {
	Section
	*holdings
}

// Read implements Section.
func (s withHolds) Read(position int, into *Transformer) {
	s.Section.Read(position, into)
	if proposal := s.booked[position]; proposal != nil {
		into.Ledger = new(*into.Ledger)
		into.Ledger.Accounts = slices.Clone(into.Ledger.Accounts)
		for _, g := range proposal.Booking.Grants {
			account, plan := &into.Ledger.Accounts[g.Account], *g.Plan
			plan.Version = account.Issued + 1
			account.Add(&plan, s.now, false)
		}
	}
}

// heldRound is a round's timed thermostats, as package holds takes them.
type heldRound struct {
	*round
	holds.Section
	// of has the site of each of the Section's.
	of []*site
	// share is their part of what the section's heaters and appliances draw.
	share float32
	// steady is the share of a promise that is left to so few, whose cycles may happen to come together.
	steady float32
}

// openRound describes the thermostats for an order, which may be nil.
func (h *holdings) openRound(r *round, order *Order, books bool) *heldRound {
	r.addAll()
	r.simulate(allocate.AsPlanned)
	x := &heldRound{round: r, Section: holds.Section{Now: r.now.Minute()}}
	var timed, all, variance float32
	for i := range r.sites {
		s := &r.sites[i]
		own, others := s.timedDraw()
		if timed, all = timed+own, all+own+others; len(s.timed) == 0 {
			continue
		}
		variance += s.timedVariance()
		site := &holds.Site{Ledger: s.view.Ledger, Draft: new(ledger.Draft), Effect: h.effects[s.position]}
		site.Draft.Open(h.withoutTakenBack(s.view.Ledger), s.Headroom, s.normal(), x.Now, x.Now+ledger.Reach)
		site.Room = x.siteRoom(s, site.Draft, max(own/max(own+others, 1e-3), 0.5))
		site.Spare = x.siteSpare(s, site.Effect)
		site.Slack = func(m protocol.Minute) float32 { return measure.KW(x.restartSlack(s, m)) }
		for j := range s.timed {
			site.Thermostats = append(site.Thermostats, h.describe(x, s, &s.timed[j], site.Draft, order, books))
		}
		x.Sites, x.of = append(x.Sites, site), append(x.of, s)
	}
	// Holds give about a third of their homes' draw, and holdsSure has room for so much chance.
	const given, allowed, least = 0.35, 0.05, 0.6
	x.share, x.steady = timed/max(all, 1e-3), measure.Clamp(1+allowed-risk.Quantile*measure.Sqrt(variance)/max(given*timed, 1e-3), least, 1)
	return x
}

// withoutTakenBack returns a ledger as it will be once the holds that were taken back have been answered for. Whatever is booked on that is tried again on the real one.
func (h *holdings) withoutTakenBack(l *ledger.Ledger) *ledger.Ledger {
	if !slices.ContainsFunc(l.Accounts, func(a ledger.Account) bool { return h.takenBack[a.Slot] }) {
		return l
	}
	l = new(*l)
	l.Accounts = slices.Clone(l.Accounts)
	for i := range l.Accounts {
		if a := &l.Accounts[i]; h.takenBack[a.Slot] {
			a.Plans = nil
		}
	}
	return l
}

// timedDraw returns the normal kW of a site's timed thermostats that could be held, and that of its other devices which could.
func (s *site) timedDraw() (timed, others float32) {
	for i := range s.timed {
		if m := &s.timed[i]; !m.device.Silent && !m.device.Fixed {
			timed += measure.KW(m.normal)
		}
	}
	for i, m := range s.members {
		if u := &s.Units[i]; !u.Silent && !u.Excluded && u.Unfit == 0 {
			others += measure.KW(m.normal)
		}
	}
	return timed, others
}

func (r *round) stepAt(m protocol.Minute) int {
	k, _ := slices.BinarySearchFunc(r.Steps, m, func(s constraint.Step, m protocol.Minute) int { return cmp.Compare(s.Until-1, m) })
	return min(k, len(r.Steps)-1)
}

// siteRoom returns a share of what a ledger has left, less the margin that the planner keeps on top of its reserve.
func (x *heldRound) siteRoom(s *site, draft *ledger.Draft, share float32) func(protocol.Minute) float32 {
	return func(m protocol.Minute) float32 {
		k, i := x.stepAt(m), min(int(m-draft.From), len(draft.Room)-1)
		return share * (measure.KW(min(draft.Room[i], draft.Spare[i])) - max(0, s.Grantable[k]-s.Available[k]))
	}
}

// siteSpare returns what holds may add to the mean load of a site, or nil if its ledger alone bounds them.
func (x *heldRound) siteSpare(s *site, effect *holds.Series) func(protocol.Minute) float32 {
	if !s.Timed {
		return nil
	}
	return func(m protocol.Minute) float32 {
		k := x.stepAt(m)
		return max(0, s.TimedBound[k]-s.Baseline[k]+effect.Mean(x.Steps[k].From, x.Steps[k].Until)) - effect.At(m)
	}
}

// feederRoom returns the holds' share of the room under the ceiling, less what they take already. Beside says that the others' present plans must fit too.
func (x *heldRound) feederRoom(beside bool) func(protocol.Minute) float32 {
	load := x.Load()
	return func(m protocol.Minute) float32 {
		k := x.stepAt(m)
		var stepped, effect float32
		for _, site := range x.Sites {
			stepped, effect = stepped+site.Effect.Mean(x.Steps[k].From, x.Steps[k].Until), effect+site.Effect.At(m)
		}
		ceiling := x.Recovery[k] + x.Feeder.Tail(&x.Frame, k, x.Recovery[k])
		room := x.share * (ceiling - x.Feeder.Baseline[k] + stepped)
		if beside {
			room = min(room, ceiling-load[k]+stepped)
		}
		return room - effect
	}
}

// describe says what may be done with a thermostat for an order, or with its present hold if that is nil.
func (h *holdings) describe(x *heldRound, s *site, m *timedMember, draft *ledger.Draft, order *Order, books bool) holds.Thermostat {
	d, home, now := m.device, m.home.Enrolment, x.Now
	account := &s.view.Ledger.Accounts[d.Account]
	t := holds.Thermostat{Account: d.Account, Normal: draft.Normal(d.Account), House: m.house, Plan: m.plan, Leeway: d.Leeway}
	if m.house == nil || order == nil && m.plan == nil {
		return t
	}
	reachable := d.reachable(account, now)
	t.Movable = reachable && account.Pending() == 0 && books
	t.Answering = reachable && account.Pending() > 0
	var cut commitment.Span
	if order != nil {
		cut = order.cut()
	} else {
		cut = commitment.Span{From: m.plan.Hold.From, Until: m.plan.CutEnd}
	}
	near, next := joined(x.orders, cut, s.position)
	own := servedBy(near, s.position, now).on(s.view.Homes).under(home, d)
	t.Terms, t.For = protocol.Plan{Events: own.events, CutEnd: own.cutEnd, FloorBelow: m.store.FloorBelow}, own.standing
	t.FreeBy = min(next, now+protocol.Horizon)
	if optOut, found := home.OptOuts.Next(now); found && optOut.From >= cut.Until {
		t.FreeBy = min(t.FreeBy, optOut.From)
	}
	if order == nil {
		t.Hurried, t.Misplaced = len(d.Permit.GivenUp) > 0, misplaced(m.plan, &d.Permit, near)
		t.Excluded = d.Permit.Exempts(now, m.plan.End()) || d.Permit.Overridden.Has(now)
		t.Outdated = d.Outdated || own.cutEnd > now && (own.cutEnd != m.plan.CutEnd || !slices.Equal(own.events, m.plan.Events)) || m.plan.CutEnd > max(own.cutEnd, now)
		return t
	}
	busy := func(span commitment.Span) bool {
		return span.Overlaps(commitment.Span{From: cut.From - holdsRest, Until: cut.Until + holdsJoin})
	}
	t.SentAt = max(now, order.Start-holdsAhead)
	switch plan := m.plan; {
	case !slices.Contains(own.standing, order.Event) || !own.enrolled(home, d, x.Origin()) || d.RecoverOnly || slices.ContainsFunc(h.taken[account.Slot], busy):
	case h.takenBack[account.Slot]:
		t.Offset, t.SentAt, t.Movable = m.offset(account), max(t.SentAt, now+holdsRetake+d.Leeway.Lead(1)-holds.Lead), false
	case plan != nil && busy(commitment.Span{From: plan.Start(), Until: plan.End()}):
	case !t.Movable || plan != nil:
		// Only a hold that there is still time to send is supposed, and not one for a thermostat that has yet to answer.
		if reachable && (plan != nil || account.Pending() == 0 || cut.From > now+holdsRest) {
			t.Offset = m.offset(account)
		}
	default:
		t.Offset = m.offset(account)
	}
	if m.spent != nil {
		if t.NotBefore = m.spent.From; cut.Until > m.spent.Until {
			t.Offset = 0
		}
	}
	t.Rank = own.lot(account.Slot) + float32(m.home.Burden)/fullBurden/2 + m.store.Reluctance/2
	if !m.house.Modulates() { // many start together as a cut does, and large heaters would go on to cycle in step
		t.Rank += 1 + m.store.Full*rankPerKW
	}
	return t
}

// misplaced reports whether a plan serves none of some orders, and was made for a cut that starts when none of them does.
// Holds are started one by one to keep a cut flat, so they would give another start too little in its first minutes or its last.
func misplaced(plan *protocol.Plan, p *permit.Permit, orders []Order) bool {
	var start protocol.Minute
	for _, g := range p.GivenUp {
		if g.Cancelled && slices.Contains(plan.Events, g.Event) {
			start = g.From
		}
	}
	for i := range orders {
		if o := &orders[i]; o.Replaced != nil && o.supersedes(plan) {
			start = o.Replaced.Start
		}
	}
	return start != 0 && !slices.ContainsFunc(orders, func(o Order) bool { return o.Start == start || slices.Contains(plan.Events, o.Event) })
}

// joined returns the orders that one hold would serve together with a cut, and when the next begins that it would not.
func joined(orders []Order, cut commitment.Span, position int) (near []Order, next protocol.Minute) {
	next = ledger.Never
	for _, o := range orders {
		switch {
		case o.Shed || o.End <= o.Start || !o.covers(position) || o.End <= cut.From:
		case o.Start < cut.Until+holdsJoin:
			near = append(near, o)
		default:
			next = min(next, o.Start)
		}
	}
	return near, next
}

// move brings the holds that have been sent into line with the orders.
func (h *holdings) move(p Problem, books bool) {
	r := newRound(p.with(InReach(h.now, p.Asks)), p.Section.Outlook())
	defer r.close()
	x := h.openRound(r, nil, true)
	x.Room = x.feederRoom(false)
	x.PutOff()
	x.Move()
	h.keep(x, books)
}

// start adds holds for an order. The last order may have all that it asks for, and any other only what it was promised.
func (h *holdings) start(p Problem, order *Order, books, last bool) {
	var r *round
	if order.Start <= h.now+holdsAhead {
		r = newRound(p.with(InReach(h.now, p.Asks)), p.Section.Outlook())
	} else {
		n := around(p.with(slices.DeleteFunc(slices.Clone(p.Asks), func(o Order) bool { return o.Event == order.Event })), *order)
		r, books = n.round(n.with(*order)), false
	}
	defer r.close()
	// A plan that is sent in the last minutes could not be answered by the start.
	arming := !order.proposed && order.Start-holds.Lead < h.now && h.now < order.Start
	x := h.openRound(r, order, books && !arming)
	x.Room = x.feederRoom(true)
	part := heldPart{order: order, share: min(1, holdsFavour*x.share), bounds: map[int]Bound{}}
	asked := order.Ask
	if !last {
		asked = min(asked, order.Promised)
	} else if !order.proposed && order.Start <= h.now { // what its first minutes lacked, no deeper cut can make up
		asked = min(asked, protocol.Watts(float32(max(order.Promised, order.Earlier.Peak()))/holdsSure))
	}
	if len(order.Shape) > 0 { // holds cannot be taken back for a shallow step
		for m := max(order.Start, h.now); m < order.End; m += holds.Slot {
			if w := order.Shape.At(m); w != protocol.Free {
				asked = min(asked, w)
			}
		}
	}
	rate, from := r.Overrides.Rate, max(order.Start, h.now)
	cut := holds.Cut{
		Start: max(order.Start, order.Earlier.End()), End: order.End, Want: part.share * measure.KW(asked),
		Sure: func(m protocol.Minute) float32 {
			return sureAfter(m-order.Start) * x.steady * r.Sure(r.stepAt(m)) * max(1-rate*measure.Hours(m-from), 0.5)
		},
	}
	cut.Has = func(m protocol.Minute) float32 { return h.spare(order, m, cut.Sure(m)) }
	if cut.Start >= cut.End { // it has been shortened since it was extended
		cut.Start = order.Start
	}
	part.capacity = x.Start(cut)
	h.keep(x, true)
	part.sure = h.least(order, max(cut.Start, h.now), cut.End, cut.Sure)
	if part.earlier = h.least(order, from, cut.Start, cut.Sure); cut.Start < (h.now+holds.Lead+holds.Slot-2)/holds.Slot*holds.Slot {
		part.capacity = min(part.capacity, part.sure) // no new hold can be written in time for its first minutes
	}
	if part.sure, part.capacity = min(part.sure, measure.KW(asked)), max(part.sure, part.capacity); order.proposed {
		x.explain(&part)
	}
	h.parts = append(h.parts, part)
}

// sureAfter returns the share of what is simulated that is promised some minutes into a cut. At first the heaters only stop, which rests on no walls.
func sureAfter(minutes protocol.Minute) float32 {
	const atFirst, fades = 0.96, 40
	return holdsSure + (atFirst-holdsSure)*measure.Clamp(1-float32(minutes)/fades, 0, 1)
}

// spare returns the simulated kW that holds give in an order's scope in minute m, less what they give to the orders that came before it.
func (h *holdings) spare(order *Order, m protocol.Minute, sure float32) float32 {
	given := func(covers func(position int) bool) (kW float32) {
		for position := range h.positions {
			if covers(position) {
				kW -= h.effects[position].At(m)
			}
		}
		return kW
	}
	kW := given(order.covers)
	for i := range h.parts {
		if other := &h.parts[i]; other.order.cut().Has(m) {
			has := other.sure
			if m < other.order.Earlier.End() {
				has = other.earlier
			}
			shared := given(func(position int) bool { return order.covers(position) && other.order.covers(position) })
			if all := given(other.order.covers); all != 0 {
				kW -= max(has, has/sure) * measure.Clamp(shared/all, 0, 1)
			}
		}
	}
	return kW
}

// positions yields those that have an effect, in order, so that sums come out the same each time.
func (h *holdings) positions(yield func(int) bool) {
	for position, left := 0, len(h.effects); left > 0; position++ {
		if h.effects[position] != nil {
			if left--; !yield(position) {
				return
			}
		}
	}
}

// least returns the kW that holds are sure to give an order in its worst quarter hour between two minutes. It is negative while they catch up.
func (h *holdings) least(order *Order, from, until protocol.Minute, sure func(protocol.Minute) float32) (least float32) {
	for m := from; m < until; m += holds.Slot {
		var sum, count float32
		start := max(from, min(m, until-ledger.Block))
		for at := start; at < min(start+ledger.Block, until); at += holds.Slot {
			kW := h.spare(order, at, sure(at))
			sum, count = sum+min(kW, kW*sure(at)), count+1
		}
		if m == from || sum/count < least {
			least = sum / count
		}
	}
	return least
}

// keep takes note of the holds that a round has made or supposed. Unless it books them, all are only supposed.
func (h *holdings) keep(x *heldRound, books bool) {
	for i, site := range x.Sites {
		s := x.of[i]
		for _, g := range slices.Concat(site.Grants, site.Supposed) {
			slot := s.view.Ledger.Accounts[g.Account].Slot
			h.taken[slot], h.takenBack[slot] = append(h.taken[slot], commitment.Span{From: g.Plan.Start(), Until: g.Plan.End()}), !g.Plan.Hold.Any()
		}
		if len(site.Grants) == 0 || !books {
			continue
		}
		proposal, _ := x.book(s, nil)
		if earlier := h.booked[s.position]; earlier != nil {
			proposal.Booking.Grants = earlier.Booking.Grants
		}
		proposal.Booking.Grants = append(proposal.Booking.Grants, site.Grants...)
		h.booked[s.position] = &proposal
	}
}

// explain notes what kept an order's holds down, and which have yet to be sent.
func (x *heldRound) explain(part *heldPart) {
	for i, site := range x.Sites {
		bound, offered := BoundComfort, 0
		for j := range site.Thermostats {
			if site.Thermostats[j].Offset > 0 {
				offered++
			}
		}
		switch {
		case 2*offered < len(site.Thermostats):
			bound = BoundDevices
		case site.Full && x.FeederFull:
			bound = BoundFeeder
		case site.Full:
			bound = BoundHeadroom
		}
		part.bounds[x.of[i].position] = bound
		for _, g := range site.Supposed {
			part.later.Homes, part.later.RecoveredBy = part.later.Homes+1, max(part.later.RecoveredBy, g.Plan.End())
		}
	}
}
