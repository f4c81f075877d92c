package owner_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	tick                   = 10 * protocol.Second
	pump    protocol.Watts = 3000
	outdoor                = -10.0
)

var evening = protocol.InstantOf(time.Date(2027, 1, 18, 21, 0, 0, 0, time.UTC))

// rig is one shard with an owner, a follower that sees only encoded commands, and real devices in simple houses.
type rig struct {
	// wrongBy is how far now is ahead of the devices' timers.
	wrongBy protocol.Millis
	testing.TB
	now             protocol.Instant
	term, index, id uint64
	state, follower *shard.State
	owner           *owner.Owner
	record          store
	loans           map[int32]*owner.Loan
	homes           []*home      // by slot
	batteries       []*battery   // by slot, after the homes
	appliances      []*appliance // by slot, after the batteries
	random          *rand.Rand

	// log holds proposals that are not yet committed. They stay there while stalled is true.
	log     []*shard.Command
	stalled bool
	// upgradesAfterAWave raises the level with the command after the next booking, which sets upgrading.
	upgradesAfterAWave, upgrading bool
	replies                       map[uint64]owner.Reply
	// sent holds every plan that left the owner, by device.
	sent    map[string][]*protocol.Plan
	refused []shard.Refusal
	// beforeTick, unless it is nil, is called before each of the owner's.
	beforeTick func(*owner.Owner)
}

// home is a heat pump in a house.
type home struct {
	abilities protocol.Abilities // from its next boot

	id, device string
	heater     device.Heater
	store      device.RAMStore
	indoor     float64
	drawn      float64
	power      protocol.Watts
	// deaf loses what is sent to it, and mute what it sends.
	deaf, mute bool
	// keepsPlanToItself makes it a device that never sends its plan back.
	keepsPlanToItself bool
	// turnedDown is how far its resident has set it below 21 °C.
	turnedDown protocol.CentiC
	// strips, unless zero, is what it draws in place of its compressor.
	strips protocol.Watts
	// minRun is its compressor's shortest run.
	minRun protocol.Millis
	// offAtUnit makes it give no heat when its thermostat calls, and burnsGas heat with no draw.
	offAtUnit, burnsGas bool
	// modulates makes it an inverter. Within its cap, that draws what the house loses, and 1.2 kW more for each degree that it lacks.
	modulates bool
	// misreport, unless nil, alters each of its reports.
	misreport func(*protocol.Report)
	// lag is how long a plan takes to reach it, and onItsWay those that have yet to.
	lag      protocol.Millis
	onItsWay []delayed
}

type delayed struct {
	until protocol.Instant
	protocol.Downlink
}

// store is a record in memory.
type store map[string][]byte

func (s store) Put(key, value []byte) { s[string(key)] = slices.Clone(value) }

func (s store) DeleteRange(start, end []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return key >= string(start) && key < string(end) })
}

