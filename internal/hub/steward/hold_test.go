package steward

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/hub/driver"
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
