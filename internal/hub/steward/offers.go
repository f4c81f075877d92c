package steward

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// takes reports whether a plan may be answered. One that is not stays charged for, along with every other that the device might hold.
func (s *Steward) takes(timer protocol.Millis, plan *protocol.Plan) bool {
	held := s.Holds()
	switch {
	case plan.End() == 0, s.InReach(timer) && !s.disobeys:
		return true
	case held == nil:
		return false
	case !s.InReach(timer):
		return onlyRaisesFloor(plan, held)
	}
	return !addsHold(plan, held)
}

// onlyRaisesFloor reports whether a plan has a tighter comfort floor than the one held, and the same caps. To answer it frees no charge.
func onlyRaisesFloor(plan, held *protocol.Plan) bool {
	_, differs := plan.Caps.FirstDifference(held.Caps, min(plan.Start(), plan.AdoptBy))
	return plan.FloorBelow < held.FloorBelow && !differs
}

// addsHold reports whether a plan asks more of a home than the one held, and spares it nothing. The hub goes on following
// its plan while a device disobeys, so to refuse any other would leave the home in a cut that has been called off.
func addsHold(plan, held *protocol.Plan) bool {
	until := protocol.Minute(math.MaxInt32)
	if plan.CutEnd > held.CutEnd {
		until = held.CutEnd // a longer cut moves the turns that follow it
	}
	return plan.CutEnd >= held.CutEnd && asksMore(plan, held, plan.AdoptBy, plan.End()) && !asksMore(held, plan, plan.AdoptBy, until)
}

// asksMore reports whether a has a lower cap than b, or a higher discharge, in some minute of a span.
func asksMore(a, b *protocol.Plan, from, until protocol.Minute) bool {
	return slices.ContainsFunc(slices.Concat(a.Caps, b.Caps, a.Discharge, b.Discharge), func(step protocol.Step) bool {
		m := max(step.From, from)
		return m < until && (capOf(a, m) < capOf(b, m) || a.Discharge.At(m) > b.Discharge.At(m))
	})
}

func capOf(plan *protocol.Plan, m protocol.Minute) protocol.Watts {
	if watts := plan.Caps.At(m); watts != protocol.Free {
		return watts
	}
	return unlimited
}
