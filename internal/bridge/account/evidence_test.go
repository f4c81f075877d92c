package account_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

// moveEnd issues the hold that a home stores, with another end some minutes from now.
func (r *rig) moveEnd(h *home, until protocol.Minute) {
	hold := h.entries[0].Hold
	hold.Until = r.now.Minute() + until
	r.issue(0, hold)
}

// stop kills the only bridge for some minutes.
func (r *rig) stop(d int) {
	r.bridges[0].Account, r.bridges[0].deadUntil = nil, r.now.Add(minutes(d))
}

func TestAWriteOnItsWayUndoesNoOverride(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"with no fault":      func(*rig) {},
		"through a crash":    func(r *rig) { r.stop(10) },
		"with no dispatcher": func(r *rig) { r.bridges[0].cutOffUntil = r.now.Add(minutes(25)) },
	} {
		r, h := withOneHold(t, 8)
		r.losses = 100
		r.moveEnd(h, 300)
		r.run(200 * protocol.Second)
		r.dismiss(h)
		r.losses = 0
		r.pass(h, device.Errand{Kind: device.Write, Entry: device.Entry{Version: h.issued, Hold: h.offered().Hold}})
		meanwhile(r)
		if r.run(minutes(18)); len(h.entries) > 0 {
			t.Errorf("%s the room is held again: %s", name, h)
		}
		if r.run(minutes(10)); h.overrides != 1 {
			t.Errorf("%s, %d overrides are recorded", name, h.overrides)
		}
	}
}

func TestNoOverrideIsMadeUpFromWhatABridgeDid(t *testing.T) {
	for name, play := range map[string]func(*rig, *home){
		"a moved end that passes while it is down": func(r *rig, h *home) {
			r.moveEnd(h, 20)
			r.run(minutes(5))
			r.stop(30)
		},
		"a copy from before a moved end": func(r *rig, h *home) {
			old := slices.Clone(r.bridges[0].stores)
			r.moveEnd(h, 100)
			r.run(minutes(5))
			r.stop(1)
			r.bridges[0].stores, r.bridges[0].copied = old, true
		},
		"a take-back by a standby that stopped before it answered": func(r *rig, h *home) {
			own, runs := slices.Clone(r.bridges[0].stores), r.bridges[0].runs
			r.release(0)
			r.run(minutes(2))
			r.stop(1)
			r.bridges[0].stores, r.bridges[0].runs = own, runs
		},
		"a standby's take-back, and a short run that missed the thermostat": func(r *rig, h *home) {
			own, runs := slices.Clone(r.bridges[0].stores), r.bridges[0].runs
			r.release(0)
			r.run(minutes(2))
			r.stop(1)
			r.bridges[0].stores, r.bridges[0].runs = own, slices.Concat(runs, []device.Run{{From: r.now, Until: r.now.Add(minutes(1))}})
		},
		"a copy from before one of a write's repeats was removed": func(r *rig, h *home) {
			repeat := h.entries[0]
			repeat.Ref = "repeat"
			h.entries, h.revision = append(h.entries, repeat), h.revision+1
			r.run(minutes(4))
			r.stop(1)
			h.entries, r.bridges[0].copied = h.entries[1:], true
			r.moveEnd(h, 300)
			r.moveEnd(h, 250)
		},
		"a copy from before a release": func(r *rig, h *home) {
			old, runs := slices.Clone(r.bridges[0].stores), r.bridges[0].runs
			r.release(0)
			r.run(minutes(10))
			r.stop(1)
			r.bridges[0].stores, r.bridges[0].runs = old, runs // nothing on its host says so
		},
	} {
		r, h := withOneHold(t, 8)
		play(r, h)
		if r.run(minutes(100)); h.overrides > 0 || h.held != h.issued {
			t.Errorf("after %s, %d overrides are recorded: %s", name, h.overrides, h)
		}
	}
}

func TestAnOverrideIsRecordedOnceWhateverStoresAreLost(t *testing.T) {
	r, h := withOneHold(t, 8)
	for range 3 {
		r.bridges[0].wipe()
		r.stop(1)
		r.run(minutes(10))
		r.dismiss(h)
		if r.run(minutes(5)); h.overrides != 1 {
			t.Fatalf("%d are recorded", h.overrides)
		}
	}
}

