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
	panels  panels

	wanted, sent driver.Range
	sentAt       protocol.Millis
	// load is what its home draws without any battery, and homeLoad with the others.
	load, homeLoad protocol.Watts
	// member is guarded by the household's lock.
	household *Household
	member    member
	// barred and supplyLimit are its owner's.
	barred      bool
	supplyLimit protocol.Watts
}

func newBattery(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	follower, err := device.NewBattery(device.BatterySpec{Rated: spec.Rated, MayExport: spec.MayExport}, boot)
	b := &battery{spec: spec, battery: follower, courier: courier{keeper: k}}
	b.join(new(Household))
	return b, &b.battery.Follower, err
}

// observe moves the home's load only as far as no recent power of its batteries could explain the grid's. Otherwise each
// change of supply would pass for one of load, and call for another.
func (b *battery) observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	b.courier.see(r)
	b.dateOwnLimits(timer, r)
	if b.barred, b.supplyLimit = r.Barred, r.SupplyLimit; b.courier.keeper.Limited && b.courier.serial == 0 {
		b.barred, b.supplyLimit = false, 0 // a crash may have left a limit of ours
	}
	power = b.panels.power(timer, r, b.spec.Capacity)
	b.household.mu.Lock()
	defer b.household.mu.Unlock()
	b.member.read(timer, power)
	grid, others := r.HomeLoad+r.Power.Value, b.household.beside(timer, &b.member)
	least, most := b.member.span(b.member.recent)
	b.load = min(max(b.load, grid-most-others.most), grid-least-others.least)
	b.homeLoad = b.load + others.now
	return power, false
}

// dateOwnLimits lets an owner's timer run on through a restart of the hub. The date is put a minute ahead, so that not every renewal is stored.
func (b *battery) dateOwnLimits(timer protocol.Millis, r *driver.Reading) {
	k := b.courier.keeper
	if k.Limited && k.OwnBy != 0 && !r.Renewed && r.Limits != k.OwnLimits {
		return
	}
	before := k.OwnBy
	if now := k.now(timer); !k.Dated {
		k.OwnBy = 0
	} else if now > before || !k.Limited {
		k.OwnBy = now.Add(protocol.OneMinute)
	}
	if k.Limited && k.OwnBy != before {
		k.save()
	}
}

func (b *battery) charge(r *driver.Reading) device.Charge {
	of := func(share float64) protocol.WattHours { return protocol.WattHours(share * float64(b.spec.Capacity)) }
	return device.Charge{Stored: of(r.Charged), Reserve: of(r.Reserved), HomeLoad: b.homeLoad}
}

// step finds the range by asking what the plan would make of the battery's two most extreme wishes.
func (b *battery) step(timer protocol.Millis, r *driver.Reading, _ protocol.Watts) protocol.Watts {
	b.household.mu.Lock()
	defer b.household.mu.Unlock()
	charge := b.charge(r)
	others := b.household.beside(timer, &b.member)
	if charge.HomeLoad = b.load + others.coming; others.moving {
		// While another's power moves, a fall of the load can hide behind it. So what it gives up is not taken over yet.
		charge.HomeLoad = min(charge.HomeLoad, max(-b.wanted.Most.Value, 0))
	}
	allowed := func(wish protocol.Watts) driver.Maybe[protocol.Watts] {
		power := b.battery.Follow(timer, charge, wish)
		if power == wish || wish < 0 && power == 0 && b.battery.Now(timer) == 0 { // with no clock, its home may be on backup power
			return driver.Maybe[protocol.Watts]{}
		}
		if power < 0 {
			power -= power % supplyStep
		}
		return driver.Just(power)
	}
	b.wanted = driver.Range{Least: allowed(-b.spec.Rated), Most: allowed(b.spec.Rated)}
	if b.member.expect(timer, b.wanted); !b.wanted.Most.Known {
		return unlimited
	}
	return max(b.wanted.Most.Value, 0)
}

func (b *battery) order(timer protocol.Millis, leaving bool) (driver.Order, bool) {
	if leaving {
		b.wanted = driver.Range{}
	}
	limits := b.wanted != driver.Range{}
	serial, send := b.courier.send(timer, b.wanted != b.sent || limits && timer-b.sentAt >= driver.Lease/3, limits, leaving)
	if send {
		b.sent, b.sentAt = b.wanted, timer
	}
	k := b.courier.keeper
	order := driver.Order{Serial: serial, Range: b.wanted, Own: k.OwnLimits}
	if k.OwnBy != 0 {
		order.OwnAge = max(k.now(timer).Sub(k.OwnBy), 0)
	}
	return order, send
}

func (b *battery) waiting() bool { return b.courier.waiting() }

func (b *battery) doubting() bool { return false }

func (b *battery) fill(timer protocol.Millis, r *driver.Reading, report *protocol.Report) {
	b.battery.FillReport(timer, report)
	charge := b.charge(r)
	report.Stored, report.Reserve, report.HomeLoad = charge.Stored, charge.Reserve, charge.HomeLoad
	if report.SupplyLimit = b.supplyLimit; b.barred {
		report.Reserve = max(charge.Reserve, charge.Stored) // no supply is counted on; with more, it would be expected to fill
	}
}
