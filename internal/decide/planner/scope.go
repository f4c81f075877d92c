package planner

import (
	"cmp"
	"math/bits"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const everyOrder = ^allocate.Orders(0)

// markOrders gives each order its member of an allocate.Orders. That goes by its event, so that a local round reads a whole one's sets alike.
func (r *round) markOrders() {
	const marks = 64
	var taken allocate.Orders
	r.marks, r.InForce = make([]allocate.Orders, len(r.orders)), make([]allocate.Orders, len(r.Steps))
	for i := range r.orders {
		o := &r.orders[i]
		if o.End <= max(o.Start, r.Origin()) {
			continue
		}
		mark := allocate.Orders(1) << (uint(o.Event) % marks)
		for tried := 0; taken&mark != 0 && tried < marks; tried++ {
			mark = allocate.Orders(bits.RotateLeft64(uint64(mark), 1))
		}
		r.marks[i], taken = mark, taken|mark
		for k := 1; k < len(r.Steps); k++ {
			if r.Steps[k].Cutting && o.cut().Has(r.Steps[k].From) {
				r.InForce[k] |= mark
			}
		}
	}
}

// marked returns the orders that pass a test.
func (r *round) marked(test func(*Order) bool) (orders allocate.Orders) {
	for i := range r.orders {
		if r.marks[i] != 0 && test(&r.orders[i]) {
			orders |= r.marks[i]
		}
	}
	return orders
}

func (r *round) markOf(event protocol.EventID) allocate.Orders {
	return r.marked(func(o *Order) bool { return o.Event == event })
}

// setScope notes which of its site's orders a unit may serve, and in which steps.
func (r *round) setScope(s *site, u *allocate.Unit, m *member, d *Device) {
	if u.Orders, u.InScope = s.Orders, s.InScope; u.Excluded {
		u.Orders = 0
	}
	if m.own == nil || u.Excluded || u.RecoverOnly {
		return
	}
	u.Orders &= r.marked(func(o *Order) bool { return o.apart || slices.Contains(m.own.standing, o.Event) })
	for k := 1; k < len(r.Steps); k++ {
		if u.Orders&r.InForce[k] == 0 {
			u.InScope.Remove(k)
		}
	}
	r.limited = r.limited || d.Use != nil && m.waitsUntil == 0 && u.InScope != s.InScope
}

// findScopes groups a whole round's orders by the units that may serve them. It finds none if every order in force is the whole section's.
func (r *round) findScopes() {
	var kinds []allocate.Orders
	for i := range r.Sites {
		for j := range r.Sites[i].Units {
			if orders := r.Sites[i].Units[j].Orders; !slices.Contains(kinds, orders) {
				kinds = append(kinds, orders)
			}
		}
	}
	sheds, all := r.marked(func(o *Order) bool { return o.Shed }), r.marked(func(*Order) bool { return true })
	if r.Scopes = nil; !r.limited && !r.divided(kinds, all&^sheds) {
		return
	}
	add := func(own, within allocate.Orders) {
		i := slices.IndexFunc(r.Scopes, func(o allocate.Scope) bool { return o.All == within })
		if i < 0 {
			i, r.Scopes = len(r.Scopes), append(r.Scopes, allocate.Scope{All: within})
		}
		r.Scopes[i].Own |= own
	}
	for _, mark := range r.marks {
		if mark == 0 {
			continue
		}
		within, linked := all, mark
		for _, kind := range kinds {
			if kind&mark == 0 {
				within &^= kind
			}
			for _, kind := range kinds { // as often as a chain of them can be long
				if kind&linked != 0 {
					linked |= kind
				}
			}
		}
		add(mark, within)
		add(0, within|linked)
	}
	slices.SortStableFunc(r.Scopes, func(a, b allocate.Scope) int {
		return bits.OnesCount64(uint64(a.All)) - bits.OnesCount64(uint64(b.All))
	})
	for i := range r.Scopes {
		r.describeScope(&r.Scopes[i], sheds)
	}
}

// divided reports whether some cut has orders, of those given, that a site has no part in, or that a kind of unit serves only some of.
func (r *round) divided(kinds []allocate.Orders, orders allocate.Orders) bool {
	for _, c := range r.Cuts {
		var joined allocate.Orders
		for k := c.First; k <= c.Last; k++ {
			joined |= r.InForce[k] & orders
		}
		if slices.ContainsFunc(kinds, func(kind allocate.Orders) bool { return kind&joined != 0 && joined&^kind != 0 }) ||
			slices.ContainsFunc(r.sites, func(s site) bool { return joined&^s.Orders != 0 }) {
			return true
		}
	}
	return false
}

func (r *round) describeScope(scope *allocate.Scope, sheds allocate.Orders) {
	scope.Shed, scope.Asked, scope.Promised = scope.Own&^sheds == 0, r.Series(), r.Series()
	for k := range r.Steps {
		if r.InForce[k]&scope.Own != 0 {
			asked, promised := r.askedOf(scope.Own, k)
			allAsked, allPromised := r.askedOf(r.InForce[k], k)
			scope.Asked[k], scope.Promised[k] = asked/max(allAsked, 1e-6), promised/max(allPromised, 1e-6)
		}
	}
	var variance float32
	k := max(0, slices.IndexFunc(r.InForce, func(inForce allocate.Orders) bool { return inForce&scope.All != 0 }))
	for i := range r.Sites {
		for j := range r.Sites[i].Units {
			if u := &r.Sites[i].Units[j]; u.Orders&scope.All != 0 && u.Supply == nil {
				variance += u.Variance(u.Drain[k])
			}
		}
	}
	scope.Swing, scope.Bears = measure.Sqrt(variance), make([]float32, len(r.Scopes))
	for i := range r.Scopes {
		if other := &r.Scopes[i]; other.Own&^scope.All&^sheds != 0 && !scope.Shed {
			scope.Bears[i] = r.overlap(other.Own, scope.Own, k)
		}
	}
}

// askedOf returns the kW that some orders want, and have been promised, in step k.
func (r *round) askedOf(orders allocate.Orders, k int) (asked, promised float32) {
	for i := range r.orders {
		if o, from := &r.orders[i], r.Steps[k].From; r.marks[i]&orders != 0 && o.cut().Has(from) {
			asked, promised = asked+measure.KW(o.wantedAt(from)), promised+measure.KW(o.PromisedAt(from))
		}
	}
	return asked, promised
}

// scopeOf returns an order's scope, or nil if the round has none.
func (r *round) scopeOf(order *Order) *allocate.Scope {
	mark := r.markOf(order.Event)
	return find(r.Scopes, 0, func(o *allocate.Scope) bool { return o.Own&mark != 0 })
}

// unpromisedInScopes appends what each scope that has an order, but not all that are in force, surely gives beyond its promises in step k.
func (r *round) unpromisedInScopes(firm []float32, order *Order, k int, sure float32) []float32 {
	mark := r.markOf(order.Event)
	for i := range r.Scopes {
		if o := &r.Scopes[i]; o.All&mark != 0 && r.InForce[k]&^o.All != 0 {
			firm = append(firm, r.Sure(k)*(sure*min(o.Given[k], r.mostToCut(k, o.All))-r.Owed(o, k)))
		}
	}
	return firm
}

// lagging returns the orders of the scopes whose present plans miss their aim, where new ones would do better. The section's load does not show that.
func (r *round) lagging() (orders allocate.Orders) {
	for i := range r.Scopes {
		o := &r.Scopes[i]
		for k := range r.Steps {
			if o.Shed || r.InForce[k]&o.Own == 0 {
				continue
			}
			var lag float32
			for j := range r.Sites {
				if s := &r.Sites[j]; s.Orders&o.All != 0 {
					lag += s.Following.Load[k] - s.Ideal.Load[k]
				}
			}
			if min(lag, r.Aimed(o, k)-o.Given[k]+lag) > max(r.Feeder.LargestTurn, tolerance*r.Feeder.Baseline[k])*(1+r.Steps[k].Elapsed) {
				orders |= o.Own
			}
		}
	}
	return orders
}

// unneeded returns, in rising order, the devices in an order's scope that the last simulation did not ask for its promise.
// It keeps as many spare as it asked, since a section may have to give twice its promise to make up for others.
func (r *round) unneeded(order *Order, firm protocol.Watts) (slots []grid.Slot) {
	type spare struct {
		slot grid.Slot
		rank float32
	}
	var spares []spare
	mark, called := r.markOf(order.Event), 0
	for i := range r.sites {
		s := &r.sites[i]
		for j, m := range s.members {
			switch u, slot := &s.Units[j], s.view.Ledger.Accounts[m.account].Slot; {
			case !order.covers(s.position):
			case firm > 0 && (u.Called(mark) || m.waitsUntil != 0):
				called++
			case firm > 0 && u.Orders&mark != 0:
				spares = append(spares, spare{slot, u.Rank})
			default:
				slots = append(slots, slot)
			}
		}
	}
	slices.SortStableFunc(spares, func(a, b spare) int { return cmp.Compare(a.rank, b.rank) })
	for _, s := range spares[min(called, len(spares)):] {
		slots = append(slots, s.slot)
	}
	slices.Sort(slots)
	return slots
}

// supersedes reports whether a plan, which may be nil, was made for the event that the order replaces.
func (o *Order) supersedes(plan *protocol.Plan) bool {
	return plan != nil && o.Replaces != 0 && slices.Contains(plan.Events, o.Replaces)
}

// superseded reports whether a plan serves no cut that stands, and was made for an event that is replaced, or lets its device go from one.
func (r *round) superseded(plan *protocol.Plan) (superseded bool) {
	for i := 0; plan != nil && i < len(r.orders); i++ {
		o := &r.orders[i]
		named := slices.Contains(plan.Events, o.Event)
		if named && (o.Replaces == 0 || plan.End() > o.Start) {
			return false
		}
		superseded = superseded || named || o.supersedes(plan)
	}
	return superseded
}

// clearOf reports whether a later order has none of an order's homes, and begins after their recovery. Only the chance of their rhythms bears on it then.
func (r *round) clearOf(order, later *Order) bool {
	both := r.markOf(order.Event) | r.markOf(later.Event)
	return later.Start >= order.End+constraint.RecoveryTime && !slices.ContainsFunc(r.sites, func(s site) bool {
		return slices.ContainsFunc(s.Units, func(u allocate.Unit) bool { return u.Orders&both == both })
	})
}

// borne returns the kW of wider or overlapping orders' promises that fall to an order's units in step k, going by what they draw.
func (r *round) borne(order *Order, k int) (kW float32) {
	own := r.scopeOf(order)
	for i := 0; own != nil && i < len(r.Scopes); i++ {
		kW += own.Bears[i] * r.Scopes[i].Promised[k] * r.Steps[k].Promised
	}
	return kW
}

// overlap returns the share of the draw of some orders' units that is of units which serve some others too.
func (r *round) overlap(orders, others allocate.Orders, k int) float32 {
	var all, both float32
	for i := range r.Sites {
		for j := range r.Sites[i].Units {
			if u := &r.Sites[i].Units[j]; u.Orders&orders != 0 {
				if all += u.Drain[k]; u.Orders&others != 0 {
					both += u.Drain[k]
				}
			}
		}
	}
	return both / max(all, 1e-6)
}

// sliver reports whether all that other orders leave to one is too little for the devices that it would take. Their thermostats' luck
// would outweigh it, and be charged to their neighbours' pay.
func (r *round) sliver(order *Order, left protocol.Watts) bool {
	const leastEach = 5 // W
	mark := r.markOf(order.Event)
	for i := range r.Sites {
		for j := range r.Sites[i].Units {
			if r.Sites[i].Units[j].Called(mark) {
				left -= leastEach
			}
		}
	}
	return left < 0 && !order.Shed && len(r.orders) > 1
}
