package device

import "northmere.example/rebound/protocol"

// An offer that no cap explains is renewed every renewEvery, and lapses after three times as long.
const renewEvery protocol.Minute = 5

// Ahead returns what to offer from now on, for a charger that keeps a schedule of its own and may get no other.
// Offer is what the last Step returned. The schedule ends before the car must charge whatever its cap.
//
// With no clock, dated is false, and now is only the moment that the schedule counts from.
func (c *Charger) Ahead(timer protocol.Millis, offer protocol.Watts) (offers protocol.Schedule, now protocol.Instant, dated bool) {
	if now, dated = c.clock.now(timer), c.clock.known; !dated {
		now = protocol.Instant(timer + protocol.Hour)
	}
	minute := now.Minute()
	var caps protocol.Schedule
	if plan := c.Plan(); plan != nil && dated && !c.forced && !c.PickingUp() {
		caps = plan.Caps
	}
	end := min(caps.End(), c.mustChargeFrom(now))
	at := func(m protocol.Minute) protocol.Watts {
		if m < c.memory.OverrideUntil || m >= end {
			return protocol.Free
		}
		return c.offerUnder(caps.At(m))
	}
	// Near a step the offer leads or lags its cap by seconds, which is not worth a new schedule.
	from := minute
	if offer = c.offerUnder(offer); offer != at(minute-1) && offer != at(minute) && offer != at(minute+1) {
		offers, from = offers.Then(minute, offer), (minute/renewEvery+3)*renewEvery
	}
	for m := from; m <= max(end, from); m++ {
		offers = offers.Then(m, at(m))
	}
	return offers, now, dated
}

// offerUnder returns what a cap comes to for this car, or Free if it restrains nothing.
func (c *Charger) offerUnder(limit protocol.Watts) protocol.Watts {
	switch {
	case limit == protocol.Free || limit >= c.spec.Rated:
		return protocol.Free
	case limit < c.car.Least && c.car.NeverPause:
		return c.car.Least
	case limit < c.car.Least:
		return 0
	}
	return limit
}

// mustChargeFrom returns when the car would charge past its cap if it got nothing until then. That moves as it
// charges, so while it is far off it is rounded down. With no car, it is for one that comes now.
func (c *Charger) mustChargeFrom(now protocol.Instant) protocol.Minute {
	const coarse = 6 * renewEvery
	if c.car.Full && !c.car.FullGuessed {
		return now.Minute() + 2*protocol.Horizon
	}
	from := now.Add(c.car.DueIn - protocol.TimeToCharge(c.car.Needs, c.car.Most)).Minute()
	if from > now.Minute()+2*coarse {
		return from / coarse * coarse
	}
	return from
}
