package steward

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

func heldRoom(t *testing.T) *home {
	return held(t, driver.Thermostat, driver.Reading{Setpoint: celsius(2100), Temperature: celsius(2090), Scale: halves, Preset: "heat", Polled: true}, minute)
}

// choose shows a preset so long before its setpoint, or after it.
func (h *home) choose(preset string, setpoint protocol.CentiC, ahead protocol.Millis) {
	if ahead > 0 {
		h.Preset = preset
	} else {
		h.Setpoint = celsius(setpoint)
	}
	h.run(max(ahead, -ahead))
	h.Preset, h.Setpoint = preset, celsius(setpoint)
}

func TestAPresetAndItsSetpointMayComeApart(t *testing.T) {
	gaps := []protocol.Millis{-30 * protocol.Second, -2 * protocol.Second, 0, 2 * protocol.Second, 30 * protocol.Second}
	for _, leaving := range gaps {
		for _, returning := range gaps {
			h := heldRoom(t)
			h.choose("away", 1600, leaving)
			h.run(200 * minute)
			h.restart(0)
			h.run(minute)
			h.choose("heat", 1900, returning)
			h.expect(fmt.Sprint("21 °C comes back with gaps of ", leaving, returning), h.run(minute).Setpoint == 2100 && h.Setpoint.Value == 2100)
		}
	}
}

func TestEachPresetMayKeepAHold(t *testing.T) {
	h := heldRoom(t)
	h.choose("auto", 2200, 0)
	h.run(620 * minute)
	second := h.Setpoint.Value
	h.choose("away", 1600, 0)
	h.run(200 * minute)
	h.choose("auto", second, 0)
	h.expect("the second is given back", second < 2200 && h.run(2*minute).Setpoint == 2200)
	h.choose("heat", 1900, 0)
	h.restart(protocol.Hour)
	h.expect("and so is the first", h.run(minute).Setpoint == 2100)
}

func TestAResidentMayChooseWhatAPresetOnceHeld(t *testing.T) {
	h := heldRoom(t)
	h.choose("auto", 1900, 0)
	h.run(200 * minute)
	h.choose("heat", 1900, -protocol.Hour)
	h.expect("before it returns", h.run(minute).Setpoint == 1900)

	h = heldRoom(t)
	h.choose("away", 1600, 0)
	h.run(200 * minute)
	h.choose("heat", 2100, 0)
	h.choose("heat", 1900, 10*protocol.Second)
	h.expect("or after it has brought back another setting", h.run(minute).Setpoint == 1900)
}

func TestAStoppedHubKeepsASettingThatItOnceHeld(t *testing.T) {
	for _, off := range []protocol.Millis{5 * minute, 20 * protocol.Hour} {
		h := heldRoom(t)
		h.Leave()
		h.run(16 * protocol.Second)
		h.Stop()
		h.Setpoint = celsius(1900)
		h.restart(off)
		h.expect("it is the resident's", h.run(minute).Setpoint == 1900 && h.Setpoint.Value == 1900)
	}
}

func TestABatterysNewLimitsOutlastACrash(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500, Limits: driver.Just(ownLimits)}, minute)
	changed := driver.Just(driver.Limits{9})
	h.Own = changed
	h.run(2 * protocol.Second)
	h.Own = driver.Maybe[driver.Limits]{}
	h.restart(minute)
	h.run(200 * minute)
	h.expect("they are given back", h.order.Own == changed && h.Left())
}

func TestALongEchoOfALostOrderPassesForAnOverride(t *testing.T) {
	h := heldRoom(t)
	h.Setpoint = celsius(2100)
	mode := h.run(minute).Mode
	knownbug.Expect(t, "long_echo_is_an_override", mode == protocol.ModeOverride, "its mode is %v", mode)
}

func TestOnlyTheSetpointThatWasShownIsGivenBack(t *testing.T) {
	w := wall{scale: fahrenheit, takes: stepsOf(0.5, math.Round), set: 22.5}
	w.follow(t, 250, func(protocol.Minute) {})
	knownbug.Expect(t, "hub_gives_back_only_what_it_saw", w.set == 23, "it is given back %g °C for 22.5", w.set)
}

func TestNothingHoldsAHeaterUntilItsHubHasStarted(t *testing.T) {
	h := heldRoom(t)
	h.run(200 * minute)
	h.reboot(protocol.Hour)
	free := h.Setpoint.Value == 2100
	h.run(minute)
	knownbug.Expect(t, "devices_start_before_their_hub", free && h.Setpoint.Value < 2100, "it is free as the power returns (%t), and then set to %v", free, h.Setpoint.Value)
}

