package account_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/protocol"
)

var seeds = flag.Uint64("seeds", 6, "how many seeds to try faults on")
var firstSeed = flag.Uint64("first-seed", 0, "the first of them")

// replan gives a home a new hold, another end, or none. It does not wait for answers.
func (r *rig) replan(member int) {
	h, now := r.homes[member], r.now.Minute()
	soon := protocol.Minute(7 + r.dice.IntN(25))
	var hold protocol.Hold
	var busyUntil protocol.Minute
	for _, p := range h.plans {
		if busyUntil = max(busyUntil, p.End()); p.Hold.Any() {
			hold = p.Hold
		}
	}
	switch {
	case now < h.overriddenUntil:
	case now >= busyUntil:
		r.issue(member, r.holdIn(soon, soon+20+protocol.Minute(r.dice.IntN(120))))
	case hold.From > now && r.chance(40):
		r.issue(member, protocol.Hold{})
	case r.chance(15):
		r.issue(member, hold)
	case hold.Until > now+protocol.EarlyRise:
		hold.Until = max(now, hold.From) + protocol.EarlyRise + soon + protocol.Minute(r.dice.IntN(2)*r.dice.IntN(90))
		r.issue(member, hold)
	}
}

// mishap does one thing to a bridge, the cloud or a thermostat.
func (r *rig) mishap() {
	b, h := r.bridges[r.dice.IntN(len(r.bridges))], r.homes[r.dice.IntN(len(r.homes))]
	switch r.dice.IntN(8) {
	case 0, 1, 2:
		b.Account, b.deadUntil = nil, r.within(minutes(1+r.dice.IntN(2)*20))
		if r.chance(10) {
			b.wipe()
		}
	case 3:
		b.cutOffUntil = r.within(minutes(40))
	case 4:
		r.downUntil = r.within(minutes(1 + r.dice.IntN(2)*45))
	case 5, 6:
		h.offline = true
		r.later.Add(r.within(minutes(45)), func() { h.offline, h.onlineAt = false, r.now })
	default:
		r.dismiss(h)
	}
}

// excuse lets a room restart with no booking, until its plans have ended.
func (h *home) excuse() {
	for _, p := range h.plans {
		h.dismissed = max(h.dismissed, p.End())
	}
}

// release frees a home with no booking.
func (r *rig) release(member int) {
	h := r.homes[member]
	h.excuse()
	plan := &protocol.Plan{Version: h.issued + 1, AdoptBy: h.dismissed}
	h.issued, h.plans = plan.Version, append(h.plans, plan)
	r.tell(h, "it is released")
	r.send(member, protocol.Downlink{Plan: plan})
}

// dismiss has a resident end a hold that is running, and reports whether there was one.
func (r *rig) dismiss(h *home) bool {
	if h.wasHeld {
		h.excuse()
		h.entries, h.dismissals, h.revision = nil, h.dismissals+1, h.revision+1
		r.tell(h, "its resident dismisses it")
	}
	return h.wasHeld
}

func TestNoRestartIsUnbookedThroughCrashesTwinsAndLateOrLostWrites(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, 12, 1+int(seed%3))
			r.delay, r.losses, r.failures = []protocol.Millis{minutes(1), minutes(5) - 3*r.step}[seed/3%2], 10, 5
			r.run(8*protocol.Hour, func() {
				if r.dice.IntN(60) == 0 {
					r.replan(r.dice.IntN(len(r.homes)))
				}
				if r.dice.IntN(300) == 0 {
					r.mishap()
				}
			})
			// Doing nothing would be safe too.
			r.losses, r.failures = 0, 0
			r.run(12 * protocol.Hour)
			for i, h := range r.homes {
				if len(h.entries) > 0 || slices.ContainsFunc(r.bridges, func(b *bridge) bool { return b.stores[i].Memory.Writing.Plan != nil }) {
					t.Errorf("home %d has not settled: %s", i, h)
				}
				r.issue(i, r.holdIn(8, 60))
			}
			r.run(minutes(15))
			for i, h := range r.homes {
				if h.held != h.issued || !h.wasHeld {
					t.Errorf("home %d has not taken its last plan: %s", i, h)
				}
			}
		})
	}
}

