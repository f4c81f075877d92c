package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// namedFor is how long after its end an event is still named in plans that serve a later one.
const namedFor protocol.Minute = 4 * 60

func (o *Order) covers(position int) bool {
	_, found := slices.BinarySearch(o.Only, position)
	return o.Only == nil || found
}

// PromisedAt returns what is promised for a minute of the cut.
func (o *Order) PromisedAt(m protocol.Minute) protocol.Watts {
	if earlier := o.Earlier.At(m); earlier != protocol.Free {
		return earlier
	}
	return o.Promised
}

// served is what one transformer's plans should say of the orders.
type served struct {
	events []protocol.EventID // in rising order
	cutEnd protocol.Minute
}

func servedBy(orders []Order, position int, now protocol.Minute) (s served) {
	for i := range orders {
		if o := &orders[i]; o.Start < o.End && o.covers(position) {
			s.cutEnd = max(s.cutEnd, o.End)
		}
	}
	for i := range orders {
		// Plans stop naming an event long past, so that it can be closed.
		if o := &orders[i]; o.Start < o.End && o.covers(position) && o.End > min(now, s.cutEnd)-namedFor {
			s.events = append(s.events, o.Event)
		}
	}
	slices.Sort(s.events)
	s.events = s.events[max(0, len(s.events)-protocol.MaxEvents):]
	return s
}

// outdates reports whether the orders have changed since a plan was made. The plan may be nil.
func (s served) outdates(plan *protocol.Plan, home *grid.Home, d *Device, origin protocol.Minute) bool {
	if s.cutEnd <= origin || !enrolled(home, d, origin, s.cutEnd) {
		return plan != nil && plan.CutEnd > origin
	}
	return plan == nil || plan.CutEnd != s.cutEnd || !slices.Contains(plan.Events, s.events[len(s.events)-1])
}

// enrolled reports whether the resident lets the device be held between two minutes.
func enrolled(home *grid.Home, d *Device, from, until protocol.Minute) bool {
	return !home.Medical && d.OverriddenUntil <= from && (home.OptOutUntil <= from || home.OptOutFrom >= until)
}

// lot returns a device's draw, from 0 to 1, for the newest event. Steps of the golden
// ratio spread both neighbours and successive events as evenly as can be.
func (s served) lot(slot grid.Slot) float32 {
	const goldenStep = 0x9E3779B9
	n := uint32(slot)
	if len(s.events) > 0 {
		n += uint32(s.events[len(s.events)-1])
	}
	return float32(n*goldenStep>>16) / (1 << 16)
}

func (s *site) applyOrders(r *round) {
	s.served, s.inScope, s.shed = servedBy(r.orders, s.position, r.now.Minute()), stepSet{}, stepSet{}
	for i := range r.orders {
		o := &r.orders[i]
		if !o.covers(s.position) {
			continue
		}
		for k := range r.steps {
			if from := r.steps[k].from; o.Start <= from && from < o.End {
				s.inScope.add(k)
				if o.Shed {
					s.shed.add(k)
				}
			}
		}
	}
}
