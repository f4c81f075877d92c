package account_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// A sound bridge has soon seen what happened, and has in good time acted on it through any losses.
const soon, goodTime = 20 * protocol.OneMinute, 40 * protocol.OneMinute

// trial has one bridge with a real driver. It goes by the holds that the cloud's thermostats store.
type trial struct {
	*rig
	bridge *bridge
	// copies are of the bridge's stores and its driver's file, from some time ago.
	copies   []device.RAMStore
	fileCopy []byte
	duties   []duty
	tally    *tally
}

// duty is what is owed to one home.
type duty struct {
	// soundSince is when the bridge, the dispatcher, the cloud and the thermostat last came to be all in touch.
	soundSince protocol.Instant
	// doubted says that stores have been lost, and that the bridge may not have seen the thermostat since.
	doubted bool
	// An override that was made at overrodeAt is yet to be recorded. Ended has the holds that it ended.
	overrodeAt protocol.Instant
	ended      []device.Entry
	// No hold that begins before freeUntil is wanted since freeAt.
	freeAt    protocol.Instant
	freeUntil protocol.Minute
	overrides int
}

type tally struct{ dismissals, recorded atomic.Int64 }

func (t *trial) fail(h *home, format string, args ...any) {
	t.Fatalf("minute %d: %s:\n%s", t.now.Minute()-begins, fmt.Sprintf(format, args...), strings.Join(h.story, "\n"))
}

// restart kills the bridge. It starts again from its own stores, from old ones, or from none.
func (t *trial) restart(from int, after protocol.Millis) {
	b, file := t.bridge, t.maker.file()
	b.Account, b.deadUntil = nil, t.within(after)
	for _, h := range t.homes {
		t.tell(h, "the bridge stops, with %s stores", [...]string{"its own", "old", "no"}[from])
	}
	if from == 0 {
		return
	}
	if b.wipe(); file != "" {
		_ = os.Remove(file) // there may be none
	}
	if from == 1 && t.copies != nil {
		if copy(b.stores, t.copies); t.fileCopy != nil {
			must(0, os.WriteFile(file, t.fileCopy, 0o600))
		}
	}
	for i := range t.duties {
		if t.duties[i].doubted = true; file != "" { // the lost file may have taken the opt-out
			t.duties[i].overrodeAt = 0
		}
	}
}

func (t *trial) copyStores() {
	t.copies = slices.Clone(t.bridge.stores)
	t.fileCopy, _ = os.ReadFile(t.maker.file()) // there may be none
}

// exclude frees a home whatever room there is, as a medical exclusion does.
func (t *trial) exclude(member int) {
	h, d := t.homes[member], &t.duties[member]
	if len(h.entries) == 0 || t.now.Minute() < d.freeUntil {
		return
	}
	t.release(member)
	d.freeAt, d.freeUntil = t.now, h.dismissed
}

func (t *trial) override(member int) {
	h, d := t.homes[member], &t.duties[member]
	if d.overrodeAt != 0 || t.now.Minute() < max(h.overriddenUntil, d.freeUntil) {
		t.dismiss(h) // once is enough for the record
		return
	}
	entries := h.entries
	if !t.dismiss(h) {
		return
	}
	t.tally.dismissals.Add(1)
	d.overrodeAt, d.ended = t.now, entries
}

func (t *trial) mishap() {
	member := t.dice.IntN(len(t.homes))
	switch h := t.homes[member]; t.dice.IntN(11) {
	case 0, 1, 2, 3:
		t.restart(max(t.dice.IntN(4)-1, 0), minutes(1+t.dice.IntN(2)*20))
	case 4, 5:
		t.copyStores()
	case 6:
		t.bridge.cutOffUntil = t.within(minutes(30))
	case 7:
		t.downUntil = t.within(minutes(1 + t.dice.IntN(2)*45))
	case 8:
		t.allowance = 3
		t.later.Add(t.within(minutes(15)), func() { t.allowance = 0 })
	case 9:
		h.offline = true
		t.later.Add(t.within(minutes(45)), func() { h.offline = false })
	default:
		t.exclude(member)
	}
}

