package device

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"northmere.example/rebound/protocol"
)

// tell answers a fresh question with a time that is off by so much.
func (r *rig) tell(off protocol.Millis) {
	r.timer += protocol.Second
	r.clock.nextAsk = r.timer
	r.Receive(r.timer, &protocol.Downlink{TimeEcho: r.report().AskTime, Time: r.now().Add(off)})
}

var wrongTimes = []protocol.Millis{5 * protocol.OneMinute, 24 * protocol.Hour, -24 * protocol.Hour, 10 * 365 * 24 * protocol.Hour}

func TestOneWrongAnswerMovesNoTurnEvenIfItIsTheLastOrComesTwice(t *testing.T) {
	for _, off := range wrongTimes {
		for _, reboots := range []bool{false, off.Duration().Abs() > uselessError.Duration()} {
			r := newRig(t)
			r.offer(plan(1, 60))
			if r.runUntil(20, chilly); reboots {
				r.boot(r.now())
			}
			r.tell(off)
			r.Receive(r.timer, &protocol.Downlink{TimeEcho: r.clock.disputedEcho, Time: r.now().Add(off)})
			if r.report().AskTime == 0 {
				t.Error("it does not ask again")
			}
			r.expectUntil(60, chilly, 0)
			r.expectUntil(63, chilly, 3000)
		}
	}
}

func TestAPlanAndAnOverrideApplyAgainOnceAWrongTimeIsCorrected(t *testing.T) {
	for _, off := range wrongTimes {
		for _, want := range []protocol.Watts{0, 10500} {
			r := newRig(t)
			r.offer(plan(1, 60))
			if r.runUntil(15, chilly); want > 0 {
				r.Override(r.timer, 0)
			}
			r.tell(off)
			r.tell(off)
			r.runUntil(20, chilly)
			r.boot(r.now())
			r.tell(0)
			r.tell(0)
			r.runUntil(26, chilly)
			r.expectUntil(60, chilly, want)
		}
	}
}

func TestARealTimeClockThatHasStoppedIsNoClock(t *testing.T) {
	for _, behind := range []protocol.Millis{17 * protocol.OneMinute, 24 * protocol.Hour, 27 * 365 * 24 * protocol.Hour} {
		r := newRig(t)
		r.offer(plan(1, 60))
		r.runUntil(40, chilly)
		r.boot(r.now().Add(-behind))
		if r.expectUntil(55, chilly, 0); r.Mode() != protocol.ModeFallback {
			t.Errorf("%v behind, its mode is %d", behind, r.Mode())
		}
	}
}

func TestAnEndedPlanDoesNotReturnWithTheLossOfTheClock(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.runUntil(102, chilly)
	r.boot(0)
	r.expectUntil(110, chilly, 10500)
}

func TestADeviceThatCannotSaveHeatsKeepsItsPlanAndSaysSo(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.disk.broken = true
	r.boot(r.now())
	if r.expectUntil(60, chilly, 0); r.report().Fault != protocol.FaultCannotSave {
		t.Error("it does not say that it cannot save")
	}
	r.expectUntil(65, chilly, 3000)
	r.disk.broken = false
	if r.expectUntil(70, chilly, 3000); r.report().Fault != 0 {
		t.Error("the fault outlasted its cause")
	}
}

func TestADeviceThatHasLostItsMemoryHeatsAndTakesNoPlan(t *testing.T) {
	r := newRig(t)
	r.disk.Memory = Memory{Lost: true}
	for range 2 {
		r.boot(r.now())
		r.sync(0, 0)
		r.offer(plan(1, 60))
	}
	r.runUntil(20, chilly)
	if r.expectUntil(30, chilly, 10500); r.Held() != 0 || r.report().Fault != protocol.FaultMemoryLost {
		t.Errorf("it reports %+v", r.report())
	}
}

func TestAFileStoreSurvivesAnyOneFlippedBitAndNeverMisreads(t *testing.T) {
	store := FileStore(filepath.Join(t.TempDir(), "memory.json"))
	want := Memory{Boots: 2, Held: 17, Plan: plan(17, 60)}
	if err := store.Save(&want); err != nil {
		t.Fatal(err)
	}
	good, _ := os.ReadFile(string(store))
	load := func(data []byte) (Memory, error) {
		if err := os.WriteFile(string(store), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return store.Load()
	}
	for i := range len(good) {
		bad := bytes.Clone(good)
		bad[i] ^= 1 << (i % 8)
		if got, err := load(bad); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("with byte %d damaged: %+v, %v", i, got, err)
		}
		bad[(i+len(good)/2)%len(good)] ^= 1 << (i % 8)
		for _, data := range [][]byte{bad, good[:i/2]} {
			if got, err := load(data); (err == nil) != reflect.DeepEqual(got, want) || got.Lost != (err != nil) {
				t.Fatalf("%q reads as %+v, %v", data, got, err)
			}
		}
	}
	unsealed, _ := json.Marshal(want)
	if got, err := load(unsealed); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("a file with no checksum reads as %+v, %v", got, err)
	}
}
