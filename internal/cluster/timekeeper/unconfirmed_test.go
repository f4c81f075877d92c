package timekeeper_test

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/protocol"
)

func TestWrongHostsThatNobodyVouchesForGiveNoTimeBesidePlans(t *testing.T) {
	remedies := map[string]func(*room){
		"a word":         func(r *room) { r.giveWord(0) },
		"a time service": func(r *room) { r.setAll(0); r.synchronise(true, true, true) },
		"right clocks":   func(r *room) { r.setAll(0); r.devices = new(time.Duration) },
	}
	for _, ahead := range []time.Duration{10 * time.Second, 30 * time.Second, -30 * time.Second, time.Hour, -20 * time.Minute} {
		for _, clocks := range []uint32{0, 1, 20} {
			for name, remedy := range remedies {
				t.Run(fmt.Sprint(ahead, clocks, name), func(t *testing.T) {
					r := newRoom(t, 3, true)
					r.setAll(ahead)
					r.powerCut(30*time.Minute, clocks, 0)
					if r.expect(ahead, false); !r.keepers[0].Withholds(0) {
						t.Error("devices are told it")
					}
					remedy(r)
					r.report(clocks, 0)
					r.report(clocks, 0)
					if r.expect(0, true); r.keepers[0].Wary() || r.keepers[0].Withholds(0) {
						t.Error("devices are still held up")
					}
				})
			}
		}
	}
}

func TestPromptReportsConfirmUnsynchronisedHosts(t *testing.T) {
	const late, fast = -90 * time.Second, 30 * time.Second
	for name, c := range map[string]struct {
		offsets   map[time.Duration]int
		confirmed bool
	}{
		"one clock":                {map[time.Duration]int{-time.Second: 1}, true},
		"most are late":            {map[time.Duration]int{0: 5, late: 15}, true},
		"a few are fast":           {map[time.Duration]int{0: 15, fast: 5}, true},
		"one is as wrong as hosts": {map[time.Duration]int{0: 1, -fast: 19}, false},
		"delay hides slow hosts":   {map[time.Duration]int{0: 8, fast: 12}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoom(t, 3, true)
			r.restart()
			var who uint32
			for off, devices := range c.offsets {
				for range devices {
					r.keepers[0].HearDevice(who, protocol.InstantOf(r.now.Add(off)))
					who++
				}
			}
			if r.run(time.Minute); !c.confirmed {
				r.expectDoubt(timekeeper.Unconfirmed)
			} else if r.expect(0, true); r.keepers[0].Wary() {
				t.Error("it is wary")
			}
		})
	}
}

func TestUnconfirmedHostsGiveTheTimeOnceTheyAreTrustedOrPlansHaveEnded(t *testing.T) {
	for _, remedy := range []func(*room){func(r *room) { r.log.HostsTrusted = true }, func(r *room) { r.run(8 * time.Hour) }} {
		r := newRoom(t, 3, true)
		r.powerCut(30*time.Minute, 0, 0)
		r.expectDoubt(timekeeper.Unconfirmed)
		remedy(r)
		r.run(time.Minute)
		if r.expect(0, true); r.keepers[0].Withholds(0) {
			t.Error("devices are still held up")
		}
	}
}

func TestLateReportsVetoNoTimeThatDevicesHaveRepeated(t *testing.T) {
	for fleet, repeating := range map[int]time.Duration{20: 10 * time.Second, 600_000: 6 * time.Minute} {
		for _, off := range []time.Duration{-200 * time.Second, -time.Hour, time.Hour} {
			r := newSynchronisedRoom(t)
			r.powerCut(30*time.Minute, 0, 0)
			r.log.Devices, r.speaking, r.devices = fleet, 20, new(time.Duration)
			r.run(repeating)
			r.start(1) // it learns from the others that the time has been repeated
			r.run(time.Second)
			r.devices = &off
			r.run(5 * time.Minute)
			r.expect(0, off < 0)
			r.expectProven(false)
		}
	}
}

func TestDevicesThatReturnSoonAfterOthersWereToldATimeStillVetoIt(t *testing.T) {
	r := newSynchronisedRoom(t)
	r.setAll(time.Hour)
	r.powerCut(30*time.Minute, 0, 0)
	r.log.Devices, r.speaking, r.devices = 600_000, 20, new(time.Hour)
	r.run(3 * time.Minute)
	r.devices = new(time.Duration)
	r.run(time.Minute)
	r.expectDoubt(timekeeper.Vetoed)
}