func TestOneSoundBridgeTakesEveryChangeAndInventsNoOverride(t *testing.T) {
	r := newRig(t, 1, 10, 1)
	r.delay = minutes(2)
	r.run(minutes(1))
	for _, hold := range []protocol.Hold{r.holdIn(60, 200), {}, r.holdIn(60, 200), r.holdIn(60, 260), r.holdIn(60, 260), r.holdIn(60, 65+12)} {
		for i := range r.homes {
			r.issue(i, hold)
		}
		r.run(minutes(10))
		for i, h := range r.homes {
			if h.held != h.issued || len(h.entries) != min(int(hold.Offset), 1) || h.overriddenUntil != 0 {
				t.Fatalf("home %d, ten minutes after %+v: %s", i, hold, h)
			}
		}
	}
}

func TestEveryHoldThatGivesItsNoticeIsWrittenInTime(t *testing.T) {
	for _, allowance := range []int{0, 25} { // the cloud may allow less than was agreed
		r := newRig(t, 2, 600, 1)
		r.allowance = allowance
		r.run(minutes(4))
		var longest protocol.Minute
		for round := range 2 {
			first := r.homes[0].issued + 1
			for i, h := range r.homes {
				lead := h.report.Leeway.Lead(1)
				r.issue(i, r.holdIn(lead, lead+15))
				longest = max(longest, lead)
			}
			r.run(minutes(int(longest) + 50))
			late := len(slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return h.held == first }))
			if mayMiss := map[bool]int{true: len(r.homes)}[allowance != 0 && round == 0]; late > mayMiss {
				t.Errorf("with an allowance of %d, %d holds of round %d were not written in time", allowance, late, round)
			}
		}
		if least := protocol.Minute(len(r.homes)) / protocol.Minute(r.limits.PerMinute); allowance == 0 && longest > 2*least+7 {
			t.Errorf("the last thermostat asks for %d minutes, where the writes alone take %d", longest, least)
		}
	}
}

func TestAFaultCostsOnlyItsOwnThermostats(t *testing.T) {
	r := newRig(t, 3, 60, 1)
	r.homes[7].poisons, r.homes[40].fault = true, protocol.FaultCloudUnknown
	r.run(minutes(2))
	for i := range r.homes {
		r.issue(i, r.holdIn(10, 60))
	}
	r.run(minutes(10))
	expect := func(all protocol.Fault, own map[int]protocol.Fault) {
		t.Helper()
		for i, h := range r.homes {
			if h.report.Fault != max(all, own[i]) || h.held == 0 && i != 7 && i != 40 {
				t.Errorf("home %d reports fault %d: %s", i, h.report.Fault, h)
			}
		}
	}
	expect(0, map[int]protocol.Fault{7: protocol.FaultCloudGarbled, 40: protocol.FaultCloudUnknown})
	r.homes[7].poisons, r.homes[40].fault, r.downUntil = false, 0, r.now.Add(minutes(10))
	r.run(minutes(5))
	expect(protocol.FaultCloudDown, nil)
	r.run(minutes(12))
	expect(0, nil)
}

func TestAHoldIsRemovedWhenItsResidentTurnsFarDown(t *testing.T) {
	r := newRig(t, 4, 3, 1)
	r.run(minutes(1))
	for i := range r.homes {
		r.issue(i, r.holdIn(8, 200))
	}
	r.run(minutes(20))
	// It needs no dispatcher, even after a crash.
	b := r.bridges[0]
	b.Account, b.cutOffUntil = nil, r.now.Add(minutes(10))
	for i, setpoint := range []protocol.CentiC{1490, 1500} {
		r.homes[i].setpoint, r.homes[i].dismissed = setpoint, r.now.Minute()+10
		r.homes[i].revision++
	}
	r.run(minutes(4))
	if held := [...]bool{r.homes[0].wasHeld, r.homes[1].wasHeld, r.homes[2].wasHeld}; held != [...]bool{false, true, true} {
		t.Errorf("held are %v", held)
	}
	if r.run(minutes(10)); r.homes[0].overriddenUntil == 0 || r.homes[1].overriddenUntil != 0 {
		t.Error("the dispatcher was not told of the one that was removed, and only of that")
	}
}

func TestAHoldThatLandsAfterItWasDeclinedIsRemoved(t *testing.T) {
	r := newRig(t, 5, 1, 1)
	r.losses = 100
	r.run(minutes(1))
	h, plan := r.homes[0], r.issue(0, r.holdIn(8, 200))
	if r.run(minutes(10)); h.declined != plan.Version {
		t.Fatal(h)
	}
	r.losses, h.dismissed = 0, r.now.Minute()+5 // the cloud breaks its bound, so nothing can be promised
	r.pass(h, device.Errand{Kind: device.Write, Entry: device.Entry{Version: plan.Version, Hold: plan.Hold}})
	if r.run(minutes(5)); len(h.entries) > 0 {
		t.Error(h)
	}
}

