package owner

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// strandedAfter is longer than most lost links and any reboot.
const strandedAfter = 10 * protocol.OneMinute

func (v viewed) Stranded(slot grid.Slot) bool {
	c := &v.contacts[slot]
	if v.now.Sub(max(c.heard, v.started)) < strandedAfter {
		return false
	}
	latest := v.models.Latest(slot)
	return latest.Abilities.Has(protocol.Tethered) && (latest.HeldUnheard || latest.Mode != protocol.ModeNormal && latest.Mode != protocol.ModeOverride)
}

func (o *Owner) runsStrips(slot grid.Slot) bool {
	return o.models.Latest(slot).Abilities.Has(protocol.RunsStrips)
}

// touchHubs has the planner allow at once for silent devices whose hubs may have died, and left them drawing.
func (o *Owner) touchHubs(away []grid.Slot) {
	for _, slot := range away {
		if o.contacts[slot].abilities.Has(protocol.Tethered) {
			o.touch(o.state.Devices[slot].Transformer)
		}
	}
}