func TestACopyWhoseLastNoteHasTheNumberOfAnOverrideDoesNotRecordItAgain(t *testing.T) {
	r, h := withOneHold(t, 8)
	old := slices.Clone(r.bridges[0].stores)
	r.dismiss(h)
	r.run(minutes(5))
	r.stop(1)
	old[0].Memory.LastNote = h.recorded
	r.bridges[0].stores, r.bridges[0].copied = old, true
	if r.run(minutes(10)); h.overrides != 1 {
		t.Errorf("%d are recorded", h.overrides)
	}
}

func TestAnOverrideIsRecordedThoughPlansAreOpenThatAnotherBridgeMayHaveActedOn(t *testing.T) {
	for name, before := range map[string]func(*rig, *home){
		"a lost store": func(r *rig, _ *home) { r.bridges[0].wipe() },
		"an earlier end that never landed": func(r *rig, h *home) {
			r.moveEnd(h, 12)
			r.moveEnd(h, 250)
			r.run(minutes(25))
		},
	} {
		r, h := withOneHold(t, 8)
		r.losses = 100
		before(r, h)
		r.stop(5)
		r.moveEnd(h, 300)
		r.moveEnd(h, 200)
		r.run(minutes(1))
		r.dismiss(h)
		if r.run(minutes(10)); h.overrides != 1 {
			t.Errorf("after %s, %d overrides are recorded: %s", name, h.overrides, h)
		}
	}
}

func TestARestartExcusesNoOverrideIfNoStandbyWasHeardMeanwhile(t *testing.T) {
	r, h := withOneHold(t, 8)
	r.stop(10)
	r.run(minutes(1))
	r.release(0)
	r.dismiss(h)
	if r.run(minutes(20)); h.overrides != 1 {
		t.Errorf("%d are recorded: %s", h.overrides, h)
	}
}

func TestEcobeesHistoryShowsAnOverrideInAnOutageThatOutlastsItsHold(t *testing.T) {
	for name, outage := range map[string]func(*rig){
		"the bridge": func(r *rig) { r.stop(120) },
		"the cloud":  func(r *rig) { r.downUntil = r.now.Add(minutes(120)) },
		"the home's link": func(r *rig) {
			r.homes[0].offline, r.homes[1].offline = true, true
			r.later.Add(r.now.Add(minutes(120)), func() { r.homes[0].offline, r.homes[1].offline = false, false })
		},
	} {
		r := newRig(t, 1, 2, 1)
		r.step = 5 * protocol.Second
		withEcobee(r)
		r.run(minutes(3))
		r.issue(0, r.holdIn(10, 90))
		r.issue(1, r.holdIn(10, 90))
		r.run(minutes(20))
		outage(r)
		r.run(minutes(20))
		r.dismiss(r.homes[0])
		if r.run(minutes(140)); r.homes[0].overrides != 1 || r.homes[1].overrides != 0 {
			t.Errorf("with %s down, %d overrides are recorded for a dismissal, and %d for none", name, r.homes[0].overrides, r.homes[1].overrides)
		}
	}
}

func TestNoOverrideIsMadeUpFromPlansThatTheDispatcherNoLongerCharges(t *testing.T) {
	for name, play := range map[string]func(*rig, *home){
		"a release that has lapsed unanswered": func(r *rig, h *home) {
			r.release(0)
			r.run(minutes(2))
			r.stop(int(h.dismissed-r.now.Minute()) + 120)
		},
		"a take-back that has been declined": func(r *rig, h *home) {
			r.release(0)
			r.run(minutes(2))
			r.stop(1)
			h.held, h.plans = 0, nil
		},
	} {
		r := newRig(t, 1, 1, 1)
		r.step = 5 * protocol.Second
		withEcobee(r)
		r.run(minutes(3))
		r.issue(0, r.holdIn(10, 90))
		r.run(minutes(30))
		b, h := r.bridges[0], r.homes[0]
		old := slices.Clone(b.stores)
		play(r, h)
		b.stores, b.copied = old, true
		if r.run(b.deadUntil.Sub(r.now) + minutes(30)); h.overrides > 0 {
			t.Errorf("after %s, an override is recorded: %s", name, h)
		}
	}
}

