package device

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

func TestNoPlanWithholdsHeatUnderTwelveDegrees(t *testing.T) {
	for room, heats := range map[Room]bool{
		{Indoor: 1190, Setpoint: 1300}: true, {Indoor: 1210, Setpoint: 1300}: false,
		{Indoor: 440, Setpoint: 500}: true, {Indoor: 800, Setpoint: 500}: false,
	} {
		r := newRig(t)
		r.offer(plan(1, 60))
		r.runUntil(11, Room{Indoor: 2200, Setpoint: 2100})
		if got := r.runUntil(30, room) > 0; got != heats {
			t.Errorf("in %+v it heats: %v", room, got)
		}
	}
}

func TestAMemoryThatCannotBeReadIsKeptAndReadAgain(t *testing.T) {
	dir := t.TempDir()
	store := FileStore(filepath.Join(dir, "memory.json"))
	if err := errors.Join(store.Save(&Memory{Boots: 3, Held: 17, Plan: plan(17, 60)}), os.Rename(dir, dir+".away")); err != nil {
		t.Fatal(err)
	}
	memory, err := store.Load()
	if err == nil || os.Rename(dir+".away", dir) != nil {
		t.Fatal("a missing folder passed for a new device")
	}
	h, _ := NewHeater(heatPump, Boot{Tick: tick, Store: store, Memory: memory, Clock: zero.Start()})
	if h.Fault() == 0 {
		t.Error("it reports no fault")
	}
	if h.Step(20*protocol.OneMinute, chilly); h.Held() != 17 || h.Fault() != 0 || h.Mode() != protocol.ModePlan {
		t.Errorf("it holds plan %d, with fault %d, in mode %d", h.Held(), h.Fault(), h.Mode())
	}
}

func TestTheSequenceRisesWhenANewDevicesFolderAppearsLate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "late")
	store := FileStore(filepath.Join(dir, "memory.json"))
	memory, _ := store.Load()
	h, _ := NewHeater(heatPump, Boot{Tick: tick, Store: store, Memory: memory})
	var before, after protocol.Report
	for range 100 {
		h.FillReport(0, &before)
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	h.Step(tick, chilly)
	if h.FillReport(tick, &after); after.Fault != 0 || after.Sequence <= before.Sequence {
		t.Errorf("sequence %#x follows %#x, with fault %d", after.Sequence, before.Sequence, after.Fault)
	}
}

