package device

import "northmere.example/rebound/protocol"

// BatterySpec describes a home battery.
type BatterySpec struct {
	Rated     protocol.Watts // in either direction
	MayExport bool
}

// Charge is what a battery senses.
type Charge struct {
	Stored protocol.WattHours
	// Resting is the charge that it returns to, and Reserve the least that its resident accepts.
	Resting, Reserve protocol.WattHours
	// HomeLoad is everything else that the home draws.
	HomeLoad protocol.Watts
}

// Battery is a home battery that follows plans.
type Battery struct {
	spec BatterySpec
	Follower
}

// NewBattery starts a battery.
func NewBattery(spec BatterySpec, boot Boot) (Battery, error) {
	follower, err := newFollower(boot)
	return Battery{spec: spec, Follower: follower}, err
}

// Step returns the power to draw until the next call. Below zero, the battery supplies it.
func (b *Battery) Step(timer protocol.Millis, charge Charge) protocol.Watts {
	limit := b.govern(timer, 0)
	if supply := b.supply(timer, charge); supply > 0 {
		return -supply
	}
	draw := min(limit, b.overOneTick(charge.Resting-charge.Stored))
	if draw > 0 {
		b.noteRestart(timer)
	}
	return draw
}

func (b *Battery) supply(timer protocol.Millis, charge Charge) protocol.Watts {
	plan := b.memory.Plan
	if plan == nil || !b.clock.known || b.mode == protocol.ModeOverride || b.clock.now(timer).Minute() >= b.terms.dischargeEnd {
		return 0
	}
	// One watt-hour is held back because Stored is rounded.
	spare := charge.Stored - max(charge.Reserve, plan.Reserve) - 1
	supply := min(plan.Discharge.At(b.clock.now(timer).Minute()), b.overOneTick(spare))
	if !b.spec.MayExport {
		supply = min(supply, charge.HomeLoad)
	}
	return supply
}

// overOneTick returns the power, within the rating, that moves no more than energy in a tick.
func (b *Battery) overOneTick(energy protocol.WattHours) protocol.Watts {
	return protocol.Watts(min(max(int64(energy), 0)*int64(protocol.Hour)/int64(b.tick), int64(b.spec.Rated)))
}
