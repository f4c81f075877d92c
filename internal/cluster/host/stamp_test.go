package host

import (
	"testing"
	"time"
)

func TestAStampLeavesOutWhatTheLeaderAppliedAfterTheArrival(t *testing.T) {
	told := []agedIndex{{Index: 9, Age: time.Millisecond}, {Index: 8, Age: 40 * time.Millisecond}, {Index: 5, Age: time.Second}}
	for sinceArrival, want := range map[time.Duration]uint64{0: 9, 2 * time.Millisecond: 8, 400 * time.Millisecond: 5, time.Minute: 0} {
		if got := indexAsOf(told, sinceArrival); got != want {
			t.Errorf("%v after the arrival the stamp is %d, want %d", sinceArrival, got, want)
		}
	}
}
