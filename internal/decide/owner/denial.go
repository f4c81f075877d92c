package owner

import "northmere.example/rebound/protocol"

// longestDelay is more than a link holds up a device's reports while it goes on delivering them.
const longestDelay = 5 * protocol.OneMinute

// denial is a run of reports that name less than their device has acknowledged. Old reports do that too, at any time,
// so a run lasts only by reports that follow one another as a live device's do.
type denial struct {
	since, until protocol.Instant
	sequence     uint64
}

// with returns the run after one more report. It is nil before the first.
func (d *denial) with(r *protocol.Report, now protocol.Instant, silence protocol.Millis) *denial {
	if d == nil || now.Sub(d.until) >= silence && !d.proven() {
		return &denial{now, now, r.Sequence}
	}
	if old := r.At != 0 && r.AskTime == 0 && now.Sub(r.At) > longestDelay; r.Sequence > d.sequence && !old {
		d.until = now
	}
	d.sequence = r.Sequence
	return d
}

func (d *denial) proven() bool { return d != nil && d.until.Sub(d.since) > longestDelay }
