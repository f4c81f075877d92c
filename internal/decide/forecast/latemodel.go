package forecast

import (
	"fmt"
	"iter"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
)

// A device that leaves a shard whose saved models cannot be read takes a cautious model along. Its own is sent after it once that can be read.

// Devices yields each that a save has and that is wanted, with what SaveDevice would have given. The save may be nil.
func (s *Saved) Devices(wanted func(grid.Slot) bool) iter.Seq2[grid.Slot, []byte] {
	return func(yield func(grid.Slot, []byte) bool) {
		for i := 0; s != nil && i < len(s.Transformers); i++ {
			for j := range s.Transformers[i].Devices {
				if d := &s.Transformers[i].Devices[j]; wanted(d.Slot) {
					alone := *d
					if alone.Clocks = s.Clocks; !yield(d.Slot, wire.Append(nil, &alone)) {
						return
					}
				}
			}
		}
	}
}

// TakeLateModel gives a device what another model of it has learned, if that goes further back than its own, and reports whether it did.
// The device has been followed since, so its totals, its conduct and its present state stay as they are.
func (m *Models) TakeLateModel(slot grid.Slot, encoded []byte) (taken bool, err error) {
	d := &m.devices[slot]
	var late savedDevice
	if err := wire.Decode(encoded, &late); err != nil {
		return false, fmt.Errorf("restore a moved device's model: %w", err)
	}
	nameplate, since := d.nameplate, max(late.learnedFrom, 1) // zero would be taken for a new model
	if d.transformer == nil || since >= d.learnedFrom || late.nameplate.Kind != nameplate.Kind {
		return false, nil
	}
	m.rezoningFrom(late.Clocks).device(&late.deviceMemory, m.swept)
	d.learnedFrom, d.habit, d.taughtSlots, d.habitRated = since, late.habit, late.taughtSlots, late.habitRated
	if d.appliance != nil && late.appliance != nil {
		d.appliance.routine.taught, d.appliance.routine.seen = late.appliance.routine.taught, late.appliance.routine.seen
	}
	// Its house was learned in terms of its unit as that then ran.
	d.nameplate, d.plant, d.unit, d.otherStage = late.nameplate, late.plant, late.unit, late.otherStage
	d.evidence, d.upkeep, d.lessons, d.crest, d.lesson, d.foreseen = late.evidence, late.upkeep, late.lessons, late.crest, checkpoint{}, nil
	d.setNameplate(nameplate)
	d.transformer.section.prepared = false
	return true, nil
}
