package cluster

import (
	"context"
	"maps"
	"slices"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

// excuse is a spell in which a device is held against a confirmed change for lack of room.
type excuse struct {
	from, until millis
	alarmed     bool
}

// excused reports whether a device may go on being held. A derating can leave no room for a turn, and so can the turns of
// a neighbour that is out of reach. The limit comes first, if the nameplates show that it is in the way.
// But then the operator must be shown an alarm for that transformer, within the bound.
func (w *inForce) excused(d *device) bool {
	if !w.deratings[d.transformer] && (!d.moved || len(w.deratings) == 0) && !w.crowded(d) {
		return false
	}
	if !w.lacksRoom(d) {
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

// lacksRoom reports whether the transformer of a device's last plan could pass its limit with the device running flat out, in its heaviest quarter
// of an hour. A neighbour in reach and under no plan draws as usual. Any other may be in a turn or catching up, and so counts at rated power.
func (w *inForce) lacksRoom(d *device) bool {
	for _, transformer := range slices.Sorted(maps.Keys(w.figures)) {
		f := w.figures[transformer]
		if !slices.ContainsFunc(f.Devices, func(row judge.DeviceFigures) bool { return row.Device == d.id }) {
			continue
		}
		load := slices.Max(append([]protocol.Watts{0}, f.Other...))
		for _, row := range f.Devices {
			if n := w.byID[row.Device]; n == nil || n == d || n.governed || !w.homes.Connected(n.port) || n.holds != nil && n.holds.End() > w.clock().Minute() {
				load += max(row.Rated+row.Strips, row.Running)
			} else {
				load += row.Normal
			}
		}
		if limit, derated := w.limits[transformer]; load > f.Limit || derated && load > limit {
			return true
		}
	}
	return d.moved // its new transformer may have booked nothing yet
}

// crowded reports whether a device has a neighbour that has not been in reach for the bound, and may hold a turn that is yet to end.
func (w *inForce) crowded(d *device) bool {
	now := w.clock().Minute()
	return slices.ContainsFunc(w.devices, func(n *device) bool {
		away := !w.homes.Connected(n.port) || n.revoked || w.now-n.reachableFrom < bound
		return n != d && n.transformer == d.transformer && away && slices.ContainsFunc(n.sent, func(p sentPlan) bool {
			return (n.holds == nil || p.Version >= n.holds.Version) && ledger.FirstTurn(p.Plan, now) < p.End()
		})
	})
}
