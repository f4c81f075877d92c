package cluster

import (
	"context"

	"northmere.example/rebound/internal/operate/backend"
)

// excuse is a spell in which a device on a derated transformer is held against a confirmed change.
type excuse struct {
	from, until millis
	alarmed     bool
}

// excused reports whether a device may go on being held. A derating can leave no room for a turn, and the limit comes first.
// But then the operator must be shown an alarm for that transformer, within the bound.
func (w *inForce) excused(d *device) bool {
	if !w.deratings[d.transformer] && (!d.moved || len(w.deratings) == 0) {
		return false
	}
	if d.excuse == nil || w.now-d.excuse.until > second {
		d.excuse = &excuse{from: w.now}
		w.note("no room", d.id)
	}
	spell := d.excuse
	if !spell.alarmed && spell.until != w.now {
		w.office.send(func(ctx context.Context, b *backend.Backend) error {
			alarms, err := b.Alarms(ctx)
			for _, alarm := range alarms {
				spell.alarmed = spell.alarmed || alarm.Code == "not_in_force" && (alarm.Transformer == d.transformer || d.moved)
			}
			return err
		}, func(error) {})
	}
	spell.until = w.now
	return spell.alarmed || w.now-max(spell.from, w.calm(), d.reachableFrom) < bound || !w.homes.Connected(d.port) || d.revoked
}
