package planner

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// maxPending bounds the plans that a device may have outstanding.
const maxPending = 3

// member is what the planner keeps of any device.
type member struct {
	account int
	// index is its place among the site's homes, which staggers its times.
	index int
	// rank, from 0 to 2, is how late it is asked when not everyone is needed.
	rank float32
	// plan is the one that it is expected to follow, if any, and following is that plan by step.
	plan      *protocol.Plan
	following turns
	// ideal is what the last simulation with new plans gave it.
	ideal turns
	// movable means that it can be given a new plan, and stale that its plan does not match the orders.
	movable, stale bool
	// excluded means that its home must be left out of the cut, and brought out if it is held.
	overriding, excluded bool
	silent               bool
	// deciding means that its turn in the present step of a simulation is open.
	deciding bool
	// allowance is what the ledger sets aside wherever it may have no cap.
	allowance float32
	// debt is what the ledger will reckon that it owes, at the present step of a simulation, and firstDebt at the first.
	debt, firstDebt ledger.Debt
	// unplanned means that it has acknowledged no plan, so the allowance applies everywhere.
	unplanned bool
	enrolment *grid.Home
	nameplate *grid.Device
}

// turns is a plan in steps: those with a cap, and those of them in which the device may draw.
type turns struct{ held, on stepSet }

func (r *round) newMember(s *site, index int, d *Device) member {
	account, now := &s.Ledger.Accounts[d.Account], r.now.Minute()
	m := member{
		account:    d.Account,
		index:      index,
		plan:       expectedPlan(account, now),
		overriding: d.overriding(now),
		silent:     d.Silent,
		rank:       s.lot(account.Slot),
		enrolment:  s.Homes[index].Enrolment,
		nameplate:  d.Nameplate,
	}
	acknowledged := account.Acknowledged()
	m.unplanned = acknowledged == nil || acknowledged.End() <= now
	m.excluded = !s.enrolled(m.enrolment, d, r.origin())
	m.stale = s.outdates(m.plan, m.enrolment, d, r.origin()) || m.slotInCut(s, r.origin())
	m.movable = d.reachable(account, now) && (account.Pending() == 0 || m.stale)
	if m.plan != nil {
		m.following = r.turnsOf(m.plan.Caps, s.phase)
	}
	return m
}

// planned reports whether it holds a plan, or the last simulation with new plans gave it one.
func (m *member) planned() bool { return m.plan != nil || m.ideal.held != stepSet{} }

// slotInCut reports whether its plan names a restart slot that an extension or a new event has left inside the cut.
func (m *member) slotInCut(s *site, origin protocol.Minute) bool {
	return m.plan != nil && !m.excluded && !m.overriding && s.cutEnd > origin && m.plan.Restart < s.cutEnd
}

// expectedPlan returns the plan that a device will most likely follow, or nil if none is in force.
func expectedPlan(account *ledger.Account, now protocol.Minute) *protocol.Plan {
	plan := account.Newest()
	if plan != nil && plan.AdoptBy+lead <= now {
		plan = account.Acknowledged()
	}
	if plan == nil || plan.End() <= now {
		return nil
	}
	return plan
}

// overriding reports whether its resident has overridden it, or an operator has on their behalf.
func (d *Device) overriding(now protocol.Minute) bool {
	return d.OverriddenUntil > now || d.Mode == protocol.ModeOverride
}

// reachable reports whether a new plan could be booked for the device, and would be followed.
func (d *Device) reachable(account *ledger.Account, now protocol.Minute) bool {
	return !d.Silent && !d.overriding(now) && d.Mode != protocol.ModeFallback &&
		!account.Reserved && !account.Departed && account.Pending() < maxPending
}

// capIn returns the cap of the plan that it follows, for a device whose turns have the given size.
func (m *member) capIn(k int, turn float32) float32 {
	if m.following.on.has(k) {
		return turn
	}
	return 0
}

// bookedIn returns what the ledger charges for the plan that it follows.
func (m *member) bookedIn(k int, turn float32) float32 {
	if m.unplanned || !m.following.held.has(k) {
		return most(m.allowance, m.capIn(k, turn))
	}
	return m.capIn(k, turn)
}

// turnsOf samples caps once in each step.
func (t *timeline) turnsOf(caps protocol.Schedule, phase protocol.Minute) turns {
	var result turns
	limit := protocol.Free
	for k := range t.steps {
		// Late in the step, to see a restart that was staggered.
		at := (t.boundary(k, phase) + 2*t.boundary(k+1, phase)) / 3
		for len(caps) > 0 && caps[0].From <= at {
			limit, caps = caps[0].Watts, caps[1:]
		}
		if limit != protocol.Free {
			result.held.add(k)
		}
		if limit > 0 {
			result.on.add(k)
		}
	}
	return result
}
