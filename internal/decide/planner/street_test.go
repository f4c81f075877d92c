package planner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// evening is when the tests' events are called: 16:50 UTC on some day.
	evening  protocol.Minute = 20_000*24*60 + 16*60 + 50
	outdoors                 = -10
	setpoint                 = 21
	cop                      = 2.5
)

// street is a small section for tests: real ledgers and forecasts, over plain
// houses that follow their plans to the minute. The full world is in package sim.
type street struct {
	t            testing.TB
	now          protocol.Minute
	transformers []*testTransformer
	models       *forecast.Models
	planner      Crew
	orders       []Order
	held         map[grid.Slot]*protocol.Plan
	keeper       ledger.Bookkeeper
	// load is the true load in each minute since the evening, and plans counts those booked.
	load  []protocol.Watts
	plans int
	// meter, if set, turns each true reading into those that are sent.
	meter func(grid.MeterReading) []grid.MeterReading
}

type testTransformer struct {
	id     string
	limit  protocol.Watts
	ledger ledger.Ledger
	homes  []*testHome
	// peak is its highest load in any minute in which most of its homes were under a cap.
	peak protocol.Watts
	// load is its true load in each minute since the evening.
	load []protocol.Watts
}

type testHome struct {
	enrolment           grid.Home
	burden              protocol.Minute
	heater, battery     testDevice
	loss, capacity      float64 // kW and kWh of heat for each degree
	indoor, coldest     float64
	calling             bool
	stored              float64         // kWh
	awayFrom, awayUntil protocol.Minute // of each day
	ownUse              protocol.Watts  // what its battery supplies each evening, unasked
	lowered             float64         // degrees by which its setpoint is always below the usual
	// longerRun is how much more than five minutes its compressor must run.
	longerRun protocol.Millis
	// flat means that its other load has no evening peak, under which to recover.
	flat bool
	// bursty means that its other load all comes in one minute of four.
	bursty bool
	// silent devices neither report nor take plans.
	silent bool
	// onePlan means that its devices take no plan after their first.
	onePlan   bool
	abilities protocol.Abilities
}

type testDevice struct {
	nameplate       *grid.Device
	account         int
	plan            *protocol.Plan
	report          protocol.Report
	drawn, supplied float64
	heard           protocol.Instant
}

// newStreet builds transformers of 20 homes, every batteryEvery-th with a battery, and lets two days pass.
func newStreet(t testing.TB, transformers int, limit protocol.Watts, batteryEvery int, habits ...func(*testHome)) *street {
	s := buildStreet(t, transformers, limit, batteryEvery, habits...)
	s.runUntil(evening)
	return s
}

func buildStreet(t testing.TB, transformers int, limit protocol.Watts, batteryEvery int, habits ...func(*testHome)) *street {
	return buildStreetOf(t, transformers, 20, limit, batteryEvery, habits...)
}

