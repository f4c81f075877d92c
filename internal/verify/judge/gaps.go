package judge

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// checkRecord compares the dispatcher's record with the device's own log. What
// the device did after settled may honestly not have reached a server.
func (d *deviceLog) checkRecord(settled protocol.Instant, tally *Tally) {
	gaps, lost := &tally.Violations.RecordGaps, &tally.Violations.LostAcknowledged
	for _, sent := range d.sentVersions {
		if _, recorded := d.released(sent.version); !recorded {
			tally.violate(gaps, sent.at, "%s was sent plan %d, which is not in the record", d.id, sent.version)
		}
	}
	for _, ack := range d.acks {
		if ack.at < settled && d.committed(ack.version) == 0 {
			tally.violate(gaps, ack.at, "%s acknowledged plan %d, and the record does not say so", d.id, ack.version)
		}
	}
	times := map[madeNote]int{}
	for _, note := range d.recordedNotes {
		note.at = 0
		times[note]++
	}
	for _, note := range d.notes {
		at := note.at
		note.at = 0
		switch n := times[note]; {
		case n > 1:
			tally.violate(gaps, at, "%s: note %d is recorded %d times", d.id, note.number, n)
		case n == 0 && note.number <= d.told:
			tally.violate(lost, at, "%s was told that note %d is recorded, and it is not", d.id, note.number)
		case n == 0 && at < settled:
			tally.violate(gaps, at, "%s: note %d (kind %d) is not in the record", d.id, note.number, note.kind)
		}
		delete(times, note)
	}
	if len(times) > 0 {
		tally.violate(gaps, settled, "%s: the record has %d notes that the device never made", d.id, len(times))
	}
}

// released returns when the record says that plan v was released, if it has that plan.
func (d *deviceLog) released(v protocol.Version) (at protocol.Instant, recorded bool) {
	i := slices.IndexFunc(d.recordedPlans, func(p timedVersion) bool { return p.version == v })
	if i < 0 {
		return 0, false
	}
	return d.recordedPlans[i].at, true
}

// committed returns when the record first showed the device holding v or later, or zero.
func (d *deviceLog) committed(v protocol.Version) protocol.Instant {
	var first protocol.Instant
	for _, ack := range d.recordedAcks {
		if ack.version >= v && (first == 0 || ack.at < first) {
			first = ack.at
		}
	}
	return first
}
