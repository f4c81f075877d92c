package device

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"testing"

	"northmere.example/rebound/protocol"
)

const (
	zero protocol.Minute = 30_000_000 // the minute at which each test starts
	tick                 = 10 * protocol.Second
)

var (
	heatPump = HeaterSpec{Rated: 3000, Strips: 7500, Deadband: 100, StripsBelow: 160, MinRun: 5 * protocol.OneMinute, MinRest: 5 * protocol.OneMinute}
	chilly   = Room{Indoor: 1920, Setpoint: 2100} // wants strips, and is above the floor
)

// plan holds from minute 10, gives a turn from restart until 90, and ends at 100.
func plan(version protocol.Version, restart protocol.Minute) *protocol.Plan {
	return &protocol.Plan{
		Version: version, AdoptBy: zero + 10, CutEnd: zero + 40, Restart: zero + restart, FloorBelow: 250,
		Caps:     protocol.Schedule{}.Then(zero+10, 0).Then(zero+restart, 3000).Then(zero+90, 0).Then(zero+100, protocol.Free),
		Fallback: protocol.Fallback{Wait: 20, On: 10, Period: 30, Until: 120},
	}
}

type flakyStore struct {
	RAMStore
	broken bool
}

func (s *flakyStore) Save(m *Memory) error {
	if s.broken {
		return errors.New("flash is worn out")
	}
	return s.RAMStore.Save(m)
}

// rig runs a heater whose timer is the true time since zero.
type rig struct {
	*testing.T
	Heater
	disk  flakyStore
	timer protocol.Millis
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t}
	r.boot(r.now())
	r.sync(0, 0)
	return r
}

func (r *rig) now() protocol.Instant { return zero.Start().Add(r.timer) }

func (r *rig) boot(clock protocol.Instant) {
	var err error
	r.Heater, err = NewHeater(heatPump, Boot{Timer: r.timer, Tick: tick, Store: &r.disk, Memory: r.disk.Memory, Clock: clock, ClockError: 30 * protocol.Second})
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) report() (report protocol.Report) {
	r.FillReport(r.timer, &report)
	return report
}

func (r *rig) sync(up, down protocol.Millis) {
	answer := protocol.Downlink{TimeEcho: r.report().AskTime, Time: r.now().Add(up)}
	r.timer += up + down
	r.Receive(r.timer, &answer)
}

func (r *rig) offer(p *protocol.Plan) bool { return r.Receive(r.timer, &protocol.Downlink{Plan: p}) }

// runUntil steps to the given minute, and returns the highest draw on the way.
func (r *rig) runUntil(minute protocol.Minute, room Room) (highest protocol.Watts) {
	for ; r.now() < (zero + minute).Start(); r.timer += tick {
		highest = max(highest, heatPump.Draw(r.Step(r.timer, room)))
	}
	return highest
}

func (r *rig) expectUntil(minute protocol.Minute, room Room, want protocol.Watts) {
	r.Helper()
	if got := r.runUntil(minute, room); got != want {
		r.Fatalf("until minute %d: drew up to %d W, want %d W", minute, got, want)
	}
}

func (r *rig) noteKinds() (kinds []protocol.NoteKind) {
	for _, note := range r.report().Notes {
		kinds = append(kinds, note.Kind)
	}
	return kinds
}

func TestFollowsItsPlanWithNoContactAndThroughAReboot(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.expectUntil(10, chilly, 10500)
	r.expectUntil(30, chilly, 0)
	r.boot(r.now())
	r.expectUntil(60, chilly, 0)
	r.expectUntil(90, chilly, 3000) // the cap keeps the strips off
	r.expectUntil(100, chilly, 0)
	r.expectUntil(110, chilly, 10500)
	if got, want := r.noteKinds(), []protocol.NoteKind{protocol.NoteHeld, protocol.NoteRestart}; !reflect.DeepEqual(got, want) {
		t.Errorf("notes %v, want %v", got, want)
	}
}

func TestPromiseDeviceNeverActsOnAnOlderPlan(t *testing.T) {
	r := newRig(t)
	r.offer(plan(2, 70))
	r.boot(r.now())
	r.sync(0, 0)
	r.offer(plan(1, 50))
	r.runUntil(10, chilly)
	r.expectUntil(70, chilly, 0)
	if held := r.report().Held; held != 2 {
		t.Errorf("holds %d", held)
	}
}

func TestDeclinesALatePlanForGood(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 70))
	r.runUntil(10, chilly)
	if !r.offer(plan(3, 50)) {
		t.Error("declining did not prompt a report")
	}
	r.boot(r.now())
	r.sync(0, 0)
	timely := plan(2, 50)
	timely.AdoptBy = zero + 50
	r.offer(timely)
	if report := r.report(); report.Held != 1 || report.Declined != 3 {
		t.Errorf("held %d, declined %d", report.Held, report.Declined)
	}
	r.expectUntil(70, chilly, 0)
}

