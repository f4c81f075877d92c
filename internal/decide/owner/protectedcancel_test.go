package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (r *rig) bookTwoCuts(second protocol.Minute) (events []shard.Order) {
	for i, start := range []protocol.Minute{150, second} {
		order := r.order(protocol.EventID(i + 1))
		order.Start, order.End, order.AskPerHome = r.minute(start), r.minute(start+120), 1300
		r.reserve(order)
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		r.metered(5, streetOther)
		events = append(events, order)
	}
	return events
}

func TestASecondEventsHomesTakeTurnsInTheMinutesOfACancelledCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const limit = 56_000
	for _, second := range []protocol.Minute{420, 600, 900} {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.each(r.upgrade)
			r.metered(24*60, streetOther)
			events := r.bookTwoCuts(second)
			r.endCut(events[0])
			r.metered(100, streetOther)
			r.each(func(h *home) { h.indoor, h.heater.Thermostat.Calling = 21.2+0.2*r.random.Float64(), false })
			r.setLimit(limit)
			r.protect(r.standingOrder())
			r.metered(30, streetOther)
			if held := r.minutesHeld(events[0].Start, events[0].End); held == 0 || len(r.refused) > 0 {
				t.Errorf("homes are held for %d minutes, and the ledger refused %v", held, r.refused)
			}
			if peak := r.metered(130, streetOther).peak; peak > limit {
				t.Errorf("the load reached %d W", peak)
			}
			r.checkReplicas()
		})
	}
}

func TestAnOrderKeepsNothingOfACancelledCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, second := range []protocol.Minute{420, 600, 900} {
		r := newRig(t, 1, 20)
		r.each(r.upgrade)
		r.metered(24*60, streetOther)
		r.setLimit(120_000)
		r.protect(r.standingOrder())
		first := r.bookTwoCuts(second)[0]
		// A thermostat that is left alone rests for 55% of the time.
		resting := 20 * (first.End - first.Start) * 60 / 100
		if r.minutesHeld(first.Start, first.End) <= resting {
			t.Fatal("nobody is to be cut")
		}
		r.endCut(first)
		if r.metered(20, streetOther); r.minutesHeld(first.Start, first.End) > resting {
			t.Errorf("with a second cut at %d, homes are held for %d minutes", second, r.minutesHeld(first.Start, first.End))
		}
		if night := r.metered(250, streetOther); night.coldest < 20.1 || len(r.refused) > 0 {
			t.Errorf("with a second cut at %d, a home fell to %.2f °C, and the ledger refused %v", second, night.coldest, r.refused)
		}
	}
}
