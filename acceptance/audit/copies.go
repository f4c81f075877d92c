package audit

import (
	"reflect"
	"slices"

	"northmere.example/rebound/schema"
)

// Copy is what one replica, or a restored backup, held some time after the final account.
type Copy struct {
	Holder  string
	Events  []schema.Event
	Actions []schema.Entry
	Records map[string][]schema.Entry // by transformer
}

// checkCopy requires a copy to hold all of the final account. Its records may have grown since.
func (v *Verdict) checkCopy(h *History, held Copy) {
	for _, event := range h.Events {
		same := slices.ContainsFunc(held.Events, func(other schema.Event) bool {
			other.Phase = event.Phase // which follows the clock, as does the part of the cut that is expected
			if slices.ContainsFunc(event.Promises, func(p schema.Promise) bool { return p.AdmittedKW == other.ExpectedKW }) {
				other.ExpectedKW = event.ExpectedKW
			}
			return reflect.DeepEqual(event, other)
		})
		v.expect(same, Durability, "%s lacks event %d, or has it wrong", held.Holder, event.ID)
	}
	v.expect(begins(h.Actions, held.Actions), Durability, "%s has other actions by operators than the final account", held.Holder)
	for _, t := range h.Transformers {
		v.expect(begins(shardEntries(t.Record), shardEntries(held.Records[t.ID])), Durability,
			"%s has another record of %s than the final account", held.Holder, t.ID)
	}
}

func begins(earlier, later []schema.Entry) bool {
	return len(earlier) == 0 || len(earlier) <= len(later) && reflect.DeepEqual(earlier, later[:len(earlier)])
}