func buildStreetOf(t testing.TB, transformers, homes int, limit protocol.Watts, batteryEvery int, habits ...func(*testHome)) *street {
	s := &street{t: t, now: evening - 2*24*60, models: forecast.New(), held: map[grid.Slot]*protocol.Plan{}}
	s.models.SetWeather(grid.Weather{Zone: "zone", Points: []grid.Temperature{{At: s.now, Outdoor: outdoors * 100}}})
	random := rand.New(rand.NewPCG(1, 2))
	var slot grid.Slot
	for i := range transformers {
		tr := &testTransformer{id: fmt.Sprint("t", i), limit: limit}
		s.transformers = append(s.transformers, tr)
		s.models.SetTransformer(grid.Transformer{ID: tr.id, Feeder: "feeder", WeatherZone: "zone", Nameplate: limit, Limit: limit})
		enrol := func(home *testHome, row grid.Device) testDevice {
			row.ID, row.Home = fmt.Sprint("d", slot), home.enrolment.ID
			s.models.SetDevice(slot, tr.id, row)
			tr.ledger.Accounts = append(tr.ledger.Accounts, ledger.Account{Slot: slot, Nameplate: ledger.NameplateOf(&row)})
			slot++
			return testDevice{nameplate: &row, account: len(tr.ledger.Accounts) - 1}
		}
		for j := range homes {
			home := &testHome{
				enrolment: grid.Home{ID: fmt.Sprint("h", i, "-", j), Transformer: tr.id, FloorBelow: 250},
				loss:      0.08 + 0.06*random.Float64(), capacity: 4 + 6*random.Float64(),
				indoor: setpoint - 0.5 + random.Float64(), coldest: setpoint, calling: random.IntN(2) == 0, stored: 8,
			}
			for _, habit := range habits {
				habit(home)
			}
			home.heater = enrol(home, grid.Device{Kind: grid.HeatPump, Rated: 3000, MinRun: 5*protocol.OneMinute + home.longerRun, MinRest: 5 * protocol.OneMinute})
			if batteryEvery > 0 && j%batteryEvery == 0 {
				home.battery = enrol(home, grid.Device{Kind: grid.Battery, Rated: 5000, Capacity: 10_000, Reserve: 2000, RoundTripPct: 100})
			}
			tr.homes = append(tr.homes, home)
		}
	}
	return s
}

func (s *street) homes() int { return len(s.transformers[0].homes) * len(s.transformers) }

func (s *street) Len() int { return len(s.transformers) }

func (s *street) Outlook() *forecast.Outlook { return s.models.Outlook("feeder", s.now.Start()) }

func (s *street) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	return s.models.LaterOutlook("feeder", s.now.Start(), at)
}

func (s *street) Read(position int, into *Transformer) {
	tr := s.transformers[position]
	*into = Transformer{ID: tr.id, Limit: tr.limit, Ledger: &tr.ledger, Homes: into.Homes[:0]}
	for _, home := range tr.homes {
		view := func(d *testDevice) Device {
			r := &d.report
			return Device{
				Nameplate: d.nameplate, Account: d.account, Silent: home.silent, Heard: d.heard, Mode: r.Mode,
				Power: r.Power, Indoor: r.Indoor, Setpoint: r.Setpoint, Stored: r.Stored,
				Abilities: home.abilities, CutEnd: cmp.Or(d.plan, new(protocol.Plan)).CutEnd,
			}
		}
		added := into.AddHome(&home.enrolment, home.burden)
		if added.Devices = append(added.Devices, view(&home.heater)); home.battery.nameplate != nil {
			added.Devices = append(added.Devices, view(&home.battery))
		}
	}
}

// order returns an order that begins after the given notice, with its ask in watts for each home.
func (s *street) order(notice, length protocol.Minute, ask protocol.Watts) Order {
	start := s.now + notice
	return Order{Event: protocol.EventID(len(s.orders) + 1), Start: start, End: start + length, Ask: ask * protocol.Watts(s.homes())}
}

// call books and releases an order's first plans.
func (s *street) call(order Order) Offer {
	offer := s.planner.Offer(s.now.Start(), s, s.orders, order)
	if order.Promised = offer.Firm; offer.Capped {
		order.Ask = offer.Firm
	}
	s.orders = append(s.orders, order)
	s.book(offer.Proposals)
	return offer
}

// book enters proposals in the ledgers, which must accept them all.
func (s *street) book(proposals []Proposal) {
	s.t.Helper()
	for _, p := range proposals {
		l := &s.transformers[p.Transformer].ledger
		for _, g := range p.Booking.Grants {
			g.Plan.Version = l.Accounts[g.Account].Issued + 1
			s.plans++
		}
		if _, err := s.keeper.Book(l, &p.Booking, s.now, false); err != nil {
			s.t.Fatalf("minute %d, transformer %d: the ledger refused a proposal: %v", s.now-evening, p.Transformer, err)
		}
	}
}

