package owner

import "northmere.example/rebound/protocol"

// longestDelay is more than a link holds up a device's reports while it goes on delivering them.
const longestDelay = 5 * protocol.OneMinute

// longestBacklog is more than a link spends on old reports, with no newer one among them.
const longestBacklog = 30 * protocol.OneMinute

// denial is a run of reports that name less than their device has acknowledged. Old reports do that too, at any time,
// so a run lasts only by reports that follow one another as a live device's do.
type denial struct {
	since, until protocol.Instant
	sequence     uint64
	// fresh says that one of them is dated well after the first arrived, and so after the acknowledgement.
	fresh bool
}

// with returns the run after one more report. It is nil before the first.
func (d *denial) with(r *protocol.Report, now protocol.Instant, silence protocol.Millis) *denial {
	if d == nil || now.Sub(d.until) >= silence && !d.proven() {
		return &denial{since: now, until: now, sequence: r.Sequence}
	}
	if old := r.At != 0 && r.AskTime == 0 && now.Sub(r.At) > longestDelay; r.Sequence > d.sequence && !old {
		d.until, d.fresh = now, d.fresh || r.At.Sub(d.since) > longestDelay/2
	}
	d.sequence = r.Sequence
	return d
}

func (d *denial) proven() bool {
	return d != nil && (d.fresh && d.until.Sub(d.since) > longestDelay || d.until.Sub(d.since) > longestBacklog)
}
