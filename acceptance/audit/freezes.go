package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// bookingMinutes may pass from when a plan is made until it is in the record.
const bookingMinutes = 5

// checkFreezes requires that no plan but a withdrawal is issued between a freeze and the next request to end it.
// Recovery is still planned, and may end later.
func (v *Verdict) checkFreezes(h *History) {
	var frozen time.Time
	records, batteries := map[string][]schema.Entry{}, map[string]bool{}
	for _, t := range h.Transformers {
		for _, e := range t.Record {
			records[e.Device] = append(records[e.Device], e)
			for i := 0; e.Figures != nil && i < len(e.Figures.Devices); i++ {
				batteries[e.Figures.Devices[i].Device] = e.Figures.Devices[i].Battery
			}
		}
	}
	for _, x := range h.Exchanges {
		if answers := x.Acknowledged(); x.Verb == schema.VerbFreeze && len(answers) > 0 {
			frozen = answers[0].Heard
		}
		if x.Verb != schema.VerbUnfreeze || frozen.IsZero() {
			continue
		}
		from, until := frozen.Add(h.clockTolerance()), x.Attempts[0].Sent.Add(-h.clockTolerance())
		for _, t := range h.Transformers {
			for _, e := range t.Record {
				if e.Kind == schema.EntryPlan && e.Plan.End() > 0 && e.At.After(from) && e.At.Before(until) {
					allowed := withdraws(e, records[e.Device], batteries[e.Device]) || h.onlyRecovers(e, records[e.Device], func(m protocol.Minute) bool {
						return h.deratedBy(t, e.At) && t.crowded(e.At, m)
					})
					v.expect(allowed, Admission, "%s was issued plan %d at %s, in the freeze from %s", e.Device, e.Plan.Version, e.At.Format(time.TimeOnly), from.Format(time.TimeOnly))
				}
			}
		}
		frozen = time.Time{}
	}
}

func (h *History) deratedBy(t *Transformer, moment time.Time) bool {
	return slices.ContainsFunc(h.Exchanges, func(x *Exchange) bool {
		return x.Verb == schema.VerbDerate && x.Transformer == t.ID && !x.Rejected() && x.Attempts[0].Sent.Before(moment)
	})
}

// crowded reports whether the devices that were not to be held off in a minute, as of some moment, could pass the limit that was then in force.
func (t *Transformer) crowded(moment time.Time, m protocol.Minute) bool {
	limit, off := t.Limit, map[string]bool{}
	for _, e := range t.Record {
		if e.Figures != nil && !e.At.After(moment) {
			limit = e.Figures.Limit
		}
		if e.Kind == schema.EntryPlan && e.At.Before(moment) {
			off[e.Device] = e.Plan.Caps.At(m) == 0
		}
	}
	load := t.Other
	for _, home := range t.Homes {
		for _, d := range home.Devices {
			if !off[d.ID] {
				load += d.Rated
			}
		}
	}
	return load > limit
}

// declinedBefore reports whether a device had declined one plan by the time of another.
func declinedBefore(record []schema.Entry, old protocol.Version, next schema.Entry) bool {
	return slices.ContainsFunc(record, func(e schema.Entry) bool {
		return e.Kind == schema.EntryDecline && old <= e.Version && e.Version < next.Plan.Version && !e.At.After(next.At)
	}) &&
		!slices.ContainsFunc(record, func(e schema.Entry) bool { return e.Kind == schema.EntryAck && e.Version == old })
}

// planBefore returns the last plan before one that the device had not declined, or nil.
func planBefore(issued schema.Entry, record []schema.Entry) (last *protocol.Plan) {
	for _, e := range record {
		if p := e.Plan; e.Kind == schema.EntryPlan && p.Version < issued.Plan.Version && (last == nil || p.Version > last.Version) && !declinedBefore(record, p.Version, issued) {
			last = p
		}
	}
	return last
}

// withdraws reports whether a plan cuts and ends no later than the last before it that was not declined, and caps or discharges in no minute that that left free.
// A battery's refill may be put off too, until a day after its cut, but not once that plan has ended.
func withdraws(issued schema.Entry, record []schema.Entry, battery bool) bool {
	plan, last := issued.Plan, planBefore(issued, record)
	if last == nil || plan.CutEnd > last.CutEnd {
		return false
	}
	for m := plan.Start(); m < plan.End(); m++ {
		putOff := battery && minuteOf(issued.At) < last.End()+bookingMinutes && m >= last.Start() && m < plan.CutEnd+protocol.Horizon
		if plan.Caps.At(m) != protocol.Free && last.Caps.At(m) == protocol.Free && !putOff || plan.Discharge.At(m) > 0 && last.Discharge.At(m) <= 0 {
			return false
		}
	}
	return true
}

// onlyRecovers reports whether a plan replaces one that is still in force, begins no sooner, and adds nothing to any cut.
// Its first minutes may be those of an earlier plan, which the device may still be following.
// A derated transformer may no longer bear the minutes that a home was left free in a cut.
func (h *History) onlyRecovers(issued schema.Entry, record []schema.Entry, squeezed func(protocol.Minute) bool) bool {
	plan, last, now := issued.Plan, planBefore(issued, record), minuteOf(issued.At)
	if last == nil || now >= last.End() || plan.Start() < last.Start() || plan.Start() >= last.End() {
		return false
	}
	changeable := min(plan.AdoptBy, now+longestLead)
	if plan.CutEnd > max(last.CutEnd, changeable) || plan.End() > plan.CutEnd+protocol.Horizon ||
		slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return !slices.Contains(last.Events, id) }) {
		return false
	}
	var cuts Spans
	recovering := plan.CutEnd // from the end of its first cut
	for _, event := range h.Events {
		if slices.Contains(last.Events, event.ID) {
			cuts, recovering = append(cuts, Span{event.Call.Start, event.End}), min(recovering, minuteOf(event.End))
		}
	}
	for m := max(plan.Start(), changeable); m < plan.End(); m++ {
		cutting := m < recovering || m < plan.CutEnd && cuts.Cover(m.Start().Time())
		added := cutting && plan.Caps.At(m) != protocol.Free && last.Caps.At(m) == protocol.Free
		if added && (!cuts.Cover(m.Start().Time()) || !squeezed(m)) || plan.Discharge.At(m) > 0 && last.Discharge.At(m) <= 0 {
			return false
		}
	}
	return true
}
