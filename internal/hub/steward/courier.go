package steward

import (
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// courier sends numbered orders to a device that says which it has. Such a device is either under our limits or not.
type courier struct {
	keeper *keeper
	// serial is that of the last order, which limits the device or frees it. Taken is what the device last said.
	serial, taken uint32
	limits        bool
	sentAt, wait  protocol.Millis
}

func (c *courier) see(r *driver.Reading) {
	if k := c.keeper; k.Dial.Lost {
		k.Dial.Lost, k.Limited = false, true
	} else if !k.Limited {
		k.OwnLimits = r.Limits
	} else if r.Own.Known && r.Own != k.OwnLimits {
		k.OwnLimits = r.Own
		k.save()
	}
	if c.taken = r.Taken; c.serial == 0 || c.waiting() {
		return
	}
	if c.wait = 0; c.keeper.Limited && !c.limits {
		c.keeper.Limited = false
		c.keeper.save()
	}
}

// waiting reports whether the device lacks an order that matters. One that was never limited needs none to free it.
func (c *courier) waiting() bool { return c.keeper.Limited && c.taken != c.serial }

// send returns the number of the order to send now, if one is due.
func (c *courier) send(timer protocol.Millis, changed, limits, leaving bool) (serial uint32, due bool) {
	if k := c.keeper; limits && !k.Limited {
		// If that is not stored, the device's own timer still frees it, but a crash would lose its owner's limits.
		k.Limited = true
		k.Limited = k.save() || !k.OwnLimits.Known
	}
	if leaving {
		c.wait = min(c.wait, hurried)
	}
	switch {
	case !c.keeper.Limited:
		return 0, false
	case changed || limits != c.limits || c.serial == 0:
		c.serial, c.limits = c.serial+1, limits
	case !c.waiting() || timer < c.sentAt+c.wait:
		return 0, false
	}
	c.sentAt, c.wait = timer, backOff(c.wait)
	return c.serial, true
}