// runUntil lets time pass, with replanning.
func (s *street) runUntil(end protocol.Minute) {
	for s.now < end {
		s.book(s.planner.Replan(s.now.Start(), s, s.orders))
		s.minute()
	}
}

// coastUntil lets time pass with no dispatcher.
func (s *street) coastUntil(end protocol.Minute) {
	for s.now < end {
		s.minute()
	}
}

func (s *street) minute() {
	var total protocol.Watts
	for position, tr := range s.transformers {
		var load protocol.Watts
		var held int
		for _, home := range tr.homes {
			s.deliver(position, home)
			load += home.run(s.now)
			s.report(tr, home)
			if home.heater.report.Mode == protocol.ModePlan {
				held++
			}
		}
		readings := []grid.MeterReading{{Transformer: tr.id, End: (s.now + 1).Start(), Interval: protocol.OneMinute, Load: load}}
		if s.meter != nil {
			readings = s.meter(readings[0])
		}
		s.models.ObserveMeters((s.now + 1).Start(), readings)
		if s.now >= evening {
			tr.load = append(tr.load, load)
		}
		if total += load; 4*held >= 3*len(tr.homes) {
			tr.peak = max(tr.peak, load)
		}
	}
	if s.now >= evening {
		s.load = append(s.load, total)
	}
	s.now++
	s.models.Tick(s.now.Start(), func(slot grid.Slot) *protocol.Plan { return s.held[slot] })
}

// deliver has a home's devices take or decline their newest plans.
func (s *street) deliver(position int, home *testHome) {
	for _, d := range []*testDevice{&home.heater, &home.battery} {
		if d.nameplate == nil || home.silent || home.onePlan && d.plan != nil {
			continue
		}
		account := &s.transformers[position].ledger.Accounts[d.account]
		if plan := account.Newest(); plan != nil && plan.Version > account.Held {
			if plan.AdoptBy > s.now {
				d.plan, s.held[account.Slot] = plan, plan
				account.Acknowledge(plan.Version, 0, s.now)
			} else {
				account.Acknowledge(account.Held, plan.Version, s.now)
			}
			s.planner.Touch(position)
		}
		account.Expire(s.now)
	}
}

func (s *street) report(tr *testTransformer, home *testHome) {
	for _, d := range []*testDevice{&home.heater, &home.battery} {
		if d.nameplate != nil && !home.silent {
			d.heard = (s.now + 1).Start()
			d.report.Sequence, d.report.At = d.report.Sequence+1, d.heard
			s.models.Observe(tr.ledger.Accounts[d.account].Slot, d.heard, &d.report)
		}
	}
}

// household is a home's other load, which peaks at 18:30.
func household(m protocol.Minute) protocol.Watts {
	fromPeak := m%(24*60) - (18*60 + 30)
	return protocol.Watts(max(450, 1300-3*max(fromPeak, -fromPeak)) + m%3) // a meter that never moves is not believed
}

// run advances a home by a minute, and returns its load.
func (h *testHome) run(m protocol.Minute) protocol.Watts {
	limit, _ := h.heater.limits(m)
	setpoint := h.setpoint(m)
	h.calling = h.indoor < setpoint-0.5 || (h.calling || limit == 0) && h.indoor < setpoint+0.5
	var heating protocol.Watts
	if h.calling && limit != 0 || h.indoor < setpoint-h.enrolment.FloorBelow.C() {
		heating = h.heater.nameplate.Rated
	}
	h.indoor += (heating.KW()*cop - h.loss*(h.indoor-outdoors)) / h.capacity / 60
	h.coldest = min(h.coldest, h.indoor)
	h.heater.note(limit, heating)
	h.heater.report.Indoor, h.heater.report.Setpoint = protocol.CentiC(h.indoor*100), protocol.CentiC(setpoint*100)

	load := heating + household(m)
	if h.flat {
		load = heating + 800 + protocol.Watts(m%3)
	}
	if h.bursty {
		load = heating + household(m)*protocol.Watts(max(0, 4-4*((int(m)+int(h.capacity*1000))%4)))
	}
	if h.battery.nameplate == nil {
		return load
	}
	limit, discharge := h.battery.limits(m)
	power := min(h.battery.nameplate.Rated, protocol.Watts((8-h.stored)*60_000))
	switch {
	case discharge > 0 && h.stored > 2.1:
		power = -min(discharge, load)
	case limit != protocol.Free:
		power = min(power, limit)
	case h.ownUse > 0:
		power = h.ownPower(m, load, power)
	}
	h.stored += power.KW() / 60
	h.battery.note(limit, power)
	h.battery.report.Stored, h.battery.report.HomeLoad = protocol.WattHours(h.stored*1000), load
	return load + power
}

