package planner

import (
	"slices"

	"northmere.example/rebound/internal/forecast"
	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/internal/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// maxPending bounds the plans that a device may have outstanding.
	maxPending = 3
	// namedFor is how long after its end an event is still named in plans that serve a later one.
	namedFor protocol.Minute = 4 * 60
	// recent is the age up to which a report is used as it stands.
	recent = 2 * protocol.OneMinute
	// unknownCharge is the share of its capacity that a battery is taken to hold if it has never said.
	unknownCharge = 0.5
	// A home that has borne fullBurden more than its neighbours is kept fullFavour degrees warmer.
	fullBurden, fullFavour = 180, 0.3
)

// site is one transformer during a round of planning.
type site struct {
	Transformer
	position  int
	outlook   *forecast.Transformer
	phase     protocol.Minute
	heaters   []heater
	batteries []battery
	meanTurn  float32 // kW
	swing     float32 // as in exposure
	served
	// inScope and shed are the steps in which an order applies to it, and asks for all it has.
	inScope, shed stepSet

	headroom ledger.Headroom

	// By step, in kW.
	other     []float32 // load that is not enrolled
	available []float32 // what enrolled devices may draw together
	grantable []float32 // what the ledger will let them be charged, which is a little more
	// spare is the room above normal draw that can repay debt. It reckons with no overrides: those
	// homes repay their own debt, and the margin for them is freed as the cut goes by.
	spare    []float32
	baseline []float32 // whole load with no event

	// following and ideal are what is expected under the plans now held, and under new ones.
	following, ideal outcome
	bound            Bound

	progress
}

// outcome is what a simulation expects of a site.
type outcome struct {
	load []float32 // by step
	// harm weighs cold homes and plans that end too soon, in degree-hours.
	harm float32
	// overload is the kWh of turns that no longer fit, counting the near future most.
	overload float32
}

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
	// unplanned means that it has acknowledged no plan, so the allowance applies everywhere.
	unplanned bool
	enrolment *grid.Home
	nameplate *grid.Device
}

// turns is a plan in steps: those with a cap, and those of them in which the device may draw.
type turns struct{ held, on stepSet }

