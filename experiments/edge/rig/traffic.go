//go:build linux

package rig

import (
	"sync"
	"time"

	"northmere.example/rebound/protocol"
)

// Plan is a two-hour cut followed by eight turns.
func Plan(version protocol.Version) *protocol.Plan {
	start := protocol.InstantOf(time.Now()).Minute() + 10
	plan := &protocol.Plan{
		Version: version, Events: []protocol.EventID{1}, AdoptBy: start, CutEnd: start + 120, Restart: start + 120, FloorBelow: 300,
		Caps: protocol.Schedule{{From: start}}, Fallback: protocol.Fallback{Wait: 130, On: 15, Period: 30, Until: 500},
	}
	for turn := range protocol.Minute(8) {
		plan.Caps = plan.Caps.Then(plan.Restart+40*turn, 3000).Then(plan.Restart+40*turn+25, 0)
	}
	plan.Caps = plan.Caps.Then(start+480, protocol.Free)
	return plan
}

// AppendReport appends a heat pump's typical report.
func AppendReport(b []byte, held protocol.Version) []byte {
	return protocol.AppendReport(b, &protocol.Report{
		Sequence: 1<<32 | 5000, At: protocol.InstantOf(time.Now()), Held: held, Mode: protocol.ModePlan,
		Power: 3100, Drawn: 12_345_678, Indoor: 2034, Setpoint: 2100,
	})
}

// Spread makes so many calls of send, one every gap, from a few goroutines.
func Spread(total int, gap time.Duration, send func(i int)) {
	const senders = 4
	began := time.Now()
	var group sync.WaitGroup
	for first := range senders {
		group.Go(func() {
			for i := first; i < total; i += senders {
				time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
				send(i)
			}
		})
	}
	group.Wait()
}
