package timekeeper_test

import (
	"testing"
	"time"
)

// This one is expected to fail: it shows a fault that is still open (journal/bugs/trusted_hosts_outvote_right_devices.md).
func TestTrustedHostsThatRestartWrongStillOutvoteRightDevices(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -30 * time.Minute} {
		for _, clocks := range []uint32{1, 2, 10} {
			r := newRoom(t, 3, true)
			r.setAll(ahead)
			r.powerCut(30*time.Minute, clocks, 0)
			k := r.keepers[0]
			if off := k.Now().Time().Sub(r.now); !k.Trusted() || k.Withholds(0) || off.Abs() < time.Minute {
				t.Errorf("beside %d right devices, none is told a time that is %v ahead, so the fault is mended: take it out of the README's known issues", clocks, ahead)
			}
		}
	}
}

func TestAnAdministratorCanPreventOrMendAWrongTimeOnTrustedHosts(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -30 * time.Minute} {
		for _, synchronisedOnly := range []bool{false, true} {
			r := newRoom(t, 3, true)
			r.log.SynchronisedOnly = synchronisedOnly
			r.setAll(ahead)
			if r.powerCut(30*time.Minute, 10, 0); synchronisedOnly {
				r.expect(ahead, false)
			}
			r.giveWord(0)
			r.expect(0, true)
		}
	}
}
