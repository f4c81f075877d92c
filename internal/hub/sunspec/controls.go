package sunspec

import (
	"time"

	"northmere.example/rebound/internal/hub/driver"
)

// controls are the registers that an order sets. The battery's owner uses the same ones.
type controls struct{ mode, out, in, revert uint16 }

func controlsOf(storage block) controls {
	return controls{storage[storCtlMod], storage[outWRte], storage[inWRte], storage[rvrtTms]}
}

func (c controls) limits() driver.Maybe[driver.Limits] {
	return driver.Just(driver.Limits{c.mode, c.out, c.in, c.revert})
}

func (c controls) lasts() time.Duration { return time.Duration(c.revert) * time.Second }

// forces reports whether they make the battery charge or discharge.
func (c controls) forces() bool {
	return c.mode&limitsCharge != 0 && int16(c.in) < 0 || c.mode&limitsDischarge != 0 && int16(c.out) < 0
}

// side is the limit on charge, or that on discharge.
type side struct {
	on   bool
	rate uint16
}

func (c controls) side(bit uint16) side {
	if bit == limitsCharge {
		return side{c.mode&bit != 0, c.in}
	}
	return side{c.mode&bit != 0, c.out}
}

// with returns them with one side replaced.
func (c controls) with(bit uint16, s side) controls {
	if c.mode &^= bit; s.on {
		c.mode |= bit
	}
	if bit == limitsCharge {
		c.in = s.rate
	} else {
		c.out = s.rate
	}
	return c
}

// within narrows the rates to the owner's limits.
func (c controls) within(own controls) controls {
	out, in := int16(c.out), int16(c.in)
	if most := max(int16(own.out), 0); own.mode&limitsDischarge != 0 {
		out, in = min(out, most), max(in, -most)
	}
	if most := max(int16(own.in), 0); own.mode&limitsCharge != 0 {
		out, in = max(out, -most), min(in, most)
	}
	// A rate that is not in force stays the owner's, who may switch it on, as far as the ends do not cross.
	switch c.mode |= own.mode & (limitsCharge | limitsDischarge); c.mode {
	case limitsCharge:
		out = max(int16(own.out), -in, 0)
	case limitsDischarge:
		in = max(int16(own.in), -out, 0)
	}
	return controls{c.mode, uint16(out), uint16(in), c.revert}
}

// claim tells the hub's use of the controls from their owner's.
type claim struct {
	// given is what the order of that serial left in them, and earlier what the one before did.
	given, earlier controls
	serial         uint32
	// shown is as last read, and own what the owner is to get back.
	shown, own controls
	// limiting says that the order is a limit, and revised that own has changed since the first such.
	limiting, revised bool
	// renewedAt is when the hub last started the timer, and ownAt the latest that the owner can have. With readsRenew, any message starts it.
	renewedAt, ownAt time.Time
	readsRenew       bool
}

// see takes a reading. A side that showed the hub's order, and has left it, was changed by the owner.
func (c *claim) see(now controls, at time.Time) {
	ranOut := at.Sub(c.renewedAt) >= c.given.lasts()-time.Second // it may count whole seconds
	for _, bit := range []uint16{limitsCharge, limitsDischarge} {
		was, is, given := c.shown.side(bit), now.side(bit), c.given.side(bit)
		if !c.limiting || was != given && (was.on || given.on) || is == given || is == c.earlier.side(bit) {
			continue
		}
		// A timer that runs out ends both limits and leaves the rates. A reboot clears the timer too.
		lapsed, retimed := ranOut && now.mode == 0 && is.rate == given.rate, now.revert != c.given.revert
		if is.rate == given.rate {
			is.rate = c.own.side(bit).rate // only the switch was moved
		}
		if is.on || !lapsed && !retimed {
			c.own, c.revised = c.own.with(bit, is), true
		}
		if is.on && retimed {
			c.own.revert = now.revert
		}
	}
	if c.limiting && now.mode != 0 && c.shown.revert == c.given.revert && now.revert != c.given.revert {
		c.own.revert, c.revised = now.revert, true
	}
	if c.written(now) {
		c.ownAt = at
	} else if c.limiting {
		c.endForcing(at)
	}
	if c.shown = now; now == c.given {
		c.earlier = now // it can no longer come late
	}
}

// written reports whether somebody else has put a limit in the controls since they were last read.
func (c *claim) written(now controls) bool { return now != c.shown && now != c.given && now.mode != 0 }

// endForcing ends a forced charge or discharge when its owner's timer would have, since the hub's has taken its place.
// A mere limit is kept: the hub's order includes it, so its renewal may change no register.
// With readsRenew, the readings would have kept that timer running.
func (c *claim) endForcing(at time.Time) {
	if !c.readsRenew && c.own.forces() && c.own.revert != 0 && at.Sub(c.ownAt) > c.own.lasts() {
		c.own.mode, c.revised = 0, true
	}
}

// ownDischarge returns the rate of discharge that the battery's owner allows, and whether they limit it.
func (c *claim) ownDischarge() (rate int16, limited bool) {
	own := c.shown
	if c.limiting {
		own = c.own
	}
	return int16(own.out), own.mode&limitsDischarge != 0
}

// stands reports whether the battery has the order. With no limit in force, the rest means nothing.
func (c *claim) stands() bool { return c.shown == c.given || c.shown.mode == 0 && c.given.mode == 0 }
