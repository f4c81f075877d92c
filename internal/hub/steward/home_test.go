package steward

import (
	"encoding/json"
	"fmt"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

const minute = protocol.OneMinute

// home is a steward, its disk, its dispatcher and an obedient device.
type home struct {
	*Steward
	driver.Reading
	t           *testing.T
	store       device.RAMStore
	disk        []byte
	now, booted protocol.Instant
	offline     bool
	last        protocol.Report
	order       driver.Order
	// obey, if not nil, takes the orders.
	obey func(driver.Order)
}

func celsius(c protocol.CentiC) driver.Maybe[protocol.CentiC] { return driver.Just(c) }

func (h *home) timer() protocol.Millis { return h.now.Sub(h.booted) }

func (h *home) restart(after protocol.Millis) {
	h.now = h.now.Add(after)
	start := Start{Boot: fmt.Sprint(h.booted), Timer: h.timer(), Memory: h.store.Memory, Store: &h.store}
	start.KeptLost = json.Unmarshal(h.disk, &start.Kept) != nil
	start.Keep = func(k *Kept) (err error) { h.disk, err = json.Marshal(k); return err }
	h.Steward, _ = New(h.spec, start)
}

func (h *home) reboot(after protocol.Millis) { h.booted = h.now.Add(after); h.restart(after) }

func (h *home) run(d protocol.Millis) *protocol.Report {
	for end := h.now.Add(d); h.now < end; {
		h.now = h.now.Add(2 * protocol.Second)
		if order, due := h.Observe(h.timer(), h.Reading); due && h.obey != nil {
			h.obey(order)
		} else if due {
			h.order, h.Taken, h.Setpoint.Value, h.On.Value = order, order.Serial, order.Setpoint, order.On
		}
		if h.last = *h.Report(h.timer()); !h.offline && h.last.AskTime != 0 {
			h.Receive(h.timer(), protocol.Downlink{Time: h.now, TimeEcho: h.last.AskTime})
		}
	}
	return &h.last
}

// cut gives a plan that holds for three hours from now, and again after ten. Its pickup waits for so long.
func (h *home) cut(wait protocol.Minute) {
	m := h.now.Minute()
	h.Receive(h.timer(), protocol.Downlink{Plan: &protocol.Plan{
		Version: h.follower.Held() + 1, AdoptBy: m + 2, FloorBelow: 250, CutEnd: m + 700, Restart: m + 700,
		Caps:    protocol.Schedule{{From: m}, {From: m + 180, Watts: protocol.Free}, {From: m + 600}, {From: m + 700, Watts: protocol.Free}},
		Earlier: []protocol.Episode{{CutEnd: m + 180, Restart: m + 180, End: m + 400}},
		Pickup:  &protocol.Pickup{Turns: protocol.Fallback{Wait: wait, On: 10, Period: 20, Until: 60}, Standby: m + 2000},
	}})
}

func (h *home) expect(what string, holds bool) {
	if h.t.Helper(); !holds {
		h.t.Errorf("not so: %s\nreport %+v\nkept %s", what, h.last, h.disk)
	}
}

// held returns a home whose device has been in a cut for so long. A car is due in eight hours.
func held(t *testing.T, kind driver.Kind, r driver.Reading, d protocol.Millis) *home {
	h := &home{t: t, Reading: r, now: 1_800_000_000_000, disk: []byte("{}")}
	due := h.now.Add(8 * protocol.Hour).Time().Local().Format(TimeOfDay)
	h.Steward = &Steward{spec: Spec{Kind: kind, Rated: 7200, Least: 1440, Deadband: 100, Capacity: 10_000, Hot: 6000, RestartsAt: 4500, ReadyBy: due}}
	h.reboot(0)
	h.run(minute)
	h.cut(20)
	h.run(d)
	return h
}

func TestAResidentKeepsTheirHeat(t *testing.T) {
	room := func(d protocol.Millis) *home {
		return held(t, driver.Thermostat, driver.Reading{Temperature: celsius(2000), Setpoint: celsius(2100), Scale: halves, Polled: true}, d)
	}
	turn := func(h *home, to protocol.CentiC) bool {
		h.Setpoint.Value = to
		return h.run(minute).Mode == protocol.ModeOverride && h.Setpoint.Value == to
	}
	h := room(minute)
	h.offline = true
	h.run(620 * minute)
	h.expect("an override stands offline in a second cut", turn(h, 2100))
	h = room(4 * protocol.Second)
	h.restart(minute)
	h.expect("one stands after a crash just after an order", turn(h, 2100))
	h = room(4 * protocol.Second)
	h.expect("a small one stands just after an order", turn(h, 1950))

	h = room(minute)
	h.offline = true
	for range 2 {
		h.reboot(minute)
		h.expect("each outage starts a pickup", h.run(minute).Mode == protocol.ModeFallback)
		h.run(70 * minute)
	}
	h = room(minute)
	h.reboot(minute)
	h.run(minute)
	h.cut(0)
	h.restart(0)
	h.expect("a pickup's turns outlast a crash", h.run(minute).Power == 0)

	h = room(minute)
	h.disk = nil
	h.restart(0)
	h.expect("a lost setting is a fault, and is not lowered", h.run(minute).Fault != 0 && h.Setpoint.Value == 1900)
	h = room(minute)
	h.Preset, h.Setpoint = "away", celsius(1600)
	h.run(200 * minute)
	h.Preset, h.Setpoint = "", celsius(1900)
	h.expect("a preset brings back no hold", h.run(minute).Setpoint == 2100 && h.Setpoint.Value == 2100)
	h = room(minute)
	h.Leave()
	h.run(2 * protocol.Second)
	h.Setpoint = celsius(1900)
	h.run(6 * protocol.Second)
	h.expect("a stopping hub repeats its order", h.Left())

	h = room(minute)
	h.Temperature = celsius(1900)
	h.restart(minute)
	h.expect("a restart hides no run", h.run(minute).Power == 7200)
	h = room(minute)
	h.Temperature.Known = false
	h.expect("a lost sensor hides no draw", h.run(minute).Power == 7200 && h.last.Mode == protocol.ModeNormal)
	h = room(minute)
	h.Stop()
	h.reboot(protocol.Hour)
	h.expect("time switched off counts in full", h.run(minute).Drawn >= 7200)
	h = room(minute)
	h.offline = true
	for range 3 {
		h.Stop()
		h.restart(0)
		h.expect("time that was seen counts once", h.run(30*minute).Drawn < 200)
	}
}

func TestACarIsChargedInTime(t *testing.T) {
	garage := func(car driver.Car, w protocol.Watts) *home {
		return held(t, driver.Charger, driver.Reading{Car: car, Power: driver.Just(w)}, 4*protocol.Second)
	}
	show := func(h *home, car driver.Car, d protocol.Millis) *protocol.Report {
		h.Car, h.Power.Value = car, 0
		return h.run(d)
	}
	h := garage(driver.NoCar, 0)
	h.expect("an empty charger's schedule ends in time", h.order.Offers.End() < h.now.Minute()+100)
	show(h, driver.Parked, 4*protocol.Second)
	h.expect("a car that comes in a cut charges when due", show(h, driver.Waiting, 100*minute).Mode == protocol.ModeFloor)
	h.offline = true
	h.reboot(minute)
	h.expect("its deadline outlasts a reboot", h.run(minute).Mode == protocol.ModeFloor)

	h = garage(driver.Charging, 7200)
	show(h, driver.Finished, 4*protocol.Second)
	h.expect("a session that a pause ends is begun again", h.order.Start && h.order.Offers.At(h.now.Minute()) == 1440)
	h = garage(driver.Charging, 3000)
	h.expect("a slow car is not held", h.last.Mode == protocol.ModeFloor && h.last.Car.Most == 3000)
	h = garage(driver.Charging, 7200)
	since := show(h, driver.Waiting, minute).Car.Since
	h.restart(protocol.Hour)
	show(h, driver.Untold, minute)
	h.expect("a restart changes no visit", h.last.Car.Since == since && h.last.Car.Needs > 39_000)
}

func TestATankIsToldAsItIs(t *testing.T) {
	switched := driver.Reading{Temperature: celsius(4800), On: driver.Just(true)}
	h := held(t, driver.Tank, switched, minute)
	h.On.Value = true
	h.restart(10 * minute)
	h.expect("its own restart is no override", h.run(minute).Mode == protocol.ModeFloor)
	h = held(t, driver.Tank, switched, minute)
	h.Temperature = driver.Maybe[protocol.CentiC]{}
	h.expect("a lost sensor does not empty it", h.run(minute).Stored == 7600)
	h = held(t, driver.Tank, driver.Reading{Temperature: celsius(4300), Setpoint: celsius(4900)}, minute)
	h.expect("one too cool to hold offers nothing", h.last.Reserve == 10_000)
	h.Temperature = celsius(4900)
	h.run(minute)
	h.Temperature = celsius(4850)
	h.expect("it rests just under its setpoint", h.run(minute).Power == 0)
}

func TestALateMeterCausesNoExport(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500}, minute)
	h.Power.Value, h.HomeLoad = -1500, 3000
	h.expect("its own supply is no load", h.run(4*protocol.Second).HomeLoad == 1500)
}

