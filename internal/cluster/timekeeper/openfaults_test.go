package timekeeper_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/protocol"
)

// These tests show faults that are open, and fail once those are fixed. Each has a file in journal/bugs.

func TestASimulationsFirstHourStillProvesAnyRestart(t *testing.T) {
	calendar := clock.Clock{Origin: evening, Start: protocol.InstantOf(evening), Speed: 60}
	k := timekeeper.New(timekeeper.Machine{
		Wall: func() time.Time { return evening.Add(time.Minute) }, Timer: func() time.Duration { return 0 }, Calendar: func() clock.Clock { return calendar },
	})
	k.Vote(nil, 1, timekeeper.Log{At: calendar.Start, Passed: calendar.Start, Busy: func(protocol.Instant) bool { return false }})
	if got := k.Unproven(); got != 0 {
		t.Errorf("%v is unproven, so the fault is fixed", got.Duration())
	}
}
