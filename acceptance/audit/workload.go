package audit

import (
	"fmt"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Workload sums up what the run put the cluster through, so that a pass can be weighed.
func (h *History) Workload() []string {
	acknowledged := map[schema.Verb]int{}
	attempts := 0
	for _, x := range h.Exchanges {
		attempts += len(x.Attempts)
		acknowledged[x.Verb] += min(1, len(x.Acknowledged()))
	}
	decisions := map[schema.Decision]int{}
	for _, event := range h.Events {
		decisions[event.Decision]++
	}
	entries := map[schema.EntryKind]int{}
	overrides := 0
	for _, t := range h.Transformers {
		for _, entry := range t.Record {
			entries[entry.Kind]++
			if entry.Note != nil && entry.Note.Kind == protocol.NoteOverride {
				overrides++
			}
		}
	}
	return []string{
		fmt.Sprintf("%d faults; %d requests in %d attempts; acknowledged: %v", len(h.Faults), len(h.Exchanges), attempts, acknowledged),
		fmt.Sprintf("events: %v", decisions),
		fmt.Sprintf("record: %v, with %d overrides", entries, overrides),
	}
}