// check is made at every step. The rig checks that every hold and restart is booked.
func (t *trial) check() {
	for i, h := range t.homes {
		d, b := &t.duties[i], t.bridge
		if b.Account == nil || t.now < max(b.cutOffUntil, t.downUntil) || t.allowance != 0 || h.offline {
			d.soundSince = t.now
		}
		d.doubted = d.doubted && (d.overrodeAt != 0 || t.now.Sub(d.soundSince) < soon)
		if h.overrides > h.dismissals {
			t.fail(h, "home %d has an override that nobody made", i)
		}
		if h.overrides > d.overrides {
			t.tally.recorded.Add(1)
			d.overrides, d.overrodeAt, d.freeAt, d.freeUntil = h.overrides, 0, t.now, max(d.freeUntil, h.overriddenUntil)
		}
		if t.maker.file() == "" && d.overrodeAt != 0 {
			// ecobee tells of no override. A hold must have been seen, and be seen gone before it could have ended, or been removed by this bridge or by one whose stores are lost.
			shows := slices.ContainsFunc(d.ended, func(e device.Entry) bool {
				return e.Version <= h.held && t.now.Minute() < e.Hold.Until-protocol.EarlyRise-1 && h.removedAt[e.Version].Add(minutes(6)) < max(h.seenAt, begins.Start())
			})
			if !shows || d.doubted && h.offered() != nil {
				d.overrodeAt = 0
			}
		}
		if d.overrodeAt != 0 && t.now.Sub(max(d.overrodeAt, d.soundSince)) > soon {
			t.fail(h, "the override of home %d is not recorded", i)
		}
		unwanted := slices.ContainsFunc(h.entries, func(e device.Entry) bool { return e.Hold.From < d.freeUntil })
		if unwanted && t.now.Sub(max(d.freeAt, d.soundSince)) > goodTime {
			t.fail(h, "home %d is still held", i)
		}
	}
}

// expectChange gives every home a hold, or none, and requires that it arrives.
func (t *trial) expectChange(hold protocol.Hold) {
	for i := range t.homes {
		t.issue(i, hold)
	}
	t.run(soon, t.check)
	for i, h := range t.homes {
		other := slices.ContainsFunc(h.entries, func(e device.Entry) bool { return !e.Keeps(hold, t.now.Minute()) })
		if other || hold.Any() && len(h.entries) == 0 || h.held != h.issued {
			t.fail(h, "home %d does not follow plan %d", i, h.issued)
		}
	}
}

// play has plans and mishaps come so many times in a thousand steps.
func (t *trial) play(plans, mishaps int) {
	t.run(minutes(10))
	t.losses, t.failures = 10, 5
	t.run(5*protocol.Hour, t.check, func() {
		if member := t.dice.IntN(len(t.homes)); t.dice.IntN(1000) < plans && t.now.Minute() >= t.duties[member].freeUntil {
			t.replan(member)
		}
		if t.dice.IntN(1000) < mishaps {
			t.mishap()
		}
		if t.dice.IntN(1000) < 5 {
			t.override(t.dice.IntN(len(t.homes)))
		}
	})
	// Doing nothing would be safe too. Once nothing is lost, every change must arrive, whichever stores the bridge starts from.
	t.losses, t.failures = 0, 0
	t.run(protocol.Hour, t.check)
	for i, h := range t.homes {
		t.exclude(i)
		for slices.ContainsFunc(h.plans, func(p *protocol.Plan) bool { return p.Hold.Any() }) || t.now.Minute() < t.duties[i].freeUntil {
			t.run(minutes(5), t.check)
		}
	}
	hold := t.holdIn(120, 300)
	for _, until := range []protocol.Minute{hold.Until, hold.Until - 60, hold.Until + 60, 0} {
		if hold.Until = until; until == 0 {
			hold = protocol.Hold{}
		}
		if t.expectChange(hold); t.chance(50) {
			t.copyStores()
		}
		t.restart(t.dice.IntN(3), minutes(1))
	}
	t.expectChange(t.holdIn(15, 200))
	t.expectFloor()
}

// expectFloor has a resident turn far down, and requires that only their hold goes. The bridge has just started again, and reaches no server.
func (t *trial) expectFloor() {
	t.restart(0, minutes(1))
	t.bridge.cutOffUntil = t.now.Add(minutes(25))
	cold := t.homes[t.dice.IntN(len(t.homes))]
	cold.setpoint = 1250
	cold.excuse()
	before := cold.overrides
	t.run(minutes(25))
	for i, h := range t.homes {
		if h.wasHeld == (h == cold) {
			t.fail(h, "home %d is held (%t) at a setpoint of %d", i, h.wasHeld, h.setpoint)
		}
	}
	if t.run(minutes(5)); cold.overrides != before+1 {
		t.fail(cold, "%d overrides are recorded for the removal", cold.overrides-before)
	}
}

func TestBothDriversKeepThePromisesThroughFaultsOverridesAndOldStores(t *testing.T) {
	for name, with := range map[string]func(*rig){"ecobee": withEcobee, "openadr": withOpenADR} {
		t.Run(name, func(t *testing.T) {
			var all tally
			t.Cleanup(func() {
				t.Logf("residents ended %d holds, and %d overrides were recorded", all.dismissals.Load(), all.recorded.Load())
			})
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, seed, 6, 1)
					r.step = 5 * protocol.Second
					r.delay = []protocol.Millis{minutes(1), minutes(5) - 3*r.step}[seed%2]
					with(r)
					(&trial{rig: r, bridge: r.bridges[0], duties: make([]duty, len(r.homes)), tally: &all}).play([]int{80, 25}[seed/2%2], []int{16, 4, 8}[seed%3])
				})
			}
		})
	}
}
