package owner_test

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// stuck reports whether a transformer's not_in_force is critical, as it is if some home's wait is not planned.
func (r *rig) stuck(transformer string) bool {
	return slices.ContainsFunc(r.view(owner.Query{Alarms: true}).Alarms, func(a schema.Alarm) bool {
		return a.Code == "not_in_force" && a.Transformer == transformer && a.Severity == schema.Critical
	})
}

func TestHomesThatTakeTurnsAfterACancelRaiseTheAlarmInFiveMinutes(t *testing.T) {
	t.Parallel()
	r, order, _ := newPreheatedStreet(t, 70_000, 30)
	cutOff(r.homes[:2], true)
	r.endCut(order)
	for _, which := range []string{"first", "second"} {
		if r.run(4); r.alarmed("not_in_force", "t0") {
			t.Errorf("the %s owner raises the alarm after four minutes", which)
		}
		r.run(2)
		left, says := r.outstanding(schema.OutstandingQuery{}), r.alarmSays("not_in_force")
		if left.Reachable < 10 || !strings.Contains(says, "in "+schema.Count(left.Reachable, "home")+" in touch") || r.stuck("t0") {
			t.Errorf("outstanding: %+v; the %s owner must warn of that, and says %q", left, which, says)
		}
		r.failOver()
	}
	cutOff(r.homes[:2], false)
	if r.run(12 * 60); !r.outstanding(schema.OutstandingQuery{}).InForce() || r.alarmed("not_in_force", "t0") {
		t.Errorf("after twelve hours: %q", r.alarmSays("not_in_force"))
	}
}

func TestADeviceThatTakesNoPlanIsNotLostAmongHomesThatTakeTurns(t *testing.T) {
	t.Parallel()
	r, order, _ := newPreheatedStreet(t, 78_000, 30)
	r.homes[19].deaf = true
	r.endCut(order)
	if r.run(7); !r.stuck("t0") || !strings.Contains(r.alarmSays("not_in_force"), "in 1 home in touch: h19.") {
		t.Errorf("the alarm must be critical, and name h19: %q", r.alarmSays("not_in_force"))
	}
}

func TestHomesThatOverstayAnEndedOrderRaiseTheAlarm(t *testing.T) {
	t.Parallel()
	r := newCarStreet(t)
	r.protect()
	r.metered(135, carStreetOther)
	if left := r.outstanding(schema.OutstandingQuery{}); left.Reachable == 0 || !r.alarmed("not_in_force", "t0") {
		t.Errorf("outstanding: %+v; the alarm says %q", left, r.alarmSays("not_in_force"))
	}
}

// An override lasts as long as the plan that the device then had. One that crossed it can have the same cut, and a longer recovery.
func TestACancelTakesBackTheRecoveryThatOutlastsAnOverride(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{68_000, 100_000} {
		r := newSilentRig(t, 1, 20)
		r.setLimit(limit)
		r.run(120)
		old, overriders := r.admit(1, 40, 60, 1000), r.homes[:4]
		r.run(20)
		for _, h := range overriders {
			h.heater.Override(r.timer(), 0)
		}
		amended := r.admit(2, 30, 120, 1000, replacing(1))
		r.endCut(old)
		r.run(13)
		heldAfter := func(h *home) bool {
			return h.heldOff(max(r.minute(shard.Notice), r.state.Devices[r.slot(h)].FreedUntil()), r.minute(protocol.Horizon)) > 0
		}
		if !slices.ContainsFunc(overriders, heldAfter) {
			t.Fatalf("under %d W, no plan outlasts an override", limit)
		}
		r.endCut(amended)
		for range 14 * 12 {
			r.run(5)
			for _, h := range overriders {
				if heldAfter(h) && !r.isOutstanding(h) || h.heater.Mode() == protocol.ModePlan {
					t.Fatalf("under %d W, %s is in mode %v and has a cancelled plan; outstanding: %t", limit, h.id, h.heater.Mode(), r.isOutstanding(h))
				}
			}
		}
	}
}
