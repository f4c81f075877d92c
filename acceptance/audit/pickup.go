package audit

import (
	"time"

	"northmere.example/rebound/protocol"
)

// readyShare is how many protected devices must hold a pickup. The rest may be medical or overridden.
const readyShare = 0.9

// checkPickup judges the hours after power returned to some protected transformers, and returns their minutes over the limit.
func (v *Verdict) checkPickup(h *History, transformers []*Transformer, cut Span) (over, twinOver float64) {
	after, when := Span{cut.Until, cut.Until.Add(recovery)}, dayAndTime(cut.Until)
	devices, ready := devicesOf(transformers), 0
	for _, d := range devices {
		if plan := d.heldAt(cut.From); plan.Standby() > minuteOf(cut.From) {
			ready++
		}
	}
	v.expect(float64(ready) >= readyShare*float64(len(devices)), Pickup, "only %d of %d devices held a pickup for %s", ready, len(devices), when)
	for _, t := range transformers {
		turns := map[protocol.Minute]planDraws{}
		for _, d := range devicesOf([]*Transformer{t}) {
			for _, draw := range d.Draws {
				if draw.PickingUp && draw.Mode == protocol.ModeFallback && after.covers(draw.At) {
					turns[minuteOf(draw.At)] = append(turns[minuteOf(draw.At)], planDraw{device: d.ID, watts: d.drawAt(draw.At.Truncate(time.Minute).Add(time.Minute / 2))})
				}
			}
		}
		for m, draws := range turns {
			v.expect(draws.total() <= t.Limit, Pickup, "%s: at %s pickups drew %d W, over its limit of %d W", t.ID, clockFace(m), draws.total(), t.Limit)
		}
	}
	over, twinOver = h.minutesOver(transformers, after)
	v.expect(twinOver > 0 && over <= pickupShare*twinOver, Pickup, "after %s transformers were over their limits for %.0f minutes, against %.0f with no order", when, over, twinOver)
	l := h.loadOf(transformers...)
	cold := l.mean(Span{after.Until, after.Until.Add(time.Minute)}).Cold
	v.expect(cold <= coldShare*l.homes, Pickup, "%.0f of %.0f homes were still cold %s after %s", cold, l.homes, recovery, when)
	v.figure("power back at %s: %d of %d devices had pickups; %.0f minutes over limits, against %.0f with no order; %.0f homes cold after six hours",
		when, ready, len(devices), over, twinOver, cold)
	return over, twinOver
}

// drawAt returns what a device last logged by some moment. Pickups' turns change within minutes, so only draws of one moment may be added up.
func (d *Device) drawAt(moment time.Time) (watts protocol.Watts) {
	for _, draw := range d.Draws {
		if draw.At.After(moment) {
			break
		}
		watts = draw.Watts
	}
	return watts
}
