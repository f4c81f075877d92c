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
	// A mode that an earlier owner saved may be from before its plan began. A hub sets back a little ahead of that.
	planned := c.heard == 0 && c.acknowledged != nil && c.acknowledged.End() > latest.Heard.Minute() && c.acknowledged.Start() <= v.started.Minute()+1
	return latest.Abilities.Has(protocol.Tethered) && (planned || latest.Mode != protocol.ModeNormal && latest.Mode != protocol.ModeOverride)
}

func (o *Owner) runsStrips(slot grid.Slot) bool {
	return o.models.Latest(slot).Abilities.Has(protocol.RunsStrips)
}
