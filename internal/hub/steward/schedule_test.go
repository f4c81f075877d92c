package steward

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// scheduledRoom has been held for a minute. Any setpoint moves it from one preset to another, and its schedule has since come to 19 °C.
func scheduledRoom(t *testing.T, from, to string) *home {
	h := held(t, driver.Thermostat, driver.Reading{Setpoint: celsius(2100), Temperature: celsius(2090), Scale: halves, Preset: from, Polled: true}, 0)
	h.obey = func(order driver.Order) {
		if h.Preset, h.Setpoint = to, celsius(order.Setpoint); order.Preset != "" {
			h.Preset, h.Setpoint = order.Preset, celsius(1900)
		}
	}
	h.run(minute)
	return h
}

func TestAScheduleThatAnOrderEndsIsResumed(t *testing.T) {
	for from, to := range map[string]string{"heat/schedule": "heat/manual", "auto/": "heat/", "heat/none": "heat/hold", "auto/Program": "heat/Manual"} {
		h := scheduledRoom(t, from, to)
		h.restart(minute)
		h.expect("it is held", h.run(minute).Mode == protocol.ModePlan && h.Preset == to)
		h.expect("it is resumed after the cut", h.run(200*minute).Setpoint == 1900 && h.Preset == from && h.last.Mode == protocol.ModeNormal && h.Left())

		h = scheduledRoom(t, from, to)
		h.Leave()
		h.run(20 * protocol.Second)
		h.expect("and as the hub stops", h.Preset == from && h.Settled())
	}
}

func TestNoOtherPresetIsChosenForAResident(t *testing.T) {
	for from, to := range map[string]string{"heat/sleep": "heat/temp", "heat/none": "heat/eco", "heat/": "auto/"} {
		h := scheduledRoom(t, from, to)
		h.expect(to+" stays", h.run(200*minute).Setpoint == 2100 && h.Preset == to)
	}
	h := scheduledRoom(t, "auto/", "heat/")
	h.Setpoint = celsius(2200)
	h.expect("their override stays", h.run(200*minute).Setpoint == 2200 && h.Preset == "heat/")

	h = scheduledRoom(t, "auto/", "auto/")
	h.run(10 * minute)
	h.Preset, h.obey = "heat/", nil
	h.expect("and so does their own manual hold", h.run(200*minute).Setpoint == 2100 && h.order.Preset == "")
}

func TestAThermostatThatWillNotResumeIsLeft(t *testing.T) {
	h := scheduledRoom(t, "auto/", "heat/")
	h.obey = func(order driver.Order) { h.Setpoint.Value = max(h.Setpoint.Value, order.Setpoint) }
	h.expect("at its resident's setpoint", h.run(200*minute).Setpoint == 2100 && h.Left())
}

func TestAResidentWhoResumesTheirScheduleEndsTheHold(t *testing.T) {
	for _, gap := range []protocol.Millis{-30 * protocol.Second, 0, 30 * protocol.Second} {
		h := scheduledRoom(t, "heat/schedule", "heat/manual")
		h.choose("heat/schedule", 2100, gap)
		h.run(200 * minute)
		h.choose("heat/manual", 1900, 0)
		h.expect("a later 19 °C is theirs", h.run(minute).Setpoint == 1900 && h.Preset == "heat/manual")
	}
}

func TestAHoldThatComesBackStillOwesTheSchedule(t *testing.T) {
	h := scheduledRoom(t, "heat/schedule", "heat/manual")
	h.choose("heat/away", 1600, 0)
	h.run(200 * minute)
	h.restart(0)
	h.choose("heat/manual", 1900, 0)
	h.run(minute)
	h.expect("it is resumed", h.Preset == "heat/schedule" && h.Left())
}

