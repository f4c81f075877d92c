package steward

import (
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// A battery is told to supply in steps of supplyStep, so that it gets no order for every flicker of its home's load.
const supplyStep protocol.Watts = 50

// battery keeps its own programme, within a range of power that lapses unless it is renewed.
type battery struct {
	spec    Spec
	battery device.Battery
	courier courier

	wanted, sent driver.Range
	sentAt       protocol.Millis
}

func newBattery(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	follower, err := device.NewBattery(device.BatterySpec{Rated: spec.Rated, MayExport: spec.MayExport}, boot)
	b := &battery{spec: spec, battery: follower, courier: courier{keeper: k}}
	return b, &b.battery.Follower, err
}

func (b *battery) observe(_ protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	b.courier.see(r)
	return r.Power.Value, false
}

func (b *battery) charge(r *driver.Reading) device.Charge {
	of := func(share float64) protocol.WattHours { return protocol.WattHours(share * float64(b.spec.Capacity)) }
	return device.Charge{Stored: of(r.Charged), Reserve: of(r.Reserved), HomeLoad: r.HomeLoad}
}

// step finds the range by asking what the plan would make of the battery's two most extreme wishes.
func (b *battery) step(timer protocol.Millis, r *driver.Reading, _ protocol.Watts) protocol.Watts {
	allowed := func(wish protocol.Watts) driver.Maybe[protocol.Watts] {
		power := b.battery.Follow(timer, b.charge(r), wish)
		if power == wish {
			return driver.Maybe[protocol.Watts]{}
		}
		if power < 0 {
			power -= power % supplyStep
		}
		return driver.Just(power)
	}
	if b.wanted = (driver.Range{Least: allowed(-b.spec.Rated), Most: allowed(b.spec.Rated)}); !b.wanted.Most.Known {
		return unlimited
	}
	return max(b.wanted.Most.Value, 0)
}

func (b *battery) order(timer protocol.Millis, leaving bool) (driver.Order, bool) {
	if leaving {
		b.wanted = driver.Range{}
	}
	limits := b.wanted != driver.Range{}
	serial, send := b.courier.send(timer, b.wanted != b.sent || limits && timer-b.sentAt >= driver.Lease/3, limits)
	if send {
		b.sent, b.sentAt = b.wanted, timer
	}
	return driver.Order{Serial: serial, Range: b.wanted}, send
}

func (b *battery) waiting() bool { return b.courier.waiting() }

func (b *battery) fill(timer protocol.Millis, r *driver.Reading, report *protocol.Report) {
	b.battery.FillReport(timer, report)
	charge := b.charge(r)
	report.Stored, report.Reserve, report.HomeLoad = charge.Stored, charge.Reserve, charge.HomeLoad
}
