package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// No report is always as old as slowClock, nor ever as far ahead as fastClock.
	slowClock, fastClock = 5 * protocol.OneMinute, 2 * protocol.OneMinute
	// A backlog's reports come younger and younger. A wrong clock's keep their age, within steadyWithin, for steadyFor.
	steadyFor, steadyWithin = 3 * protocol.OneMinute, protocol.OneMinute
)

// timekeeping follows the age of a device's reports, to find a clock that is wrong and does not know it.
type timekeeping struct {
	// off is how far its clock is behind, or zero if it is sound.
	off protocol.Millis `wire:"1"`
	// Its reports have been about this old since then.
	age   protocol.Millis  `wire:"-"`
	since protocol.Instant `wire:"-"`
}

func (k *timekeeping) watch(r *protocol.Report, now protocol.Instant) {
	switch age := now.Sub(r.At); {
	case r.At != 0 && -fastClock < age && age < slowClock:
		*k = timekeeping{}
	case r.At == 0 || r.AskTime != 0: // it is about to be put right
	case k.since == 0 || max(age-k.age, k.age-age) > steadyWithin:
		k.age, k.since = age, now
	case now.Sub(k.since) >= steadyFor:
		k.off = k.age
	}
}

// clockAhead believes one report that is from the future. One from the past may only have been held up.
func (d *device) clockAhead() protocol.Millis {
	if ahead := d.said.Sub(d.heard); d.said != 0 && ahead >= fastClock {
		return ahead
	}
	return min(-d.clock.off, 0)
}

// TrustClock says whether the times given to Observe are good enough to judge devices' clocks by.
func (m *Models) TrustClock(trusted bool) { m.clockInDoubt = !trusted }

// Wayward reports whether a device draws when its plan says not to: it ignores its caps, or keeps them by a wrong clock.
// It gets no more turns, so one whose room has since gone without heat is not.
func (m *Models) Wayward(slot grid.Slot) bool {
	if int(slot) >= len(m.devices) {
		return false
	}
	d := &m.devices[slot]
	return d.conduct.defiedAt != 0 && !d.conduct.wentWithout && d.conduct.tardyAt == 0 && d.plant.Heats() || d.clock.off != 0
}