func TestLoadRemovesWhatPowerCutsLeft(t *testing.T) {
	path := filepath.Join(t.TempDir(), "memory.json")
	if err := os.WriteFile(path+".123.tmp", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := FileStore(path).Load()
	if left, _ := filepath.Glob(path + "*"); err != nil || len(left) != 0 {
		t.Errorf("%v are left: %v", left, err)
	}
}

func TestSavedNotesAreSentThoughNothingMoreCanBeSaved(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.Override(r.timer, 0)
	r.disk.broken = true
	r.boot(r.now())
	r.Override(r.timer, zero+200)
	if got := r.noteKinds(); !slices.Equal(got, []protocol.NoteKind{protocol.NoteOverride}) {
		t.Errorf("it sends the notes %v", got)
	}
}

type smallStore struct{ RAMStore }

func (s *smallStore) Save(m *Memory) error {
	if m.Plan != nil {
		return errors.New("no space left")
	}
	return s.RAMStore.Save(m)
}

func TestAStoreWithNoRoomForAPlanIsAFault(t *testing.T) {
	r := newRig(t)
	r.store = new(smallStore)
	if first, second := r.offer(plan(1, 60)), r.offer(plan(1, 60)); !first || second {
		t.Errorf("it reports at once: %v, and again: %v", first, second)
	}
	if r.runUntil(5, chilly); r.Fault() != protocol.FaultCannotSave {
		t.Error("it reports no fault")
	}
	r.store = &r.disk
	if r.offer(plan(1, 60)); r.Fault() != 0 {
		t.Error("the fault outlasts a stored plan")
	}
}

func TestACompressorRestsAfterALostMemoryAndAfterStrips(t *testing.T) {
	r := newRig(t)
	r.disk.Memory = Memory{Lost: true}
	r.boot(r.now())
	r.expectUntil(5, chilly, 0)
	r.expectUntil(20, chilly, 10500)
	r.Thermostat.Unit.StripsOnly = true
	r.expectUntil(21, chilly, 7500)
	r.Thermostat.Unit.StripsOnly = false
	r.expectUntil(25, chilly, 0)
	r.expectUntil(26, chilly, 10500)
}

func TestNoRunBeginsThatAFallbackOrAnOverridesEndWouldCutShort(t *testing.T) {
	warm := Room{Indoor: 2200, Setpoint: 2100}
	r := newRig(t)
	r.offer(plan(1, 60))
	r.boot(0)
	r.runUntil(27, warm)
	r.expectUntil(50, chilly, 0)
	r.expectUntil(52, chilly, 3000)

	r = newRig(t)
	r.Override(r.timer, zero+30)
	r.offer(plan(1, 60))
	r.runUntil(27, warm)
	r.expectUntil(60, chilly, 0)
}

func TestABatterysOwnProgrammeKeepsThePlansReserve(t *testing.T) {
	held := plan(1, 60)
	held.Reserve = 4000
	b, _ := NewBattery(BatterySpec{Rated: 3000}, Boot{Tick: tick, Store: new(RAMStore), Memory: Memory{Held: 1, Plan: held}, Clock: zero.Start()})
	for stored, want := range map[protocol.WattHours]protocol.Watts{5000: -2000, 4000: 0} {
		if got := b.Follow(20*protocol.OneMinute, Charge{Stored: stored, Reserve: 1000, HomeLoad: 2000}, -2000); got != want {
			t.Errorf("with %d Wh it draws %d W, want %d W", stored, got, want)
		}
	}
}

func TestAnOverrideHeatsToItsEndBeforeANewerPlanTakesOver(t *testing.T) {
	r := newRig(t)
	r.Override(r.timer, zero+30)
	r.offer(plan(1, 60))
	cooling := Room{Indoor: 2060, Setpoint: 2100}
	r.expectUntil(23, cooling, 0)
	r.expectUntil(25, cooling, 3000)
}

func TestABoostedRunEndsAtTheCeilingWithinItsMinimumRun(t *testing.T) {
	r, p := newRig(t), plan(1, 60)
	p.Caps = append(protocol.Schedule{{From: zero, Watts: 3000}}, p.Caps...)
	p.Boost, p.BoostUntil = 90, zero+10
	r.offer(p)
	r.expectUntil(1, Room{Indoor: 2135, Setpoint: 2100}, heatPump.Rated)
	r.expectUntil(2, Room{Indoor: 2249, Setpoint: 2100}, heatPump.Rated)
	r.expectUntil(3, Room{Indoor: 2250, Setpoint: 2100}, 0)
	r.expectUntil(6, Room{Indoor: 2135, Setpoint: 2100}, 0) // it still rests
}

// The dispatcher made the newer plan before it had heard of the override.
func TestAnOverrideJustBeforeItsPlansEndGivesHeatThoughANewerPlanCrossesIt(t *testing.T) {
	for name, c := range map[string]struct{ turnEnds, overridden, heats protocol.Minute }{
		"at rest":           {60, 97, 98},
		"just after a turn": {93, 94, 99},
	} {
		t.Run(name, func(t *testing.T) {
			r, first := newRig(t), plan(1, 50)
			first.Caps = protocol.Schedule{}.Then(zero+10, 0).Then(zero+50, 3000).Then(zero+c.turnEnds, 0).Then(zero+100, protocol.Free)
			r.offer(first)
			r.runUntil(c.overridden, chilly)
			r.Override(r.timer, 0)
			r.offer(&protocol.Plan{Version: 2, AdoptBy: zero + 100, CutEnd: zero + 120, Restart: zero + 120, Caps: protocol.Schedule{}.Then(zero+90, 0).Then(zero+120, protocol.Free)})
			if r.runUntil(c.heats, chilly) == 0 {
				t.Error("the resident gets no heat")
			}
			if report := r.report(); report.Held != 1 || report.Declined != 2 {
				t.Errorf("it holds plan %d, and has declined plan %d", report.Held, report.Declined)
			}
		})
	}
}
