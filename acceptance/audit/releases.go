package audit

import (
	"slices"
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
	paced := 0
	for _, record := range records {
		paced += v.checkLeftOut(h, record)
	}
	v.figure("released homes were issued %d plans to take turns", paced)
}

// checkLifted requires that a plan which would have outlasted a release was replaced by one with no caps, between its sending and its answer.
func (v *Verdict) checkLifted(d *Device, record []schema.Entry, sent, answered time.Time) {
	var newest protocol.Plan
	for _, entry := range record {
		if entry.Kind != schema.EntryPlan || entry.At.After(answered) {
			continue
		}
		if !entry.At.Before(sent) && endOf(newest.Caps) <= minuteOf(answered) {
			break // it was free at some time in between
		}
		newest = *entry.Plan
	}
	v.expect(endOf(newest.Caps) <= minuteOf(answered), Residents, "%s was released by %s, and was left under plan %d", d.ID, answered, newest.Version)
}

// checkLeftOut judges the plans that a device was issued while a release lasted, and returns how many had caps.
// The plan that lifts its caps may be adopted until those would have ended.
func (v *Verdict) checkLeftOut(h *History, record []schema.Entry) (paced int) {
	var until protocol.Minute
	for i, entry := range record {
		switch {
		case entry.Kind != schema.EntryPlan:
		case i > 0 && isRelease(record[i-1]):
			until = max(until, entry.Plan.AdoptBy)
		case len(entry.Plan.Caps) > 0 && entry.Plan.Caps[0].From < until && minuteOf(entry.At) < until:
			paced++
			v.expect(entry.Plan.CutEnd <= minuteOf(entry.At), Residents,
				"%s was released until %s, and was issued plan %d for a cut", entry.Device, clockFace(until), entry.Plan.Version)
			v.expect(h.releasedNeighbour(entry), Residents, "%s was released alone, and was held again by plan %d", entry.Device, entry.Plan.Version)
		}
	}
	return paced
}

func isRelease(e schema.Entry) bool {
	return e.Device != "" && e.Action != nil && e.Action.Verb == schema.VerbRelease
}

// releasedNeighbour reports whether another home on an entry's transformer had been released by then.
func (h *History) releasedNeighbour(entry schema.Entry) bool {
	return slices.ContainsFunc(h.transformer(entry.Transformer).Record, func(e schema.Entry) bool {
		return isRelease(e) && e.Home != entry.Home && !e.At.After(entry.At)
	})
}
