package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// section is the soft side of a section, and the planner's window on it.
type section struct {
	owner   *Owner
	index   int32
	members []int32 // its transformers

	sectionCalls
	sectionPlanning
	sectionBooking
	sectionMeasuring
}

// newSection starts each section at its own phase, so that their periodic work is spread out.
func newSection(o *Owner, index int32) *section {
	const phases, stride = 16, 7
	phase := protocol.Millis(index * stride % phases)
	return &section{
		owner: o, index: index,
		sectionPlanning:  sectionPlanning{planner: new(planner.Crew), pause: replanEvery, plannedAt: o.now.Add(-replanEvery * phase / phases)},
		sectionMeasuring: sectionMeasuring{savedAt: o.now.Add(-saveEvery * phase / phases)},
	}
}

func (s *section) stored() *shard.Section { return s.owner.state.Sections[s.index] }

// Len implements planner.Section.
func (s *section) Len() int { return len(s.members) }

// problem poses the section with some orders, for an errand to take a snapshot of.
func (s *section) problem(e *Errand, orders []planner.Order) planner.Problem {
	return planner.Problem{Now: s.owner.now, Section: onErrand{s, e}, Asks: orders, Limits: s.protectingLimits(), Protective: s.protective()}
}

// onErrand completes planner.Section, so that nothing can be simulated but on an errand.
type onErrand struct {
	*section
	errand *Errand
}

func (s onErrand) Simulating(devices int) { s.errand.simulating(devices) }

// Outlook implements planner.Section.
func (s *section) Outlook() *forecast.Outlook {
	return s.owner.models.Outlook(s.stored().Feeder, s.owner.now)
}

// Read implements planner.Section.
func (s *section) Read(position int, into *planner.Transformer) { s.read(nil, position, into) }

// read is Read with one event supposed, unless that is nil.
func (s *section) read(supposed *shard.Event, position int, into *planner.Transformer) {
	o, index := s.owner, s.members[position]
	t := o.state.Transformers[index]
	into.ID, into.Limit, into.Ledger, into.Homes = t.ID, t.Limit, &t.Ledger, into.Homes[:0]
	// No cut can be granted where a restore has left doubt.
	barred := o.state.Barred(t, o.now.Minute())
	if !barred && o.state.Unsure(t, o.now.Minute()) {
		into.Ledger = new(ledger.Ledger)
		o.state.Cautious(into.Ledger, t, new(ledger.Booking), o.now.Minute())
	}
	into.Ledger = o.state.Wary(into.Ledger, o.now.Minute())
	for _, i := range o.transformers[index].homes {
		stored := &o.state.Homes[i]
		home := into.AddHome(&stored.Home, o.burden(stored))
		if stored.Standing != shard.Enrolled {
			excluded := stored.Home
			excluded.Medical, home.Enrolment = true, &excluded
		}
		use := o.state.UseOf(stored, o.now.Minute())
		for _, slot := range stored.Devices {
			if o.state.Devices[slot].Transformer == index && o.state.Account(slot) != nil {
				home.Devices = append(home.Devices, o.withEpisodes(slot, o.readDevice(supposed, slot, barred)))
				home.Devices[len(home.Devices)-1].Use = use
			}
		}
	}
}

func (o *Owner) readDevice(supposed *shard.Event, slot grid.Slot, barred bool) planner.Device {
	d, latest := &o.state.Devices[slot], o.models.Latest(slot)
	return planner.Device{
		Nameplate: &d.Device, Account: int(d.Account), Permit: o.state.PermitIf(supposed, slot, o.now.Minute()), Fixed: barred || o.fixed(slot), Silent: o.unavailable(slot) || o.mayBeTimed(slot), Unanswering: o.unanswering(slot), OverriddenUntil: d.OverriddenUntil,
		Heard: latest.Heard, Mode: latest.Mode, Power: latest.Power, Abilities: latest.Abilities,
		Declared: declared(&latest),
		Disobeys: o.contacts[slot].fault == protocol.FaultDisobeys, Leeway: o.contacts[slot].leeway,
		Indoor: latest.Indoor, Setpoint: latest.Setpoint, Stored: latest.Stored, Reserve: latest.Reserve,
	}
}

func declared(latest *forecast.Latest) bool { return latest.At != 0 || latest.Heard != 0 }

// mayBeTimed reports whether nothing shows yet if a heater follows caps or timed holds. A plan of the wrong sort would give nothing.
func (o *Owner) mayBeTimed(slot grid.Slot) bool {
	latest := o.models.Latest(slot)
	return o.state.Devices[slot].Kind.Warms() && !declared(&latest) && o.state.Account(slot).Acknowledged() == nil
}

// takesHolds reports whether a device may be sent a timed hold. Any other would follow its caps, and owe more than the ledger charges for a hold.
func (o *Owner) takesHolds(account *ledger.Account) bool {
	return o.models.Latest(account.Slot).Abilities.Has(protocol.Timed) || account.MayHaveHold()
}

// burden returns the minutes of the recent cuts in which a home's heating took part.
func (o *Owner) burden(home *shard.Home) protocol.Minute {
	var minutes protocol.Minute
	for _, e := range o.recent {
		if slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool { return o.state.Armed(e, slot) && o.state.Devices[slot].Kind.Warms() }) {
			minutes += max(0, e.End-e.Start)
		}
	}
	return minutes
}
