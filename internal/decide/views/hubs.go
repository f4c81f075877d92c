package views

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// hubAlarms names the homes that a dead hub may have left set back. Batteries and chargers have timers that free them.
func (r *Reader) hubAlarms() (alarms []schema.Alarm) {
	homes := make([][]string, len(r.state.Transformers))
	for slot := range grid.Slot(len(r.state.Devices)) {
		if d := &r.state.Devices[slot]; r.owner.Stranded(slot) && !d.Kind.Supplies() && !d.Kind.Visits() && r.state.Account(slot) != nil {
			homes[d.Transformer] = append(homes[d.Transformer], d.Home)
		}
	}
	for i, names := range homes {
		if t := r.state.Transformers[i]; len(names) > 0 {
			slices.Sort(names)
			alarms = append(alarms, schema.Alarm{
				ID: "hub_silent:" + t.ID, Code: "hub_silent", Severity: schema.Warning, Feeder: t.Feeder, Transformer: t.ID,
				Message: fmt.Sprintf("Devices behind hubs fell silent under a plan in: %s. If a hub has died, heating stays set back, above its floor, until the hub returns or the resident turns it up.",
					strings.Join(slices.Compact(names), ", ")),
			})
		}
	}
	return alarms
}