func TestAHoldThatCameAlongIntoAnotherModeReturnsOnlyWithItsOwn(t *testing.T) {
	for gap, want := range map[protocol.Millis]protocol.CentiC{0: 2100, 2 * protocol.Second: 2100, 10 * protocol.Second: 1900, -10 * protocol.Second: 1900} {
		h := heldRoom(t)
		h.Preset = "auto"
		h.run(200 * minute)
		h.choose("heat", 1900, gap)
		h.expect(fmt.Sprint("it is ", want, " with a gap of ", gap), h.run(minute).Setpoint == want && h.Setpoint.Value == want)
	}
}

// namedRoom has been held for a minute. Its preset is whichever has its setpoint, as with Home Assistant's generic thermostat.
func namedRoom(t *testing.T, names map[protocol.CentiC]string) *home {
	h := held(t, driver.Thermostat, driver.Reading{Setpoint: celsius(2100), Temperature: celsius(2090), Scale: halves, Preset: "heat/" + names[2100], Polled: true}, 0)
	h.obey = func(order driver.Order) {
		h.Preset, h.Setpoint = "heat/"+names[order.Setpoint], celsius(order.Setpoint)
	}
	h.run(minute)
	return h
}

func TestAPresetThatFollowsTheSetpointKeepsNoHold(t *testing.T) {
	for _, names := range []map[protocol.CentiC]string{{2100: "home"}, {1900: "sleep"}, {2100: "home", 1900: "sleep"}} {
		for _, overridden := range []bool{false, true} {
			h := namedRoom(t, names)
			if overridden {
				h.obey(driver.Order{Setpoint: 2100})
			}
			h.run(200 * minute)
			for _, chosen := range []protocol.CentiC{1900, 2100, 1900} {
				h.obey(driver.Order{Setpoint: chosen})
				h.expect(fmt.Sprint(chosen, " stays with ", names, overridden), h.run(5*minute).Setpoint == chosen && h.Setpoint.Value == chosen)
			}
		}
	}
}

func TestAnEchoLeavesNoTankOff(t *testing.T) {
	for _, stops := range []bool{false, true} {
		h, orders := held(t, driver.Tank, driver.Reading{Temperature: celsius(5700), On: driver.Just(true), Polled: true}, minute), 0
		h.obey = func(order driver.Order) { h.On.Value, orders = order.On, orders+1 }
		if stops {
			h.Leave()
		}
		for end := h.now.Add(200 * minute); !h.Settled() && h.now < end; {
			h.run(1)
		}
		h.expect("it is turned on twice", h.On.Value && orders == 2)
	}
}

func TestABatteryThatMayNotSupplyOffersNoCharge(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500, Charged: 0.9, Reserved: 0.2, Barred: true}, minute)
	h.expect("all that it holds is reserved, and no more", h.last.Reserve == 9000 && h.last.Stored == 9000)
	h.Barred = false
	h.expect("until the bar is lifted", h.run(minute).Reserve == 2000)
	h.Barred = true
	h.restart(0)
	h.expect("a limit that a crashed hub left is no bar", h.run(1).Reserve == 2000)
}

func TestAPresetMaySaveAHoldWhoseEndWasLost(t *testing.T) {
	h, lost := heldRoom(t), false
	h.obey = func(driver.Order) { lost = true }
	h.Override(h.timer())
	h.run(2 * protocol.Second)
	h.choose("away", 1600, 4*protocol.Second)
	h.obey = nil
	h.run(200 * minute)
	h.choose("heat", 1900, 4*protocol.Second)
	h.expect("21 °C comes back", lost && h.run(minute).Setpoint == 2100 && h.Setpoint.Value == 2100)
}

func TestAnOwnersLimitOnSupplyIsReported(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500, Charged: 0.9, Reserved: 0.2, SupplyLimit: 500}, minute)
	h.expect("its limit is told, and its reserve stands", h.last.SupplyLimit == 500 && h.last.Reserve == 2000)
}

func TestABarDoesNotLowerABatterysReserve(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500, Charged: 0.1, Reserved: 0.2, Barred: true}, minute)
	h.expect("its resident's reserve stands", h.last.Reserve == 2000 && h.last.Stored == 1000)
}

func TestTheAgeOfABatterysOwnLimitsOutlastsACrash(t *testing.T) {
	h := held(t, driver.Battery, driver.Reading{HomeLoad: 1500, Limits: driver.Just(ownLimits)}, 2*protocol.Second)
	about := func(age protocol.Millis) bool {
		h.run(1)
		return age-2*minute < h.order.OwnAge && h.order.OwnAge <= age+2*protocol.Second
	}
	h.Limits = driver.Just(hubsLimits)
	h.run(10 * minute)
	h.restart(20 * minute)
	h.expect("it counts from the hold", about(30*minute))
	h.Renewed = true
	h.run(30 * protocol.Second)
	h.Renewed = false
	h.restart(20 * minute)
	h.expect("or from the last renewal", about(20*minute))
	h.Limits = driver.Just(ownLimits)
	h.restart(20 * minute)
	h.expect("which may have come while the hub was down", about(0))
}
