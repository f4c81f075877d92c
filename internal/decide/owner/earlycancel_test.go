package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// newRoomyFeeder has 300 homes on one feeder, whose transformers could run every heater at once.
func newRoomyFeeder(t *testing.T) *rig {
	const transformers = 15
	r := newSilentRig(t, transformers, 20)
	var fleet grid.Fleet
	for i := range transformers {
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: fmt.Sprint("t", i), Feeder: "elm", WeatherZone: "z", Nameplate: 49_000, Limit: 150_000})
	}
	r.change(&shard.Enrol{Fleet: fleet})
	r.run(180)
	return r
}

// cancelInPreheating calls an hour's cut under the default ceiling, and cancels it nine minutes before its start.
func (r *rig) cancelInPreheating() shard.Order {
	order := r.admit(1, 25, 60, 1300, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(16)
	r.endCut(order)
	return order
}

func noEventPeak(t *testing.T) protocol.Watts { return newRoomyFeeder(t).peakQuarterHour(330) }

func TestHomesWaitAfterACancelInPreheatingOnlyWhileTheFeederIsFull(t *testing.T) {
	usual, r := noEventPeak(t), newRoomyFeeder(t)
	r.cancelInPreheating()
	r.run(int(shard.Notice))
	for range 4 {
		if drawn := r.peakQuarterHour(15); drawn < usual*9/10 || drawn > usual*5/4 {
			t.Errorf("the homes drew %d W, and at most %d W with no event", drawn, usual)
		}
	}
}