// withOneHold returns a rig whose only thermostat has a hold from some minutes on.
func withOneHold(t *testing.T, from protocol.Minute) (*rig, *home) {
	r := newRig(t, 1, 1, 1)
	r.run(minutes(1))
	r.issue(0, r.holdIn(from, 200))
	if r.run(minutes(10)); len(r.homes[0].entries) != 1 {
		t.Fatal(r.homes[0])
	}
	return r, r.homes[0]
}

func TestRemovalsThatKeepFailingAreAFaultUntilOneSucceeds(t *testing.T) {
	r, h := withOneHold(t, 120)
	h.keepsHold = true
	r.issue(0, protocol.Hold{})
	r.run(minutes(5))
	r.run(minutes(10), func() {
		if !h.report.Fault.InCloud() {
			t.Fatalf("it reports no fault: %s", h)
		}
	})
	h.keepsHold = false
	if r.run(minutes(5)); h.report.Fault != 0 || h.held != h.issued {
		t.Errorf("it reports fault %d: %s", h.report.Fault, h)
	}
}

func TestABridgeWithAnEmptyStoreSoonAnswersForAHoldThatItTakesBack(t *testing.T) {
	r, h := withOneHold(t, 120)
	b := r.bridges[0]
	b.Account, b.deadUntil = nil, r.now.Add(minutes(5))
	b.wipe()
	r.issue(0, protocol.Hold{})
	if r.run(minutes(15)); len(h.entries) > 0 || h.held != h.issued {
		t.Error(h)
	}
}

// This is a limit that the manual states: see journal/bugs/unreachable_hold_passes_lowest_floor.md.
func TestAHoldStillGoesUnderTheLowestFloorWhileItsCloudIsDown(t *testing.T) {
	r, h := withOneHold(t, 8)
	r.downUntil, h.setpoint = r.now.Add(minutes(120)), 1300
	h.revision++
	if r.run(minutes(60)); len(h.entries) == 0 || h.setpoint-h.entries[0].Hold.At(r.now.Minute()) >= protocol.LowestFloor {
		t.Error("it now keeps the floor: take the limit out of the manual")
	}
}

func TestADoubtedThermostatAsksTheTimeUntilItIsAnsweredAndNeverPassesForHeard(t *testing.T) {
	var reports []protocol.Report
	a := account.New(account.Config{
		Limits: account.Limits{PerMinute: 60, AtOnce: 1, Batch: 1, SurveyEvery: protocol.Second}, Members: []account.Member{{Device: "a", Store: new(device.RAMStore)}},
		Send: func(_ int, r *protocol.Report, _ bool) { reports = append(reports, *r) },
	})
	for _, timer := range []protocol.Millis{minutes(1), minutes(2)} {
		a.Finish(timer, a.Next(timer), account.Reply{Shown: []account.Shown{{Doubted: true}}})
		reports = nil
		if a.Tick(timer); len(reports) != 1 || reports[0].AskTime == 0 || !reports[0].Fault.InCloud() {
			t.Fatalf("it reports %+v", reports)
		}
		a.Receive(timer, 0, protocol.Downlink{Time: begins.Start().Add(timer), TimeEcho: reports[0].AskTime})
		if a.Tick(timer + minutes(1)/2); len(reports) != 1 || a.Began() != begins.Start() {
			t.Fatalf("it began at %d, and goes on to report %+v", a.Began(), reports[1:])
		}
	}
}

func TestNoHoldIsWrittenOverOneThatWasDismissedWhileTheBridgeWasDown(t *testing.T) {
	for wait := range protocol.Millis(12) { // the plan, the time and the first look come in any order
		r, h := withOneHold(t, 8)
		b, longer := r.bridges[0], h.entries[0].Hold
		longer.Until += 30
		b.Account, b.deadUntil, b.cutOffUntil = nil, r.now.Add(minutes(5)), r.now.Add(minutes(5)+3*wait*protocol.Second)
		h.entries, h.dismissed = nil, longer.Until
		h.revision++
		r.issue(0, longer)
		r.run(minutes(15), func() {
			if len(h.entries) > 0 {
				t.Fatal(h)
			}
		})
	}
}
