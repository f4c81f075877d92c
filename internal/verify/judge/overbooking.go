package judge

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// ledgerLog checks the first promise for one transformer: what its devices
// might draw, given the plans that they might hold, never exceeds the headroom.
type ledgerLog struct {
	id       string
	devices  []*deviceLog
	headroom protocol.Schedule
	// changed is when a plan left or the headroom moved, if that has not been audited yet.
	// Waiting lets one audit cover a whole booking.
	changed    protocol.Instant
	overbooked map[protocol.Minute]bool
	// unjudged lists the bookings whose plans have left since.
	unjudged  []*booking
	peakOther protocol.Watts
}

func (l *ledgerLog) enrol(d *deviceLog) {
	if !slices.Contains(l.devices, d) {
		l.devices = append(l.devices, d)
	}
}

// touch must precede each change that could overbook.
func (l *ledgerLog) touch(at protocol.Instant, tally *Tally) {
	if at != l.changed {
		l.audit(tally)
	}
	l.changed = at
}

// audit must also precede each change that frees something, which could hide an overbooking.
func (l *ledgerLog) audit(tally *Tally) {
	if l.changed == 0 {
		return
	}
	at := l.changed
	l.changed = 0
	l.judgeBookings(at, tally)
	now := at.Add(tally.skew).Minute()
	// rise[i] is how much more is charged in minute now+i than in the one before.
	var rise [protocol.Horizon * 3]int64
	last := now
	var room [8]*protocol.Plan
	for _, d := range l.devices {
		plans := d.mayHold(l, now, room[:0])
		charges, before := chargesOf(plans, now), protocol.Watts(0)
		for m := now; len(plans) > 0 && m < now+protocol.Minute(len(rise)); {
			charge, next := charges.at(m)
			rise[m-now] += int64(charge - before)
			before, last, m = charge, max(last, m), next
		}
	}
	var charged int64
	step := l.headroom.Index(now)
	for m := now; m < last; m++ {
		for step+1 < len(l.headroom) && l.headroom[step+1].From <= m {
			step++
		}
		var headroom int64
		if step >= 0 {
			headroom = int64(max(l.headroom[step].Watts, 0))
		}
		charged += rise[m-now]
		if charged > headroom && !l.overbooked[m] {
			l.overbooked[m] = true
			tally.violate(&tally.Violations.OverbookedMinutes, at,
				"%s: %d W granted against %d W of headroom at %s", l.id, charged, headroom, stamp(m.Start()))
		}
	}
}
