package planner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/holds"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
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
	// spent is the part of the first cut in which its home's battery will be empty, if it has one.
	spent *commitment.Span
}

func (d *Device) timed() bool {
	return d.Abilities.Has(protocol.Timed) && d.Nameplate.Kind.Warms()
}

// addTimed takes a device as such a thermostat if it is one, and returns nil. Otherwise it returns what describes it as a unit.
//
// A battery makes up for whatever its home draws, so a hold beside one would show nothing at the meter until that is spent.
// Beside any other, the thermostat is a unit which is never held.
func (r *round) addTimed(s *site, outlook *forecast.Transformer, home *Home, d *Device, describe func(resource.Reading) resource.Store) func(resource.Reading) resource.Store {
	account := &s.view.Ledger.Accounts[d.Account]
	hasHold := account.MayHaveHold()
	if !d.timed() && !hasHold {
		return describe
	}
	spent := r.spentBattery(s, outlook, home)
	if !hasHold && spent != nil && spent.Until <= spent.From {
		return func(reading resource.Reading) resource.Store {
			store := describe(reading)
			store.Unfit = resource.NoMargin
			return store
		}
	}
	m := timedMember{home: home, device: d, store: describe(resource.Reading{}), plan: r.expected(d, account), spent: spent}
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

// spentBattery returns nil if a home has no battery, and else the last minutes of the first cut, if any, by which its owner's programme will have emptied it.
func (r *round) spentBattery(s *site, outlook *forecast.Transformer, home *Home) *commitment.Span {
	// Its home may draw less than is forecast, and so leave it that share of the time more.
	const slack, leastSlack, little = 4, 10, 300 // minutes, and watt-hours
	var batteries []*ledger.Account
	for i := range home.Devices {
		if d := &home.Devices[i]; d.Nameplate.Kind.Supplies() {
			batteries = append(batteries, &s.view.Ledger.Accounts[d.Account])
		}
	}
	if len(batteries) == 0 {
		return nil
	}
	now, never := r.now.Minute(), new(commitment.Span)
	b := find(outlook.Batteries, 0, func(b *forecast.Battery) bool { return b.Slot == batteries[0].Slot })
	if len(r.Cuts) == 0 || len(batteries) > 1 || batteries[0].End() > now || b == nil || b.Heard == 0 || b.Rests() {
		return never
	}
	spent, left := commitment.Span{From: now, Until: r.Cuts[0].End}, float32(b.Stored-b.Reserve)
	for m := now; m < spent.Until; m += holds.Slot {
		charge, _ := b.Charge(m)
		if left += float32(charge-b.Supply(m)) * measure.Hours(holds.Slot); b.Supply(m) > 0 || charge > 0 {
			spent.From = m + holds.Slot + leastSlack + (m-now)/slack
		}
	}
	if left > little+float32(b.Stored)/10 { // a tenth is lost on its way out
		return never
	}
	return &spent
}

// showToBattery adds a home's timed thermostats to the load that its battery follows, for as long as they cannot be held.
func (r *round) showToBattery(s *site, home *Home, supply *resource.Supply) {
	for i := range s.timed {
		for k, m := 0, &s.timed[i]; m.home == home && m.spent != nil && k < len(r.Steps); k++ {
			if !m.spent.Has(r.Steps[k].Middle()) && (m.plan == nil || m.plan.Hold.At(r.Steps[k].Middle()) == 0) {
				supply.HomeLoad[k] += m.store.Drain[k]
			}
		}
	}
}

// Overload and promises go by the quarter hour, in which about half of a cycle's variance evens out. A defrost's strips run for a quarter of one in four.
const ofCycles, ofDefrosts = 0.5, 0.01

// timedVariance returns that of what a site's timed thermostats draw in a quarter hour.
func (s *site) timedVariance() (variance float32) {
	for i := range s.timed {
		m := &s.timed[i]
		if variance += ofDefrosts * m.store.Surge * m.store.Surge; m.house == nil || !m.house.Modulates() {
			variance += ofCycles * m.store.Variance(measure.KW(m.normal))
		}
	}
	return variance
}

// reserveForCycles returns a forecast whose error covers the cycles and defrosts of a site's timed thermostats, since no plan of theirs has a say in those.
func (s *site) reserveForCycles(outlook *forecast.Transformer) *forecast.Transformer {
	if len(s.timed) == 0 {
		return outlook
	}
	variance := s.timedVariance()
	wider := *outlook
	for block := range wider.Error {
		wider.Error[block] = measure.Watts(errorWithCycles(outlook, block, variance))
	}
	return &wider
}

// errorWithCycles returns one standard deviation of a transformer's load in a block, in kW, given the variance of its timed thermostats.
func errorWithCycles(outlook *forecast.Transformer, block int, variance float32) float32 {
	const usualError = 0.08
	// What has been learned by the minute has their whole cycles in it, as far as it has been learned since their history.
	kW := measure.KW(outlook.Error[block])
	least := min(kW, usualError*measure.KW(max(outlook.Other[block], 0)))
	return measure.Sqrt(max(kW*kW-variance/ofCycles, least*least) + variance)
}

func (s *site) mostlyTimed() bool { return len(s.timed) > 0 && mostlyTimed(s.timedDraw()) }

// mostlyTimed reports whether timed thermostats draw two thirds of what could be held.
func mostlyTimed(timed, others float32) bool { return timed > 2*others }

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

// yieldToRestarts lets the ends of timed holds keep their room as the forecast wavers. They were booked into the last of it and cannot
// be withdrawn, and the reserve is there for just such an error. A loss of over one standard deviation still puts them at risk.
func (r *round) yieldToRestarts(s *site, b *ledger.Booking) {
	if len(s.timed) == 0 {
		return
	}
	room, now := &b.Headroom, r.now.Minute()
	all := &r.draft
	all.Open(s.view.Ledger, *room, b.Normal, now, min(room.Until(), s.view.Ledger.End()))
	restarts := make([]protocol.Watts, len(all.Room))
	var spans []ledger.Span
	for i := range s.timed {
		spans = all.AppendCharge(spans[:0], s.timed[i].device.Account)
		for _, span := range spans {
			for m := span.From; m < span.Until && span.Granted > 0; m++ {
				restarts[m-now] += span.Granted
			}
		}
	}
	for i := range room.Reserve {
		from := room.From + protocol.Minute(i)*ledger.Block
		var short protocol.Watts
		for m := max(from, now); m < min(from+ledger.Block, all.Until()); m++ {
			if k := m - now; restarts[k] > 0 {
				short = max(short, restarts[k]-all.Granted[k]-all.Room[k])
			}
		}
		room.Reserve[i] -= min(short, r.restartSlack(s, from))
	}
}

// restartSlack returns the most of a site's reserve that is yielded in minute m.
func (r *round) restartSlack(s *site, m protocol.Minute) protocol.Watts {
	_, reserve, _ := s.Headroom.Parts(min(m, s.Headroom.Until()-1))
	block := r.Outlook.Block(m)
	return max(0, min(s.outlook.Error[block], reserve-s.outlook.Allowance[block]))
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
	// A thermostat keeps no lowest floor by itself. So none is held that is ever set too low for the deepest hold: its resident may go lower while it is out of reach.
	if m.house == nil || m.store.Unfit != resource.Fit || m.device.Leeway.Deepest(m.device.Setpoint) < noticed {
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
