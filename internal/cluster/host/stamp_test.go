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

func TestACommandIsDatedByItsProposal(t *testing.T) {
	var times indexTimes
	for index := range uint64(keptIndexes + 10) {
		times.note(index, time.Duration(index)*time.Second)
	}
	times.backdate(100, 98500*time.Millisecond)
	for at, want := range map[time.Duration]uint64{5 * time.Second: 0, 98 * time.Second: 98, 98500 * time.Millisecond: 100, 101 * time.Second: 101} {
		if got := times.asOf(at); got != want {
			t.Errorf("at %v the index was %d, want %d", at, got, want)
		}
	}
}
