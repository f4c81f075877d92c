package audit

import (
	"fmt"
	"slices"
	"time"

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
		h.longestWait(),
	}
}

// longestWait describes the longest stretch before the calm in which no request was acknowledged.
// With faults dealt from outside, only the reader knows whether a majority was up then.
func (h *History) longestWait() string {
	var heard []time.Time
	for _, x := range h.Exchanges {
		for _, attempt := range x.Acknowledged() {
			if attempt.Heard.Before(h.Calm) {
				heard = append(heard, attempt.Heard)
			}
		}
	}
	slices.SortFunc(heard, time.Time.Compare)
	var from, until time.Time
	for i := 1; i < len(heard); i++ {
		if heard[i].Sub(heard[i-1]) > until.Sub(from) {
			from, until = heard[i-1], heard[i]
		}
	}
	return fmt.Sprintf("longest with no request acknowledged: %.0f s of real time, from %s on the cluster's clock",
		until.Sub(from).Seconds()/h.Speed, from.Format(time.TimeOnly))
}