func TestAHoldThatIsWatchedToItsEndNeedsNoHistory(t *testing.T) {
	r, _ := withOneHold(t, 8)
	r.refuse = func(request *account.Request) (none account.Reply) {
		if request.Recalls() {
			t.Error("it asks for one")
		}
		return none
	}
	r.run(minutes(240))
}

func TestAnOverrideThatIsSeenBeforeTheTimeIsKnownIsRecorded(t *testing.T) {
	for _, dismissals := range []int{0, 1} {
		r, h := withOneHold(t, 8)
		r.stop(1)
		r.bridges[0].cutOffUntil = (h.entries[0].Hold.Until + 10).Start()
		if r.run(minutes(10)); dismissals > 0 {
			r.dismiss(h)
		}
		r.run(r.bridges[0].cutOffUntil.Sub(r.now) - minutes(3))
		r.stop(1) // the hold would be over by now
		if r.run(r.bridges[0].cutOffUntil.Sub(r.now) + minutes(10)); h.overrides != dismissals {
			t.Errorf("%d of %d are recorded: %s", h.overrides, dismissals, h)
		}
	}
}

// Servers that have all restarted on unsynchronised clocks tell no time until devices have confirmed it.
func TestABridgeThatHasNotBeenToldTheTimeReportsThatOfItsCloud(t *testing.T) {
	r := newRig(t, 1, 1, 1)
	withEcobee(r)
	r.timeless = true
	r.run(minutes(2))
	if age := r.now.Sub(r.homes[0].report.At); age < 0 || age > account.ReportEvery+5*protocol.Second {
		t.Errorf("it reports the time as %d, at %d", r.homes[0].report.At, r.now)
	}
}

func TestAHoldThatRanUnseenIsNeverDeclined(t *testing.T) {
	for _, inTouch := range []bool{true, false} {
		r := newRig(t, 1, 1, 1)
		r.run(minutes(3))
		h, plan := r.homes[0], r.issue(0, r.holdIn(8, 40))
		r.run(5 * protocol.Second)
		if r.downUntil = r.now.Add(minutes(50)); !inTouch {
			h.onlineAt = r.now.Add(minutes(45))
		}
		if r.run(minutes(150)); h.report.Declined != 0 || (h.held == plan.Version) != inTouch || r.bridges[0].stores[0].Memory.Writing.Plan != nil {
			t.Errorf("with a thermostat that stayed in touch (%t): %s", inTouch, h)
		}
	}
}

func TestARestoreDelaysNoAnswer(t *testing.T) {
	r, h := withOneHold(t, 120)
	h.issued = protocol.FirstVersion(1) - 1
	r.issue(0, protocol.Hold{})
	if r.run(minutes(8)); len(h.entries) > 0 || h.held != h.issued {
		t.Error(h)
	}
}

func TestABridgeThatCannotWriteSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		fails func(r *account.Request, count int) bool
		reply account.Reply
	}{
		"one refusal that asks for an hour": {func(_ *account.Request, count int) bool { return count == 1 }, account.Reply{Fault: protocol.FaultCloudThrottles, Unsent: true, Wait: protocol.Hour}},
		"a token that may only read":        {func(r *account.Request, _ int) bool { return r.Errand.Kind == device.Write }, account.Reply{Fault: protocol.FaultCloudLogin, Unsent: true}},
		"failing looks":                     {func(r *account.Request, _ int) bool { return !r.Surveys() }, account.Reply{Fault: protocol.FaultCloudDown}},
	} {
		r := newRig(t, 1, 5, 1)
		r.run(minutes(4))
		var requests, surveys int
		r.refuse = func(request *account.Request) (reply account.Reply) {
			if requests++; request.Surveys() {
				surveys++
			}
			if c.fails(request, requests) {
				reply = c.reply
			}
			return reply
		}
		r.run(minutes(3))
		r.issue(0, r.holdIn(30, 60))
		if r.run(minutes(18)); r.homes[4].report.Fault != c.reply.Fault || surveys > 7 {
			t.Errorf("after %s, another thermostat reports fault %d, and there were %d surveys", name, r.homes[4].report.Fault, surveys)
		}
	}
}