func (s store) scan(start, end []byte, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if key >= string(start) && key < string(end) {
			if err := visit([]byte(key), s[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

// newRig enrols roomy transformers, dealt to two feeders, and lets their homes report for a while.
func newRig(t testing.TB, transformers, homesEach int) *rig {
	r := newSilentRig(t, transformers, homesEach)
	r.run(2)
	return r
}

// newSilentRig is newRig before any home has reported.
func newSilentRig(t testing.TB, transformers, homesEach int, edits ...func(*grid.Fleet)) *rig {
	r := &rig{
		TB: t, now: evening, term: 1, state: shard.New(), follower: shard.New(), record: store{}, loans: map[int32]*owner.Loan{},
		random: rand.New(rand.NewPCG(1, 2)), replies: map[uint64]owner.Reply{}, sent: map[string][]*protocol.Plan{},
	}
	r.owner = owner.New(r.state, r.term, r.now, owner.Inheritance{})
	var fleet grid.Fleet
	for i := range transformers {
		row := grid.Transformer{ID: fmt.Sprint("t", i), Feeder: []string{"elm", "oak"}[i%2], WeatherZone: "z", Nameplate: 49_000, Limit: 5000 * protocol.Watts(homesEach)}
		fleet.Transformers = append(fleet.Transformers, row)
		for range homesEach {
			h := &home{id: fmt.Sprint("h", len(r.homes)), device: fmt.Sprint("d", len(r.homes)), indoor: 20.5 + r.random.Float64()}
			r.boot(h)
			h.heater.Thermostat.Calling = len(r.homes)%2 == 0
			r.homes = append(r.homes, h)
			fleet.Homes = append(fleet.Homes, grid.Home{ID: h.id, Transformer: row.ID, FloorBelow: 250})
			fleet.Devices = append(fleet.Devices, grid.Device{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump})
		}
	}
	for _, edit := range edits {
		edit(&fleet)
	}
	r.change(&shard.Enrol{Fleet: fleet})
	r.change(&shard.Update{Version: 1, Weather: []grid.Weather{{Zone: "z", Points: []grid.Temperature{{At: r.minute(0), Outdoor: 100 * outdoor}}}}})
	return r
}

// upgrade gives a home's thermostat the newest firmware, in mid-cycle. Homes start on version 1.
func (r *rig) upgrade(h *home) {
	thermostat := h.heater.Thermostat
	h.abilities = protocol.AllAbilities
	r.boot(h)
	h.heater.Thermostat = thermostat
}

func (r *rig) boot(h *home) {
	boot := device.Boot{Timer: r.timer(), Tick: tick, Store: &h.store, Memory: h.store.Memory, Clock: r.now, ClockError: protocol.Second, Without: protocol.AllAbilities &^ h.abilities}
	var err error
	if h.heater, err = device.NewHeater(device.HeaterSpec{Rated: cmp.Or(h.strips, pump), Deadband: 100, MinRun: h.minRun}, boot); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) timer() protocol.Millis                       { return r.now.Sub(evening) - r.wrongBy }
func (r *rig) minute(ahead protocol.Minute) protocol.Minute { return r.now.Minute() + ahead }

// run lets some minutes pass.
func (r *rig) run(minutes int) {
	for range minutes * int(protocol.OneMinute/tick) {
		r.step()
	}
}

// step lets one tick pass.
func (r *rig) step() {
	r.now = r.now.Add(tick)
	for _, h := range r.homes {
		for ; len(h.onItsWay) > 0 && h.onItsWay[0].until <= r.now; h.onItsWay = h.onItsWay[1:] {
			h.heater.Receive(r.timer(), &h.onItsWay[0].Downlink)
		}
		h.live(r.timer())
		r.report(h)
	}
	for _, b := range r.batteries {
		b.live(r)
	}
	for _, a := range r.appliances {
		a.live(r)
	}
	r.settle()
}

func (h *home) live(timer protocol.Millis) {
	const cop, lossKW, capacityKWh, hours = 2.5, 0.11, 7, float64(tick) / float64(protocol.Hour)
	var heat float64
	h.power = 0
	if h.heater.Step(timer, device.Room{Indoor: protocol.CentiC(100 * h.indoor), Setpoint: 2100 - h.turnedDown}).Main && !h.offAtUnit {
		if heat = cop * pump.KW(); !h.burnsGas {
			h.power = cmp.Or(h.strips, pump)
		}
	}
	if h.modulates {
		h.power = max(0, min(pump, h.heater.Demand().Limit, protocol.Watts(1000*lossKW*(21-outdoor)/cop+1200*(21-h.indoor))))
		heat = cop * h.power.KW()
	}
	h.indoor += (heat - lossKW*(h.indoor-outdoor)) * hours / capacityKWh
	h.drawn += float64(h.power) * hours
}

func (r *rig) report(h *home) {
	report := protocol.Report{Power: h.power, Drawn: protocol.WattHours(h.drawn), Indoor: protocol.CentiC(100 * h.indoor), Setpoint: 2100 - h.turnedDown}
	if h.heater.FillReport(r.timer(), &report); h.keepsPlanToItself {
		report.Plan = nil
	}
	if h.misreport != nil {
		h.misreport(&report)
	}
	if slot, _, ok := r.state.Lookup(h.device); ok && !h.mute {
		r.owner.Report(r.now, slot, &report)
	}
}

// settle carries out effects until there are none, with no time passing.
func (r *rig) settle() {
	for busy := true; busy; {
		if r.beforeTick != nil {
			r.beforeTick(r.owner)
		}
		busy = r.owner.Tick(r.now)
		effects := r.owner.Take()
		r.log = append(r.log, effects.Proposals...)
		for _, loan := range effects.Loans {
			r.loans[loan.Section] = roundTrip(r, loan)
		}
		for _, reply := range effects.Replies {
			r.replies[reply.ID] = *roundTrip(r, &reply)
		}
		for _, d := range effects.Downlinks {
			r.deliver(d)
			busy = true
		}
		for !r.stalled && len(r.log) > 0 {
			r.commit()
			busy = true
		}
	}
}

func (r *rig) deliver(d owner.Downlink) {
	id := r.state.Devices[d.Slot].ID
	if d.Plan != nil {
		r.sent[id] = append(r.sent[id], d.Plan)
	}
	if i := int(d.Slot) - len(r.homes); i >= len(r.batteries) {
		if a := r.appliances[i-len(r.batteries)]; !a.home.deaf {
			a.Receive(r.timer(), &d.Downlink)
		}
	} else if i >= 0 {
		r.batteries[i].receive(r, &d.Downlink)
	} else if h := r.homes[d.Slot]; !h.deaf && h.lag > 0 && d.Plan != nil {
		h.onItsWay = append(h.onItsWay, delayed{r.now.Add(h.lag), protocol.Downlink{Plan: d.Plan}})
	} else if !h.deaf && h.heater.Receive(r.timer(), &d.Downlink) {
		r.report(h)
	}
}

// commit applies the oldest proposal on both replicas.
func (r *rig) commit() {
	command := r.log[0]
	r.log, r.index, command.Level = r.log[1:], r.index+1, r.state.Level
	if r.upgrading {
		command.Level = wire.CurrentFormat
	}
	if _, books := command.Change.(*shard.Book); books && r.upgradesAfterAWave {
		r.upgrading = true
	}
	r.follower.Apply(roundTrip(r, command), r.term, r.index).Record.WriteTo(r.record)
	result := r.state.Apply(command, r.term, r.index)
	r.refused = append(r.refused, result.Refused...)
	r.owner.Applied(r.now, result)
}

func roundTrip[T any, P interface {
	*T
	wire.Message
}](t testing.TB, v P) P {
	decoded := P(new(T))
	if err := wire.Decode(wire.Append(nil, v), decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

// failOver hands the shard to the follower, by way of a snapshot. What was not committed is lost.
func (r *rig) failOver() {
	r.checkReplicas()
	r.term, r.log, r.stalled = r.term+1, nil, false
	r.state = roundTrip(r, r.follower)
	r.owner = owner.New(r.state, r.term, r.now, r.inheritance())
}

func (r *rig) inheritance() owner.Inheritance {
	from := owner.Inherit(r.state, owner.SavesIn(r.record.scan), r.loans, r.now, owner.InTurn)
	if from.Err != nil {
		r.Fatal(from.Err)
	}
	return from
}

func (r *rig) checkReplicas() {
	r.Helper()
	if !bytes.Equal(wire.Append(nil, r.state), wire.Append(nil, r.follower)) {
		r.Fatal("the replicas differ")
	}
}

// send makes a request, and returns the id of its reply.
func (r *rig) send(request owner.Request) uint64 {
	r.id++
	request.ID = r.id
	r.owner.Request(r.now, roundTrip(r, &request))
	r.settle()
	return request.ID
}

func (r *rig) ask(request owner.Request) owner.Reply {
	r.Helper()
	reply, ok := r.replies[r.send(request)]
	if !ok || reply.Err != nil {
		r.Fatalf("answered: %v; error: %v", ok, reply.Err)
	}
	return reply
}

func (r *rig) change(change shard.Change) owner.Reply {
	r.Helper()
	return r.ask(owner.Request{Change: change})
}

func (r *rig) view(query owner.Query) *owner.View {
	r.Helper()
	return r.ask(owner.Request{Query: &query}).View
}

// order asks for an hour's cut, ten minutes from now. The rig's load has no evening peak to recover under, so the ceiling is raised.
func (r *rig) order(event protocol.EventID) shard.Order {
	return shard.Order{Event: event, Revision: 1, Start: r.minute(10), End: r.minute(70), AskPerHome: 1000, CeilingPct: 300}
}

// reserve demands an offer of more than nothing.
func (r *rig) reserve(order shard.Order) *commitment.Offer {
	r.Helper()
	offer := r.ask(owner.Request{Reserve: &order}).Offer
	if offer.Firm <= 0 {
		r.Fatalf("nothing was offered: %+v", offer)
	}
	return offer
}

// call admits an event, and returns its order.
func (r *rig) call(event protocol.EventID) shard.Order {
	r.Helper()
	order := r.order(event)
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	return order
}

// entries reads the follower's record.
func (r *rig) entries(event protocol.EventID, home string, kind schema.EntryKind) (entries []schema.Entry) {
	selection := r.follower.Select(event, home, "")
	err := selection.Read(r.record.scan, func(e schema.Entry) error {
		if e.Kind == kind || kind == "" {
			entries = append(entries, e)
		}
		return nil
	})
	if err != nil {
		r.Fatal(err)
	}
	return entries
}

func (r *rig) slot(h *home) grid.Slot {
	r.Helper()
	slot, _, ok := r.state.Lookup(h.device)
	if !ok {
		r.Fatalf("%s is not enrolled", h.device)
	}
	return slot
}

// held returns a home whose plan keeps it off now.
func (r *rig) held() *home {
	r.Helper()
	for _, h := range r.homes {
		if plan := h.heater.Plan(); plan != nil && h.heater.Mode() == protocol.ModePlan && plan.Caps.At(r.minute(0)) == 0 {
			return h
		}
	}
	r.Fatal("no home is held")
	return nil
}

// armed counts the homes that have stored a plan.
func (r *rig) armed() (n int) {
	for _, h := range r.homes {
		if h.heater.Plan() != nil {
			n++
		}
	}
	return n
}

func (r *rig) each(do func(*home)) {
	for _, h := range r.homes {
		do(h)
	}
}
