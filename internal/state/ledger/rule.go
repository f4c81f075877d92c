package ledger

import (
	"fmt"
	"math"

	"northmere.example/rebound/protocol"
)

// Bound names one of the limits that a booking must keep to, in each minute in which it adds anything.
type Bound uint8

// The bounds.
const (
	// Turns: what is granted stays within the headroom.
	Turns Bound = iota + 1
	// Total: turns, normal draws and catching up stay, with other load, within the limit or else the peak with no event.
	// So a transformer that is over its limit anyway can still let its homes go, a few at a time.
	Total
	// Driven: turns and catching up stay within the limit by themselves. No forecast has a say in that.
	Driven
	// Export: what batteries may send to the grid stays within the limit too.
	Export
	// Standing: pickups stay within the limit by themselves. Its minutes count from the return of power.
	Standing
	// Supply: batteries go on supplying where turns would not fit without that.
	Supply
)

// OverbookedError says where a booking did not fit.
type OverbookedError struct {
	Minute protocol.Minute
	Bound  Bound
	// Load is what the booking would put under that bound, and Room what the bound allows.
	Load, Room protocol.Watts
}

func (e *OverbookedError) Error() string {
	if e.Bound == Standing {
		return fmt.Sprintf("booking would let devices draw %d W in minute %d after a power cut, where the limit is %d W", e.Load, e.Minute, e.Room)
	}
	format := map[Bound]string{
		Turns:  "booking would grant %d W at %s, where the headroom is %d W",
		Total:  "booking would let devices draw %d W at %s, where there is room for %d W",
		Driven: "booking would have %d W in turns and catching up at %s, where the limit is %d W",
		Supply: "booking would take supply from under %d W of turns at %s, where the headroom without any is %d W",
		Export: "booking would let a battery export %d W at %s, where there is room for %d W",
	}[e.Bound]
	return fmt.Sprintf(format, e.Load, e.Minute.Start().Time().Format("2006-01-02 15:04 UTC"), e.Room)
}

// ceilings is what the bounds need to know of a transformer.
type ceilings struct {
	// usualPeak is a load that it would very likely reach with no event: the highest other load, the devices' normal
	// draw, and two standard deviations of their thermostats' load, or one device's start if that is more.
	usualPeak protocol.Watts
	// largest is the most that one device draws. Even on a transformer smaller than that, it must be let go some time.
	largest protocol.Watts
}

func (l *Ledger) ceilings(h *Headroom, normals []protocol.Watts, now protocol.Minute) (c ceilings) {
	c.usualPeak = l.passedPeak(now)
	for _, other := range h.Other {
		c.usualPeak = max(c.usualPeak, other)
	}
	var variance int64
	var start protocol.Watts
	for i := range l.Accounts {
		if a := &l.Accounts[i]; !a.Departed {
			plate := a.plate()
			full := plate.Rated + plate.Strips
			normal := min(l.normal(i, normals), full) // a forecast of more is charged, but earns no room
			c.usualPeak, c.largest, start = c.usualPeak+normal, max(c.largest, full), max(start, full-normal)
			variance += int64(normal) * int64(max(0, plate.Rated-normal))
		}
	}
	// A square root is exactly rounded on every machine, so replicas agree.
	c.usualPeak += max(start, protocol.Watts(2*math.Sqrt(float64(variance))))
	return c
}

// normal returns the normal draw to reckon with for an account. With no forecast, that is the committed one.
func (l *Ledger) normal(account int, forecast []protocol.Watts) protocol.Watts {
	a := &l.Accounts[account]
	if len(forecast) == 0 {
		return a.believed(a.Normal)
	}
	return a.believed(forecast[account])
}

// Ceiling returns the Total bound under a forecast, other load included.
func (l *Ledger) Ceiling(h *Headroom, normal []protocol.Watts, now protocol.Minute) protocol.Watts {
	return max(h.Limit, l.ceilings(h, normal, now).usualPeak)
}

// ceiling returns what the Total bound leaves for devices in minute m. Beyond the forecast, other load is taken to stay as it ends.
func (d *Draft) ceiling(m protocol.Minute) protocol.Watts {
	other, _, _ := d.headroom.Parts(d.headroom.nearest(m))
	return max(d.headroom.Limit, d.ceilings.usualPeak) - other
}

// breach returns the bound that minute m would break if c were added to it, if any.
func (d *Draft) breach(m protocol.Minute, c charge) (e OverbookedError, broken bool) {
	i := m - d.From
	granted, driven, limit := d.Granted[i]+c.granted, d.sums[i].driven+c.driven, max(d.headroom.Limit, d.ceilings.largest)
	switch {
	case c.granted > 0 && c.load > d.Room[i], c.load > 0 && granted > 0 && c.load > d.Room[i]+d.Spendable(m):
		return OverbookedError{m, Turns, granted, max(0, d.Room[i]-c.load+granted)}, true
	case c.total > 0 && c.total > d.Spare[i]:
		return OverbookedError{m, Total, d.ceiling(m) - d.Spare[i] + c.total, d.ceiling(m)}, true
	case c.driven > 0 && driven > limit:
		return OverbookedError{m, Driven, driven, limit}, true
	}
	return e, false
}

// Outgrows applies the Total bound to load that comes with no booking, in the minutes in which d has more than an earlier draft.
// Such load must fit under the limit itself. It may spend the reserve, but for what one more of the free devices may draw. The result is nil if it fits.
func (d *Draft) Outgrows(before *Draft, limit protocol.Watts, from protocol.Minute) *OverbookedError {
	for m := from; m < d.Until(); m++ {
		other, reserve, _ := d.headroom.Parts(d.headroom.nearest(m))
		total, driven := d.sums[m-d.From].total, d.sums[m-d.From].driven
		room := limit - other - min(reserve, d.ceilings.largest, total-driven)
		if total > before.sums[m-d.From].total && total > room {
			return &OverbookedError{m, Total, total, room}
		}
	}
	return nil
}
