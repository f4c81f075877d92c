package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
)

func TestADozeLosesNoTickAndEndsWhenRoused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick = core.TickInterval
		m := newMetronome()
		began := time.Now() // on a beat
		ringsAt := func(want time.Duration) {
			t.Helper()
			if got := (<-m.alarm.C).Sub(began); got != want {
				t.Fatalf("the alarm rang after %v, want %v", got, want)
			}
		}
		owes := func(when string, want bool) {
			t.Helper()
			if got := m.sleptThrough(time.Now()); got != want {
				t.Errorf("%s: slept through a tick is %v", when, got)
			}
		}
		m.schedule(time.Now(), true)
		ringsAt(2 * tick)
		owes("after a whole doze", true)

		m.schedule(time.Now(), true)
		time.Sleep(tick / 2)
		owes("early in a doze", false)
		time.Sleep(tick)
		owes("late in a doze", true)
		ringsAt(4 * tick)
		owes("once that has been given", false)

		m.schedule(time.Now(), true)
		time.Sleep(tick / 2)
		m.rouse(time.Now())
		ringsAt(5 * tick)
		owes("after being roused", false)
	})
}
