package operator

import (
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Evidence turns an entry of the dispatcher's record into one for the judge, if it is of a kind that the judge reads.
func Evidence(entry schema.Entry) (judge.Entry, bool) {
	evidence := judge.Entry{At: protocol.InstantOf(entry.At), Device: entry.Device}
	switch entry.Kind {
	case schema.EntryPlan:
		evidence.Kind, evidence.Version = judge.RecordedPlan, entry.Plan.Version
	case schema.EntryAck:
		evidence.Kind, evidence.Version = judge.RecordedAck, entry.Version
	case schema.EntryNote:
		evidence.Kind, evidence.Note = judge.RecordedNote, *entry.Note
	case schema.EntryHeadroom:
		evidence.Kind = judge.Headroom
		evidence.Transformer = entry.Transformer
		evidence.Schedule = entry.Headroom
		if f := entry.Figures; f != nil {
			evidence.Figures = &judge.Figures{Minute: evidence.At.Minute(), Limit: f.Limit, OtherFrom: f.OtherFrom, Other: f.Other, Devices: make([]judge.DeviceFigures, len(f.Devices))}
			for i, device := range f.Devices {
				evidence.Figures.Devices[i] = judge.DeviceFigures(device)
			}
		}
	default:
		return judge.Entry{}, false
	}
	return evidence, true
}

// EachEvidence visits the evidence in what one command added to the record.
func EachEvidence(writes *record.Writes, visit func(judge.Entry)) {
	var everything record.Selection
	for i := range writes.Blocks {
		_ = everything.Expand(&writes.Blocks[i], func(entry schema.Entry) error { // which fails only if this does
			if evidence, ok := Evidence(entry); ok {
				visit(evidence)
			}
			return nil
		})
	}
}
