package forecast

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// A device that leaves a transformer carries a copy of its imported hours, so that a later file of some hours is still joined
// to the rest. The copy is only for its own house and habit: the new transformer's sums never had those hours.

// latestOf returns the latest figures that histories have given for a device, or nil.
func (t *transformer) latestOf(d *device) *importedDraws {
	if d.carried != nil {
		return d.carried
	}
	return t.importedOf(d.id)
}

// toCarry returns a copy of them.
func (t *transformer) toCarry(d *device) *importedDraws {
	latest := t.latestOf(d)
	if latest == nil || len(latest.rooms) == 0 {
		return nil
	}
	return &importedDraws{from: latest.from, steps: slices.Clone(latest.steps), rooms: slices.Clone(latest.rooms)}
}

// forgetCarried drops the hours that are too old to be kept beside those that end in a minute.
func (t *transformer) forgetCarried(until protocol.Minute) {
	for _, slot := range t.slots {
		if d := &t.section.models.devices[slot]; d.carried != nil && !d.carried.forget(until) {
			d.carried = nil
		}
	}
}

// allImported returns the transformer's imported hours, and then those that its devices carry.
func (t *transformer) allImported(devices []device) []importedDraws {
	all := slices.Clip(t.imported)
	for _, slot := range t.slots {
		if carried := devices[slot].carried; carried != nil {
			all = append(all, *carried)
		}
	}
	return all
}

// carriedUntil returns the end of the hours that a device carries, or zero.
func (d *deviceMemory) carriedUntil() protocol.Minute {
	if d.carried == nil {
		return 0
	}
	return d.carried.from + protocol.Minute(60*len(d.carried.steps))
}