// load reads the transformer at a position into s. It reports false if there is no forecast for it.
func (r *round) load(s *site, position int) bool {
	r.section.Read(position, &s.Transformer)
	s.position, s.phase = position, protocol.Minute(position%phases)
	if s.outlook = r.forecast.transformer(position, s.ID); s.outlook == nil {
		return false
	}
	s.applyOrders(r)
	s.other, s.available, s.grantable, s.baseline = r.series(), r.series(), r.series(), r.series()
	s.spare, s.following.load, s.ideal.load = r.series(), r.series(), r.series()
	for k := range r.steps {
		s.other[k] = r.forecast.mean(&s.outlook.Other, &r.steps[k])
		s.baseline[k] = s.other[k]
	}
	r.loadHomes(s)
	r.setHeadroom(s)
	return true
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

// served is what one transformer's plans should say of the orders.
type served struct {
	events []protocol.EventID // in rising order
	cutEnd protocol.Minute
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

func (r *round) loadHomes(s *site) {
	// Heaters point to batteries, so the array must not move.
	s.heaters, s.batteries = s.heaters[:0], slices.Grow(s.batteries[:0], len(s.Homes))
	s.meanTurn = 0
	var meanBurden float32
	for i := range s.Homes {
		meanBurden += float32(s.Homes[i].Burden) / float32(len(s.Homes))
	}
	for i := range s.Homes {
		home := &s.Homes[i]
		var homeBattery *battery
		if model := findBattery(s, &home.Battery); model != nil {
			s.batteries = append(s.batteries, r.newBattery(s, i, model))
			homeBattery = &s.batteries[len(s.batteries)-1]
		}
		if model := findHeater(s, &home.Heating); model != nil {
			h := r.newHeater(s, i, model)
			h.battery = homeBattery
			burden := clamp((float32(home.Burden)-meanBurden)/fullBurden, -1, 1)
			if h.favour, h.rank = fullFavour*burden, clamp(h.rank+burden/2, 0, 0.999); h.nameplate.Kind == grid.Furnace {
				h.rank++ // much cold for little power
			}
			s.heaters = append(s.heaters, h)
			s.meanTurn += (h.rated - s.meanTurn) / float32(len(s.heaters))
		}
	}
}

func findHeater(s *site, d *Device) *forecast.Heater {
	return find(s, d, s.outlook.Heaters, len(s.heaters), func(h *forecast.Heater) grid.Slot { return h.Slot })
}

func findBattery(s *site, d *Device) *forecast.Battery {
	return find(s, d, s.outlook.Batteries, len(s.batteries), func(b *forecast.Battery) grid.Slot { return b.Slot })
}

// find returns a device's model, or nil. Both lists are usually in one order, so it starts at a guess.
func find[T any](s *site, d *Device, models []T, guess int, slot func(*T) grid.Slot) *T {
	if d.Nameplate == nil {
		return nil
	}
	for i := range models {
		if model := &models[(guess+i)%len(models)]; slot(model) == s.Ledger.Accounts[d.Account].Slot {
			return model
		}
	}
	return nil
}

func (r *round) newHeater(s *site, index int, model *forecast.Heater) heater {
	d := &s.Homes[index].Heating
	h := heater{
		member:   r.newMember(s, index, d),
		rated:    kW(d.Nameplate.Rated),
		strips:   kW(d.Nameplate.Strips),
		minRun:   float32(d.Nameplate.MinRun) / float32(protocol.Hour),
		minRest:  float32(d.Nameplate.MinRest) / float32(protocol.Hour),
		capacity: model.Capacity(r.forecast.sameTime(max(r.origin(), s.cutEnd))) / 1000,
		leak:     model.Leak(),
		band:     degrees(model.Deadband) / 2,
		floor:    degrees(s.Homes[index].Enrolment.FloorBelow),
		normal:   r.series(),
	}
	h.deepest = least(noticedDroop, most(h.floor-floorClearance, h.floor*0.7))
	if h.strips > 0 {
		h.deepest = least(h.deepest, stripsDroop)
	}
	for k := range r.steps {
		h.normal[k] = kW(model.Normal(r.forecast.sameTime(r.steps[k].middle())))
		s.baseline[k] += h.normal[k]
		h.allowance += h.normal[k] * r.steps[k].hours
	}
	h.allowance /= hours(r.end() - r.steps[0].from)

	indoor, setpoint, power := model.Indoor, model.Setpoint, model.Power
	if r.fresh(d) {
		indoor, setpoint, power = d.Indoor, d.Setpoint, d.Power
	}
	h.initial = heaterState{droop: degrees(setpoint - indoor), on: power > 0, held: h.following.held.has(0) && !h.overriding}
	h.initial.satisfied = power == 0 && h.initial.droop < h.band && (!h.initial.held || h.following.on.has(0) && h.initial.droop < 0)
	if !r.fresh(d) && !h.overriding {
		h.initial.switches = lostSwitches
	}
	return h
}

func (r *round) newBattery(s *site, index int, model *forecast.Battery) battery {
	d := &s.Homes[index].Battery
	b := battery{
		member:     r.newMember(s, index, d),
		rated:      kW(d.Nameplate.Rated),
		charging:   kW(min(d.Nameplate.Rated, protocol.Watts(d.Nameplate.Capacity/rechargeHours))),
		resting:    kWh(model.Resting),
		reserve:    kWh(max(d.Nameplate.Reserve, model.Reserve, d.Reserve)),
		efficiency: most(0.5, float32(d.Nameplate.RoundTripPct)/100),
		exports:    d.Nameplate.MayExport,
		homeLoad:   r.series(),
		limits:     r.series(),
	}
	for k := range r.steps {
		b.homeLoad[k] = kW(model.HomeLoad(r.forecast.sameTime(r.steps[k].middle())))
	}
	b.rank /= 2 // nobody feels a battery
	if b.resting == 0 {
		b.resting = unknownCharge * kWh(d.Nameplate.Capacity)
	}
	b.initial = batteryState{stored: b.resting, held: b.following.held.has(0), on: b.following.on.has(0)}
	switch {
	case r.fresh(d):
		b.initial.stored = kWh(d.Stored)
	case model.Stored > 0:
		b.initial.stored = kWh(model.Stored)
	}
	b.initial.spare = rechargeMargin * most(0, b.resting-b.initial.stored)
	return b
}

func (r *round) fresh(d *Device) bool { return d.Heard != 0 && r.now.Sub(d.Heard) < recent }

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
	m.excluded = !enrolled(m.enrolment, r.origin(), max(s.cutEnd, r.origin()+1))
	m.stale = s.outdates(m.plan, m.enrolment, r.origin())
	m.movable = d.reachable(account, now) && (account.Pending() == 0 || m.stale)
	if m.plan != nil {
		m.following = r.turnsOf(m.plan.Caps, s.phase)
	}
	return m
}

// enrolled reports whether the resident lets the device be held between two minutes.
func enrolled(home *grid.Home, from, until protocol.Minute) bool {
	return !home.Medical && (home.OptOutUntil <= from || home.OptOutFrom >= until)
}

// outdates reports whether the orders have changed since a plan was made. The plan may be nil.
func (s served) outdates(plan *protocol.Plan, home *grid.Home, origin protocol.Minute) bool {
	if s.cutEnd <= origin || !enrolled(home, origin, s.cutEnd) {
		return plan != nil && plan.CutEnd > origin
	}
	return plan == nil || plan.CutEnd != s.cutEnd || !slices.Contains(plan.Events, s.events[len(s.events)-1])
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

func (o *Order) promisedAt(m protocol.Minute) protocol.Watts {
	if earlier := o.Earlier.At(m); earlier != protocol.Free {
		return earlier
	}
	return o.Promised
}

func (o *Order) covers(position int) bool {
	_, found := slices.BinarySearch(o.Only, position)
	return o.Only == nil || found
}
