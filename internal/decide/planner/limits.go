package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
)

// allowed leaves out the orders that would take a device's home past its programme's limits. Earlier orders go first.
// If no cut is left, the orders stay, and the home is spared them all.
func (s served) allowed(d *Device) served {
	use := d.Use
	if use == nil {
		return s
	}
	for i := range s.orders {
		use = use.Without(s.orders[i].Replaces)
		if use.Has(s.orders[i].Continues) {
			use = use.Continued(s.orders[i].Event)
		}
	}
	// Promises have the homes that they rest on already, so an order that has yet to be promised anything goes before their spare ones.
	for _, o := range s.orders {
		if cut := grid.Span(o.cut()); o.proposed && !o.Shed && o.End > o.Start && o.covers(s.position) && use.Allows(o.Event, cut) && o.Event != 0 {
			use = use.With(o.Event, cut)
		}
	}
	orders := slices.DeleteFunc(slices.Clone(s.orders), func(o Order) bool {
		if o.Shed || o.End <= o.Start || !o.covers(s.position) {
			return false
		}
		allowed := use.Allows(o.Event, grid.Span(o.cut()))
		if allowed && o.End > s.now {
			use = use.With(o.Event, grid.Span(o.cut()))
		}
		return !allowed
	})
	if len(orders) == len(s.orders) {
		return s
	}
	if part := servedBy(orders, s.position, s.now); len(part.standing) > 0 {
		return part.on(s.street)
	}
	s.spared = true
	return s
}

// atLimits reports whether the programme's limits keep most of a transformer's devices out of the last of some orders.
func (s served) atLimits(homes []Home) bool {
	var balance int
	for i := range homes {
		for j := range homes[i].Devices {
			if own := s.allowed(&homes[i].Devices[j]); own.spared || len(own.standing) < len(s.standing) {
				balance++
			} else {
				balance--
			}
		}
	}
	return balance > 0
}