func TestAScheduleIsResumedThoughAnOrderIsEchoedOrHalfTaken(t *testing.T) {
	for _, first := range []string{"auto/Program", "auto/Manual", "heat/Program"} {
		h, orders := scheduledRoom(t, "auto/Program", "heat/Manual"), 0
		h.obey = func(order driver.Order) {
			if order.Preset == "" {
				h.Setpoint.Value = order.Setpoint
			} else if h.Preset, orders = order.Preset, orders+1; orders == 1 {
				h.Preset = first
			}
		}
		h.run(200 * minute)
		h.expect("it is sent again after "+first, h.Preset == "auto/Program" && orders == 2 && h.Left())
	}
}

func TestAScheduleThatWasOnlyShownLeavesNoHold(t *testing.T) {
	for stale, want := range map[protocol.Millis]string{90 * protocol.Second: "heat/schedule", 14 * minute: "heat/schedule", 16 * minute: "heat/manual"} {
		h := scheduledRoom(t, "heat/schedule", "heat/manual")
		h.choose("heat/schedule", 2100, 0)
		h.run(stale)
		h.choose("heat/manual", 1900, 0)
		h.run(200 * minute)
		h.expect("it ends in "+want, h.Preset == want && h.Left())
	}
}

func TestAThermostatThatWasOffStillOwesTheSchedule(t *testing.T) {
	for _, off := range []protocol.Millis{2 * protocol.Second, 30 * protocol.Second, 200 * minute} {
		for setpoint, want := range map[protocol.CentiC]string{2100: "heat/schedule", 2200: "heat/manual"} {
			h := scheduledRoom(t, "heat/schedule", "heat/manual")
			obey := h.obey
			h.Preset, h.Ungoverned, h.obey = "off/manual", true, nil
			h.run(off)
			h.Preset, h.Ungoverned, h.obey, h.Setpoint = "heat/manual", false, obey, celsius(setpoint)
			h.run(200 * minute)
			h.expect("it ends in "+want, h.Preset == want && h.Left())
		}
	}
}

func TestAScheduleMayBeOnlyShownAgainAndAgain(t *testing.T) {
	for _, gap := range []protocol.Millis{0, 4 * protocol.Second} {
		for between, echoes := range map[protocol.Millis]bool{4 * protocol.Second: true, 6 * protocol.Second: false, minute: false, 20 * minute: false} {
			for times := 2; times <= 4; times++ {
				h := scheduledRoom(t, "heat/schedule", "heat/manual")
				obey := h.obey
				if !echoes {
					h.obey = func(driver.Order) {}
				}
				for range times {
					h.run(between)
					h.choose("heat/schedule", 2100, gap)
					h.run(75 * protocol.Second)
					if times == 3 {
						h.restart(0)
						h.run(minute)
					}
					h.choose("heat/manual", 1900, gap)
				}
				h.obey = obey
				h.run(200 * minute)
				h.expect(fmt.Sprint("the schedule is resumed with ", gap, between, times), h.Preset == "heat/schedule" && h.Left())
			}
		}
	}
}

func TestAScheduleThatReturnsWithItsSetpointRenewsNoHold(t *testing.T) {
	h := namedRoom(t, map[protocol.CentiC]string{2100: "schedule", 1900: "manual"})
	h.run(181 * minute)
	for range 5 {
		h.obey(driver.Order{Setpoint: 1900})
		h.run(4 * minute)
	}
	h.expect("its resident's 19 °C stands", h.Setpoint.Value == 1900 && h.Left())
}

func TestAScheduleThatReturnsAfterACutRevivesNoHold(t *testing.T) {
	for _, freed := range []string{"manual", "schedule"} {
		names := map[protocol.CentiC]string{2100: "schedule", 1900: "manual"}
		h := namedRoom(t, names)
		names[2100] = freed
		for end := h.now.Add(200 * minute); h.Setpoint.Value != 2100 && h.now < end; {
			h.run(1)
		}
		h.run(3 * protocol.Second)
		h.choose("heat/schedule", 2100, 0)
		h.run(90 * protocol.Second)
		h.choose("heat/manual", 1900, 0)
		h.run(5 * minute)
		h.expect("its resident's 19 °C stands after "+freed, h.Setpoint.Value == 1900 && h.Left())
	}
}
