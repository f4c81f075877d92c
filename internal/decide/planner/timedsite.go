package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/holds"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A thermostat that takes timed holds is no unit of a round. To the rest of the planner it is other load, which takes its charge from the ledger's room.

// timedMember is such a thermostat during a round.
type timedMember struct {
	home   *Home
	device *Device
	house  *forecast.Setback
	store  resource.Store
	// plan is the one that it is expected to follow, if any, and normal its mean draw with no event.
	plan   *protocol.Plan
	normal protocol.Watts
}

func (d *Device) timed() bool {
	return d.Abilities.Has(protocol.Timed) && d.Nameplate.Kind.Warms()
}

// addTimed takes a device as such a thermostat if it is one, and returns nil. Otherwise it returns what describes it as a unit.
//
// A battery makes up for whatever its home draws, so a hold beside one would show nothing at the meter. That thermostat is a unit which is never held.
func (r *round) addTimed(s *site, outlook *forecast.Transformer, home *Home, d *Device, describe func(resource.Reading) resource.Store) func(resource.Reading) resource.Store {
	account := &s.view.Ledger.Accounts[d.Account]
	hasHold := slices.ContainsFunc(account.Plans, func(p *protocol.Plan) bool { return p.Hold.Any() })
	if !d.timed() && !hasHold {
		return describe
	}
	if !hasHold && slices.ContainsFunc(home.Devices, func(other Device) bool { return other.Nameplate.Kind.Supplies() }) {
		return func(reading resource.Reading) resource.Store {
			store := describe(reading)
			store.Unfit = resource.NoMargin
			return store
		}
	}
	m := timedMember{home: home, device: d, store: describe(resource.Reading{}), plan: r.expected(d, account)}
	if model := find(outlook.Heaters, 0, func(h *forecast.Heater) bool { return h.Slot == account.Slot }); model != nil {
		m.house = model.Setback
	}
	var drain, hours float32
	for k, steps := r.busySteps()[0], r.busySteps(); k < steps[1]; k++ {
		drain, hours = drain+m.store.Drain[k]*r.times.Hours[k], hours+r.times.Hours[k]
	}
	m.normal = measure.Watts(drain / hours)
	s.AddCycling(&m.store, drain/hours)
	s.timed = append(s.timed, m)
	return nil
}

// reserveForCycles returns a forecast whose error covers the cycles and defrosts of a site's timed thermostats, since no plan of theirs has a say in those.
func (s *site) reserveForCycles(outlook *forecast.Transformer) *forecast.Transformer {
	if len(s.timed) == 0 {
		return outlook
	}
	// Overload goes by the quarter hour, in which about half of a cycle's variance evens out. A defrost's strips run for a quarter of one in four.
	const ofCycles, ofDefrosts, usualError = 0.5, 0.01, 0.08
	var variance float32
	for i := range s.timed {
		m := &s.timed[i]
		if variance += ofDefrosts * m.store.Surge * m.store.Surge; m.house == nil || !m.house.Modulates() {
			variance += ofCycles * m.store.Variance(measure.KW(m.normal))
		}
	}
	wider := *outlook
	for block, learned := range wider.Error {
		// What has been learned by the minute has their whole cycles in it, as far as it has been learned since their history.
		kW := measure.KW(learned)
		least := min(kW, usualError*measure.KW(max(outlook.Other[block], 0)))
		wider.Error[block] = measure.Watts(measure.Sqrt(max(kW*kW-variance/ofCycles, least*least) + variance))
	}
	return &wider
}

// makeRoomForTimed moves a site's timed thermostats into its other load, once its room is known.
func (r *round) makeRoomForTimed(s *site) {
	if len(s.timed) == 0 {
		return
	}
	effect, now := r.effectOf(s), r.now.Minute()
	own := ledger.Ledger{Accounts: make([]ledger.Account, len(s.timed))}
	normal := make([]protocol.Watts, len(s.timed))
	for i := range s.timed {
		own.Accounts[i], normal[i] = s.view.Ledger.Accounts[s.timed[i].device.Account], s.timed[i].normal
	}
	r.draft.Open(&own, ledger.Headroom{}, normal, now, r.End()+1)
	for k, step := range r.Steps {
		var usual, charged float32
		for i := range s.timed {
			usual += s.timed[i].store.NoEvent(k)
		}
		for m := max(step.From, now); m <= min(step.Until+s.Phase, r.End()); m++ {
			charged = max(charged, measure.KW(-r.draft.Room[m-now]))
		}
		beyond := effect.Mean(step.From, step.Until)
		taken := max(charged, usual+beyond)
		s.Other[k], s.Baseline[k] = s.Other[k]+usual+beyond, s.Baseline[k]+beyond
		s.Available[k], s.Grantable[k], s.Calm[k] = s.Available[k]-taken, s.Grantable[k]-charged, s.Calm[k]-taken
		s.Spare[k] -= taken - usual
	}
}

// effectOf returns what a site's timed thermostats draw beyond no event.
func (r *round) effectOf(s *site) *holds.Series {
	h, now := r.problem.holds, r.now.Minute()
	if h != nil {
		if now = h.now; h.effects[s.position] != nil {
			return h.effects[s.position]
		}
	}
	effect := holds.NewSeries(now)
	for i := range s.timed {
		m, hold := &s.timed[i], protocol.Hold{}
		if m.plan != nil && !m.device.overriding(now) && m.store.Unfit != resource.Doubted {
			hold = m.plan.Hold
		}
		if m.house != nil {
			effect.AddEffect(m.house, hold)
		}
	}
	if h != nil {
		h.effects[s.position] = effect
	}
	return effect
}

// setTimedNormals writes the normal draws of a site's timed thermostats among those of its accounts.
func (s *site) setTimedNormals(normal []protocol.Watts) {
	for i := range s.timed {
		normal[s.timed[i].device.Account] = s.timed[i].normal
	}
}

// setTimedRunning does the same for what they draw flat out.
func (s *site) setTimedRunning(running []protocol.Watts) {
	for i := range s.timed {
		m := &s.timed[i]
		running[m.device.Account] = ledger.RunningOf(s.view.Ledger.Accounts[m.device.Account].Nameplate, measure.Watts(m.store.Turn), measure.Watts(m.store.Full))
	}
}

// offset returns that of a new hold for a thermostat, or zero if it should have none.
func (m *timedMember) offset(account *ledger.Account) protocol.CentiC {
	const (
		// Residents notice the cold at about two degrees, and override more often.
		noticed protocol.CentiC = 190
		// A hold keeps clearance off the floor. One under least gives too little to be worth a restart.
		clearance, least, grain protocol.CentiC = 10, 30, 10
		// If its resident turns far down, a room takes longer to cool by this much than its bridge takes to remove the hold.
		cooling protocol.CentiC = 150
	)
	if m.house == nil || m.store.Unfit != resource.Fit {
		return 0
	}
	floor := m.store.FloorBelow
	offset := min(noticed, min(account.DeepestHold(floor), floor-protocol.CentiC(100*m.house.Falls))-clearance)
	if offset = min(offset, m.device.Leeway.Deepest(m.device.Setpoint-cooling)); m.store.Surge > 0 {
		offset = min(offset, ledger.GentleOffset)
	}
	if offset < least {
		return 0
	}
	return offset / grain * grain
}
