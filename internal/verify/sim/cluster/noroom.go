package cluster

import (
	"context"
	"maps"
	"slices"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
)

// excuse is a spell in which a device is held against a confirmed change for lack of room.
type excuse struct {
	from, until millis
	alarmed     bool
}

// excused reports whether a device may go on being held. A derating can leave no room for a turn, and so can the turns of
// a neighbour that is out of reach. The limit comes first, if the judge's own count shows that it is in the way.
// But then the operator must be shown an alarm for that transformer, within the bound.
func (w *inForce) excused(d *device) bool {
	if !w.deratings[d.transformer] && (!d.moved || len(w.deratings) == 0) && !w.crowded(d) {
		return false
	}
	if !w.lacksRoom(d, w.stance) {
		// Once there is room, the change has as long to arrive as any other.
		return d.excuse != nil && w.now-d.excuse.until < bound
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

// lacksRoom reports whether letting a device go would take its transformer past its limit at some time before its plan ends,
// even if every neighbour that can be asked to gave up its turns.
func (w *inForce) lacksRoom(d *device, stance func(*device) judge.Stance) bool {
	var home string
	for _, transformer := range slices.Sorted(maps.Keys(w.figures)) {
		f := w.figures[transformer]
		if slices.ContainsFunc(f.Devices, func(row judge.DeviceFigures) bool { return row.Device == d.id }) && (home == "" || f.Minute > w.figures[home].Minute) {
			home = transformer
		}
	}
	if home == "" {
		return false
	}
	now, limit := w.clock().Minute(), w.figures[home].Limit
	if derated, ok := w.limits[home]; ok {
		limit = min(limit, derated)
	}
	return w.judge.LoadIfFreed(home, w.figures[home], d.id, func(id string) judge.Stance { return stance(w.byID[id]) }, now, d.holds.End()) > limit
}

// stance has a device yield unless it is away, overridden or excluded.
func (w *inForce) stance(d *device) judge.Stance {
	if w.away(d) || d.overriddenUntil > w.clock().Minute() || slices.ContainsFunc(w.duties, func(u *duty) bool { return u.excludes == d.home && !u.lapsed }) {
		return judge.Keeps
	}
	return judge.Yields
}

// away reports whether a device has not been in reach for the bound.
func (w *inForce) away(d *device) bool {
	return !w.homes.Connected(d.port) || d.revoked || w.now-d.reachableFrom < bound
}

// crowded reports whether a device has a neighbour that is away, and may have a turn or catching up still to come.
func (w *inForce) crowded(d *device) bool {
	now := w.clock().Minute()
	return slices.ContainsFunc(w.devices, func(n *device) bool {
		return n != d && n.transformer == d.transformer && w.away(n) && slices.ContainsFunc(n.sent, func(p sentPlan) bool {
			return (n.holds == nil || p.Version >= n.holds.Version) && p.End() > now
		})
	})
}
