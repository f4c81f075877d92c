package owner

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// strandedAfter is longer than most lost links and any reboot.
const strandedAfter = 10 * protocol.OneMinute

func (v viewed) Stranded(slot grid.Slot) bool {
	if c := &v.contacts[slot]; !c.abilities.Has(protocol.Tethered) || c.heard == 0 || v.now.Sub(c.heard) < strandedAfter {
		return false
	}
	mode := v.models.Latest(slot).Mode
	return mode != protocol.ModeNormal && mode != protocol.ModeOverride
}

// touchHubs has the planner allow at once for those of some newly silent devices that are behind hubs.
func (o *Owner) touchHubs(away []grid.Slot) {
	for _, slot := range away {
		if int(slot) < len(o.contacts) && o.contacts[slot].abilities.Has(protocol.Tethered) {
			o.touch(o.state.Devices[slot].Transformer)
		}
	}
}
