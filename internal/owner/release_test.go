package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/internal/owner"
	"northmere.example/rebound/internal/shard"
	"northmere.example/rebound/schema"
)

// Beside its other load, the transformer has room for twelve heat pumps.
func TestReleasedHomesAreMadeRoomForOrElseRaiseAnAlarm(t *testing.T) {
	const room = 12 * pump
	for released, overloads := range map[int]bool{8: false, 16: true} {
		r := newRig(t, 1, 20)
		tight := r.state.Transformers[0].Transformer
		tight.Limit = 66_000
		r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{tight}}})
		r.run(120)
		r.call(1)
		r.run(70)
		for _, h := range r.homes[:released] {
			r.change(&shard.FreeHome{Home: h.id})
		}
		r.run(5)
		alarmed := slices.ContainsFunc(r.view(owner.Query{Alarms: true}).Alarms, func(a schema.Alarm) bool { return a.Code == "over_by_overrides" })
		if peak := r.peakQuarterHour(60); peak > room != overloads || alarmed != overloads {
			t.Errorf("with %d homes released they drew %d W, and the alarm is raised: %v", released, peak, alarmed)
		}
	}
}
