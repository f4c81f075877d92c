package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestAChangeToTheNextPeakReachesHomesThatOverrodeThisOne(t *testing.T) {
	t.Parallel()
	for name, left := range map[string]protocol.Minute{"cancelled": 0, "shortened": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.each(r.upgrade)
			r.run(5)
			r.admit(1, 10, 60, 500)
			second := r.admit(2, 325, 120, 800)
			r.run(25)
			var overriding []*home
			for _, h := range r.homes {
				if h.heldOff(second.Start+30, second.End) >= 60 && len(h.heater.Plan().Earlier) > 0 && len(overriding) < 5 {
					h.heater.Override(r.timer(), 0)
					overriding = append(overriding, h)
				}
			}
			if len(overriding) == 0 {
				t.Fatal("no plan has both peaks")
			}
			r.run(15)
			changed := second
			changed.Revision, changed.End = 2, second.Start+left
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: changed})
			r.run(10)
			for _, h := range overriding {
				if held := h.heldOff(second.Start+30, second.End); held > 0 {
					t.Errorf("%s is still to be held for %d of the minutes that were given up", h.id, held)
				}
			}
		})
	}
}