func TestACounterThatJumpsOrGoesMissing(t *testing.T) {
	var tally Tally
	for _, count := range []protocol.WattHours{10, 20, 0, 30, 4e6, 4e6 + 10} {
		tally.add(driver.Maybe[protocol.WattHours]{Value: count, Known: count != 0}, 1, minute, 7200)
	}
	if tally.Total != 32 {
		t.Errorf("it is %+v", tally)
	}
}

func TestAHoldThatWasNotSeenToEndIsNeverTheResidents(t *testing.T) {
	room := func() *home {
		return held(t, driver.Thermostat, driver.Reading{Temperature: celsius(2000), Setpoint: celsius(2100), Scale: halves}, minute)
	}
	h := room()
	h.Leave()
	h.expect("a stopping hub says so", h.run(4*protocol.Second).Abilities.Has(protocol.GivenBack))
	h.Stop()
	h.Setpoint = celsius(1900)
	h.restart(20 * protocol.Hour)
	h.expect("an echo loses no setting", h.run(minute).Setpoint == 2100 && h.Setpoint.Value == 2100)

	h = room()
	h.keeper.Equipment = "old name"
	h.keeper.Attach("new name")
	h.keeper.save()
	h.restart(minute)
	h.expect("nor does a new name", h.run(minute).Setpoint == 2100 && h.Setpoint.Value == 1900)
}

