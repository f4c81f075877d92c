package timekeeper_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/verify/knownbug"
)

// newTrustedRoom has hosts with no time service, whose clocks an administrator has chosen to trust.
func newTrustedRoom(t *testing.T, servers int, busy bool) *room {
	r := newRoom(t, servers, busy)
	r.log.HostsTrusted = true
	return r
}

func TestTwoRightWitnessesVetoTrustedHostsThatRestartWrong(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -30 * time.Minute} {
		for _, clocks := range []uint32{1, 2, 10} {
			r := newTrustedRoom(t, 3, true)
			r.setAll(ahead)
			r.meters = clocks == 1
			r.powerCut(30*time.Minute, clocks, 0)
			r.expectDoubt(timekeeper.Vetoed)
			r.setAll(0)
			r.devices = new(time.Duration)
			r.run(time.Minute)
			r.expect(0, true)
		}
	}
}

// It is the same input as one wrong device beside right hosts, and the administrator has said which to believe.
func TestOneWitnessDoesNotVetoTrustedHosts(t *testing.T) {
	r := newTrustedRoom(t, 3, true)
	r.setAll(time.Hour)
	r.powerCut(30*time.Minute, 1, 0)
	r.expect(time.Hour, true)
	r.expectProven(false)
}

func TestASlowDeviceAndALateFeedDoNotVetoRightHosts(t *testing.T) {
	for _, late := range []time.Duration{10 * time.Minute, 18 * time.Minute, time.Hour} {
		r := newTrustedRoom(t, 3, true)
		r.meters, r.metersLate = true, late
		r.powerCut(30*time.Minute, 1, -10*time.Minute)
		r.expect(0, true)
	}
}

func TestDevicesWithNoClockDoNotEndTheHearingOfTrustedHosts(t *testing.T) {
	r := newTrustedRoom(t, 3, true)
	r.setAll(time.Hour)
	r.restart()
	for who := range uint32(18) {
		r.keepers[0].HearDevice(2+who, 0)
	}
	if r.run(20 * time.Second); !r.keepers[0].Withholds(0) {
		t.Error("a wrong time is told before those with clocks can speak")
	}
	r.devices, r.speaking = new(time.Duration), 2
	r.run(time.Minute)
	r.expectDoubt(timekeeper.Vetoed)
}

// To the servers this is the same input as wrong hosts beside right devices, so it costs time.
func TestRightTrustedHostsWaitBesideDevicesThatAreWrongAlike(t *testing.T) {
	for name, remedy := range map[string]func(*room){
		"a time service": func(r *room) { r.synchronise(true, false, false) },
		"a word":         func(r *room) { r.giveWord(0) },
		"the plans' end": func(r *room) { r.run(8 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newTrustedRoom(t, 3, true)
			r.powerCut(30*time.Minute, 4, -10*time.Minute)
			r.expect(0, false)
			remedy(r)
			r.run(time.Minute)
			if r.expect(0, true); r.keepers[0].Wary() || r.keepers[0].Withholds(0) {
				t.Error("devices are still held up")
			}
		})
	}
}

func TestAnAdministratorCanPreventOrMendAWrongTimeOnTrustedHosts(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -30 * time.Minute} {
		for _, synchronisedOnly := range []bool{false, true} {
			r := newTrustedRoom(t, 3, true)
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

func TestTwoDevicesThatAreWrongAlikeStillStopRightTrustedHosts(t *testing.T) {
	for _, meters := range []bool{false, true} {
		r := newTrustedRoom(t, 3, true)
		r.meters = meters
		r.powerCut(30*time.Minute, 2, -10*time.Minute)
		doubt := r.keepers[0].Doubt()
		knownbug.Expect(t, "two_wrong_devices_stop_right_servers", doubt == timekeeper.Vetoed, "with meters %v the doubt is %v", meters, doubt)
	}
}
