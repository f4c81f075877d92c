package owner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// section is the soft side of a section, and the planner's window on it.
type section struct {
	owner   *Owner
	index   int32
	members []int32 // its transformers
	planner *planner.Planner

	// booking is true while one is in flight. Plans are made only on applied state.
	booking bool
	// urgent asks for a replan without waiting for its turn.
	urgent                         bool
	plannedAt, savedAt, totalledAt protocol.Instant
	modelsDue, totalsDue           bool
	// pause is how long after plannedAt its turn comes.
	pause protocol.Millis
	// failedAt is when the log last lost or refused a booking for no reason of ours.
	failedAt protocol.Instant
}

// newSection starts each section at its own phase, so that their periodic work is spread out.
func newSection(o *Owner, index int32) *section {
	const phases, stride = 16, 7
	phase := protocol.Millis(index * stride % phases)
	return &section{
		owner: o, index: index, planner: new(planner.Planner), pause: replanEvery,
		plannedAt: o.now.Add(-replanEvery * phase / phases),
		savedAt:   o.now.Add(-saveEvery * phase / phases),
	}
}

func (s *section) stored() *shard.Section { return s.owner.state.Sections[s.index] }

// Len implements planner.Section.
func (s *section) Len() int { return len(s.members) }

// Outlook implements planner.Section.
func (s *section) Outlook() *forecast.Outlook {
	return s.owner.models.Outlook(s.stored().Feeder, s.owner.now)
}

// Read implements planner.Section.
func (s *section) Read(position int, into *planner.Transformer) {
	o, index := s.owner, s.members[position]
	t := o.state.Transformers[index]
	into.ID, into.Limit, into.Ledger, into.Homes = t.ID, t.Limit, &t.Ledger, into.Homes[:0]
	// Nothing can be granted where a restore has left doubt, which to a planner is as if nobody answered.
	barred := o.state.Unsure(t, o.now.Minute())
	for _, i := range o.transformers[index].homes {
		stored := &o.state.Homes[i]
		into.Homes = append(into.Homes, planner.Home{Enrolment: &stored.Home, Burden: o.burden(stored)})
		home := &into.Homes[len(into.Homes)-1]
		if stored.Standing != shard.Enrolled {
			excluded := stored.Home
			excluded.Medical, home.Enrolment = true, &excluded
		}
		o.readDevice(stored.Devices[shard.Heating], barred, &home.Heating)
		o.readDevice(stored.Devices[shard.Battery], barred, &home.Battery)
	}
}

func (o *Owner) readDevice(slot grid.Slot, barred bool, into *planner.Device) {
	if o.state.Account(slot) == nil {
		return
	}
	d, latest := &o.state.Devices[slot], o.models.Latest(slot)
	*into = planner.Device{
		Nameplate: &d.Device, Account: int(d.Account), Silent: barred || o.silent(slot), OverriddenUntil: d.OverriddenUntil,
		Heard: latest.Heard, Mode: latest.Mode, Power: latest.Power, HomeLoad: latest.HomeLoad,
		Indoor: latest.Indoor, Setpoint: latest.Setpoint, Stored: latest.Stored, Reserve: latest.Reserve,
	}
}

// burden returns the minutes of the recent cuts in which a home's heating took part.
func (o *Owner) burden(home *shard.Home) protocol.Minute {
	var minutes protocol.Minute
	for _, e := range o.recent {
		if e.Armed.Has(home.Devices[shard.Heating]) {
			minutes += max(0, e.End-e.Start)
		}
	}
	return minutes
}

// order puts an order in the planner's terms, and counts the enrolled homes in its scope.
func (s *section) order(order *shard.Order) (planned planner.Order, homes int) {
	o := s.owner
	planned = planner.Order{Event: order.Event, Start: order.Start, End: order.End, CeilingPct: order.CeilingPct}
	scope := s.members
	if t, ok := o.state.FindTransformer(order.Shed); ok && order.Shed != "" {
		scope, planned.Only, planned.Shed = []int32{t}, []int{o.transformers[t].position}, true
	}
	for _, t := range scope {
		homes += o.transformers[t].enrolled
	}
	planned.Ask = askOf(0, order.AskPerHome, homes)
	if e := o.state.Event(order.Event); e != nil {
		if share := e.Share(s.index); share != nil {
			current := *share
			if share.Revision < order.Revision {
				current = share.Revised(order)
			}
			setPromise(&planned, &current)
		}
	}
	return planned, homes
}

// askOf adds so much for each home to an ask, short of overflow.
func askOf(ask, perHome protocol.Watts, homes int) protocol.Watts {
	const mostAsked = 1 << 30
	return protocol.Watts(min(int64(ask)+int64(perHome)*int64(homes), mostAsked))
}

func setPromise(order *planner.Order, share *shard.Share) {
	order.Promised, order.Earlier = share.Firm, share.Earlier
}

// released returns the orders in force on the section, but for one event.
func (s *section) released(except protocol.EventID) []planner.Order {
	var orders []planner.Order
	for _, e := range s.owner.active {
		if e.Event != except && s.owner.state.Covers(&e.Order, s.index) {
			order, homes := s.order(&e.Order)
			s.owner.addMakeUp(&order, homes)
			orders = append(orders, order)
		}
	}
	return orders
}

// offer asks the planner what the section can give to an order, on top of the others.
func (s *section) offer(order *shard.Order) planner.Offer {
	planned, _ := s.order(order)
	if order.Start <= s.owner.now.Minute()+protocol.Horizon {
		return s.planner.Offer(s.owner.now, s, s.released(order.Event), planned)
	}
	// Only a preview starts this late. It is planned as on its own day, for that day's weather.
	const lead = 4 * 60
	later := laterSection{s, (order.Start - lead).Start()}
	return s.planner.Offer(later.at, later, s.released(order.Event), planned)
}

// laterSection is a section with the forecast of a later time.
type laterSection struct {
	*section
	at protocol.Instant
}

// Outlook implements planner.Section.
func (s laterSection) Outlook() *forecast.Outlook {
	return s.owner.models.LaterOutlook(s.stored().Feeder, s.owner.now, s.at)
}

// covered returns the sections in an order's scope.
func (o *Owner) covered(order *shard.Order) []*section {
	var sections []*section
	for _, s := range o.sections {
		if len(s.members) > 0 && o.state.Covers(order, s.index) {
			sections = append(sections, s)
		}
	}
	return sections
}
