package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// reach is how far ahead a cut may end, for one plan to hold its recovery too.
const reach = constraint.PlanLength - commitment.Recovery

// namedFor is how long after its end an event is still named in plans that serve a later one.
const namedFor protocol.Minute = 4 * 60

func (o *Order) covers(position int) bool {
	_, found := slices.BinarySearch(o.Only, position)
	return (o.Only == nil || found) && !slices.Contains(o.Holdout.Transformers, position)
}

// PromisedAt returns what is promised for a minute of the cut.
func (o *Order) PromisedAt(m protocol.Minute) protocol.Watts {
	if earlier := o.Earlier.At(m); earlier != protocol.Free {
		return earlier
	}
	return o.Promised
}

// aimed returns the most that a simulation aims at for the order.
func (o *Order) aimed() protocol.Watts { return *cmp.Or(o.aim, &o.Ask) }

// wantedAt returns the reduction to aim at in a minute of the cut.
func (o *Order) wantedAt(m protocol.Minute) protocol.Watts {
	if earlier := o.Earlier.At(m); o.aim != nil && earlier != protocol.Free {
		return earlier
	}
	if shaped := o.Shape.At(m); shaped != protocol.Free {
		return o.stretched(shaped)
	}
	return o.aimed()
}

func (o *Order) cut() commitment.Span { return commitment.Span{From: o.Start, Until: o.End} }

func (o *Order) unsettling() commitment.Span { return commitment.Unsettling(o.cut(), o.Warmed) }

// warmFrom returns the first minute in which homes may be warmed for the order.
func (o *Order) warmFrom() protocol.Minute { return o.Start - max(o.Preheat, commitment.Preheat) }

// Held returns the time in which the order's plans may apply.
func (o *Order) Held() commitment.Span {
	return commitment.Span{From: o.warmFrom(), Until: commitment.FreeBy(o.unsettling())}
}

func (o *Order) touches(other Order) bool { return commitment.Touch(o.cut(), other.cut()) }

// served is what one transformer's plans should say of the orders.
type served struct {
	// events has, in rising order, those that matter soonest. A plan has room for only a few.
	events []protocol.EventID
	// due lists those of them that have yet to end, and newest is the last that was called, named or not.
	due    []protocol.EventID
	newest protocol.EventID
	// standing lists all that have a cut, named or not.
	standing []protocol.EventID
	cutEnd   protocol.Minute
	// near means that the last cut is under way or soon to be. Until then restart slots stay where they are: moving
	// one needs room in every minute that it crosses, which would take the turns of an earlier cut's recovery.
	near bool
	// claim is when their plans may apply, from any preheating until the last home is free, or the whole of a cut under way.
	claim grid.Span
	// warmFrom is when the homes that may be warmed soonest are, for the next cut.
	warmFrom protocol.Minute

	// spared means that a home's programme allows it none of them.
	spared bool

	// The rest is what it was made from.
	orders   []Order
	position int
	street   []Home
	now      protocol.Minute
}

func servedBy(orders []Order, position int, now protocol.Minute) (s served) {
	s.orders, s.position, s.now, s.warmFrom = orders, position, now, ledger.Never
	var named []*Order
	first, ahead := ledger.Never, ledger.Never
	for i := range orders {
		if o := &orders[i]; o.Start < o.End && o.covers(position) {
			s.standing = append(s.standing, o.Event)
			if named = append(named, o); o.End > s.cutEnd {
				s.cutEnd, s.near = o.End, o.Start <= now+constraint.FineMargin
			}
			if first = min(first, o.unsettling().From); o.End > now {
				ahead, s.warmFrom = min(ahead, o.Start), min(s.warmFrom, o.warmFrom())
			}
		}
	}
	if s.claim = (grid.Span{From: now, Until: now + 1}); len(named) > 0 {
		s.claim.Until = max(now+1, (&constraint.Cut{Start: first, End: s.cutEnd}).Deadline())
	}
	if ahead != ledger.Never {
		s.claim.From = min(ahead, max(now, ahead-commitment.Preheat))
	}
	// Plans stop naming an event long past, so that it can be closed.
	named = slices.DeleteFunc(named, func(o *Order) bool { return o.End <= min(now, s.cutEnd)-namedFor })
	for _, o := range named {
		s.newest = max(s.newest, o.Event)
	}
	distance := func(o *Order) protocol.Minute { return max(0, o.Start-now, now+1-o.End) }
	slices.SortStableFunc(named, func(a, b *Order) int { return cmp.Compare(distance(a), distance(b)) })
	for _, o := range named[:min(len(named), protocol.MaxEvents)] {
		if s.events = append(s.events, o.Event); o.End > now {
			s.due = append(s.due, o.Event)
		}
	}
	slices.Sort(s.events)
	return s
}

// outdates reports whether the orders have changed since a plan was made. The plan may be nil.
func (s served) outdates(plan *protocol.Plan, home *grid.Home, d *Device, origin protocol.Minute) bool {
	if s = s.under(home, d); s.cutEnd <= origin || !s.enrolled(home, d, origin) {
		return plan != nil && plan.CutEnd > origin
	}
	if d.RecoverOnly {
		return plan != nil && plan.CutEnd > s.cutEnd
	}
	return plan == nil || plan.CutEnd != s.cutEnd || home.OptOuts.Overlaps(min(s.claim.From, max(origin, plan.Start())), plan.End()) ||
		slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return !slices.Contains(s.standing, id) }) ||
		slices.ContainsFunc(s.due, func(id protocol.EventID) bool { return !slices.Contains(plan.Events, id) })
}

// enrolled reports whether the resident lets the device be held for the orders, their recovery included.
func (s served) enrolled(home *grid.Home, d *Device, origin protocol.Minute) bool {
	return !s.spared && !home.Medical && d.OverriddenUntil <= origin && !home.OptOuts.Overlaps(s.claim.From, s.claim.Until)
}

// lot returns a device's draw, from 0 to 1, for the newest event. Steps of the golden
// ratio spread both neighbours and successive events as evenly as can be.
func (s served) lot(slot grid.Slot) float32 {
	const goldenStep = 0x9E3779B9
	n := uint32(slot) + uint32(s.newest)
	return float32(n*goldenStep>>16) / (1 << 16)
}

func (s *site) applyOrders(r *round) {
	s.served, s.InScope, s.Shed = servedBy(r.orders, s.position, r.now.Minute()).on(s.view.Homes), allocate.Steps{}, allocate.Steps{}
	s.dismissed = r.unclaimed(&s.served)
	s.Orders = r.marked(func(o *Order) bool { return o.covers(s.position) || slices.Contains(o.aside, s.position) })
	for i := range r.orders {
		o := &r.orders[i]
		if !o.covers(s.position) {
			continue
		}
		for k := range r.Steps {
			if from := r.Steps[k].From; o.Start <= from && from < o.End {
				s.InScope.Add(k)
				if o.Shed {
					s.Shed.Add(k)
				}
			}
		}
	}
}

// InReach returns the orders that can be planned now: those that a plan which began now could see through
// their recovery. A later one waits, even if it is the only one. Devices that held its plans could take none
// for a call in between, since moving a restart slot by many hours needs room in all of them.
func InReach(now protocol.Minute, orders []Order) []Order {
	far := func(o Order) bool { return o.Start-constraint.FineMargin > now && o.End > now+reach }
	if !slices.ContainsFunc(orders, far) {
		return orders
	}
	return slices.DeleteFunc(slices.Clone(orders), far)
}
