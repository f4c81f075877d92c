package owner

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// section is the soft side of a section, and the planner's window on it.
type section struct {
	// awaitingSave has the requests that are answered once its models are committed, oldest first.
	awaitingSave []func(error)

	owner   *Owner
	index   int32
	members []int32 // its transformers
	planner *planner.Crew

	// replanning is the errand that has the planner, and touched the transformers to tell that of once it is back.
	replanning *Errand
	touched    []int32
	// offering makes first plans for a call. It needs no planner, so a cancel can be planned beside it.
	offering *Errand
	// redone is the last event whose offer was made again, because the section had changed under it.
	redone  protocol.EventID
	quotes  []*quote // oldest first
	weighed []weighed
	// joiners is nil unless its latest first plans left homes out, and no whole round has come since.
	joiners *joiners
	// sounded is its answer to the latest sounding, or nil.
	sounded *sounding

	// booking is true until lastBook is no longer in flight. Plans are issued only on applied state.
	booking  bool
	lastBook *shard.Book
	// answering means that lastBook has the plans for a revision, which an earlier booking has already answered.
	answering bool
	// urgent asks for a replan without waiting for its turn.
	urgent                         bool
	plannedAt, savedAt, totalledAt protocol.Instant
	// modelsDue asks for a save that lasts, and routineDue for one that may only be lent.
	modelsDue, routineDue, totalsDue bool
	// inherited says that an earlier owner saved its models.
	inherited bool
	kept      kept
	// saving counts its saves in flight.
	saving int
	// joined says that it has a transformer whose models are saved only with another section's.
	joined bool
	// reconcileDue says that some transformer's backlog is due, and deferred that one will be once the planner has had its turn.
	reconcileDue, deferred bool
	// plansEnd is no earlier than the end of its last plan.
	plansEnd protocol.Minute
	// wasFrozen says that the planner's last turn was in a freeze.
	wasFrozen bool
	// surveyed is the forecast that survey has made in this minute, or nil.
	surveyed *forecast.Outlook
	// pause is how long after plannedAt its turn comes.
	pause protocol.Millis
	// failedAt is when the log last lost or refused a booking for no reason of ours.
	failedAt   protocol.Instant
	protection protectionNotes
	// expected has an entry for each of its commitments whose cut is not over.
	expected []expectation
}

// newSection starts each section at its own phase, so that their periodic work is spread out.
func newSection(o *Owner, index int32) *section {
	const phases, stride = 16, 7
	phase := protocol.Millis(index * stride % phases)
	return &section{
		owner: o, index: index, planner: new(planner.Crew), pause: replanEvery,
		plannedAt: o.now.Add(-replanEvery * phase / phases),
		savedAt:   o.now.Add(-saveEvery * phase / phases),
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
func (s *section) Read(position int, into *planner.Transformer) {
	o, index := s.owner, s.members[position]
	t := o.state.Transformers[index]
	into.ID, into.Limit, into.Ledger, into.Homes = t.ID, t.Limit, &t.Ledger, into.Homes[:0]
	// No cut can be granted where a restore has left doubt.
	barred := o.state.Barred(t, o.now.Minute())
	if !barred && o.state.Unsure(t, o.now.Minute()) {
		into.Ledger = new(ledger.Ledger)
		o.state.Cautious(into.Ledger, t, new(ledger.Booking), o.now.Minute())
	}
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
				home.Devices = append(home.Devices, o.withEpisodes(slot, o.readDevice(slot, barred)))
				home.Devices[len(home.Devices)-1].Use = use
			}
		}
	}
}

func (o *Owner) readDevice(slot grid.Slot, barred bool) planner.Device {
	d, latest := &o.state.Devices[slot], o.models.Latest(slot)
	return planner.Device{
		Nameplate: &d.Device, Account: int(d.Account), Mandate: planner.Mandate{Fixed: barred || o.fixed(slot)}, Silent: o.unavailable(slot), Unanswering: o.unanswering(slot), OverriddenUntil: d.OverriddenUntil,
		Heard: latest.Heard, Mode: latest.Mode, Power: latest.Power, Abilities: latest.Abilities,
		Declared: latest.At != 0 || latest.Heard != 0 && o.state.Level.Has(wire.Format6),
		Disobeys: o.contacts[slot].fault == protocol.FaultDisobeys,
		Indoor:   latest.Indoor, Setpoint: latest.Setpoint, Stored: latest.Stored, Reserve: latest.Reserve, Recalls: d.RecalledSpans(),
		TurnsInRecalls: o.state.ProtectsThroughRecalls(d),
	}
}

// burden returns the minutes of the recent cuts in which a home's heating took part.
func (o *Owner) burden(home *shard.Home) protocol.Minute {
	var minutes protocol.Minute
	for _, e := range o.recent {
		if slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool { return e.Armed.Has(slot) && o.state.Devices[slot].Kind.Warms() }) {
			minutes += max(0, e.End-e.Start)
		}
	}
	return minutes
}
