package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const bookedStreetLimit protocol.Watts = 62_000

// newBookedStreet is protected, and has a cut booked for the night.
func newBookedStreet(t *testing.T, orderFirst bool) (*rig, shard.Order) {
	r := newKnownStreet(t, bookedStreetLimit)
	if r.each(r.upgrade); orderFirst {
		r.protect(r.standingOrder())
	}
	r.metered(30, streetOther)
	order := r.admit(1, 640, 120, 1000)
	if r.metered(3, streetOther); !orderFirst {
		r.protect(r.standingOrder())
	}
	r.metered(30, streetOther)
	return r, order
}

func (r *rig) meteredUntil(m protocol.Minute) protocol.Watts {
	return r.metered(int(m-r.minute(0)), streetOther).peak
}

func TestAnEventsPlansHavePickupSchedulesBeforeAndAfterItsCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, orderFirst := range []bool{true, false} {
		r, order := newBookedStreet(t, orderFirst)
		for _, at := range []protocol.Minute{r.minute(1), order.Start - 150, order.End + 30} {
			if r.meteredUntil(at); r.standingBy() != len(r.homes) || len(r.refused) > 0 {
				t.Errorf("order first %t: %d minutes from the cut, %d homes have a schedule, and the ledger refused %v", orderFirst, at-order.Start, r.standingBy(), r.refused)
			}
		}
		r.protect()
		if r.metered(10, streetOther); r.standingBy() > 0 {
			t.Errorf("order first %t: %d schedules outlast the order", orderFirst, r.standingBy())
		}
	}
}

func TestACutIsMadeAfterAnEarlierOutage(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, outage := range []struct{ before, minutes int }{{125, 1}, {125, 30}, {240, 60}, {600, 120}} {
		r, order := newBookedStreet(t, true)
		r.meteredUntil(order.Start - protocol.Minute(outage.before))
		r.cutPower(outage.minutes, r.homes...)
		before, in, after := r.meteredUntil(order.Start), r.meteredUntil(order.Start+60), r.meteredUntil(order.End+360)
		if t.Log(outage, before, in, after); max(before, after) > bookedStreetLimit || in > streetOther+20_000 || len(r.refused) > 0 {
			t.Errorf("%+v: the load reached %d W before the cut, %d in it and %d after, and the ledger refused %v", outage, before, in, after, r.refused)
		}
	}
}

func TestAnOutageInARecoveryEndsUnderTheLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, linked := range []bool{true, false} {
		r, order := newBookedStreet(t, true)
		r.meteredUntil(order.End + 30)
		r.cutPower(120, r.homes...)
		r.each(func(h *home) { h.deaf, h.mute = !linked, !linked })
		peak := r.metered(180, streetOther).peak
		r.metered(300, streetOther)
		if coldest := r.metered(15, streetOther).coldest; peak > bookedStreetLimit || coldest < 20 || len(r.refused) > 0 {
			t.Errorf("linked %t: the load reached %d W, a home is at %.2f °C eight hours on, and the ledger refused %v", linked, peak, coldest, r.refused)
		}
	}
}

func TestACutIsMadeAfterAnOutageThatItsOrderBarelyOutlasts(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, outage := range []struct{ before, minutes int }{{125, 1}, {125, 30}, {240, 60}} {
		for _, runsOut := range []bool{true, false} {
			r, order := newBookedStreet(t, true)
			r.meteredUntil(order.Start - protocol.Minute(outage.before))
			r.cutPower(outage.minutes, r.homes...)
			if short := r.state.Protections[0]; runsOut {
				short.Until = r.minute(1)
				r.protect(short)
			} else {
				r.protect()
			}
			before, picking := r.meteredUntil(order.Start), r.pickingUp()
			in, after := r.meteredUntil(order.Start+60), r.meteredUntil(order.End+360)
			if t.Log(outage, before, in, after); picking > 0 || in > streetOther+20_000 || r.standingBy() > 0 || len(r.refused) > 0 {
				t.Errorf("%+v, runs out %t: %d homes were picking up as the cut began, the load reached %d W in it, %d schedules are left, and the ledger refused %v", outage, runsOut, picking, in, r.standingBy(), r.refused)
			}
			if max(before, after) > bookedStreetLimit {
				t.Errorf("%+v, runs out %t: the load reached %d W before the cut and %d after", outage, runsOut, before, after)
			}
		}
	}
}
