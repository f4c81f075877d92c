package audit

import (
	"reflect"
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Copy is what one replica, or a restored backup, held some time after the final account.
type Copy struct {
	Holder  string
	Events  []schema.Event
	Actions []schema.Entry
	Records map[string][]schema.Entry // by transformer
	Agreed  []string                  // the transformers whose records were found sound, and not kept
	LeftOut []string                  // the sampled event's holdout
	Books   Books                     // in a winter run
}

// Agrees reports whether another copy of a transformer's record holds all of the final account.
func (t *Transformer) Agrees(record []schema.Entry) bool {
	return begins(shardEntries(t.Record), shardEntries(record))
}

// checkCopy requires a copy to hold all of the final account. Its records may have grown since.
func (v *Verdict) checkCopy(h *History, held Copy) {
	for _, event := range h.Events {
		same := slices.ContainsFunc(held.Events, func(other schema.Event) bool {
			if h.expectsLaterPart(other) {
				other.ExpectedKW = event.ExpectedKW
			}
			if h.reassessedSince(held, other.ID) {
				other.ExpectedKW, other.Shortfall = event.ExpectedKW, event.Shortfall
			}
			other.Phase = event.Phase // which follows the clock too
			return reflect.DeepEqual(event, other)
		})
		v.expect(same, Durability, "%s lacks event %d, or has it wrong", held.Holder, event.ID)
	}
	if f := h.Sampled; f != nil {
		v.expect(slices.Equal(held.LeftOut, LeftOut(f.Evidence)), Holdout, "%s has another holdout of event %d than the final account", held.Holder, f.Event)
	}
	v.expect(begins(h.Actions, held.Actions), Durability, "%s has other actions by operators than the final account", held.Holder)
	for _, t := range h.Transformers {
		v.expect(slices.Contains(held.Agreed, t.ID) || t.Agrees(held.Records[t.ID]), Durability,
			"%s has another record of %s than the final account", held.Holder, t.ID)
	}
}

// reassessedSince reports whether a copy has on record that what an event expects has changed since the devices were stopped.
func (h *History) reassessedSince(held Copy, event protocol.EventID) bool {
	return slices.ContainsFunc(held.Actions, func(e schema.Entry) bool {
		return e.Action != nil && e.Action.Verb == schema.VerbReassess && slices.Contains(e.Events, event) && e.At.After(h.Ended)
	})
}

// While the cut of fewestSteered homes or more lasts, it expects up to mostExpected times its promise.
const fewestSteered, mostExpected = 250, 1.32

// expectsLaterPart reports whether a copy of an event expects what was admitted for a minute that the clock may have reached since the run ended.
func (h *History) expectsLaterPart(e schema.Event) bool {
	over := e.Phase == schema.Recovering || e.Phase == schema.Ended
	return e.Shortfall == nil && slices.ContainsFunc(e.Promises, func(p schema.Promise) bool {
		steered := !over && e.Homes >= fewestSteered && p.AdmittedKW < e.ExpectedKW && e.ExpectedKW <= mostExpected*p.AdmittedKW
		return (steered || p.AdmittedKW == e.ExpectedKW) && p.Until.After(h.Ended.Add(-h.clockTolerance())) && (!over || p.Until.Equal(e.End))
	})
}

func begins(earlier, later []schema.Entry) bool {
	return len(earlier) == 0 || len(earlier) <= len(later) && reflect.DeepEqual(earlier, later[:len(earlier)])
}
