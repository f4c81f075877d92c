package steward

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

// Orders are lost, late or rounded, readings are stale, the disk fails and the hub crashes, while the resident does nothing.
func TestNothingThatTheHubDoesIsTakenForTheResident(t *testing.T) {
	const own = 2100
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		one := func(in int) bool { return random.IntN(in) == 0 }
		var disk Kept
		calm := false
		store := func(k *Kept) error {
			if !calm && one(10) && seed%3 == 0 {
				return errors.New("full")
			}
			disk, disk.Dial.Given = *k, slices.Clone(k.Dial.Given)
			return nil
		}
		h := hand{keeper: &keeper{store: store}, slack: setpointSlack}
		shown, onItsWay, wanted := int32(own), int32(0), int32(own)
		for timer := protocol.Hour; timer < 2*protocol.Hour; timer += 2 * protocol.Second {
			if calm = timer > 110*protocol.OneMinute; calm {
				wanted = own
			} else if one(15) {
				wanted = []int32{own, 1900, 1950, 2000, 2150}[random.IntN(5)]
			}
			if !calm && one(50) {
				h = hand{keeper: &keeper{Kept: disk, store: store}, slack: setpointSlack}
			}
			read := shown
			if !calm && timer%(40*protocol.Second) == 20*protocol.Second {
				read = 1250
			}
			// The resident's own setting is sent even if that cannot be stored, and after a crash it then looks like an override.
			if h.see(timer, read, true) && seed%3 != 0 || h.own() != own {
				t.Fatalf("seed %d: %d is taken for the resident's, with %+v stored", seed, shown, disk.Dial)
			}
			if onItsWay != 0 {
				shown, onItsWay = onItsWay, 0
			}
			h.wanted = wanted
			if setting, send := h.turn(timer, false); send && (calm || !one(4)) {
				if onItsWay = setting; seed%2 == 0 {
					onItsWay = setting / 100 * 100
				}
			}
		}
		if shown != own || disk.Altered() {
			t.Fatalf("seed %d: it is left at %d, with %+v stored", seed, shown, disk.Dial)
		}
	}
}

func TestALateEchoOfAnIgnoredOrderIsNoOverride(t *testing.T) {
	h := hand{keeper: &keeper{store: func(*Kept) error { return nil }}, wanted: 1900}
	for second := protocol.Millis(2); second < 60; second += 2 {
		shown := int32(2100)
		if second == 14 {
			shown = 1900
		}
		if h.see(second*protocol.Second, shown, true) {
			t.Fatalf("it is overridden after %d s", second)
		}
		h.turn(second*protocol.Second, false)
	}
}

func TestAResidentWhoStepsUpJustAfterAnOrderOverrides(t *testing.T) {
	h, overridden := hand{keeper: &keeper{store: func(*Kept) error { return nil }}, wanted: 1900, slack: setpointSlack}, false
	for i, shown := range []int32{2100, 1900, 1950, 2000, 2050, 2050, 2050, 2050} {
		timer := protocol.Millis(i+1) * 2 * protocol.Second
		if overridden = h.see(timer, shown, true); overridden {
			break
		}
		h.turn(timer, false)
	}
	if !overridden || h.own() != 2050 {
		t.Errorf("each press is taken for a rounding of the last, and %+v is kept", h.keeper.Dial)
	}
}

func TestASmallChangeToASettledOrderIsTheResidents(t *testing.T) {
	for _, c := range []struct {
		polled, overrides bool
		after             protocol.Millis
	}{{false, true, protocol.OneMinute}, {true, true, 6 * protocol.OneMinute}, {true, false, protocol.OneMinute}} {
		for _, changed := range []int32{1870, 1889, 1899, 1910} {
			h, shown, overridden := hand{keeper: &keeper{store: func(*Kept) error { return nil }}, wanted: 1900, slack: setpointSlack, polled: c.polled}, int32(2100), false
			for timer := 2 * protocol.Second; timer < 15*protocol.OneMinute && !overridden; timer += 2 * protocol.Second {
				if timer == c.after {
					shown = changed
				}
				overridden = h.see(timer, shown, true)
				if setting, send := h.turn(timer, false); send {
					shown = setting
				}
			}
			if overridden != c.overrides || h.own() == changed != c.overrides {
				t.Errorf("%+v: after a change to %d, %+v is kept", c, changed, h.keeper.Dial)
			}
		}
	}
}

func TestOneLostOrderBehindALongEchoDoesNoHarm(t *testing.T) {
	for _, lost := range []int32{1900, 2100} {
		h := hand{keeper: &keeper{store: func(*Kept) error { return nil }}, slack: setpointSlack, polled: true}
		shown, set := int32(2100), int32(2100)
		for timer := 2 * protocol.Second; timer < 20*minute; timer += 2 * protocol.Second {
			if timer%minute == 0 {
				shown = set
			}
			if h.see(timer, shown, true) || h.own() != 2100 {
				t.Fatalf("%d is taken for the resident's after %v", shown, timer.Duration())
			}
			if h.wanted = 1900; timer > 10*minute {
				h.wanted = 2100
			}
			if setting, send := h.turn(timer, false); send && setting == lost {
				shown, lost = setting, 0
			} else if send {
				shown, set = setting, setting
			}
		}
	}
}
