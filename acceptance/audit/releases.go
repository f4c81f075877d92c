package audit

import (
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// checkReleases judges what became of the homes that operators released.
func (v *Verdict) checkReleases(h *History, records map[string][]schema.Entry) {
	for _, x := range h.Exchanges {
		if answers := x.Acknowledged(); x.Verb == schema.VerbRelease && len(answers) > 0 {
			for _, device := range h.home(x.Home).Devices {
				v.checkLifted(device, records[device.ID], x.Attempts[0].Sent.Add(-h.clockTolerance()), answers[0].Heard.Add(h.clockTolerance()))
			}
		}
	}
	for _, record := range records {
		v.checkLeftOut(record)
	}
}

// checkLifted requires that at some time between the sending of a release and its answer,
// the newest plan that the device had not declined had no caps left.
func (v *Verdict) checkLifted(d *Device, record []schema.Entry, sent, answered time.Time) {
	l, newest := newLedger(), new(protocol.Plan)
	for _, entry := range record {
		if entry.At.After(answered) || !entry.At.Before(sent) && endOf(newest.Caps) <= minuteOf(answered) {
			break
		}
		l.apply(entry)
		newest = new(protocol.Plan)
		if plans := l.mayHold[d.ID]; len(plans) > 0 {
			newest = plans[len(plans)-1]
		}
	}
	v.expect(endOf(newest.Caps) <= minuteOf(answered), Residents, "%s was released by %s, and was left under plan %d", d.ID, answered, newest.Version)
}

// checkLeftOut requires that a released device is issued no caps until its old plans would have ended,
// which is when the plan that lifts them can no longer be adopted.
func (v *Verdict) checkLeftOut(record []schema.Entry) {
	var until protocol.Minute
	for i, entry := range record {
		switch {
		case entry.Kind != schema.EntryPlan:
		case i > 0 && isRelease(record[i-1]):
			until = max(until, entry.Plan.AdoptBy)
		case until > 0:
			v.expect(len(entry.Plan.Caps) == 0 || minuteOf(entry.At) >= until, Residents,
				"%s was released until %s, and was held again by plan %d", entry.Device, clockFace(until), entry.Plan.Version)
		}
	}
}

func isRelease(e schema.Entry) bool { return e.Action != nil && e.Action.Verb == schema.VerbRelease }