func TestALongRetryAfterKeepsNoRoomHeld(t *testing.T) {
	r, h := withOneHold(t, 8)
	r.refuse = func(*account.Request) account.Reply {
		r.refuse = nil
		return account.Reply{Fault: protocol.FaultCloudThrottles, Unsent: true, Wait: protocol.Hour}
	}
	r.run(minutes(4))
	r.release(0)
	if r.run(minutes(6)); len(h.entries) > 0 {
		t.Error(h)
	}
}

func TestAThermostatWhoseWritesNeverLandIsNotPromised(t *testing.T) {
	r := newRig(t, 1, 1, 1)
	r.losses = 100
	r.run(minutes(1))
	r.issue(0, r.holdIn(60, 90))
	if r.run(minutes(20)); r.homes[0].report.Fault != protocol.FaultCloudRejects {
		t.Errorf("it reports fault %d", r.homes[0].report.Fault)
	}
}

func TestAThermostatWithOldReadingsIsNotPromised(t *testing.T) {
	r := newRig(t, 1, 1, 1)
	r.homes[0].readings = []device.Reading{{RunTime: protocol.RunTime{At: r.now}}}
	for _, want := range []protocol.Fault{0, protocol.FaultCloudGarbled} {
		if r.run(minutes(35)); r.homes[0].report.Fault != want {
			t.Errorf("it reports fault %d, and not %d", r.homes[0].report.Fault, want)
		}
	}
}

func TestARestartKeepsTheNoticeThatAThrottlingCloudNeeds(t *testing.T) {
	r := newRig(t, 1, 300, 1)
	r.allowance = 20
	r.run(minutes(4))
	agreed := account.New(account.Config{Limits: r.limits, Members: slices.Repeat([]account.Member{{Store: new(device.RAMStore)}}, 300)}).Census(0).Notice
	for i := range r.homes {
		r.issue(i, r.holdIn(100, 120))
	}
	r.run(minutes(10))
	b := r.bridges[0]
	b.pace = b.Pace()
	r.stop(0)
	if r.run(protocol.Second); b.Census(0).Notice < 2*agreed {
		t.Errorf("it asks for %d minutes, where the agreed allowance needs %d", b.Census(0).Notice, agreed)
	}
}

func TestTurningDownUnderTwoEndsIsOneOverride(t *testing.T) {
	r, h := withOneHold(t, 8)
	r.moveEnd(h, 300)
	r.run(minutes(1))
	r.bridges[0].wipe()
	r.stop(1)
	h.setpoint = 1250
	h.excuse()
	if r.run(minutes(5)); h.overrides != 1 || len(h.entries) > 0 {
		t.Errorf("%d overrides are recorded: %s", h.overrides, h)
	}
}

func TestAfterALostStoreAWriteOnItsWayStillUndoesAnOverride(t *testing.T) {
	r, h := withOneHold(t, 8)
	r.losses = 100
	r.moveEnd(h, 300)
	r.run(minutes(1))
	r.bridges[0].wipe()
	r.stop(5)
	r.dismiss(h)
	r.losses = 0
	r.pass(h, device.Errand{Kind: device.Write, Entry: device.Entry{Version: h.issued, Hold: h.offered().Hold}})
	r.run(minutes(30))
	knownbug.Expect(t, "ecobee_override_without_evidence_is_missed", h.overrides == 0 && h.wasHeld, "%d overrides are recorded: %s", h.overrides, h)
}

func TestARemovalThatIsKeptForAnAbsentThermostatStillHasNoBooking(t *testing.T) {
	r, h := withOneHold(t, 30)
	entry := h.entries[0]
	r.losses = 100
	r.issue(0, protocol.Hold{})
	r.run(minutes(1))
	h.offline = true
	r.run(minutes(60))
	booked := slices.ContainsFunc(h.plans, func(p *protocol.Plan) bool { return p.Caps.At(r.now.Minute()) > 0 && p.Hold.Any() })
	kept := h.removedAt[entry.Version] != 0 // such a cloud passes it on now, as the link returns
	knownbug.Expect(t, "kept_removal_restarts_a_room_unbooked", kept && h.wasHeld && !booked, "a removal is kept (%t), and a restart is booked (%t)", kept, booked)
}
