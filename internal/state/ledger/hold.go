package ledger

import (
	"fmt"
	"slices"

	"northmere.example/rebound/protocol"
)

// A timed hold makes heating less likely, and never rules it out. So it frees nothing: its device keeps its allowance throughout.
// Its end is a restart, which is granted the nameplate. After that the allowance is what cold walls will take. See journal/timed-holds.md.

const (
	// GentleOffset is the deepest hold whose end leaves a room too near its setpoint for a usual thermostat to start strips.
	GentleOffset protocol.CentiC = 90
	// airPerDegree is the least electricity that warms a room's air by a degree.
	airPerDegree WattMinutes = 30_000
)

// RestartAfter returns the least that the device is granted as a hold of some depth ends, and for how long after that, given its normal draw.
func (a *Account) RestartAfter(offset protocol.CentiC, normal protocol.Watts) (protocol.Watts, protocol.Minute) {
	load, n := a.Draws(), &a.Nameplate
	if stripsOnly := a.Running >= n.Strips; offset > GentleOffset && !stripsOnly {
		load = max(load, n.Rated+n.Strips)
	}
	return load, RestartLength(offset, load, normal)
}

// RestartLength returns the least time in which a restart of some load makes up for a hold, in the air alone.
func RestartLength(offset protocol.CentiC, load, normal protocol.Watts) protocol.Minute {
	minutes := airPerDegree * WattMinutes(offset) / 100 / WattMinutes(max(load-normal, load/8, 1))
	return protocol.Minute(min(max(minutes, WattMinutes(ShortestCatchUp)), WattMinutes(protocol.LongestRestart)))
}

// FinishHold gives a plan with a hold its restart slot, and the latest adopt-by time that it may carry.
func (a *Account) FinishHold(p *protocol.Plan, now protocol.Minute) {
	p.Restart, p.AdoptBy = min(FirstTurn(p, p.CutEnd), p.End()), min(a.AdoptBy(p, now), max(p.End(), now+2*protocol.WriteTime))
}

// MayHaveHold reports whether any plan that the device may hold is a timed hold.
func (a *Account) MayHaveHold() bool {
	return slices.ContainsFunc(a.Plans, func(p *protocol.Plan) bool { return p.Hold.Any() })
}

// DeepestHold returns the offset that lets the device's room fall to a comfort floor and no further.
func (a *Account) DeepestHold(floorBelow protocol.CentiC) protocol.CentiC {
	if a.Nameplate.Strips > 0 {
		return floorBelow - protocol.StripsLoss
	}
	return floorBelow - protocol.SetBackLoss
}

// checkHold reports why a plan's hold cannot be booked, headroom aside. What the device may hold already needs no new excuse.
func (a *Account) checkHold(p *protocol.Plan, normal protocol.Watts) error {
	h := p.Hold
	if !h.Any() {
		return nil
	}
	var repeats, shortens bool
	for _, old := range a.Plans {
		repeats = repeats || old.Hold.Sets() == h.Sets() && slices.Equal(old.Caps, p.Caps)
		shortens = shortens || old.Hold.From == h.From && old.Hold.Offset == h.Offset && old.Hold.Until >= h.Until
	}
	load, _ := a.RestartAfter(h.Offset, normal)
	switch length := RestartLength(h.Offset, max(load, p.RestartLoad()), normal); {
	case !a.Nameplate.Kind.Warms() || h.Warming > maxCap:
		return fmt.Errorf("a hold needs a heater, and a warming of at most %d W", maxCap)
	case !repeats && (p.RestartLoad() < load || p.End() < h.Until+length):
		return fmt.Errorf("a hold of %.1f °C must book a restart of %d W, until %d minutes after it ends", h.Offset.C(), load, length)
	case !shortens && h.Offset > a.DeepestHold(p.FloorBelow):
		return fmt.Errorf("a hold of %.1f °C could take the room past its comfort floor", h.Offset.C())
	}
	return nil
}

// holdDifference returns the first minute from now on in which two plans' holds set different setpoints, or Never. Their caps show any other difference.
func holdDifference(p, q *protocol.Plan, now protocol.Minute) protocol.Minute {
	first := Never
	for _, h := range [...]protocol.Hold{p.Hold, q.Hold} {
		if m := max(h.From, now); p.Hold.At(m) != q.Hold.At(m) {
			first = min(first, m)
		}
	}
	return first
}

// chargeHold adds a plan's restart to a span that has only its start, and ends the span where that changes. It returns what cold walls take in it.
func chargeHold(p *protocol.Plan, span *Span) (warming protocol.Watts) {
	h := &p.Hold
	if !h.Any() {
		return 0
	}
	restart := restartRange{h.Until - protocol.EarlyRise, p.End() - 1, p.RestartLoad()}
	if restart.charge(span); span.From < p.End() || span.From >= h.WarmBy {
		return 0
	}
	span.Until = min(span.Until, h.WarmBy)
	return h.Warming
}
