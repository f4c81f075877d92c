package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// The homes hold plans that the backup never saw. Whatever is confirmed frees its home, and a refusal gives way to force.
func TestAReleaseAfterARestoreFreesItsHomeOrIsRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		limit               protocol.Watts
		comeBack, needForce bool
	}{{150_000, false, false}, {150_000, true, false}, {62_000, false, true}} {
		r := newRestoredStreet(t, c.limit, c.comeBack)
		forced := false
		for _, h := range r.homes[:10] {
			if h.heater.Plan() == nil {
				t.Fatalf("%+v: %s is not held", c, h.id)
			}
			if r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err != nil {
				forced = true
				r.release(h)
			}
		}
		r.run(int(shard.Notice) + 1)
		if free := len(r.homes) - r.armed(); free < 10 || forced != c.needForce {
			t.Errorf("%+v: %d homes of ten are free; force was needed: %v", c, free, forced)
		}
	}
}
