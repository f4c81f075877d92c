package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// A neighbour under no plan draws its whole rating, not its mean, for as long as its thermostat calls.
func TestReleasesLeaveRoomForAFreeThermostatToRun(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(66_000); limit < 69_000; limit += 1000 {
		r, order := newStreet(t, limit)
		r.edit(r.homes[0], func(row *grid.Home) { row.Medical = true })
		r.run(int(order.End - r.minute(2)))
		r.change(&shard.Freeze{Frozen: true})
		r.stalled = true
		var ids []uint64
		for _, h := range r.homes[1:] {
			ids = append(ids, r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}}))
		}
		r.stalled = false
		r.settle()
		running := pump
		for _, id := range ids {
			if r.replies[id].Err == nil {
				running += pump
			}
		}
		if other, _, _ := r.state.Transformers[0].Ledger.Headroom.Parts(r.minute(shard.Notice)); running+other > limit || running < 5*pump {
			t.Errorf("under a limit of %d W, heaters of %d W may run beside %d W of other load", limit, running, other)
		}
	}
}
