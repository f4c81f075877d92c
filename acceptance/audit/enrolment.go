package audit

import (
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// checkEnrolment judges a move, an opt-out or an unenrolment. No home gets more than one of them.
func (v *Verdict) checkEnrolment(h *History, x *Exchange, events map[protocol.EventID]schema.Event) {
	answers := x.Acknowledged()
	if !v.expect(!x.Rejected(), Interface, "%s of %s was rejected: %s", x.Verb, x.Home, x.Attempts[len(x.Attempts)-1].Message) || len(answers) == 0 {
		return
	}
	recorded := slices.ContainsFunc(h.Actions, func(e schema.Entry) bool {
		return e.Home == x.Home && e.Action != nil && e.Action.Verb == x.Verb && e.Action.Operator == x.Operator
	})
	v.expect(recorded, Record, "%s of %s by %s is not among operators' actions", x.Verb, x.Home, x.Operator)
	home := h.home(x.Home)
	switch x.Verb {
	case schema.VerbMove:
		v.expect(home.Final.Transformer == x.Transformer, Durability, "%s was moved to %s, and is on %s", x.Home, x.Transformer, home.Final.Transformer)
	case schema.VerbOptOut:
		v.expect(!home.Final.OptOutUntil.IsZero(), Durability, "%s is no longer opted out", x.Home)
	default:
		v.expect(home.Final.Unenrolled || home.Final.ID == "", Durability, "%s is enrolled again", x.Home)
	}
	for _, call := range h.Exchanges {
		told := call.Acknowledged()
		if len(told) == 0 || call.RequestID != events[told[0].Event.ID].Call.RequestID || call.Attempts[0].Sent.Before(answers[0].Heard) {
			continue
		}
		if x.Verb == schema.VerbMove && h.transformer(x.Transformer).inScope(told[0].Event) {
			continue
		}
		for _, device := range home.Devices {
			planned := slices.ContainsFunc(device.Sent, func(p protocol.Plan) bool { return slices.Contains(p.Events, told[0].Event.ID) })
			v.expect(!planned, Residents, "%s got a plan for event %d, which was called after its %s", device.ID, told[0].Event.ID, x.Verb)
		}
	}
}

// places returns the transformers that a home behind t may have been enrolled on at some time.
func (h *History) places(t *Transformer, home *Home) []*Transformer {
	switch {
	case home.MappedTo == "":
		return []*Transformer{t}
	case h.asked(schema.VerbMove, home):
		return []*Transformer{h.transformer(home.MappedTo), t}
	default:
		return []*Transformer{h.transformer(home.MappedTo)}
	}
}

func (h *History) asked(verb schema.Verb, home *Home) bool {
	return slices.ContainsFunc(h.Exchanges, func(x *Exchange) bool { return x.Home == home.ID && x.Verb == verb })
}

// checkHomeCount bounds an event's count of homes, which may or may not include those that moved or left during the run.
func (v *Verdict) checkHomeCount(h *History, event schema.Event) {
	least, most := 0, 0
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			places := h.places(t, home)
			first, last := places[0].inScope(event), places[len(places)-1].inScope(event)
			if first || last {
				most++
			}
			if first && last && !h.asked(schema.VerbUnenrol, home) {
				least++
			}
		}
	}
	v.expect(least <= event.Homes && event.Homes <= most, Admission, "event %d counts %d homes, not %d to %d", event.ID, event.Homes, least, most)
}

func (h *History) transformer(id string) *Transformer {
	return h.Transformers[slices.IndexFunc(h.Transformers, func(t *Transformer) bool { return t.ID == id })]
}

func (h *History) home(id string) *Home {
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			if home.ID == id {
				return home
			}
		}
	}
	return &Home{}
}

// checkFreezes requires that no plan but a withdrawal is issued between a freeze and the next request to end it.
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
			issued := slices.ContainsFunc(t.Record, func(e schema.Entry) bool {
				return e.Kind == schema.EntryPlan && e.Plan.End() > 0 && e.At.After(from) && e.At.Before(until) && !withdraws(e, records[e.Device], batteries[e.Device])
			})
			v.expect(!issued, Admission, "%s: a plan was issued in the freeze from %s until %s", t.ID, from, until)
		}
		frozen = time.Time{}
	}
}

// declinedBefore reports whether a device had declined one plan by the time of another.
func declinedBefore(record []schema.Entry, old protocol.Version, next schema.Entry) bool {
	return slices.ContainsFunc(record, func(e schema.Entry) bool {
		return e.Kind == schema.EntryDecline && old <= e.Version && e.Version < next.Plan.Version && !e.At.After(next.At)
	}) &&
		!slices.ContainsFunc(record, func(e schema.Entry) bool { return e.Kind == schema.EntryAck && e.Version == old })
}

// withdraws reports whether a plan cuts and ends no later than the last before it that was not declined, and caps or discharges in no minute that that left free.
// A battery's refill may be put off too, until a day after its cut, but not once that plan has ended.
func withdraws(issued schema.Entry, record []schema.Entry, battery bool) bool {
	const bookingMinutes = 5 // from when a plan is made until it is in the record
	plan := issued.Plan
	var last *protocol.Plan
	for _, e := range record {
		if p := e.Plan; e.Kind == schema.EntryPlan && p.Version < plan.Version && (last == nil || p.Version > last.Version) && !declinedBefore(record, p.Version, issued) {
			last = p
		}
	}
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
