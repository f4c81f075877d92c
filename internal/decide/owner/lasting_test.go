package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// Under a standing order a ledger never empties, so nothing may wait for that.

func TestAPeakOfDaysAgoGivesNoRoom(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newTightStreet(t)
	r.protect(r.standingOrder())
	r.metered(120, streetOther)
	r.metered(180, streetOther+20_000)
	r.metered(5*24*60, streetOther)
	l := &r.state.Transformers[0].Ledger
	if most := max(l.Headroom.Other[0], streetOther) + 12_000; l.PassedPeak > most {
		t.Errorf("the ledger still counts %d W of other load", l.PassedPeak)
	}
	r.checkReplicas()
}

func TestADeratingIsOverOnceProtectingTurnsFitUnderIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newStandingStreet(t)
	r.setLimit(streetLimit - 100)
	if r.metered(24*60, streetOther); r.state.Squeezed(r.state.Transformers[0], r.minute(0)) {
		t.Error("any turn that loses its room would still show as a change that is not in force")
	}
}

func TestOneSilentDeviceEndsNoProtectionAfterARestore(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, streetLimit)
	r.protect(r.standingOrder())
	r.metered(int(shard.Notice), streetOther) // no plan applies sooner, and every heater is running
	r.keepsLimit(57)
	r.homes[0].deaf, r.homes[0].mute = true, true
	r.restoreTo(roundTrip(t, r.state))
	if r.keepsLimit(30 * 60); len(r.planEnds()) < 15 {
		t.Errorf("%d homes take turns", len(r.planEnds()))
	}
}

func TestManySilentDevicesLeaveNoProtectedHomeColdAfterARestore(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, streetLimit)
	r.protect(r.standingOrder())
	r.metered(int(shard.Notice), streetOther) // no plan applies sooner, and every heater is running
	r.keepsLimit(57)
	for _, h := range r.homes[:11] {
		h.deaf, h.mute = true, true
	}
	r.restoreTo(roundTrip(t, r.state))
	if night := r.metered(30*60, streetOther); night.coldest < 20 {
		t.Errorf("a home fell to %.2f °C", night.coldest)
	}
}

func TestProtectionTakesItsHomesBackSoonAfterACancel(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for late := range 3 {
		r := newKnownStreet(t, 62_000)
		r.protect(r.standingOrder())
		order := r.admit(1, 640, 120, 1000)
		r.metered(32+5*late, streetOther)
		r.endCut(order)
		if r.metered(5, streetOther); r.heldHomes(r.minute(0), r.minute(120)) < 10 {
			t.Errorf("%d homes take turns", r.heldHomes(r.minute(0), r.minute(120)))
		}
	}
}

func TestSchedulesKeepToAFeedersLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var minutes [2]protocol.Minute
	for i, limit := range []protocol.Watts{120_000, 64_000} {
		r, order := limitedFeeder(t, limit)
		r.each(r.upgrade)
		order.From, order.Until = r.minute(0), protection.Standing
		r.protect(order)
		r.metered(30, streetOther)
		minutes[i] = r.pickupMinutes()
	}
	if mean := streetOther + pump*protocol.Watts(minutes[1])/40; minutes[1] == 0 || mean > 64_000 || minutes[0] <= minutes[1] {
		t.Errorf("the turns come to %v minutes, and %d W under the limit", minutes, mean)
	}
}

func TestAMeterThatDriftsLowInAFreezeAdmitsNoMoreReleases(t *testing.T) {
	t.Parallel()
	var released [2]int
	for drift := range released {
		r := newMeteredStreet(t, 66_000, 120)
		r.metered(30, usualOther)
		r.freeze()
		for m := range protocol.Watts(60) {
			r.metered(1, usualOther-250*m*protocol.Watts(drift))
		}
		r.each(func(h *home) {
			if r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err == nil {
				released[drift]++
			}
		})
	}
	if released[0] == 0 || released[1] > released[0] {
		t.Errorf("with a sound meter and a drifting one, %v homes were released", released)
	}
}

func TestADeviceThatStraysMakesNoChangeOutstanding(t *testing.T) {
	t.Parallel()
	r := newStandingStreet(t)
	r.homes[0].misreport = func(report *protocol.Report) { report.Fault = protocol.FaultDisobeys }
	r.metered(10, streetOther)
	if street := r.state.Transformers[0]; !r.state.Squeezed(street, r.minute(0)) || r.state.SqueezedByChange(street, r.minute(0)) {
		t.Error("it takes no room, or counts as an operator's change")
	}
	r.cutPower(90, r.homes...)
	for range 12 {
		if r.metered(5, streetOther); r.alarmed("not_in_force", "t0") {
			t.Fatal(r.alarmSays("not_in_force"))
		}
	}
}

func TestAReleaseInAPickupStarvesNoNeighbour(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, 50_000)
	r.each(r.upgrade)
	r.protect(r.standingOrder())
	r.metered(30, streetOther)
	r.cutPower(120, r.homes...)
	r.metered(12, streetOther)
	exclusions["release"](r, r.homes[3])
	r.metered(10, streetOther)
	if r.alarmed("not_in_force", "t0") {
		t.Error(r.alarmSays("not_in_force"))
	}
	r.metered(38, streetOther)
	for hour := 2; hour <= 4; hour++ {
		var drawn float64
		r.each(func(h *home) { drawn -= h.drawn })
		peak := r.metered(60, streetOther).peak
		if r.each(func(h *home) { drawn += h.drawn }); drawn < 20*1360 || hour == 2 && peak > 50_000+pump {
			t.Errorf("in hour %d the homes drew %.0f Wh, and the load reached %d W", hour, drawn, peak)
		}
	}
}

func TestARestoreInAPickupLeavesItsFirstHour(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newKnownStreet(t, 62_000)
	r.each(r.upgrade)
	r.protect(r.standingOrder())
	r.metered(30, streetOther)
	backup := roundTrip(t, r.state)
	r.cutPower(120, r.homes...)
	r.metered(5, streetOther)
	r.restoreTo(backup)
	r.change(&shard.Freeze{})
	for _, picking := range []bool{true, false} {
		if r.metered(45, streetOther); r.homes[19].heater.PickingUp() != picking {
			t.Errorf("picking up should be %t", picking)
		}
	}
}
