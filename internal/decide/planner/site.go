package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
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
	position         int
	outlook          *forecast.Transformer
	phase            protocol.Minute
	heaters          []heater
	batteries        []battery
	meanTurn         float32 // kW
	swing, usualPeak float32 // as in exposure, and round.usualPeak
	// derated means that its limit has been lowered since the cut was sized. See markDerated.
	derated bool
	served
	// inScope and shed are the steps in which an order applies to it, and asks for all it has.
	inScope, shed stepSet

	headroom ledger.Headroom
	// ceiling is the ledger's bound on the whole load with catching up, in kW.
	ceiling float32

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
	// catchUp is the part of that load, by step, which devices with no cap draw beyond their allowances as they catch up.
	catchUp []float32
	// harm weighs cold homes and plans that end too soon, in degree-hours.
	harm float32
	// overload is the kWh of turns that no longer fit, counting the near future most.
	overload float32
	// given is the kWh that its held devices give up in cuts.
	given float32
}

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
	s.following.catchUp, s.ideal.catchUp = r.series(), r.series()
	for k := range r.steps {
		s.other[k] = r.forecast.mean(&s.outlook.Other, &r.steps[k])
		s.baseline[k] = s.other[k]
	}
	r.loadHomes(s)
	r.setHeadroom(s)
	r.openDebts(s)
	return true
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
	h.deepest = least(noticedDroop, h.floor-least(floorClearance, h.floor/4))
	if h.strips > 0 {
		h.deepest = least(h.deepest, stripsDroop)
	}
	for k := range r.steps {
		m := r.forecast.sameTime(r.steps[k].middle())
		h.normal[k] = kW(model.Normal(m))
		if model.Steady() {
			s.baseline[k] += h.normal[k]
		} else {
			s.baseline[k] += kW(model.NoEvent(m))
		}
		h.allowance += h.normal[k] * r.steps[k].hours
	}
	h.raised = r.setpointChanges(model)
	h.allowance /= hours(r.end() - r.steps[0].from)

	indoor, setpoint, power := model.Indoor, model.Setpoint, model.Power
	if r.fresh(d) {
		indoor, setpoint, power = d.Indoor, d.Setpoint, d.Power
	}
	h.initial = heaterState{droop: degrees(setpoint - indoor), on: power > 0, held: h.following.held.has(0) && !h.overriding}
	h.setWalls(model.Walls, setpoint)
	h.initial.satisfied = power == 0 && h.initial.droop < h.band && (!h.initial.held || h.following.on.has(0) && h.initial.droop < 0)
	if !r.fresh(d) && !h.overriding {
		h.initial.switches = lostSwitches
	}
	return h
}

// setpointChanges returns the degrees by which a resident's schedule raises the setpoint as each step begins, or nil.
func (r *round) setpointChanges(model *forecast.Heater) []float32 {
	if model.Steady() {
		return nil
	}
	raised, last := r.series(), model.SetpointAt(0)
	for k := range r.steps {
		setpoint := model.SetpointAt(r.forecast.sameTime(r.steps[k].middle()))
		raised[k], last = setpoint-last, setpoint
	}
	return raised
}

func (r *round) newBattery(s *site, index int, model *forecast.Battery) battery {
	d := &s.Homes[index].Battery
	b := battery{
		member:     r.newMember(s, index, d),
		rated:      kW(d.Nameplate.Rated),
		charging:   kW(min(d.Nameplate.Rated, protocol.Watts(d.Nameplate.Capacity/rechargeHours))),
		reserve:    kWh(max(d.Nameplate.Reserve, model.Reserve, d.Reserve)),
		efficiency: most(0.5, float32(d.Nameplate.RoundTripPct)/100),
		exports:    d.Nameplate.MayExport,
		homeLoad:   r.series(),
		limits:     r.series(),
		usual:      r.series(),
	}
	for k := range r.steps {
		m := r.forecast.sameTime(r.steps[k].middle())
		b.homeLoad[k], b.usual[k] = kW(model.HomeLoad(m)), kW(model.Supply(m))
		s.baseline[k] -= b.usual[k]
	}
	b.rank /= 2 // nobody feels a battery
	if b.resting = kWh(model.Resting); b.resting == 0 {
		b.resting = unknownCharge * kWh(d.Nameplate.Capacity)
	}
	b.initial = batteryState{stored: b.resting, resting: b.resting, held: b.following.held.has(0), on: b.following.on.has(0)}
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