func TestABatteryWithNoClockMayBackUpItsHome(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500}, minute)
	h.store.Memory.Plan.Fallback = protocol.Fallback{Wait: 30, Until: 60}
	h.offline = true
	h.Stop()
	h.reboot(minute)
	h.expect("only its charging is limited", h.run(minute).Mode == protocol.ModeFallback && !h.order.Range.Least.Known && h.order.Range.Most.Known)
}

func TestAChangeToTheHubsOwnSetpointIsMissed(t *testing.T) {
	h := held(t, driver.Thermostat, driver.Reading{Temperature: celsius(2000), Setpoint: celsius(2100), Scale: halves}, minute)
	h.Setpoint = celsius(1900)
	h.run(200 * minute)
	knownbug.Expect(t, "hub_misses_its_own_setpoint", h.Setpoint.Value == 2100, "the resident chose 1900, and it ends at %v", h.Setpoint.Value)
}

func TestASensorThatComesBackEndsTheFault(t *testing.T) {
	h := held(t, driver.Thermostat, driver.Reading{Setpoint: celsius(2100), Temperature: celsius(2090), Power: driver.Just[protocol.Watts](0)}, 200*minute)
	h.Temperature.Known = false
	h.expect("it is at fault with no sensor", h.run(6*protocol.Second).Fault != 0)
	h.Temperature.Known = true
	h.expect("and not once that is back", h.run(6*protocol.Second).Fault == 0)
}

func TestAFastCarIsHeldAfterASlowOne(t *testing.T) {
	h := held(t, driver.Charger, driver.Reading{Car: driver.Charging, Power: driver.Just[protocol.Watts](3000)}, minute)
	h.Car, h.Power.Value = driver.NoCar, 0
	h.run(minute)
	h.Car, h.Power.Value = driver.Charging, 7200
	h.run(3 * minute)
	h.expect("it is offered nothing", h.order.Offers.At(h.now.Minute()) == 0)
}

func TestAPresetThatTheHubEndedHidesNoLaterOne(t *testing.T) {
	h := held(t, driver.Thermostat, driver.Reading{Setpoint: celsius(2100), Temperature: celsius(2090), Preset: "comfort"}, 2*protocol.Second)
	h.Preset = ""
	h.run(minute)
	given := h.Setpoint
	h.Preset, h.Setpoint = "away", celsius(1600)
	h.run(200 * minute)
	h.Preset, h.Setpoint = "", given
	h.expect("the resident's setting comes back", h.run(minute).Setpoint == 2100 && h.Setpoint.Value == 2100)
}

func TestAChangeOfUnitsIsNoOverride(t *testing.T) {
	for _, down := range []bool{false, true} {
		h := held(t, driver.Thermostat, driver.Reading{Temperature: celsius(2100), Setpoint: celsius(2100), Scale: halves, Polled: true}, 30*minute)
		if h.Setpoint, h.Scale = celsius(1889), fahrenheit; down {
			h.restart(minute)
		}
		h.expect("it is still held", h.run(5*minute).Mode == protocol.ModePlan)
		h.run(200 * minute)
		h.expect("its setting comes back", h.Setpoint.Value == 2100)
	}
}

func TestADialsRangeOutlastsACrash(t *testing.T) {
	h := held(t, driver.Thermostat, driver.Reading{Temperature: celsius(2100), Setpoint: celsius(2100), Scale: halves}, 31*minute)
	h.Scale.Least, h.Scale.Most = 700, 6000
	h.run(1)
	h.restart(minute)
	h.expect("its driver is told", h.Settable() == driver.Settable{Least: 700, Most: 6000})
}