func TestSaysNothingThatItCouldNotStore(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.disk.broken = true
	if r.offer(plan(2, 50)) || r.report().Held != 1 {
		t.Error("acknowledged a plan that is not stored")
	}
	r.Override(r.timer, 0)
	r.expectUntil(20, chilly, 10500)
	if kinds := r.noteKinds(); kinds != nil {
		t.Errorf("reported unsaved notes %v", kinds)
	}
	r.disk.broken = false
	r.runUntil(21, chilly)
	if kinds := r.noteKinds(); len(kinds) != 1 {
		t.Errorf("notes %v, want the override", kinds)
	}
}

func TestNeverDrawsOutsideItsMinutesWhateverTheClockAndDelays(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		r := &rig{T: t}
		r.boot(r.now().Add(protocol.Millis(random.IntN(1_200_000) - 600_000)))
		p := plan(1, 60)
		r.offer(p)
		r.sync(protocol.Millis(random.IntN(120_000)), protocol.Millis(random.IntN(120_000)))
		heated := false
		for ; r.now() < (zero + 100).Start(); r.timer += tick {
			draw := heatPump.Draw(r.Step(r.timer, chilly))
			for _, limit := range []protocol.Watts{p.Caps.At(r.now().Minute()), p.Caps.At(r.now().Add(tick - 1).Minute())} {
				if limit != protocol.Free && draw > limit {
					t.Fatalf("drew %d W against a cap of %d W at %v", draw, limit, r.timer)
				}
			}
			heated = heated || draw == 3000
		}
		if !heated {
			t.Fatal("never took its turn")
		}
	}
}

func TestKeepsToItsMinutesThoughTheServerThatToldTheTimeIsOff(t *testing.T) {
	for _, off := range []protocol.Millis{-protocol.ClockTolerance, protocol.ClockTolerance} {
		r, p := newRig(t), plan(1, 60)
		r.offer(p)
		for ; r.now() < (zero + 105).Start(); r.timer += protocol.Second / 2 {
			limit := p.Caps.At(r.now().Add(off).Minute())
			if draw := heatPump.Draw(r.Step(r.timer, chilly)); limit != protocol.Free && draw > limit {
				t.Fatalf("drew %d W against a cap of %d W at %v, by a clock %v away", draw, limit, r.timer, off)
			}
		}
	}
}

func TestAllowsAfterARebootForAClockThatProvedWrong(t *testing.T) {
	const fast = 6 * protocol.OneMinute
	r := &rig{T: t}
	r.boot(r.now().Add(fast))
	r.sync(0, 0)
	r.offer(plan(1, 60))
	r.runUntil(20, chilly)
	r.boot(r.now().Add(fast))
	r.expectUntil(60, chilly, 0)
	r.expectUntil(70, chilly, 3000)
}

func TestSkipsATurnShorterThanItsMinimumRun(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 86))
	r.runUntil(10, chilly)
	r.expectUntil(100, chilly, 0)
}

func TestOverrideWinsAtOnceAndIsResentUntilRecorded(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.runUntil(20, chilly)
	r.Override(r.timer, 0)
	if !r.Step(r.timer, chilly).Main {
		t.Error("the override did not start the heat")
	}
	r.boot(0)
	r.expectUntil(30, chilly, 10500)
	notes := r.report().Notes
	if last := notes[len(notes)-1]; last.Kind != protocol.NoteOverride || last.At.Minute() != zero+20 || last.Until != zero+100 {
		t.Errorf("last note %+v", last)
	}
	r.Receive(r.timer, &protocol.Downlink{Recorded: uint32(len(notes))})
	if kinds := r.noteKinds(); kinds != nil {
		t.Errorf("still sends %v", kinds)
	}
}

func TestFloorRunAddsStripsOnlyIfTheHouseKeepsCooling(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 80))
	r.runUntil(20, chilly)
	r.expectUntil(30, Room{1850, 2100}, 3000)
	r.expectUntil(35, Room{1835, 2100}, 10500)
	r.expectUntil(40, Room{1879, 2100}, 10500)
	r.expectUntil(80, Room{1880, 2100}, 0)
}

func TestFallbackCountsAcrossRebootsAndEnds(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.runUntil(50, chilly)
	r.boot(0)
	r.expectUntil(62, chilly, 0) // with no clock, its turn at 60 is not taken
	r.boot(0)
	r.expectUntil(70, chilly, 0)
	r.expectUntil(82, chilly, 3000)
	r.expectUntil(100, chilly, 0)
	r.expectUntil(170, chilly, 3000)
	r.expectUntil(180, chilly, 10500)
}

func TestNoteMadeWithNoClockIsDatedAfterwards(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.runUntil(5, chilly)
	r.boot(0)
	r.runUntil(8, chilly)
	r.sync(0, 0)
	if notes := r.report().Notes; len(notes) != 1 || notes[0].Kind != protocol.NoteFallback || notes[0].At.Minute() != zero+5 {
		t.Errorf("notes %+v", notes)
	}
}

