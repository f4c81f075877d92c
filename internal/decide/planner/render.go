package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// Neighbours restart, and end their plans, over this many different minutes.
	staggerMinutes = 8
	// fallbackPeriod is the length of the duty cycle of a device with no clock.
	fallbackPeriod protocol.Minute = 60
	// leastFallback is the shortest time for which it keeps to that cycle.
	leastFallback protocol.Minute = 4 * 60
)

// wish is a plan that the planner would like a device to hold.
type wish struct {
	// account is its position in the ledger, which can change. Its slot cannot.
	account int
	slot    grid.Slot
	plan    *protocol.Plan
}

// wishes turns a site's ideal into plans, for the movable devices that pass a test.
func (r *round) wishes(s *site, include func(*member) bool) []wish {
	var result []wish
	for i := range s.heaters {
		if h := &s.heaters[i]; h.movable && include(&h.member) && h.planned() {
			plan := r.render(s, &h.member, h.nameplate.Rated)
			plan.FloorBelow = h.enrolment.FloorBelow
			plan.Fallback.On, plan.Fallback.Period = fallbackCycle(h)
			result = append(result, wish{h.account, s.Ledger.Accounts[h.account].Slot, plan})
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.movable && include(&b.member) && b.planned() {
			plan := r.render(s, &b.member, watts(b.charging))
			plan.Reserve = b.nameplate.Reserve
			plan.Discharge = r.renderDischarge(s, b)
			result = append(result, wish{b.account, s.Ledger.Accounts[b.account].Slot, plan})
		}
	}
	return result
}

// render writes a device's ideal turns as a plan, which leaves the time before the origin to fit.
func (r *round) render(s *site, m *member, turn protocol.Watts) *protocol.Plan {
	plan := &protocol.Plan{Events: s.events, CutEnd: s.cutEnd}
	if m.excluded {
		plan.Events, plan.CutEnd = nil, 0
	}
	stagger := protocol.Minute(m.index % staggerMinutes)
	shortest := protocol.Minute(m.nameplate.MinRun/protocol.OneMinute) + 1
	var room [protocol.MaxSteps]protocol.Step
	caps, last := protocol.Schedule(room[:0]), protocol.Free
	restarted := m.plan != nil && m.plan.Restart < r.origin() && m.plan.CutEnd >= plan.CutEnd
	// Some steps are kept in hand for fit, which adds the present and may split turns.
	for k := 1; k <= len(r.steps) && (last != protocol.Free || len(caps) < protocol.MaxSteps*3/4); k++ {
		limit := protocol.Free
		switch {
		case k == len(r.steps) || len(caps) >= protocol.MaxSteps*3/4:
		case m.ideal.on.has(k):
			limit = turn
		case m.ideal.held.has(k):
			limit = 0
		}
		if limit == last {
			continue
		}
		from := r.boundary(k, s.phase)
		resumes := limit > 0 || limit == protocol.Free && last == 0 && k < len(r.steps)
		switch {
		case resumes && from >= plan.CutEnd && !restarted:
			caps, restarted = caps.Then(from, 0), true
			from += max(0, min(stagger, r.boundary(k+1, s.phase)-from-shortest))
		case limit == protocol.Free && len(caps) > 0 && from != plan.CutEnd:
			from = max(from-stagger, caps[len(caps)-1].From+1)
		}
		caps, last = caps.Then(from, limit), limit
	}
	plan.Caps = slices.Clone(caps)
	homes := protocol.Minute(len(s.Homes))
	plan.Fallback.Wait = lead + protocol.Minute(m.index)*fallbackPeriod/homes
	plan.Fallback.Until = max(leastFallback, min(plan.End()-r.origin(), protocol.Horizon)) + protocol.Minute(m.index)*leastFallback/homes
	return plan
}

// fallbackCycle returns a duty cycle that is no heavier than a heater's normal draw, and that it can follow.
func fallbackCycle(h *heater) (on, period protocol.Minute) {
	duty := clamp(h.allowance/h.rated, 0.05, 1)
	on = max(protocol.Minute(duty*float32(fallbackPeriod)), protocol.Minute(h.minRun*60)+1)
	return on, max(fallbackPeriod, protocol.Minute(float32(on)/duty))
}

func (r *round) renderDischarge(s *site, b *battery) protocol.Schedule {
	var schedule protocol.Schedule
	for k := 1; k <= len(r.steps); k++ {
		limit := protocol.Free
		if k < len(r.steps) && b.limits[k] > 0 && len(schedule) < protocol.MaxSteps*3/4 {
			limit = watts(b.limits[k])
		}
		schedule = schedule.Then(r.boundary(k, s.phase), limit)
	}
	return schedule
}

// book fits the wishes for a site into its ledger.
func (r *round) book(s *site, wishes []wish) (proposal Proposal, left []wish) {
	booking := ledger.Booking{Headroom: s.headroom, Normal: s.normal()}
	booking.Headroom.Other, booking.Headroom.Reserve = slices.Clone(s.headroom.Other), slices.Clone(s.headroom.Reserve)
	// Fitting can put a plan's end, and so its slot, past the timeline. Moving that slot back needs headroom all the way.
	for h := &booking.Headroom; h.Until() <= s.Ledger.End() && len(h.Other) <= int(ledger.Reach/ledger.Block); {
		h.Other, h.Reserve = append(h.Other, h.Other[len(h.Other)-1]), append(h.Reserve, h.Reserve[len(h.Reserve)-1])
	}
	if len(wishes) > 0 {
		booking.Grants, left = fit(&r.draft, s.Ledger, &booking, wishes, r.now.Minute())
	}
	return Proposal{Transformer: s.position, Booking: booking}, left
}

// normal returns the forecast of each account's normal draw.
func (s *site) normal() []protocol.Watts {
	normal := make([]protocol.Watts, len(s.Ledger.Accounts))
	for i := range normal {
		normal[i] = s.Ledger.Accounts[i].Normal
	}
	for i := range s.heaters {
		normal[s.heaters[i].account] = protocol.Watts(s.heaters[i].allowance * 1000)
	}
	return normal
}
