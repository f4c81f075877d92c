package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
)

func TestARestoreOvertakesOneThatWasMadeOnAClockThatWasAhead(t *testing.T) {
	r := newRig(t, 1, 20)
	backup := roundTrip(t, r.state)
	r.change(&shard.Restore{Generation: 1000})
	r.run(1)
	r.call(1)
	r.run(20)
	r.restoreTo(backup)
	r.run(2)
	if r.state.Generation != 1001 || r.alarmed("restore_pending", "t0") {
		t.Errorf("the generation is %d", r.state.Generation)
	}
}