func TestNoteGoesUndatedIfTheDispatcherCannotTellTheTime(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.boot(0)
	r.runUntil(8, chilly)
	r.Receive(r.timer, &protocol.Downlink{TimeEcho: r.report().AskTime})
	if notes := r.report().Notes; len(notes) != 1 || notes[0].Kind != protocol.NoteFallback || notes[0].At != 0 {
		t.Errorf("notes %+v", notes)
	}
}

func TestBatteryCoversItsHomeKeepsItsReserveAndRechargesInItsTurn(t *testing.T) {
	b, err := NewBattery(BatterySpec{Rated: 5000}, Boot{Tick: tick, Store: new(RAMStore)})
	if err != nil {
		t.Fatal(err)
	}
	var report protocol.Report
	b.FillReport(0, &report)
	p := plan(1, 60)
	p.Discharge = protocol.Schedule{}.Then(zero+10, 4000).Then(zero+40, protocol.Free)
	b.Receive(0, &protocol.Downlink{Plan: p, Time: zero.Start(), TimeEcho: report.AskTime})
	for _, c := range []struct {
		minute protocol.Millis
		stored protocol.WattHours
		want   protocol.Watts
	}{{5, 8000, 0}, {15, 8000, -1200}, {20, 2001, 0}, {50, 3000, 0}, {65, 3000, 3000}, {70, 8000, 0}, {105, 3000, 5000}} {
		charge := Charge{Stored: c.stored, Resting: 8000, Reserve: 2000, HomeLoad: 1200}
		if got := b.Step(c.minute*protocol.OneMinute, charge); got != c.want {
			t.Errorf("minute %d with %d Wh: %d W, want %d W", c.minute, c.stored, got, c.want)
		}
	}
}

func TestABoostFillsOnlyABatteryThatSaysSo(t *testing.T) {
	for fillsTo, want := range map[protocol.WattHours]protocol.Watts{0: 0, 9500: 2000} {
		b, _ := NewBattery(BatterySpec{Rated: 5000, FillsTo: fillsTo}, Boot{Tick: tick, Store: new(RAMStore)})
		var report protocol.Report
		if b.FillReport(0, &report); report.Abilities.Has(protocol.Fills) != (want > 0) {
			t.Errorf("filling to %d Wh, it declares %d", fillsTo, report.Abilities)
		}
		p := plan(1, 60)
		p.Caps, p.Boost, p.BoostUntil = append(protocol.Schedule{{From: zero + 3, Watts: 2000}}, p.Caps...), 1, zero+8
		b.Receive(0, &protocol.Downlink{Plan: p, Time: zero.Start(), TimeEcho: report.AskTime})
		for _, c := range []struct {
			minute protocol.Millis
			stored protocol.WattHours
			want   protocol.Watts
		}{{1, 8000, 0}, {5, 8000, want}, {6, 9500, 0}, {9, 9000, 0}} {
			if got := b.Step(c.minute*protocol.OneMinute, Charge{Stored: c.stored, Resting: 8000}); got != c.want {
				t.Errorf("minute %d with %d of %d Wh: %d W, want %d W", c.minute, c.stored, fillsTo, got, c.want)
			}
		}
	}
}

func TestFileStoreKeepsTheMemory(t *testing.T) {
	store := FileStore(filepath.Join(t.TempDir(), "memory.json"))
	if m, err := store.Load(); err != nil || m.Boots != 0 {
		t.Fatalf("new store: %+v, %v", m, err)
	}
	want := Memory{Boots: 2, Held: 1, Plan: plan(1, 60), Notes: []protocol.Note{{Number: 1, Kind: protocol.NoteOverride}}, LastNote: 1}
	if err := store.Save(&want); err != nil {
		t.Fatal(err)
	}
	if got, err := store.Load(); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestSendsBackItsPlanOnlyWhenAsked(t *testing.T) {
	r := newRig(t)
	ask := func() bool { return r.Receive(r.timer, &protocol.Downlink{AskPlan: true}) }
	if ask() || r.report().Plan != nil {
		t.Error("a device with no plan answered")
	}
	held := plan(1, 60)
	r.offer(held)
	if r.report().Plan != nil || !ask() || r.report().Plan != held || r.report().Plan != nil {
		t.Error("the plan must be in the one report after the request")
	}
	r.runUntil(110, chilly)
	ask()
	if ended := r.report().Plan; ended != held {
		t.Errorf("after its plan ended it sent %+v", ended)
	}
	r.disk.Memory.Plan = nil
	r.boot(r.now())
	ask()
	if bare := r.report().Plan; bare.Validate() != nil || bare.Version != 1 || bare.End() != 0 {
		t.Errorf("with only its plan's version stored, it sent %+v", bare)
	}
}
