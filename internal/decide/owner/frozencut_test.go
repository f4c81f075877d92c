package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// needlessCaps runs a frozen street until a cut ends. It counts the minutes of the cut in which a new plan caps a home
// that was to be free, though all the homes that were not to be held off could have run at once.
func (r *rig) needlessCaps(end protocol.Minute, limit protocol.Watts) (minutes int) {
	capsOf := func(h *home) protocol.Schedule {
		if plan := h.heater.Plan(); plan != nil {
			return plan.Caps
		}
		return nil
	}
	for r.minute(0) < end {
		var before []protocol.Schedule
		r.each(func(h *home) { before = append(before, capsOf(h)) })
		if r.state.Transformers[0].Limit != limit {
			r.setLimit(limit)
		}
		r.metered(1, usualOther)
		for m := r.minute(0); m < end; m++ {
			load, capped := usualOther, 0
			for i, h := range r.homes {
				if before[i].At(m) != 0 {
					load += pump
				}
				if before[i].At(m) == protocol.Free && capsOf(h).At(m) != protocol.Free {
					capped++
				}
			}
			if load <= limit {
				minutes += capped
			}
		}
	}
	return minutes
}

func TestADeratingInAFreezeCapsNoFreeMinuteOfACutThatHasRoom(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, ask := range []protocol.Watts{300, 900} {
		for _, limit := range []protocol.Watts{45_000, 56_000, 62_000} {
			t.Run(fmt.Sprint(ask, " ", limit), func(t *testing.T) {
				t.Parallel()
				for _, after := range []int{25, 40, 80} {
					r := newRig(t, 1, 20)
					r.setLimit(90_000)
					r.metered(4*60, usualOther)
					order := r.admit(1, 15, 120, ask)
					r.metered(after, usualOther)
					r.freeze()
					if minutes := r.needlessCaps(order.End, limit); minutes > 0 {
						t.Errorf("%d minutes after the call, %d free minutes were capped", after, minutes)
					}
				}
			})
		}
	}
}
