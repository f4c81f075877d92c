package audit

import (
	"slices"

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
