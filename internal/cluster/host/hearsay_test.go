package host

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
)

func TestAnUndatedChangeKeepsItsAgeThroughRestartsWhileAnyServerRuns(t *testing.T) {
	const delay = 10 * time.Millisecond
	made := control.Timer{Run: 9, Elapsed: time.Hour}
	running := &peerTimers{run: 1}
	running.compare(made, time.Second, time.Second)
	// Each server starts a minute after the last, and hears only that one. The second answer is slow.
	for i := range time.Duration(4) {
		started := &peerTimers{run: running.run + 1}
		if _, _, known := started.recall(made); known {
			t.Fatal("a server that has heard nobody knows the age")
		}
		running.noteUndated(ControlGroup, []control.Timer{made, {Run: 8}, {}}, func() time.Duration { return 0 })
		ages := running.tell(time.Minute)
		if len(ages) != 1 {
			t.Fatalf("run %d tells %v", running.run, ages)
		}
		started.hear(ages, delay)
		started.hear(ages, time.Second)
		if at, _, known := started.recall(made); !known || at != time.Second-(i+1)*(time.Minute-delay) {
			t.Errorf("run %d has the change at %v, known: %v", started.run, at, known)
		}
		running = started
	}
}

func TestHearsayDoesNotVouchForATimerThatStoodStill(t *testing.T) {
	made, timers := control.Timer{Run: 2, Elapsed: time.Second}, peerTimers{run: 1}
	timers.compare(made, time.Second, time.Second)
	timers.compare(control.Timer{Run: 2, Elapsed: 2 * time.Second}, time.Hour, time.Hour)
	timers.hear([]agedTimer{{made, time.Second}}, time.Hour)
	if at, _, known := timers.recall(made); known {
		t.Errorf("the change is dated at %v", at)
	}
}

func TestUptimeDatesAChangeThroughARestartAndNotThroughAReboot(t *testing.T) {
	made := control.Timer{Run: 1, Elapsed: time.Minute, Boot: 7, Began: time.Hour}
	restarted, rebooted := peerTimers{run: 2, boot: 7, began: time.Hour + 6*time.Minute}, peerTimers{run: 2, boot: 8}
	if at, _, known := restarted.recall(made); !known || at != -5*time.Minute {
		t.Errorf("after a restart the change is at %v, known: %v", at, known)
	}
	if _, _, known := rebooted.recall(made); known {
		t.Error("another boot's uptime dates the change")
	}
}