func (d *testDevice) limits(m protocol.Minute) (limit, discharge protocol.Watts) {
	if d.plan == nil {
		return protocol.Free, protocol.Free
	}
	return d.plan.Caps.At(m), d.plan.Discharge.At(m)
}

func (d *testDevice) note(limit, power protocol.Watts) {
	d.drawn += float64(max(power, 0)) / 60
	d.supplied -= float64(min(power, 0)) / 60
	d.report.Supplied = protocol.WattHours(d.supplied)
	d.report.Power, d.report.Drawn, d.report.Mode = power, protocol.WattHours(d.drawn), protocol.ModePlan
	if limit == protocol.Free {
		d.report.Mode = protocol.ModeNormal
	}
}

// quarters returns the street's mean load, in watts for each home, in every quarter of an hour between two minutes.
func (s *street) quarters(from, until protocol.Minute) (means []float64) {
	for m := from; m+15 <= until; m += 15 {
		var sum float64
		for _, load := range s.load[m-evening:][:15] {
			sum += float64(load)
		}
		means = append(means, sum/15/float64(s.homes()))
	}
	return means
}

// normal returns the mean load of a home with no event, in watts, in the quarter of an hour from m.
func (s *street) normal(m protocol.Minute) (watts float64) {
	for home := range s.eachHome {
		watts += home.loss * (setpoint - outdoors) / cop * 1000 / float64(s.homes())
	}
	return watts + float64(household(m+7))
}

// cuts returns the least and the greatest reduction, in watts for each home, over the quarters between two minutes.
func (s *street) cuts(from, until protocol.Minute) (low, high float64) {
	low = 1e9
	for i, load := range s.quarters(from, until) {
		cut := s.normal(from+15*protocol.Minute(i)) - load
		low, high = min(low, cut), max(high, cut)
	}
	return low, high
}

func (s *street) eachHome(yield func(*testHome) bool) {
	for _, tr := range s.transformers {
		for _, home := range tr.homes {
			if !yield(home) {
				return
			}
		}
	}
}

// wantSafe checks that no transformer passed its limit and that no home reached its floor.
func (s *street) wantSafe() {
	s.t.Helper()
	for _, tr := range s.transformers {
		if tr.peak > tr.limit {
			s.t.Errorf("transformer %s peaked at %d W; its limit is %d W", tr.id, tr.peak, tr.limit)
		}
	}
	for home := range s.eachHome {
		if home.coldest < setpoint-home.enrolment.FloorBelow.C() {
			s.t.Errorf("home %s fell to %.2f °C, which is its floor", home.enrolment.ID, home.coldest)
		}
	}
}

// wantRecovered checks that homes are warm and batteries full.
func (s *street) wantRecovered() {
	s.t.Helper()
	for home := range s.eachHome {
		if home.indoor < setpoint-0.8 || home.stored < 7.5 {
			s.t.Errorf("home %s is at %.2f °C with %.1f kWh stored", home.enrolment.ID, home.indoor, home.stored)
		}
	}
}

func (*street) Simulating(int) {}
